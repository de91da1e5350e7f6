package wal

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	testDirectory  = "/data"
	testBlockBytes = 64
)

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 1)) }

func newTestMemory() *vfs.Memory {
	memory := vfs.NewMemory()
	memory.SetSectorBytes(testBlockBytes / 2)
	return memory
}

func newTestOptions(filesystem vfs.FS, random *rand.Rand) Options {
	return Options{
		FS: filesystem, Directory: testDirectory, ClusterID: "test", HostID: 1,
		SegmentBytes: 2048, BlockBytes: testBlockBytes, Random: random,
	}
}

func openTestLog(t testing.TB, options Options) (*Log, wire.StoredHost) {
	t.Helper()
	log, host, err := Open(options)
	require.NoError(t, err)
	return log, host
}

func runMaintenance(t testing.TB, log *Log) {
	t.Helper()
	for stepCount := 0; log.NeedsMaintenance(); stepCount++ {
		if require.NoError(t, log.Maintain()); stepCount > 1000 {
			t.Fatal("NeedsMaintenance is still true after 1000 steps")
		}
	}
}

func generateBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

// groupModel is the expected state of a group. Its slices are never modified in place.
type groupModel struct {
	hardState   wire.HardState
	snapshot    wire.Snapshot
	payload     []byte
	base        wire.Position
	entries     []wire.Entry
	commitIndex uint64
	term        uint64 // for new entries; not stored
	// soleVoterStates is set for a sole voter, which never truncates its log, and receives its state after each change.
	soleVoterStates *[]groupModel
}

func (g *groupModel) getLastIndex() uint64 { return g.base.Index + uint64(len(g.entries)) }

func (g *groupModel) getPosition(entryIndex uint64) wire.Position {
	if entryIndex == g.base.Index {
		return g.base
	}
	return g.entries[entryIndex-g.base.Index-1].Position()
}

func (g *groupModel) buildStoredGroup(id wire.GroupID) wire.StoredGroup {
	stored := wire.StoredGroup{
		ID: id, HardState: g.hardState, Snapshot: g.snapshot, Base: g.base, LastIndex: g.getLastIndex(),
		CommitIndex: max(g.commitIndex, g.snapshot.Position.Index),
	}
	for i, entry := range g.entries {
		if i == 0 || entry.Term != g.entries[i-1].Term {
			stored.TermStarts = append(stored.TermStarts, entry.Position())
		}
		if entry.Kind == wire.EntryMembership && entry.Index > g.snapshot.Position.Index {
			stored.Memberships = append(stored.Memberships, wire.DecodeMembership(new(wire.NewDecoder(entry.Data))))
		}
	}
	return stored
}

// hostModel is the expected state of a log.
type hostModel struct {
	groups   map[wire.GroupID]groupModel
	peers    map[wire.HostID]wire.PeerState
	state    wire.HostState
	sequence uint64
}

func newHostModel() *hostModel {
	return &hostModel{groups: map[wire.GroupID]groupModel{}, peers: map[wire.HostID]wire.PeerState{}}
}

const modelVoterID = 2

func generateMembership(random *rand.Rand, position wire.Position) *wire.Membership {
	return &wire.Membership{Position: position, Lineage: random.Uint64(), Voters: []wire.Member{{Host: 1, Replica: modelVoterID}}}
}

// generateBatch returns a random batch and the state after it. Low group ids are much busier than high ones.
func (h *hostModel) generateBatch(random *rand.Rand) (*Batch, *hostModel) {
	next := &hostModel{maps.Clone(h.groups), maps.Clone(h.peers), h.state, h.sequence + random.Uint64N(2)}
	batch := &Batch{}
	batch.SetSequence(next.sequence)
	for range 1 + random.IntN(4) {
		switch random.IntN(40) {
		case 0:
			next.state = wire.HostState{Generation: h.state.Generation + 1, Boots: []wire.Boot{{ID: 7}}}
			batch.PutHostState(next.state)
		case 1:
			peer := wire.PeerState{Host: wire.HostID(2 + random.IntN(3)), AppVersion: random.Uint64()}
			next.peers[peer.Host] = peer
			batch.PutPeerState(peer)
		default:
			id := wire.GroupID(1 + min(int(random.ExpFloat64()*1.2), 6))
			group := next.groups[id]
			group.generateChange(random, id, batch)
			next.groups[id] = group
		}
	}
	return batch, next
}

