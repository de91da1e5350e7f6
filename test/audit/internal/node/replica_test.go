//go:build linux

package node

import (
	"path/filepath"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

func TestHostReportsForbiddenCallbacks(t *testing.T) {
	for rule, run := range map[string]func(n *node, isForbidden bool){
		"unknown group": func(n *node, isForbidden bool) {
			if isForbidden {
				n.joinCalls.Add(1)
			}
			n.joinGroup(1)
		},
		"state machine": func(n *node, isForbidden bool) {
			r := n.newReplica(1)
			r.isRetired.Store(isForbidden)
			_, err := r.Snapshot()
			require.NoError(t, err)
		},
	} {
		path := filepath.Join(t.TempDir(), "record.jsonl")
		writer, err := record.NewWriter(path)
		require.NoError(t, err)
		run(&node{writer: writer}, false)
		run(&node{writer: writer}, true)
		events, err := record.ReadFile(path)
		require.NoError(t, err, writer.Close())
		if len(events) != 1 || events[0].Rule != rule {
			t.Errorf("the events are %v, expected one violation of the rule %q", events, rule)
		}
	}
}
