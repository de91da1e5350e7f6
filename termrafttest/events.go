package termrafttest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft"
)

// maxListingCount bounds the listings of the whole state in one check.
const maxListingCount = 64

type recordedEvent struct {
	index     uint64
	key, data string
}

func (e recordedEvent) String() string {
	return fmt.Sprintf("%.64q=%.64q at index %d", e.key, e.data, e.index)
}

// checkEvents replays entries into watchable state machines. Every change of the listed state needs an event of its key,
// and a machine that is restored midway and then applies one batch must emit the same events.
func checkEvents[M termraft.StateMachine](machines *replayMachines[M], entries []termraft.Entry) error {
	replay := machines.newMachine()
	state, err := listState(replay)
	if err != nil || state == nil {
		return err
	}
	var expected []recordedEvent
	for step := range slices.Chunk(entries, len(entries)/maxListingCount+1) {
		var events []recordedEvent
		applyEntries(replay, addRecorders(step, &events))
		previous := state
		if state, err = listState(replay); err != nil {
			return err
		}
		if key, isFound := findSilentChange(previous, state, events); isFound {
			return fmt.Errorf("the entries from index %d to %d change the listed state of key %.64q, but emit no event for it",
				step[0].Index, step[len(step)-1].Index, key)
		}
		expected = append(expected, events...)
	}
	actual, err := recordEventsAcrossRestore(machines, entries)
	if err != nil || slices.Equal(actual, expected) {
		return err
	}
	for len(actual) > 0 && len(expected) > 0 && actual[0] == expected[0] {
		actual, expected = actual[1:], expected[1:]
	}
	return fmt.Errorf("events are not deterministic: a second replay continues with %v, expected %v",
		actual[:min(len(actual), 2)], expected[:min(len(expected), 2)])
}

func recordEventsAcrossRestore[M termraft.StateMachine](machines *replayMachines[M], entries []termraft.Entry) ([]recordedEvent, error) {
	var events []recordedEvent
	entries = addRecorders(entries, &events)
	source, restored, rest := machines.newMachine(), machines.newMachine(), entries[len(entries)/2:]
	applyEntries(source, entries[:len(entries)/2])
	content, err := encodeSnapshot(source, nil)
	if err == nil {
		err = restored.Restore(bytes.NewReader(content))
	}
	if err != nil || len(rest) == 0 {
		return events, err
	}
	if applier, isApplier := termraft.StateMachine(restored).(termraft.BatchApplier); isApplier {
		err = applier.ApplyBatch(cloneEntries(rest), make([]any, len(rest)))
	} else {
		applyEntries(restored, rest)
	}
	slices.SortStableFunc(events, func(a, b recordedEvent) int { return cmp.Compare(a.index, b.index) })
	return events, err
}

func addRecorders(entries []termraft.Entry, events *[]recordedEvent) []termraft.Entry {
	entries = slices.Clone(entries)
	for i, entry := range entries {
		entries[i] = entry.WithEventRecorder(func(key string, data []byte) {
			*events = append(*events, recordedEvent{entry.Index, key, string(data)})
		})
	}
	return entries
}

func findSilentChange(previous, current map[string]string, events []recordedEvent) (key string, isFound bool) {
	changed := map[string]bool{}
	for _, state := range [...]map[string]string{previous, current} {
		for key := range state {
			before, didExist := previous[key]
			if after, exists := current[key]; before != after || didExist != exists {
				changed[key] = true
			}
		}
	}
	for _, event := range events {
		delete(changed, event.key)
	}
	if len(changed) == 0 {
		return "", false
	}
	return slices.Min(slices.Collect(maps.Keys(changed))), true
}

// listState returns nil unless machine is watchable.
func listState(machine termraft.StateMachine) (map[string]string, error) {
	state, allKeys := map[string]string{}, termraft.KeySet{IsPrefix: true}
	switch machine := machine.(type) {
	case termraft.StateIteratorOpener:
		iterator, err := machine.OpenStateIterator(allKeys)
		if err != nil {
			return nil, fmt.Errorf("OpenStateIterator: %w", err)
		}
		for {
			key, data, err := iterator.ReadNext()
			if errors.Is(err, io.EOF) {
				return state, iterator.Close()
			} else if err != nil {
				return nil, errors.Join(fmt.Errorf("StateIterator.ReadNext: %w", err), iterator.Close())
			}
			state[key] = string(data)
		}
	case termraft.StateLister:
		return state, machine.ListState(allKeys, func(key string, data []byte) { state[key] += string(data) })
	}
	return nil, nil
}