func (g *groupModel) generateChange(random *rand.Rand, id wire.GroupID, batch *Batch) {
	switch choice := random.IntN(100); {
	case choice < 8 || g.term == 0:
		g.term++
		vote := wire.ReplicaID(random.Uint64())
		g.hardState = wire.HardState{Replica: wire.ReplicaID(id + 100), Term: g.term, Vote: vote}
		if g.soleVoterStates != nil {
			g.hardState.Replica = modelVoterID
		}
		batch.PutHardState(id, g.hardState)
	case choice < 9:
		*g = groupModel{hardState: g.hardState, term: g.term, soleVoterStates: g.soleVoterStates}
		batch.DeleteGroup(id)
	case choice < 11:
		// Some indexes cross a multiple of 2^32, which the index stores only the low bits of.
		position := wire.Position{Index: ((g.getLastIndex()+8)>>32+1)<<32 - random.Uint64N(8), Term: g.term}
		g.base, g.entries = position, nil
		g.generateSnapshot(random, position)
		batch.PutSnapshot(id, g.snapshot, g.payload, true)
	case choice < 24 && g.commitIndex > g.snapshot.Position.Index:
		g.generateSnapshot(random, g.getPosition(g.commitIndex))
		batch.PutSnapshot(id, g.snapshot, g.payload, false)
		g.recordSoleVoterState() // damage can take the next record alone
		base := g.getPosition(g.commitIndex - min(random.Uint64N(4), g.commitIndex-g.base.Index))
		g.base, g.entries = base, g.entries[base.Index-g.base.Index:]
		batch.Compact(id, base)
	default:
		g.generateEntries(random, id, batch)
	}
	g.recordSoleVoterState()
}

func (g *groupModel) recordSoleVoterState() {
	if g.soleVoterStates != nil {
		*g.soleVoterStates = append(*g.soleVoterStates, *g)
	}
}

func (g *groupModel) generateSnapshot(random *rand.Rand, position wire.Position) {
	g.payload = generateBytes(random, random.IntN(100))
	g.snapshot = wire.Snapshot{Position: position, Membership: generateMembership(random, position), Size: 5}
}

func (g *groupModel) generateEntries(random *rand.Rand, id wire.GroupID, batch *Batch) {
	first, committed := g.getLastIndex()+1, max(g.commitIndex, g.snapshot.Position.Index)
	entries := make([]wire.Entry, random.IntN(4))
	if len(entries) > 0 && random.IntN(6) == 0 && g.soleVoterStates == nil {
		first -= random.Uint64N(first - committed)
	}
	for i := range entries {
		entry := &entries[i]
		entry.Index, entry.Term = first+uint64(i), g.term
		entry.Origin = wire.AttemptID{Boot: 9, Sequence: random.Uint64()}
		switch random.IntN(200) / 10 {
		case 0:
			entry.Kind, entry.Data = wire.EntryMembership, generateMembership(random, entry.Position()).AppendTo(nil)
		case 1:
			entry.Data = generateBytes(random, 1+random.IntN(1+3000*(random.IntN(20)/19))) // rarely above SegmentBytes
		default:
			entry.Data = generateBytes(random, 1+random.IntN(30))
		}
	}
	g.entries = append(slices.Clone(g.entries[:first-1-g.base.Index]), entries...)
	g.commitIndex = committed + random.Uint64N(g.getLastIndex()-committed+1)
	batch.AppendEntries(id, entries, g.commitIndex)
}

func hasConsistentSpans(group *wire.StoredGroup) bool {
	lastIndex, logBytes := group.Base.Index, uint64(0)
	for _, span := range group.LogSpans {
		if span.LastIndex <= lastIndex || span.Bytes == 0 {
			return false
		}
		if lastIndex = span.LastIndex; lastIndex > group.Snapshot.Position.Index {
			logBytes += span.Bytes
		}
	}
	return lastIndex == group.LastIndex && logBytes == group.LogBytes
}

