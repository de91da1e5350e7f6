package raft

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestLinksToHostsWithoutASharedGroupAreFreed(t *testing.T) {
	knownissue.ExpectFailure(t, "Links holds 1000 links", func(t *testing.T) {
		e := &Environment{ElectionTimeout: time.Second}
		for host := range wire.HostID(1000) {
			e.GetLink(host + 1)
		}
		e.Now = 24 * time.Hour
		if e.ExpireRecentLinks(); len(e.Links) != 0 {
			t.Errorf("Links holds %d links that have been unused for %v, expected none", len(e.Links), e.Now)
		}
	})
}
