//go:build linux

package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// batchApplier, hasher and database each add one optional interface to a machine.
type (
	batchApplier struct{ machine *machine }
	hasher       struct{ machine *machine }
	database     struct{ machine *machine }
)

// addExtensions returns m with the interfaces that Settings selects for its group. ApplyBatch is drawn for each
// replica, so a group has both kinds.
func (m *machine) addExtensions() termraft.StateMachine {
	b, h, d := batchApplier{m}, hasher{m}, database{m}
	isBatched := rand.IntN(2) == 0
	switch {
	case m.node.IsPersistent(m.groupID) && isBatched:
		return struct {
			*machine
			batchApplier
			hasher
			database
		}{m, b, h, d}
	case m.node.IsPersistent(m.groupID):
		return struct {
			*machine
			hasher
			database
		}{m, h, d}
	case m.groupID == FullGroup && isBatched:
		return struct {
			*machine
			batchApplier
			hasher
		}{m, b, h}
	case m.groupID == FullGroup:
		return struct {
			*machine
			hasher
		}{m, h}
	case isBatched:
		return struct {
			*machine
			batchApplier
		}{m, b}
	}
	return m
}

func (b batchApplier) ApplyBatch(entries []termraft.Entry, values []any) error {
	defer b.machine.enterMethod()()
	for i, entry := range entries {
		if values[i] != nil {
			b.machine.reportDefect("an element of values is not nil at the start of ApplyBatch")
		}
		values[i] = b.machine.applyEntry(entry)
	}
	return nil
}

func (h hasher) HashState() uint64 {
	defer h.machine.enterMethod()()
	current := h.machine.getState()
	return 1 + current.Digest + current.Corruption
}

func (d database) getPath() string {
	return filepath.Join(d.machine.node.DatabaseDirectory, fmt.Sprint(d.machine.groupID))
}

// storedTag is a history tag of a fixed size.
type storedTag struct {
	Length uint8
	Bytes  [30]byte
}

// storedState is the content of a database's file.
type storedState struct {
	State state
	Tag   storedTag
}

// readState returns what a crash would leave. The end of the process loses everything that writeState has not stored.
func (d database) readState() (stored storedState, err error) {
	content, err := os.ReadFile(d.getPath())
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(content) == 0 {
		return stored, nil
	}
	_, decodeErr := binary.Decode(content, binary.LittleEndian, &stored)
	return stored, errors.Join(err, decodeErr)
}

// writeState uses one write, which a kill cannot divide. It does nothing unless the group is persistent.
func (d database) writeState(next state) {
	if !d.machine.node.IsPersistent(d.machine.groupID) {
		return
	}
	file, err := os.OpenFile(d.getPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		err = errors.Join(binary.Write(file, binary.LittleEndian, storedState{next, d.machine.tag}), file.Close())
	}
	if err != nil {
		panic(err)
	}
}

func (d database) LoadAppliedIndex() (uint64, error) {
	defer d.machine.enterMethod()()
	stored, err := d.readState()
	d.machine.publishState(record.Event{Kind: record.Load, Index: stored.State.Index, IsUnverified: true}, stored.State)
	d.machine.tag = stored.Tag
	return stored.State.Index, err
}

// SyncState sometimes leaves the recent entries unsynced.
func (d database) SyncState() (uint64, error) {
	defer d.machine.enterMethod()()
	if rand.IntN(3) > 0 {
		d.writeState(d.machine.getState())
	}
	stored, err := d.readState()
	return stored.State.Index, err
}

func (d database) SetHistoryTag(tag string) {
	next := &d.machine.nextTag
	next.Length = uint8(copy(next.Bytes[:], tag))
}

func (d database) LoadHistoryTag() (string, error) {
	return string(d.machine.tag.Bytes[:d.machine.tag.Length]), nil
}

func (d database) LoadLabel() (string, error) {
	label, err := os.ReadFile(d.getPath() + ".label")
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimRight(string(label), " "), err
}

// StoreLabel overwrites the file in one write, because a kill after a truncation would leave a database without its
// label. The padding covers a longer earlier one.
func (d database) StoreLabel(label string) error {
	file, err := os.OpenFile(d.getPath()+".label", os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-512s", label)
	return errors.Join(err, file.Close())
}
