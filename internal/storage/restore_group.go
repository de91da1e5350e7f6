package storage

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxStagedEntryBytes bounds the entries of a StagedGroup, which are held in memory and stored by one write.
const maxStagedEntryBytes = 256 << 20

// StagedGroup is one group of a backup whose snapshot is on a running host's disk. Nothing names that file yet, so the
// next start deletes it.
type StagedGroup struct {
	BackupGroup
	CreatedAt time.Time
	// SourceTerm is the last term of the backup, even if Last precedes its end.
	SourceTerm uint64
	Inline     []byte

	entries    []wire.Entry
	entryBytes int
}

// StageGroup verifies the rest of the backup in reader, and stages group id up to lastIndex, or wholly if that is zero.
// file is a new number for the snapshot's file.
func (s *Storage) StageGroup(reader *BackupReader, id wire.GroupID, lastIndex, file uint64) (*StagedGroup, error) {
	var staged *StagedGroup
	writer := s.snapshots.NewWriter(id, file, s.inlineBytes)
	defer func() { writer.Abort() }()
	err := reader.ReadGroups(func(source *BackupGroup) error {
		if source.ID != id || staged != nil {
			return reader.SkipContent(source)
		}
		group := &StagedGroup{
			BackupGroup: *source, CreatedAt: time.Unix(0, reader.Header.UnixNanoseconds), SourceTerm: source.Last.Term,
		}
		if err := group.readContent(reader, &throttledWriter{storage: s, writer: writer}, lastIndex); err != nil {
			writer.Abort() // the group may follow again
			writer = s.snapshots.NewWriter(id, file, s.inlineBytes)
			return err
		}
		staged = group
		return nil
	})
	if err != nil {
		return nil, err
	}
	if staged == nil {
		return nil, errors.New("the backup does not hold this group")
	}
	staged.Inline, err = finishSnapshot(writer, &staged.Snapshot)
	return staged, err
}

func (g *StagedGroup) readContent(reader *BackupReader, payload io.Writer, lastIndex uint64) error {
	source := g.BackupGroup
	if lastIndex != 0 && (lastIndex < source.Snapshot.Position.Index || lastIndex > source.Last.Index) {
		return fmt.Errorf("LastIndex (--last-index) is %d, but the backup can end only at the indexes %d to %d",
			lastIndex, max(source.Snapshot.Position.Index, 1), source.Last.Index)
	}
	g.Last = source.Snapshot.Position
	err := reader.ReadContent(&source, payload, func(entries []wire.Entry) {
		for i := 0; i < len(entries) && (lastIndex == 0 || entries[i].Index <= lastIndex); i++ {
			if g.entryBytes += entries[i].Size(); g.entryBytes <= maxStagedEntryBytes {
				g.entries = append(g.entries, entries[i])
				g.Last = entries[i].Position()
			}
		}
	})
	if err == nil && g.entryBytes > maxStagedEntryBytes {
		return fmt.Errorf("the entries after its snapshot have %d bytes, above the limit of %d; restore the backup as a "+
			"new cluster, and take a backup of that", g.entryBytes, maxStagedEntryBytes)
	}
	return err
}

// AddOtherMembers adds the learners and non-voters of g that satisfy isKept to membership. After a recovery the learners
// are the group's other voters. One that was to replace a voter is dropped, since the group has all its voters without it.
func (g *BackupGroup) AddOtherMembers(membership *wire.Membership, isKept func(wire.HostID) bool) {
	for _, learner := range g.Snapshot.Membership.Learners {
		if learner.Replaces == 0 && !membership.HasHost(learner.Host) && isKept(learner.Host) {
			membership.Learners = append(membership.Learners, learner)
		}
	}
	for _, host := range g.Snapshot.Membership.NonVoters {
		if isKept(host) {
			membership.NonVoters = append(membership.NonVoters, host)
		}
	}
}

// BuildLog returns the snapshot and the entries with which host begins the group. The last entry holds membership.
// Before that entry host is the only voter, so that a replica with only a part of the backup cannot be elected.
func (g *StagedGroup) BuildLog(host wire.HostID, membership *wire.Membership) (wire.Snapshot, []wire.Entry) {
	earlier := &wire.Membership{Position: g.Snapshot.Position, Lineage: membership.Lineage}
	for _, voter := range membership.Voters {
		if voter.Host == host {
			earlier.Voters = append(earlier.Voters, voter)
		} else {
			earlier.Learners = append(earlier.Learners, wire.Learner{Host: voter.Host})
		}
	}
	replaceMemberships(g.entries, earlier)
	snapshot := g.Snapshot
	snapshot.Membership = earlier
	return snapshot, append(g.entries, wire.Entry{
		Index: membership.Position.Index, Term: membership.Position.Term, Kind: wire.EntryMembership,
		Data: membership.AppendTo(nil),
	})
}
