package termrafttest_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type counterCluster = termrafttest.Cluster[*counter]

func runCluster(t *testing.T, test func(t *testing.T, cluster *counterCluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, termrafttest.NewCluster(t, termrafttest.Config[*counter]{NewStateMachine: newCounter, Seed: 1}))
	})
}

func TestLeaderFaultsEndTheTermAndKeepTheState(t *testing.T) {
	faults := map[string]func(*counterCluster, termraft.HostID){
		"stop": (*counterCluster).StopHost, "crash": (*counterCluster).CrashHost,
		"restart": (*counterCluster).RestartHost, "wipe": (*counterCluster).WipeHost,
		"isolate": (*counterCluster).IsolateHost, "fail disk": (*counterCluster).FailDisk,
		"fill disk": (*counterCluster).FillDisk, "stall disk": (*counterCluster).StallDisk,
		"step down": func(c *counterCluster, _ termraft.HostID) { c.ForceStepDown(1) },
		"flap":      func(c *counterCluster, _ termraft.HostID) { c.FlapLeader(1) },
		"one-way cut": func(c *counterCluster, leader termraft.HostID) {
			c.CutOneWay(leader%3+1, leader)
			c.CutOneWay((leader+1)%3+1, leader)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, cluster *counterCluster) {
				before := cluster.Propose(1, []byte("abc"))
				cluster.WaitForReplicas(1)
				leader := cluster.WaitForLeader(1)
				replica := cluster.GetGroup(leader, 1)
				injectFault(cluster, leader)
				replica.ProposeAsync(nil) // a disk fault shows only on a write
				time.Sleep(3 * time.Second)
				if after := cluster.Propose(1, []byte("de")); after.Term <= before.Term {
					t.Errorf("term is %d, expected more than %d", after.Term, before.Term)
				}
				cluster.HealNetwork()
				cluster.RepairDisk(leader)
				if cluster.GetHost(leader) == nil {
					cluster.StartHost(leader)
				}
				cluster.WaitForReplicas(1)
				if total := cluster.GetStateMachine(leader, 1).total.Load(); total != 5 {
					t.Errorf("total is %d, expected 5", total)
				}
			})
		})
	}
}

func TestFlapLeaderReturnsToTheSameHost(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *counterCluster) {
		cluster.SetLeader(1, 2)
		term := cluster.GetGroup(2, 1).Status().Term
		cluster.FlapLeader(1)
		if status := cluster.GetGroup(2, 1).Status(); status.Role != termraft.Leader || status.Term != term+2 {
			t.Errorf("status is %+v, expected the leader of term %d", status, term+2)
		}
	})
}

func TestCrashHostDropsUnsyncedData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*counter]{NewStateMachine: newCounter, HostCount: 1})
		cluster.Propose(1, []byte("abc"))
		cluster.SetDiskHook(1, func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				time.Sleep(time.Second / 2)
			}
			return nil
		})
		future := cluster.GetGroup(1, 1).ProposeAsync([]byte("unsynced"))
		synctest.Wait()
		cluster.RepairDisk(1)
		cluster.RestartHost(1)
		if result, _ := future.Wait(); result.Outcome != termraft.Unknown {
			t.Errorf("outcome is %v, expected unknown", result.Outcome)
		}
		if total := cluster.Propose(1, nil).Value; total != int64(3) {
			t.Errorf("total is %v, expected 3", total)
		}
	})
}

func TestFillDiskReportsItsCause(t *testing.T) {
	runCluster(t, func(_ *testing.T, cluster *counterCluster) {
		cluster.SetLeader(1, 1)
		cluster.FillDisk(2)
		cluster.Propose(1, nil)
		cluster.WaitUntil("DiskErr is ENOSPC", func() bool {
			return errors.Is(cluster.GetHost(2).Stats().DiskErr, syscall.ENOSPC)
		})
	})
}

// recorder collects the failures that a cluster reports.
type recorder struct {
	*testing.T
	mutex  sync.Mutex
	output strings.Builder
}

func (r *recorder) Errorf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(&r.output, format+"\n", arguments...)
}

func (r *recorder) Fatalf(format string, arguments ...any) {
	r.Errorf(format, arguments...)
	runtime.Goexit()
}

// expectReport runs test in a bubble, and checks that its cluster reports all of expected.
func expectReport(t *testing.T, test func(termrafttest.TB), expected ...string) {
	t.Helper()
	r := &recorder{}
	synctest.Test(t, func(t *testing.T) {
		r.T = t
		// Closing the cluster hands leadership over, which can start a stuck job again. It must end within the bubble.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		var done sync.WaitGroup
		done.Go(func() { test(r) })
		done.Wait()
	})
	for _, text := range expected {
		if !strings.Contains(r.output.String(), text) {
			t.Errorf("report is %q, expected it to contain %q", r.output.String(), text)
		}
	}
}

