// Command counter replicates a counter on three hosts. A leader job increments it; a rerun continues from its value.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

type counter struct{ value int }

func (c *counter) Apply(termraft.Entry) any       { c.value++; return c.value }
func (c *counter) Snapshot() (io.WriterTo, error) { return strings.NewReader(fmt.Sprint(c.value)), nil }
func (c *counter) Restore(input io.Reader) error  { _, err := fmt.Fscan(input, &c.value); return err }

// incrementCounter runs on the leader only. Its context ends, and its proposals are refused, when its term ends.
func incrementCounter(ctx context.Context, term *termraft.Term) error {
	for ; ; time.Sleep(200 * time.Millisecond) {
		result, err := term.Propose(ctx, []byte("increment"))
		if err != nil {
			return err
		}
		fmt.Printf("counter = %v (term %d)\n", result.Value, term.Number())
	}
}

func main() {
	isNew := flag.Bool("init", false, "initialize a new cluster; pass it on the first run only")
	flag.Parse()
	peers := map[termraft.HostID]string{1: "127.0.0.1:7401", 2: "127.0.0.1:7402", 3: "127.0.0.1:7403"}
	for index, address := range flag.Args() { // optional: other addresses for hosts 1 to 3
		peers[termraft.HostID(index+1)] = address
	}
	for id := termraft.HostID(1); id <= 3; id++ { // A real service opens one host in each process.
		host, err := termraft.Open(termraft.Config{
			ClusterID: "counter", HostID: id, Peers: peers, DataDir: fmt.Sprint("counter-data/host-", id),
		})
		if err != nil {
			log.Fatal(err)
		}
		_, err = host.StartGroup(termraft.GroupConfig{
			ID: 1, InitialVoters: []termraft.HostID{1, 2, 3}, StateMachine: &counter{},
			Jobs: []termraft.Job{{Name: "increment", Run: incrementCounter}},
		})
		if err == nil && *isNew && id == 3 { // on any one host, once all run
			err = host.InitCluster(context.Background())
		}
		if err != nil {
			log.Fatal(err)
		}
	}
	select {} // Stop with Ctrl-C or kill -9: every printed value is already on a majority's disks.
}
