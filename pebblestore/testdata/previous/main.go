// Command previous is built against the previous release. It prints a digest of each group of the database in its argument,
// and adds one value to each.
package main

import (
	"fmt"
	"hash/crc32"
	"log"
	"os"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	database := requireValue(pebblestore.Open(os.Args[1], pebblestore.Options{
		Apply: func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
			return nil, batch.Set(fmt.Appendf(nil, "%09d", entry.Index), entry.Data)
		},
	}))
	for group := termraft.GroupID(1); group <= 3; group++ {
		store, checksum := database.NewStore(group), crc32.NewIEEE()
		view := requireValue(store.Snapshot())
		requireValue(view.WriteTo(checksum))
		requireValue(0, view.(interface{ Close() error }).Close())
		fmt.Printf("%x %s %s;", checksum.Sum32(), requireValue(store.LoadLabel()), requireValue(store.LoadHistoryTag()))
		store.Apply(termraft.Entry{Index: requireValue(store.LoadAppliedIndex()) + 1, Data: make([]byte, 4<<10)})
	}
	requireValue(0, database.Close())
}