func TestReportsJobThatOutlivesItsTerm(t *testing.T) {
	sleep := func(context.Context) error {
		time.Sleep(10 * time.Second)
		return nil
	}
	for name, run := range map[string]func(context.Context, *termraft.Term) error{
		"job": func(ctx context.Context, _ *termraft.Term) error { return sleep(ctx) },
		"child": func(_ context.Context, term *termraft.Term) error {
			term.Go("child", sleep)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := termrafttest.Config[*counter]{
				NewStateMachine: newCounter,
				NewJobs:         func(*counter) []termraft.Job { return []termraft.Job{{Name: "sleeper", Run: run}} },
			}
			expectReport(t, func(t termrafttest.TB) {
				termrafttest.NewCluster(t, config).ForceStepDown(1)
				time.Sleep(time.Minute)
			}, "a job outlives its term", `"sleeper"`, "cluster_test.go")
			expectReport(t, func(t termrafttest.TB) {
				cluster := termrafttest.NewCluster(t, config)
				cluster.WaitForLeader(1)
				cluster.Close()
				time.Sleep(time.Minute)
			}, "does not close")
		})
	}
}

// defectiveCounter is a counter with one defect.
type defectiveCounter struct {
	counter
	defect     string
	entryCount int
}

var sharedSequence atomic.Int64

func (c *defectiveCounter) Apply(entry termraft.Entry) any {
	switch c.defect {
	case "nondeterministic apply":
		c.total.Add(sharedSequence.Add(1))
	case "omitted field":
		c.entryCount++
	}
	return c.counter.Apply(entry)
}

func (c *defectiveCounter) Snapshot() (io.WriterTo, error) {
	switch c.defect {
	case "live view":
		return c, nil
	case "failing snapshot":
		return nil, io.ErrShortWrite
	}
	return c.counter.Snapshot()
}

func (c *defectiveCounter) WriteTo(writer io.Writer) (int64, error) {
	count, err := fmt.Fprint(writer, c.total.Load())
	return int64(count), err
}

func (c *defectiveCounter) Restore(reader io.Reader) error {
	previous := c.total.Load()
	err := c.counter.Restore(reader)
	if c.defect == "merging restore" {
		c.total.Add(previous)
	}
	return err
}

func TestReportsDefectiveStateMachines(t *testing.T) {
	const badSnapshot = "a snapshot does not restore to the same state"
	for defect, expected := range map[string][]string{
		"nondeterministic apply": {"replicas diverge", "after 4 entries"},
		"omitted field":          {badSnapshot, `"4 0", expected "4 4"`},
		"live view":              {badSnapshot, "taken after 2 entries, written after 4"},
		"merging restore":        {badSnapshot, "used state machine"},
		"failing snapshot":       {"take a snapshot: short write"},
	} {
		t.Run(defect, func(t *testing.T) {
			expectReport(t, func(t termrafttest.TB) {
				cluster := termrafttest.NewCluster(t, termrafttest.Config[*defectiveCounter]{
					NewStateMachine: func() *defectiveCounter { return &defectiveCounter{defect: defect} },
					FormatState:     func(c *defectiveCounter) string { return fmt.Sprint(c.total.Load(), c.entryCount) },
				})
				for range 4 {
					cluster.Propose(1, []byte("x"))
				}
				cluster.WaitForReplicas(1)
			}, expected...)
		})
	}
}

func TestReportsDifferentEntries(t *testing.T) {
	expectReport(t, func(t termrafttest.TB) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*counter]{NewStateMachine: newCounter, HostCount: 1})
		cluster.Propose(1, []byte("first"))
		cluster.WipeHost(1)
		if err := cluster.GetHost(1).InitCluster(context.Background()); err != nil {
			t.Fatalf("InitCluster: %v", err)
		}
		cluster.Propose(1, []byte("other"))
	}, "replicas of group 1 diverge", `"first"`, `"other"`)
}

func TestReportsMisuse(t *testing.T) {
	type config = termrafttest.Config[*counter]
	for expected, invalid := range map[string]config{
		"NewStateMachine is nil": {},
		"HostCount is -1":        {NewStateMachine: newCounter, HostCount: -1},
		"GroupCount is -1":       {NewStateMachine: newCounter, GroupCount: -1},
		"VoterCount is 4":        {NewStateMachine: newCounter, VoterCount: 4},
	} {
		expectReport(t, func(t termrafttest.TB) { termrafttest.NewCluster(t, invalid) }, expected)
	}
	for expected, misuse := range map[string]func(*counterCluster){
		"host id is 4":          func(c *counterCluster) { c.GetDisk(4) },
		"it is running":         func(c *counterCluster) { c.StartHost(1) },
		"never started group 2": func(c *counterCluster) { c.GetStateMachine(1, 2) },
		"waiting until group 1 has a leader\nhost 1: down": func(c *counterCluster) {
			c.CrashHost(1)
			c.CrashHost(2)
			c.WaitForLeader(1)
		},
	} {
		expectReport(t, func(t termrafttest.TB) {
			misuse(termrafttest.NewCluster(t, config{NewStateMachine: newCounter}))
		}, expected)
	}
}
