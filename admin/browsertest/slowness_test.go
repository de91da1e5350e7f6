package browsertest

import (
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/termrafttest"
	"github.com/lorimer-scheduling/termraft/vfs"
)

type slowMachine struct{ diagnosistest.Machine }

func (slowMachine) Apply(termraft.Entry) any {
	time.Sleep(50 * time.Millisecond)
	return nil
}

func TestPageNamesASaturatedGroupAndARestartingHost(t *testing.T) {
	t.Parallel()
	cluster := termrafttest.NewCluster(t, termrafttest.Config[slowMachine]{
		GroupCount: 3, NewStateMachine: func() slowMachine { return slowMachine{} },
	})
	for range 6 {
		cluster.RestartHost(3)
		if err := cluster.GetHost(3).WaitReady(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	for range 4 {
		load.Go(func() {
			for t.Context().Err() == nil {
				_, _ = cluster.GetGroup(1, 2).Propose(t.Context(), []byte("entry")) // the test waits for the card
			}
		})
	}
	b := startBrowser(t, cluster.GetHost(1))
	b.expectResponse(200, chromedp.Navigate(b.pageURL))
	b.waitForText("#host-3", "restarting")
	b.waitForText("body", "spends nearly all of its time in the group's Apply")
	b.waitForCondition(`document.getElementById("group-table").rows[1].id === "group-2"`)
}

func TestPageNamesAHostWithASlowDisk(t *testing.T) {
	t.Parallel()
	cluster := diagnosistest.StartCluster(t, 3, 3)
	cluster.SetDiskHook(3, func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			time.Sleep(termraft.DefaultElectionTimeout / 4)
		}
		return nil
	})
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = cluster.GetGroup(1, 1).Propose(t.Context(), []byte("entry")) // the test waits for the card
		}
	})
	b := openPage(t, cluster.GetHost(1))
	b.refreshUntil(`problems.innerText.includes("Host 3 is much slower than its peers")`, "true")
}
