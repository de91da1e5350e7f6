package docs_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"iter"
	"maps"
	"net"
	"strings"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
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

// push.md
func _(events iter.Seq2[termraft.Event, error], runTask func(key string, spec []byte), stopTask func(key string)) error {
	running, unlisted := map[string]bool{}, map[string]bool{}
	for event, err := range events {
		switch {
		case err != nil:
			return err
		case event.Kind == termraft.EventReset:
			unlisted = maps.Clone(running)
		case event.Kind == termraft.EventSynced:
			for key := range unlisted {
				stopTask(key)
				delete(running, key)
			}
		case len(event.Data) == 0:
			stopTask(event.Key)
			delete(running, event.Key)
		default:
			runTask(event.Key, event.Data) // does nothing if the task already runs with this spec
			running[event.Key] = true
			delete(unlisted, event.Key)
		}
	}
	return nil
}

// push.md
func _(options *remote.ServerOptions) {
	options.AuthorizeRequest = func(caller *remote.Caller, request remote.Request) error {
		isOwnWatch := request.Operation == remote.OperationWatch && strings.HasPrefix(request.Keys.Key, caller.WorkerID+"/")
		if caller.WorkerID != "" && !isOwnWatch {
			return fmt.Errorf("worker %s may only watch its own keys", caller.WorkerID)
		}
		return nil
	}
}

// http.md
func _(server *remote.Server, listener net.Listener, config termraft.Config) error {
	return server.ServeHTTPClients(tls.NewListener(listener, config.TLS))
}