func (h *hostModel) compareStoredHost(actual wire.StoredHost) error {
	expected := wire.StoredHost{State: h.state, Sequence: h.sequence, Loss: actual.Loss}
	for _, id := range slices.Sorted(maps.Keys(h.peers)) {
		expected.Peers = append(expected.Peers, h.peers[id])
	}
	for i, id := range slices.Sorted(maps.Keys(h.groups)) {
		expected.Groups = append(expected.Groups, new(h.groups[id]).buildStoredGroup(id))
		if i < len(actual.Groups) && (actual.Groups[i].LogBytes > 0) == (actual.Groups[i].LastIndex >
			actual.Groups[i].Snapshot.Position.Index) {
			expected.Groups[i].LogBytes = actual.Groups[i].LogBytes // approximate
			if !hasConsistentSpans(&actual.Groups[i]) {
				return fmt.Errorf("recovered %+v, whose LogSpans do not match its log", actual.Groups[i])
			}
			expected.Groups[i].LogSpans = actual.Groups[i].LogSpans
		}
	}
	if !reflect.DeepEqual(actual, expected) {
		return fmt.Errorf("recovered %+v,\nexpected %+v", actual, expected)
	}
	return nil
}

// compareContent checks what the log returns for the group's snapshot and for all its entries.
func (g *groupModel) compareContent(log *Log, id wire.GroupID) error {
	snapshot, payload, err := log.ReadSnapshot(id)
	var expectedErr error
	if g.snapshot.Membership == nil {
		expectedErr = ErrUnavailable
	}
	if !errors.Is(err, expectedErr) {
		return fmt.Errorf("ReadSnapshot(%d) returned error %w, expected %+v", id, err, g.snapshot)
	}
	if !reflect.DeepEqual(snapshot, g.snapshot) || !bytes.Equal(payload, g.payload) {
		return fmt.Errorf("ReadSnapshot(%d) returned %+v, expected %+v", id, snapshot, g.snapshot)
	}
	for remaining := g.entries; len(remaining) > 0; {
		entries, err := log.ReadEntries(id, remaining[0].Index, g.getLastIndex()+3, 500)
		if err != nil {
			return err
		}
		if len(entries) == 0 || len(entries) > len(remaining) || !reflect.DeepEqual(entries, remaining[:len(entries)]) {
			return fmt.Errorf("ReadEntries(%d) returned %+v, expected a prefix of %+v", id, entries, remaining)
		}
		remaining = remaining[len(entries):]
	}
	for _, absentIndex := range []uint64{g.base.Index, g.getLastIndex() + 1} {
		if _, err := log.ReadEntries(id, absentIndex, absentIndex, 1); !errors.Is(err, ErrUnavailable) {
			return fmt.Errorf("ReadEntries(%d, %d) returned error %w, expected ErrUnavailable", id, absentIndex, err)
		}
	}
	return nil
}

func (h *hostModel) compareContent(log *Log) error {
	for _, id := range slices.Sorted(maps.Keys(h.groups)) {
		if err := new(h.groups[id]).compareContent(log, id); err != nil {
			return err
		}
	}
	return nil
}

// requireOneOf returns the first of candidates that the recovered log equals.
func requireOneOf(t testing.TB, log *Log, host wire.StoredHost, candidates ...*hostModel) *hostModel {
	t.Helper()
	var err error
	for _, candidate := range candidates {
		if err = candidate.compareStoredHost(host); err == nil {
			if err = candidate.compareContent(log); err == nil {
				return candidate
			}
		}
	}
	t.Fatal(err)
	return nil
}

// writeHistory writes batchCount random batches, and returns history extended by the state after each.
func writeHistory(t testing.TB, log *Log, random *rand.Rand, history []*hostModel, batchCount int) []*hostModel {
	t.Helper()
	if len(history) == 0 {
		history = []*hostModel{newHostModel()}
	}
	for range batchCount {
		batch, next := history[len(history)-1].generateBatch(random)
		require.NoError(t, log.Write(batch))
		runMaintenance(t, log)
		history = append(history, next)
	}
	return history
}
