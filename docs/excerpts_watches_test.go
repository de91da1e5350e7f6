package docs_test

import (
	"context"
	"strings"

	"github.com/lorimer-scheduling/termraft"
)

type assignments struct{ values map[string]string }

// Apply stores a command "KEY=VALUE".
func (s *assignments) Apply(entry termraft.Entry) any {
	key, value, _ := strings.Cut(string(entry.Data), "=")
	s.values[key] = value
	entry.EmitEvent(key, []byte(value))
	return nil
}

// ListState makes the state machine watchable. No Apply runs meanwhile.
func (s *assignments) ListState(keys termraft.KeySet, add func(key string, data []byte)) error {
	for key, value := range s.values {
		if keys.Contains(key) {
			add(key, []byte(value))
		}
	}
	return nil
}

var _ termraft.StateLister = (*assignments)(nil)

func _(ctx context.Context, group *termraft.Group, tasks map[string][]byte) error {
	for event, err := range group.WatchEvents(ctx, termraft.KeySet{Key: "worker-7/", IsPrefix: true}, termraft.Cursor{}) {
		if err != nil {
			return err
		}
		switch event.Kind {
		case termraft.EventReset:
			clear(tasks)
		case termraft.EventState, termraft.EventChange:
			tasks[event.Key] = event.Data
		}
	}
	return nil
}
