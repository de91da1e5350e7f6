package watch

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
)

func TestListingsShareOnlyTheirEqualEntries(t *testing.T) {
	const keyCount, dataBytes, watcherCount = 100, 10 << 10, 50
	var version byte
	getData := func(index int, version byte) []byte {
		if index > 0 {
			version = 0
		}
		return bytes.Repeat([]byte{version}, dataBytes)
	}
	source := Source{ListState: func(_ Keys, add func(string, []byte)) error {
		for index := range keyCount {
			add(fmt.Sprint(index), getData(index, version))
		}
		return nil
	}}
	runHubTest(t, 2*keyCount*dataBytes, source, func(h *testHub) {
		h.applyEntry(1, 1)
		var watchers []*Watcher
		for version = range watcherCount {
			watchers = append(watchers, h.OpenWatcher(allKeys, Cursor{}, func() {}))
			synctest.Wait()
		}
		if stateBytes := h.config.Budget.GetUsage().StateBytes; stateBytes < (keyCount+watcherCount-1)*dataBytes {
			t.Errorf("the budget counts %d bytes, expected one state, and the changed key of each other watcher", stateBytes)
		}
		for listedVersion, w := range watchers {
			index := 0
			err := w.ReadEvents(1<<30, func(event *Event) {
				if event.Kind == KindState && event.Key == fmt.Sprint(index) && bytes.Equal(event.Data, getData(index, byte(listedVersion))) {
					index++
				}
			})
			if err != nil || index != keyCount {
				t.Errorf("watcher %d has read %d keys of its version, with error %v; expected %d", listedVersion, index, err, keyCount)
			}
		}
		if stateBytes := h.config.Budget.GetUsage().StateBytes; stateBytes != 0 || h.states.latestEntries != nil {
			t.Errorf("%d bytes and %d entries remain after the last read, expected none", stateBytes, len(h.states.latestEntries))
		}
	})
}
