package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	manifestName          = "quarantine"
	temporaryManifestName = "quarantine.tmp"
)

// QuarantinedGroup is a group of which quarantined files may hold the last copy of some entries.
type QuarantinedGroup struct {
	ID      wire.GroupID
	Lineage uint64        // zero if no valid record has a membership
	Highest wire.Position // of the newest entry that a valid record holds or declares committed
}

// QuarantineManifest describes the quarantined files. A file that it does not list is never deleted.
type QuarantineManifest struct {
	// Groups ascends by ID. No file is deleted before all of them have been released.
	Groups []QuarantinedGroup
	paths  []string // ascending, and relative to the data directory
	// firstRebuildFile is the number of the first segment file of a rebuild that may not have finished, or zero.
	firstRebuildFile uint64
}

// GetHighestPosition returns the newest position of a group in the quarantined files, or zero.
func (m *QuarantineManifest) GetHighestPosition(id wire.GroupID) (highest wire.Position) {
	i, _ := slices.BinarySearchFunc(m.Groups, QuarantinedGroup{ID: id}, compareQuarantinedGroups)
	for ; i < len(m.Groups) && m.Groups[i].ID == id; i++ {
		highest = m.Groups[i].Highest
	}
	return highest
}

func (m *QuarantineManifest) isRebuildFile(number uint64) bool {
	return m.firstRebuildFile != 0 && number >= m.firstRebuildFile
}

func compareQuarantinedGroups(a, b QuarantinedGroup) int {
	return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Highest.Term, b.Highest.Term),
		cmp.Compare(a.Highest.Index, b.Highest.Index), cmp.Compare(a.Lineage, b.Lineage))
}

func (m *QuarantineManifest) addGroups(groups []QuarantinedGroup) {
	m.Groups = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(m.Groups, groups)), compareQuarantinedGroups))
}

func (m *QuarantineManifest) encode() []byte {
	buffer := wire.AppendUvarint(wire.AppendUvarint(nil, m.firstRebuildFile), uint64(len(m.Groups)))
	for _, group := range m.Groups {
		buffer = group.Highest.AppendTo(wire.AppendFixed64(wire.AppendUvarint(buffer, group.ID), group.Lineage))
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(m.paths)))
	for _, path := range m.paths {
		buffer = wire.AppendBytes(buffer, []byte(path))
	}
	return binary.LittleEndian.AppendUint32(buffer, wire.UpdateChecksum(0, buffer))
}

// readManifest returns an empty manifest instead of a missing or damaged one, so that all quarantined files are kept.
func (d directory) readManifest() (m QuarantineManifest, err error) {
	content, err := vfs.ReadFile(d.fs, d.joinPath(manifestName))
	if err != nil && !vfs.IsDataLoss(err) {
		return m, err
	}
	end := len(content) - 4
	if end < 0 || binary.LittleEndian.Uint32(content[end:]) != wire.UpdateChecksum(0, content[:end]) {
		return m, nil
	}
	decoder := wire.NewDecoder(content[:end])
	m.firstRebuildFile = decoder.ReadUvarint()
	for range decoder.ReadCount(11) {
		m.Groups = append(m.Groups, QuarantinedGroup{
			ID: wire.GroupID(decoder.ReadUvarint()), Lineage: decoder.ReadFixed64(), Highest: wire.DecodePosition(&decoder),
		})
	}
	for range decoder.ReadCount(1) {
		m.paths = append(m.paths, string(decoder.ReadBytes()))
	}
	if decoder.Err() != nil {
		return QuarantineManifest{}, nil
	}
	return m, nil
}

// updateManifest atomically replaces the manifest, if change has an effect. It reads the file each time, because the
// operator may delete it while the host runs.
func (l *Log) updateManifest(change func(*QuarantineManifest) error) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	l.mutex.Lock()
	isClosed := l.closed
	l.mutex.Unlock()
	if isClosed {
		return errClosed
	}
	d := l.directory
	manifest, err := d.readManifest()
	if err != nil {
		return err
	}
	previous := manifest.encode()
	if err = change(&manifest); err != nil {
		return err
	}
	content := manifest.encode()
	if bytes.Equal(content, previous) {
		return nil
	}
	if len(manifest.Groups)+len(manifest.paths) == 0 && manifest.firstRebuildFile == 0 {
		return errors.Join(d.removeIfPresent(manifestName), d.syncEntries())
	}
	return l.changeDirectory(func() error {
		return d.replaceFile(manifestName, temporaryManifestName, func(vfs.FileInfo) []byte { return content })
	})
}
