package engine

import (
	"testing"
	"time"
)

func TestArenaOfABurstIsFreed(t *testing.T) {
	buffer := inputBuffer{arena: make([]byte, maxInboxFrameBytes)}
	for _, elapsed := range []time.Duration{0, arenaLifetime - 1, arenaLifetime} {
		buffer.reset(time.Hour + elapsed)
		if isFreed := cap(buffer.arena) == 0; isFreed != (elapsed == arenaLifetime) {
			t.Fatalf("the arena has %d bytes %v after the burst, expected it to last %v", cap(buffer.arena), elapsed, arenaLifetime)
		}
	}
}
