package peer

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// releaseAfterOneDay lets a day pass in which only the links to usedHosts have a use.
func releaseAfterOneDay(table *Table, usedHosts ...wire.HostID) {
	e := table.environment
	e.Now += 24 * time.Hour
	for _, host := range usedHosts {
		e.GetLink(host)
	}
	table.Tick()
	e.ExpireRecentLinks()
	table.ReleaseUnusedPeers()
}

func TestLinksToHostsWithoutASharedGroupAreFreed(t *testing.T) {
	table, _, _ := newTestTable(testIncarnation)
	e := table.environment
	var last weak.Pointer[raft.Link]
	for host := range wire.HostID(1000) {
		last = weak.Make(e.GetLink(host + 2))
	}
	releaseAfterOneDay(table, 500)
	runtime.GC()
	if len(e.Links) != 1 || len(table.ListPeers()) != 1 || last.Value() != nil {
		t.Fatalf("%d links and %d peers remain, expected 1; the last link is %v", len(e.Links), len(table.ListPeers()), last.Value())
	}
	if host := table.GetPeer(e.GetLink(500)).Link.Host; host != 500 {
		t.Errorf("the link to host 500 has the peer %d", host)
	}
}

func TestReleasedPeerKeepsItsWatermarkAndAReferencedLink(t *testing.T) {
	table, second, third := newTestTable(testIncarnation)
	e, watermark := table.environment, wire.Watermark{Boot: 5, Sequence: 9}
	second.state.SetWatermark(0, watermark)
	table.RecordPeerState(third, &wire.FrameInfo{Watermark: watermark})
	releaseAfterOneDay(table)
	if peers := table.ListPeers(); len(peers) != 1 || peers[0] != third {
		t.Fatalf("the peers are %v, expected only the one whose state is not stored", peers)
	}
	if count := len(table.ListContactTimes()); count != 2 {
		t.Errorf("%d peers have a contact time, expected 2", count)
	}
	if echo := table.GetPeer(second.Link).state.FindEcho(0); echo != watermark || e.GetLink(2) != second.Link {
		t.Errorf("host 2 has the echo %v and the link %p, expected %v and %p", echo, e.GetLink(2), watermark, second.Link)
	}
}
