package check

import (
	"time"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// addStreamed adds a change stream that has reached three entries, on a replica with appliedCount.
func (h history) addStreamed(digest, appliedCount uint64) {
	h.addEvent("streamed", 39*ms, record.Event{
		Kind: record.Streamed, Replica: 7, Count: 3, Digest: digest, Value: appliedCount,
	})
}

// addNotified adds an event of a watch with the state after three entries. start is that of an EventSynced, or zero.
func (h history) addNotified(digest uint64, start time.Duration) {
	h.addEvent("notified", 70*ms, record.Event{Kind: record.Notified, Replica: 7, Count: 3, Digest: digest, Start: start})
}

// addDivergence corrupts the state of host 1, and reports ErrDiverged on haltedHost.
func (h history) addDivergence(haltedHost uint64) {
	h.addEvent("corrupted", 70*ms, record.Event{Kind: record.Corrupted})
	h.addEvent("diverged", 71*ms, record.Event{Kind: record.Watched, Boot: haltedHost, IsDiverged: true})
}

// addDowngrade requires a version after count entries, which the process boot lacks.
func (h history) addDowngrade(boot, count uint64) {
	h.addEvent("required", 49*ms, record.Event{Kind: record.VersionRequired, Value: 1, Count: count, Digest: count})
	h.addEvent("downgraded", 0, record.Event{Kind: record.Downgraded, Boot: boot})
}

// addForeignDatabase loads a state of another log, and reads it with errorText for a result.
func (h history) addForeignDatabase(errorText string) {
	loaded := record.Event{Kind: record.Load, Boot: 4, Count: 9, Digest: 99, IsUnverified: true}
	h.addEvent("load", 70*ms, loaded)
	loaded.Operation = record.ReadBarrier
	loaded.Text = errorText
	h.addCall("foreign read", 71*ms, 72*ms, loaded)
}

// addResume loads a database with count entries, and applies the third entry to it.
func (h history) addResume(count uint64) {
	h.addEvent("load", 70*ms, record.Event{Kind: record.Load, Boot: 4, Count: count, Digest: count, IsUnverified: true})
	applied := *h["batch 2 apply"]
	applied.Boot = 4
	applied.Count = count + 1
	h.addEvent("resumed apply", 71*ms, applied)
}

func (h history) addWindow(kind record.Kind, start time.Duration, term uint64) {
	h.addEvent("replica window", 70*ms, record.Event{Kind: kind, Start: start, Term: term})
}

// addManagedStatus adds the status of a managed group's leader.
func (h history) addManagedStatus(voterCount int) {
	h.addEvent("managed", 0, record.Event{Kind: record.Managed})
	h.addEvent("status", 25*ms, record.Event{Kind: record.Watched, Term: 2, Value: 1, VoterCount: voterCount})
}

// useRemoteClient turns the first write, the read and the timeout into remote calls.
func (h history) useRemoteClient() {
	for _, name := range []string{"first", "first begin", "timeout", "timeout begin"} {
		h[name].Operation = record.RemotePropose
		h[name].Count = 0
	}
	h["read"].Operation = record.RemoteRead
	h["read begin"].Operation = record.RemoteRead
}

// addGroupRestore adds a RestoreGroup, after which a replica that has only seen term reads the destroyed group's state.
func (h history) addGroupRestore(term uint64, errorText string) {
	h.addFork(record.ForkByGroupRestore)
	h["fork"].Value = 3
	h.addEvent("majority loss", 6990*ms, record.Event{Kind: record.MajorityLost})
	h.addEvent("old status", 7200*ms, record.Event{Kind: record.Watched, Boot: 6, Replica: 7, Term: term})
	h.addCall("old read", 7210*ms, 7220*ms, record.Event{
		Operation: record.ReadBarrier, Boot: 6, Replica: 7, Count: 5, Digest: 5, Text: errorText,
	})
}

// addReadAcrossRestore adds a remote read that begins before the group's destruction, and finds the state with count.
func (h history) addReadAcrossRestore(count uint64) {
	h.addGroupRestore(3, "removed")
	h.addCall("remote read", 6980*ms, 7015*ms, record.Event{
		Operation: record.RemoteRead, Term: 2, Count: count, Digest: count,
	})
}

// addEvictionNearRestore adds a RestoreGroup at 7 s, and a call that is refused for its session at end.
func (h history) addEvictionNearRestore(operation record.Operation, end time.Duration) {
	h.addGroupRestore(3, "removed")
	h.addCall("evicted", end-ms, end, record.Event{
		Operation: operation, Entry: 93, Outcome: record.Unknown, Class: record.ClassUnknown | record.ClassClientEvicted,
		Text: "evicted",
	})
}

var replicaFalsifications = []falsification{
	{"change stream", "", func(h history) { h.addStreamed(3, 3) }},
	{"stream with another entry", "change stream", func(h history) { h.addStreamed(4, 3) }},
	{"stream ahead of Apply", "change stream", func(h history) { h.addStreamed(3, 2) }},
	{"late event", "", func(h history) { h.addNotified(3, 0) }},
	{"event of another log", "events", func(h history) { h.addNotified(4, 0) }},
	{"state of a watch", "", func(h history) { h.addNotified(3, 40*ms) }},
	{"stale state of a watch", "events", func(h history) { h.addNotified(3, 50*ms) }},
	{"corrupted replica halts", "", func(h history) { h.addDivergence(1) }},
	{"correct replica halts", "divergence", func(h history) { h.addDivergence(2) }},
	{"older host stops at the requirement", "", func(h history) { h.addDowngrade(2, 5) }},
	{"older host applies a later entry", "required version", func(h history) { h.addDowngrade(2, 4) }},
	{"older host restores a later snapshot", "required version", func(h history) { h.addDowngrade(3, 2) }},
	{"foreign database serves nothing", "", func(h history) { h.addForeignDatabase("timeout") }},
	{"foreign database serves", "P2 state", func(h history) { h.addForeignDatabase("") }},
	{"database resumes", "", func(h history) { h.addResume(2) }},
	{"database skips an entry", "P2 order", func(h history) { h.addResume(1) }},
	{"database repeats an entry", "P2 order", func(h history) { h.addResume(3) }},
	{"database gets a synced entry", "", func(h history) { h.addWindow(record.Unsynced, 41*ms, 0) }},
	{"database gets an unsynced entry", "database", func(h history) { h.addWindow(record.Unsynced, 39*ms, 0) }},
	{"demoted leader's job", "", func(h history) { h.addWindow(record.NonVoter, 0, 3) }},
	{"non-voter leads", "non-voter", func(h history) { h.addWindow(record.NonVoter, 0, 2) }},
	{"managed group", "", func(h history) { h.addManagedStatus(record.ManagedVoterCount) }},
	{"move removes a voter first", "placement", func(h history) { h.addManagedStatus(record.ManagedVoterCount - 1) }},
	{"remote calls", "", history.useRemoteClient},
	{"slow remote call", "", func(h history) { h.useRemoteClient(); h["timeout"].Time++ }},
	{"stale remote read", "P6 stale read", func(h history) { h.useRemoteClient(); h["read"].Count = 0 }},
	{"wrong remote value", "P1 value", func(h history) { h.useRemoteClient(); h["first"].Value++ }},
	{"wrong remote error", "P1 error", func(h history) { h.useRemoteClient(); h["timeout"].Class = 0 }},
	{"remote read of the destroyed group", "", func(h history) { h.addReadAcrossRestore(5) }},
	{"remote read of the restored group", "", func(h history) { h.addReadAcrossRestore(3) }},
	{"remote read of neither group", "P6 stale read", func(h history) { h.addReadAcrossRestore(4) }},
	{"remote eviction by a restore", "", func(h history) { h.addEvictionNearRestore(record.RemotePropose, 7100*ms) }},
	{"earlier remote eviction", "session", func(h history) { h.addEvictionNearRestore(record.RemotePropose, 6900*ms) }},
	{"restore loses a client", "session", func(h history) { h.addEvictionNearRestore(record.ProposeOnce, 7100*ms) }},
	{"destroyed replica refuses", "", func(h history) { h.addGroupRestore(3, "removed") }},
	{"destroyed replica serves", "P5 lost majority", func(h history) { h.addGroupRestore(3, "") }},
	{"destroyed replica joins its successor", "P2 state", func(h history) { h.addGroupRestore(4, "timeout") }},
}
