//go:build linux

package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

func TestMachineReportsDefects(t *testing.T) {
	for name, misuse := range map[string]func(m *machine){
		"corrupt entry": func(m *machine) { m.Apply(termraft.Entry{Data: make([]byte, 20)}) },
		"modified entry": func(m *machine) {
			payload := NewPayload(1, 20)
			m.Apply(termraft.Entry{Data: payload})
			payload[15]++
			for range m.retained {
				m.Apply(termraft.Entry{Data: NewPayload(2, 20)})
			}
		},
		"corrupt snapshot": func(m *machine) { _ = m.Restore(bytes.NewReader(append(m.encodeSnapshot(state{}), 0))) },
		"concurrent calls": func(m *machine) { m.enterMethod(); _, _ = m.Snapshot() },
	} {
		path := filepath.Join(t.TempDir(), "record")
		writer, err := record.NewWriter(path)
		require.NoError(t, err)
		misuse(&machine{node: &node{writer: writer}})
		events, err := record.ReadFile(path)
		require.NoError(t, err, writer.Close())
		defectCount := 0
		for _, event := range events {
			if event.Kind == record.Defect {
				defectCount++
			}
		}
		if defectCount != 1 {
			t.Errorf("%s: %d defects, expected 1", name, defectCount)
		}
	}
}

func TestThreadReportsAddedRunDelay(t *testing.T) {
	path := filepath.Join(t.TempDir(), "schedstat")
	require.NoError(t, os.WriteFile(path, []byte("900 5000 7\n"), 0o600))
	schedstat, err := os.Open(path)
	require.NoError(t, err)
	measured := thread{schedstat: schedstat, runDelay: 2000}
	if added := measured.readAddedRunDelay(); added != 3*time.Microsecond {
		t.Errorf("added run delay is %v, expected 3µs", added)
	}
	require.NoError(t, schedstat.Close())
}
