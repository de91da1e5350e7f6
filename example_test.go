package termraft_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"strconv"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// entryCounter is a state machine that counts its entries.
type entryCounter struct{ count atomic.Int64 }

func (c *entryCounter) Apply(termraft.Entry) any { return c.count.Add(1) }

func (c *entryCounter) Snapshot() (io.WriterTo, error) {
	return bytes.NewReader(strconv.AppendInt(nil, c.count.Load(), 10)), nil
}

func (c *entryCounter) Restore(reader io.Reader) error {
	var count int64
	_, err := fmt.Fscan(reader, &count)
	c.count.Store(count)
	return err
}

// A group of one voter. For three, run the same code on three hosts, and list them all in Peers and InitialVoters.
func Example() {
	host, err := termraft.Open(termraft.Config{
		ClusterID: "example", HostID: 1, Peers: map[termraft.HostID]string{1: "127.0.0.1:0"},
		DataDir: "/var/lib/example", FS: vfs.NewMemory(), // leave FS out to use the real disk
	})
	if err != nil {
		log.Fatal(err)
	}
	// A service leaves this call to its operator, who makes it once in the cluster's life, on one host.
	if err := host.InitCluster(context.Background()); err != nil {
		log.Fatal(err)
	}
	group, err := host.StartGroup(termraft.GroupConfig{
		ID: 1, InitialVoters: []termraft.HostID{1}, StateMachine: &entryCounter{},
	})
	if err != nil {
		log.Fatal(err)
	}
	result, err := group.Propose(context.Background(), []byte("hello"))
	fmt.Println(result.Outcome, result.Value, err)
	fmt.Println(host.Close())
	// Output:
	// committed 1 <nil>
	// <nil>
}

// startExampleGroup runs a group of one voter, as in the package's example.
func startExampleGroup(machine termraft.StateMachine, jobs ...termraft.Job) (group *termraft.Group, closeHost func()) {
	host, err := termraft.Open(termraft.Config{
		ClusterID: "example", HostID: 1, Peers: map[termraft.HostID]string{1: "127.0.0.1:0"},
		DataDir: "/data", FS: vfs.NewMemory(), Logger: slog.New(slog.DiscardHandler),
	})
	if err == nil {
		err = host.InitCluster(context.Background())
	}
	if err == nil {
		group, err = host.StartGroup(termraft.GroupConfig{
			ID: 1, InitialVoters: []termraft.HostID{1}, StateMachine: machine, Jobs: jobs,
		})
	}
	if err != nil {
		log.Fatal(err)
	}
	return group, func() {
		if err := host.Close(); err != nil {
			log.Fatal(err)
		}
	}
}

// The outcome says what is certain, and the error says why.
func ExampleGroup_Propose() {
	group, closeHost := startExampleGroup(&entryCounter{})
	defer closeHost()

	for _, size := range []int{10, termraft.DefaultMaxEntryBytes + 1} {
		switch result, err := group.Propose(context.Background(), make([]byte, size)); result.Outcome {
		case termraft.Committed:
			fmt.Println("committed with value", result.Value)
		case termraft.NotLeader:
			fmt.Println("never appended; too large:", errors.Is(err, termraft.ErrTooLarge),
				"retryable:", termraft.IsRetryable(err))
		case termraft.Unknown:
			fmt.Println("may still commit:", err)
		}
	}
	// Output:
	// committed with value 1
	// never appended; too large: true retryable: false
}

func ExampleGroup_ReadBarrier() {
	counter := &entryCounter{}
	group, closeHost := startExampleGroup(counter)
	defer closeHost()

	if _, err := group.Propose(context.Background(), nil); err != nil {
		log.Panic(err)
	}
	// On any replica, the state now includes every entry that was committed before the barrier.
	err := group.ReadBarrier(context.Background())
	fmt.Println(counter.count.Load(), err)
	// Output: 1 <nil>
}

func ExampleGroup_Watch() {
	group, closeHost := startExampleGroup(&entryCounter{})
	defer closeHost()

	for status := range group.Watch(context.Background()) {
		if status.Leader != 0 {
			fmt.Println("host", status.Leader, "is the", status.Role)
			break
		}
	}
	// Output: host 1 is the leader
}

// A job runs on the leader. What it proposes through its term is appended in that term or never.
func ExampleJob() {
	values := make(chan any)
	_, closeHost := startExampleGroup(&entryCounter{}, termraft.Job{
		Name: "expire leases",
		Run: func(ctx context.Context, term *termraft.Term) error {
			for {
				result, err := term.Propose(ctx, []byte("expire"))
				if err != nil {
					return err
				}
				select {
				case values <- result.Value:
				case <-ctx.Done():
					return nil
				}
			}
		},
	})
	defer closeHost()

	fmt.Println(<-values, <-values)
	// Output: 1 2
}

// One goroutine keeps many proposals in flight.
func ExampleCompletionQueue() {
	group, closeHost := startExampleGroup(&entryCounter{})
	defer closeHost()

	queue := termraft.NewCompletionQueue[string]()
	for _, command := range []string{"a", "b", "c"} {
		queue.Add(group.ProposeAsync([]byte(command)), command)
	}
	var completions []termraft.Completion[string]
	for remaining := 3; remaining > 0; remaining -= len(completions) {
		var err error
		if completions, err = queue.Receive(context.Background(), completions); err != nil {
			log.Panic(err)
		}
		for _, completion := range completions {
			fmt.Println(completion.Tag, completion.Result.Outcome)
		}
	}
	// Unordered output:
	// a committed
	// b committed
	// c committed
}
