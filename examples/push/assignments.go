package main

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"strings"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

// assignments maps WORKER/TASK to a spec. It needs no mutex, because only the library calls it.
type assignments map[string]string

// Apply runs "WORKER/TASK=SPEC". An empty spec removes the task.
func (a assignments) Apply(entry termraft.Entry) any {
	key, spec, _ := strings.Cut(string(entry.Data), "=")
	if a[key] = spec; spec == "" {
		delete(a, key)
	}
	entry.EmitEvent(key, []byte(spec))
	return nil
}

// ListState makes the state machine watchable.
func (a assignments) ListState(keys termraft.KeySet, add func(key string, data []byte)) error {
	for key, spec := range a {
		if keys.Contains(key) {
			add(key, []byte(spec))
		}
	}
	return nil
}

func (a assignments) Snapshot() (io.WriterTo, error) {
	var buffer bytes.Buffer
	return &buffer, gob.NewEncoder(&buffer).Encode(a)
}

func (a assignments) Restore(reader io.Reader) error {
	clear(a)
	return gob.NewDecoder(reader).Decode(&a)
}

func runCommand(ctx context.Context, client *remote.Client, verb, argument string) error {
	switch verb {
	case "assign":
		_, err := client.Propose(ctx, 1, []byte(argument))
		return err
	case "work":
		return runWorker(ctx, client, argument)
	}
	return fmt.Errorf("the command is %q, expected assign or work", verb)
}

func runWorker(ctx context.Context, client *remote.Client, worker string) error {
	keys := termraft.KeySet{Key: worker + "/", IsPrefix: true}
	for event, err := range client.WatchEvents(ctx, 1, keys, termraft.Cursor{}) {
		if err != nil {
			return err
		}
		fmt.Println(event.Kind, event.Key, string(event.Data))
	}
	return nil
}
