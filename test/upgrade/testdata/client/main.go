// Client is built in the tree of the previous release. It submits tasks to every group through that release's scheduler
// and remote clients until it receives SIGTERM, and then reads each back. Any failure ends it with exit code 1.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

type clients struct {
	scheduler *scheduler.Client
	remote    *remote.Client
}

func formatTask(number int64) string { return fmt.Sprint("previous-", number) }

// submitTasks uses the two clients in turn, until loadCtx is done. The specification of a task is its name.
func (c clients) submitTasks(loadCtx context.Context, group termraft.GroupID) (taskCount int64) {
	for ctx := context.Background(); loadCtx.Err() == nil; taskCount++ {
		var err error
		if task := formatTask(taskCount); taskCount%2 == 0 {
			err = c.scheduler.SubmitTask(ctx, group, task, []byte(task))
		} else {
			_, err = c.remote.Propose(ctx, group, scheduler.AppendSubmitTask(nil, task, []byte(task)))
		}
		if err != nil {
			log.Fatalf("submit task %d to group %d: %v", taskCount, group, err)
		}
		c.verifyTask(group, taskCount)
		time.Sleep(40 * time.Millisecond)
	}
	return taskCount
}

func (c clients) verifyTask(group termraft.GroupID, number int64) {
	task, err := c.scheduler.GetTask(context.Background(), group, formatTask(number))
	if err != nil || string(task.Spec) != formatTask(number) {
		log.Fatalf("task %d of group %d is %+v, with error %v", number, group, task, err)
	}
}

// verifyWorkerCalls registers a worker, renews its lease and reads it.
func (c clients) verifyWorkerCalls(group termraft.GroupID) {
	ctx := context.Background()
	err := errors.Join(c.scheduler.RegisterWorker(ctx, group, "previous", 1), c.scheduler.RenewLease(ctx, group, "previous"))
	if _, readErr := c.scheduler.GetWorker(ctx, group, "previous"); err != nil || readErr != nil {
		log.Fatalf("the worker of group %d: %v", group, errors.Join(err, readErr))
	}
}

func main() {
	groupCount := flag.Uint64("groups", 0, "number of groups; the arguments are the seeds")
	flag.Parse()
	schedulerClient, schedulerErr := scheduler.NewClient(scheduler.ClientConfig{Seeds: flag.Args()})
	remoteClient, remoteErr := remote.NewClient(remote.ClientConfig{Seeds: flag.Args()})
	if err := errors.Join(schedulerErr, remoteErr); err != nil {
		log.Fatal(err)
	}
	c := clients{schedulerClient, remoteClient}
	loadCtx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stopSignals()
	var groups sync.WaitGroup
	var verifiedCount atomic.Int64
	for i := range termraft.GroupID(*groupCount) {
		groups.Go(func() {
			for number := range c.submitTasks(loadCtx, i+1) {
				c.verifyTask(i+1, number)
				verifiedCount.Add(1)
			}
			c.verifyWorkerCalls(i + 1)
		})
	}
	groups.Wait()
	fmt.Println(verifiedCount.Load())
}
