package apply

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Tagger is a Database that stores a tag with its applied index.
type Tagger interface {
	SetHistoryTag(tag string)
	LoadHistoryTag() (string, error)
}

// A tag is the wire.TermStart of the term in which the applied index was stored, whose random id tells apart the logs of
// a cluster's copies. If only the term is known, the index and the id are zero. Databases store it, so the format must
// not change. A later release may append to it.

func encodeTag(start wire.TermStart) string {
	return string(wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(nil, start.Position.Term), start.Position.Index), start.ID))
}

func decodeTag(tag string) (start wire.TermStart, err error) {
	decoder := wire.NewDecoder([]byte(tag))
	start.Position.Term, start.Position.Index, start.ID = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	return start, decoder.Err()
}

// loadTag also reads the id that this log has at the tag's position, since the loop learns that only during the replay.
func (m *Machine) loadTag(work *task.LoadDatabase, appliedIndex uint64, stored label) error {
	if m.Tagger == nil {
		return nil
	}
	tag, err := guard.CallForValue(m.Tagger.LoadHistoryTag)
	if m.hasInitialTag = err == nil && tag != ""; m.hasInitialTag {
		work.TaggedIndex, work.StoresTags = appliedIndex, true
		work.Tag, err = decodeTag(tag)
	} else if err == nil && appliedIndex <= stored.taggedIndex {
		work.TaggedIndex = stored.taggedIndex
		work.Tag, err = decodeTag(stored.tag)
	}
	if err != nil {
		return fmt.Errorf("HistoryTagger.LoadHistoryTag: %w", err)
	}
	m.loadedTerm = work.Tag.Position.Term
	if index := work.Tag.Position.Index; index != 0 {
		if entries, err := m.Storage.Log.ReadEntries(m.Group.ID, index, index, 0); err == nil { // or it is compacted
			work.LoggedStart, _ = entries[0].GetTermStart()
		}
	}
	return m.setTag(work.Tag)
}

// readTagID returns the id in the tag that the database has stored, or zero. It halts the machine after an error.
func (m *Machine) readTagID() (uint64, error) {
	if m.Tagger == nil || m.commandIndex == 0 {
		return 0, nil
	}
	var start wire.TermStart
	tag, err := guard.CallForValue(m.Tagger.LoadHistoryTag)
	if err == nil && tag != "" {
		start, err = decodeTag(tag)
	}
	if err != nil {
		err = fmt.Errorf("HistoryTagger.LoadHistoryTag: %w", err)
		m.halt(err)
	}
	return start.ID, err
}

// tagDatabase posts work only if it has found out whether the database is tagged.
func (m *Machine) tagDatabase(work *task.TagDatabase) {
	if m.Tagger == nil || m.haltErr != nil || m.commandIndex == 0 {
		return
	}
	tag, err := guard.CallForValue(m.Tagger.LoadHistoryTag)
	work.StoresTags = tag != ""
	switch {
	case err != nil:
		m.halt(fmt.Errorf("HistoryTagger.LoadHistoryTag: %w", err))
	case !work.StoresTags && m.commandIndex > work.InitialIndex:
		m.halt(fmt.Errorf("HistoryTagger.LoadHistoryTag returns no tag after entry %d; store the tag with the applied index", m.commandIndex))
		m.Sink.PostCompletion(work) // so that the corrected program may resume the database
	case m.makeTagDurable(work) == nil:
		work.IsTagged = true
		m.Sink.PostCompletion(work)
	}
}

// makeTagDurable puts the current tag into the label, unless every state that a power loss can leave is empty or has its own.
// A database stores a tag only with an entry, and an idle group may never get one. It halts the machine after an error.
func (m *Machine) makeTagDurable(work *task.TagDatabase) error {
	if work.StoresTags {
		durableIndex, err := m.syncDatabase()
		isInitialStateKnown := work.InitialIndex == 0 || m.hasInitialTag
		if err != nil || durableIndex >= min(m.commandIndex, work.InitialIndex+1) || durableIndex == work.InitialIndex && isInitialStateKnown {
			return err
		}
	}
	stored, err := m.loadLabel()
	if err != nil {
		m.halt(err)
		return err
	}
	stored.tag, stored.taggedIndex = encodeTag(m.termStart), m.Group.AppliedIndex.Load()
	return m.writeLabel(stored)
}

// checkRestoredTag leaves an error to tagDatabase.
func (m *Machine) checkRestoredTag() {
	if m.Tagger != nil {
		tag, err := guard.CallForValue(m.Tagger.LoadHistoryTag)
		m.hasInitialTag = err == nil && tag != ""
	}
}

func (m *Machine) setTag(start wire.TermStart) error {
	if m.Tagger == nil {
		return nil
	}
	m.termStart = start
	return guard.Call(func() error {
		m.Tagger.SetHistoryTag(encodeTag(start))
		return nil
	})
}

// beginTerm follows a change of the term. The entries up to the database's index were checked at its load, but a leader
// may have replaced the end of the log since.
func (m *Machine) beginTerm(entry *wire.Entry) {
	start, isStart := entry.GetTermStart()
	if !isStart {
		start = wire.TermStart{Position: wire.Position{Term: entry.Term}}
	}
	if entry.Index < m.resumeIndex && m.loadedTerm != 0 && entry.Term > m.loadedTerm {
		m.halt(fmt.Errorf("the database has applied index %d in term %d, but entry %d has term %d, so it is from another "+
			"copy of this cluster; restart the host", m.resumeIndex-1, m.loadedTerm, entry.Index, entry.Term))
	} else if err := m.setTag(start); err != nil {
		m.halt(fmt.Errorf("HistoryTagger.SetHistoryTag: %w", err))
	}
}

// isNewTerm reports whether entry needs another tag than its predecessor.
func (m *Machine) isNewTerm(entry *wire.Entry) bool {
	return m.Tagger != nil && entry.Term != m.termStart.Position.Term
}
