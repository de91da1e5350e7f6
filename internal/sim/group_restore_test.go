package sim

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// groupRestore is an operator who repeats a restore on one host until the group exists.
type groupRestore struct {
	*script
	host   *host
	voters []wire.HostID
	backup []byte
	source *lineageRecord
	isDone bool
}

func (r *groupRestore) scheduleAttempt() {
	r.schedule(r.drawDuration(electionTimeout/16), func() {
		var call *catalog.Call
		r.host.callAgent(r.drawDuration(electionTimeout/2), func(a *catalog.Agent) *catalog.Call {
			call = a.RestoreGroup(catalog.RestoreRequest{Group: r.group.id, Voters: r.voters, MinTerm: startUnixMicroseconds})
			return call
		}, func(err error) {
			if err == nil && r.host.process != nil {
				r.storeBackup(call.Groups[0])
			}
			if r.isDone = errors.Is(err, catalog.ErrGroupExists); !r.isDone {
				r.scheduleAttempt()
			}
		})
	})
}

func (r *groupRestore) storeBackup(record *catalogstate.GroupRecord) {
	reader, err := storage.NewBackupReader(bytes.NewReader(r.backup))
	r.require(err == nil, "read the backup: %v", err)
	staged, err := r.host.process.storage.StageGroup(reader, record.ID, 0, r.random.Uint64()|1)
	if err != nil {
		return // the host is losing power
	}
	event := &loop.StoreRestoredLog{
		ID: record.ID, Inline: staged.Inline, Membership: record.BuildRestoredMembership(staged.Last.Index + 1),
		IsAccepted: make(chan bool, 1),
	}
	event.Snapshot, event.Entries = staged.BuildLog(r.host.id, event.Membership)
	if l := r.group.getLineage(record.Lineage); l.membership.Lineage == 0 {
		l.membership = event.Membership
		l.committedTerms = slices.Clone(r.source.committedTerms[:staged.Snapshot.Position.Index])
		l.applied = maps.Clone(r.source.applied)
		maps.DeleteFunc(l.applied, func(index uint64, _ appliedEntry) bool { return index > staged.Last.Index })
		r.require(r.group.lineageRecord == r.source, "two restores have begun a log")
		r.group.lineageRecord = l
		if r.seed%2 == 0 {
			r.loseNextWrite()
		}
	}
	r.host.process.PostEvent(event)
}

// loseNextWrite leaves the host time to report what it has not stored.
func (r *groupRestore) loseNextWrite() {
	r.host.disk.stalledUntil = r.now + 2*electionTimeout
	r.schedule(3*electionTimeout/2, func() { r.host.restart(true, 0) })
}

// Two operators restore one group through different hosts, while hosts lose power.
func TestGroupRestoreUnderCrashes(t *testing.T) {
	runScript(t, getSnapshotSettings(), 30, func(s *script) {
		s.compactLog(1)
		s.commitEntries(1, 5)
		s.waitForConvergence()
		expected := *s.getReplica(1).state
		var backup bytes.Buffer
		writer := storage.NewBackupWriter(&backup, storage.BackupHeader{Groups: []storage.ListedGroup{{ID: s.group.id}}})
		_, err := s.getHost(1).process.storage.BackUpGroup(
			context.Background(), writer, s.group.id, storage.ScopeStaleLog, nil)
		s.require(errors.Join(err, writer.Finish()) == nil, "the backup fails: %v", err)
		s.commitEntries(1, 5)
		s.destroyGroup(s.group, pick(s.random, operationDestroy, operationForcedDestroy), nil)
		s.waitUntil(5*electionTimeout, "the destruction", func() bool { return s.group.operation == operationNone })

		var restores [2]groupRestore
		for i := range restores {
			restores[i] = groupRestore{
				script: s, host: s.hosts[i], voters: s.group.initialVoters[i:], backup: backup.Bytes(),
				source: s.group.lineageRecord,
			}
			restores[i].scheduleAttempt()
		}
		for range 4 {
			s.runFor(s.drawDuration(electionTimeout / 4))
			h := pick(s.random, s.hosts...)
			s.crashAtStep(h.id, 1+s.random.IntN(20), electionTimeout/2)
			h.start()
		}
		s.waitUntil(20*electionTimeout, "both restores", func() bool { return restores[0].isDone && restores[1].isDone })
		s.waitUntil(10*electionTimeout, "the state of the backup on host 3", func() bool {
			r := s.getReplica(3)
			return r != nil && r.state.index == expected.index && r.state.chain == expected.chain
		})
	})
}
