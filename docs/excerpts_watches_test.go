package docs_test

import (
	"context"

	"github.com/lorimer-scheduling/termraft"
)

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
