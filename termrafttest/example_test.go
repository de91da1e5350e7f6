package termrafttest_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// counter is the state machine under test. It adds up the lengths of its entries.
type counter struct{ total atomic.Int64 }

func newCounter() *counter { return &counter{} }

func (c *counter) Apply(entry termraft.Entry) any { return c.total.Add(int64(len(entry.Data))) }

func (c *counter) Snapshot() (io.WriterTo, error) {
	return bytes.NewReader(strconv.AppendInt(nil, c.total.Load(), 10)), nil
}

func (c *counter) Restore(reader io.Reader) error {
	var total int64
	_, err := fmt.Fscan(reader, &total)
	c.total.Store(total)
	return err
}

// exampleT stands in for the *testing.T that a test gets from synctest.Test.
type exampleT struct{}

func (exampleT) Helper()                                {}
func (exampleT) Cleanup(func())                         {}
func (exampleT) Logf(string, ...any)                    {}
func (exampleT) Errorf(format string, arguments ...any) { fmt.Printf(format+"\n", arguments...) }
func (exampleT) Fatalf(format string, arguments ...any) { log.Panicf(format, arguments...) }

var t exampleT

// A committed entry survives the loss of the leader's disk.
func Example() {
	cluster := termrafttest.NewCluster(t, termrafttest.Config[*counter]{NewStateMachine: newCounter})
	defer cluster.Close()

	cluster.Propose(1, []byte("abc"))
	cluster.WaitForReplicas(1)
	leader := cluster.WaitForLeader(1)
	cluster.WipeHost(leader)
	cluster.WaitForReplicas(1)

	fmt.Println(cluster.GetStateMachine(leader, 1).total.Load())
	// Output: 3
}

// A job is cancelled and started again when its host loses leadership and regains it.
func ExampleCluster_FlapLeader() {
	var runningCount atomic.Int64
	cluster := termrafttest.NewCluster(t, termrafttest.Config[*counter]{
		NewStateMachine: newCounter,
		NewJobs: func(*counter) []termraft.Job {
			return []termraft.Job{{Name: "tick", Run: func(ctx context.Context, term *termraft.Term) error {
				runningCount.Add(1)
				defer runningCount.Add(-1)
				for {
					if _, err := term.Propose(ctx, []byte("t")); err != nil {
						return err
					}
					time.Sleep(time.Millisecond)
				}
			}}}
		},
	})
	defer cluster.Close()

	for range 10 {
		cluster.FlapLeader(1)
	}
	cluster.WaitUntil("one job is running", func() bool { return runningCount.Load() == 1 })
	fmt.Println("one job is running")
	// Output: one job is running
}
