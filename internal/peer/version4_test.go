package peer

import (
	"math/rand/v2"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A leader resigns at its first tick after one election timeout without a quorum.
func TestAdoptableIDsAreHiddenFromAVersion4LeaderUntilItWouldHaveResigned(t *testing.T) {
	table, _, _ := newTestTable(testIncarnation)
	e, version4 := table.environment, &wire.FrameInfo{IsVersion4: true}
	e.Random = rand.New(rand.NewPCG(1, 1))
	if table.MayPromoteWithoutQuorum(version4) {
		t.Error("a host that has kept its ids drops the messages of protocol version 4")
	}
	table.ForkDirectory(false)
	if table.MayPromoteWithoutQuorum(&wire.FrameInfo{}) {
		t.Error("a host with new ids drops the messages of the current protocol version")
	}
	if e.Now += e.ElectionTimeout * 3 / 2; !table.MayPromoteWithoutQuorum(version4) {
		t.Error("a host with new ids takes the messages of a leader that may have lost its quorum")
	}
	if e.Now += e.ElectionTimeout; table.MayPromoteWithoutQuorum(version4) {
		t.Error("a host with new ids still drops the messages of protocol version 4")
	}
}
