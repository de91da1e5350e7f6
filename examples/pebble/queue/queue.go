package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/pebblestore"
	"github.com/lorimer-scheduling/termraft/remote"
)

const (
	pendingPrefix = "pending/" // sorts after donePrefix, so a scan from it sees only pending tasks
	donePrefix    = "done/"
	pollInterval  = 100 * time.Millisecond
)

// applyCommand runs "push TEXT", which returns the id of the new task, or "finish ID".
func applyCommand(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
	switch verb, argument, _ := strings.Cut(string(entry.Data), " "); verb {
	case "push":
		id := fmt.Sprintf("%020d", entry.Index)
		return id, batch.Set([]byte(pendingPrefix+id), []byte(argument))
	case "finish":
		text, err := batch.Get([]byte(pendingPrefix + argument))
		if errors.Is(err, pebblestore.ErrNotFound) {
			return nil, nil // a duplicate has no effect
		}
		return nil, errors.Join(err, batch.Delete([]byte(pendingPrefix+argument)), batch.Set([]byte(donePrefix+argument), text))
	default:
		return fmt.Errorf("command %q is unknown", verb), nil // a value, because an error would halt the replica
	}
}

// queue adds remote reads to a store.
type queue struct{ *pebblestore.Store }

// Query answers "get ID" with the text of a finished task.
func (q queue) Query(query []byte) (remote.Value, error) {
	text, err := q.Get([]byte(donePrefix + strings.TrimPrefix(string(query), "get ")))
	return remote.Value{Data: text}, err
}

// finishTasks is the leader job. It finishes the oldest pending task in each pollInterval.
func (q queue) finishTasks(ctx context.Context, term *termraft.Term) error {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		var id string
		err := q.View(func(reader *pebblestore.Reader) error {
			return reader.Scan([]byte(pendingPrefix), nil, func(key, _ []byte) bool {
				id = string(key[len(pendingPrefix):])
				return false
			})
		})
		if err != nil {
			return err
		}
		if id != "" {
			_, _ = term.Propose(ctx, []byte("finish "+id)) // after a failure, the next scan finds the task again
		}
	}
	return nil
}
