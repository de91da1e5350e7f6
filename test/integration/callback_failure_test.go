package termraft_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// callbackFault makes a callback panic or exit while it is active.
type callbackFault struct {
	abortCall    func()
	isActive     atomic.Bool
	triggerCount atomic.Int64
}

func (f *callbackFault) injectFault() error {
	if f.isActive.Load() {
		f.triggerCount.Add(1)
		f.abortCall()
	}
	return nil
}

// endAfterTrigger waits until the fault has occurred, and ends it.
func (f *callbackFault) endAfterTrigger(c *fixture) {
	c.WaitUntil("the callback has failed", func() bool { return f.triggerCount.Load() > 0 })
	f.isActive.Store(false)
}

func runWithCallbackFaults(t *testing.T, test func(t *testing.T, fault *callbackFault)) {
	t.Parallel()
	for name, abortCall := range map[string]func(){"panic": func() { panic(errInjected) }, "goexit": runtime.Goexit} {
		t.Run(name, func(t *testing.T) { test(t, &callbackFault{abortCall: abortCall}) })
	}
}

func (c *fixture) expectPanicReport(err error) {
	c.t.Helper()
	const frame = "callback_failure_test.go"
	expectMessage(c.t, err, "panic: ")
	expectTrue(c.t, err == nil || !strings.Contains(err.Error(), frame), "the error has a stack: %v", err)
	c.expectLog(frame)
}

func TestAbortedApplyHaltsOnlyItsReplica(t *testing.T) {
	runWithCallbackFaults(t, func(t *testing.T, fault *callbackFault) {
		runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
			c.setLeader(2)
			fault.isActive.Store(true)
			c.GetStateMachine(1, 1).setHook(stepApply, fault.injectFault)
			c.commit(100, 0)
			time.Sleep(electionTimeout)
			expectError(t, c.getStatus(1).Err, termraft.ErrHalted)
			c.expectPanicReport(c.getStatus(1).Err)
			_, err := c.GetGroup(1, 2).Propose(t.Context(), newPayload(0))
			requireNoError(t, err)
			requireNoError(t, c.getReplica(1).Stop(newTimeout(t, callBound)))
		})
	})
}

func TestAbortedSnapshotFailsOnlyThatSnapshot(t *testing.T) {
	steps := map[string]step{"Snapshot": stepSnapshot, "WriteTo": stepWrite, "Close": stepClose}
	runWithCallbackFaults(t, func(t *testing.T, fault *callbackFault) {
		fault.isActive.Store(true)
		runCases(t, options{}, steps, func(t *testing.T, c *fixture, failingStep step) {
			replica := c.setLeader(1)
			c.GetStateMachine(1, 1).setHook(failingStep, fault.injectFault)
			_, err := replica.Snapshot(newTimeout(t, callBound))
			c.GetStateMachine(1, 1).setHook(failingStep, nil)
			c.expectPanicReport(err)
			c.commit(1, 0)
			_, err = replica.Snapshot(newTimeout(t, callBound))
			requireNoError(t, err)
		})
	})
}

func TestAbortedRestoreIsRetried(t *testing.T) {
	runWithCallbackFaults(t, func(t *testing.T, fault *callbackFault) {
		runCluster(t, options{}, func(t *testing.T, c *fixture) {
			_, err := c.setLeader(1).Snapshot(t.Context())
			requireNoError(t, err)
			c.StopHost(1)
			fault.isActive.Store(true)
			c.startPrepared(1, func(m *machine) { m.setHook(stepRestore, fault.injectFault) })
			time.Sleep(electionTimeout / 2)
			fault.endAfterTrigger(c)
			c.expectPanicReport(c.getStatus(1).Err)
			c.expectRecovery(1)
		})
	})
}

func TestAbortedJobHasItsStackOnlyInTheLog(t *testing.T) {
	runWithCallbackFaults(t, func(t *testing.T, fault *callbackFault) {
		o := withJob(func(context.Context, *termraft.Term) error { return fault.injectFault() })
		fault.isActive.Store(true)
		runCluster(t, o, func(_ *testing.T, c *fixture) {
			replica := c.setLeader(1)
			time.Sleep(electionTimeout)
			c.expectPanicReport(replica.Jobs()[1].Err)
		})
	})
}

// hookedListener calls beforeAccept inside Accept.
type hookedListener struct {
	net.Listener
	beforeAccept func() error
}

func (l hookedListener) Accept() (net.Conn, error) {
	if err := l.beforeAccept(); err != nil {
		return nil, err
	}
	return l.Listener.Accept()
}

// Write makes the fault the output of a log handler.
func (f *callbackFault) Write(data []byte) (int, error) { return len(data), f.injectFault() }

func TestHostRecoversFromAbortedCallback(t *testing.T) {
	t.Parallel()
	for name, installFault := range map[string]func(*termraft.Config, *callbackFault){
		"Logger": func(config *termraft.Config, fault *callbackFault) {
			config.Logger = slog.New(slog.NewTextHandler(fault, nil))
		},
		"Listener": func(config *termraft.Config, fault *callbackFault) {
			config.Listener = hookedListener{config.Listener, fault.injectFault}
		},
		"Dial": func(config *termraft.Config, fault *callbackFault) {
			dial := config.Dial
			config.Dial = func(ctx context.Context, peer hostID, address string) (net.Conn, error) {
				_ = fault.injectFault() // never returns an error
				return dial(ctx, peer, address)
			}
		},
		"FS": func(config *termraft.Config, fault *callbackFault) {
			fault.isActive.Store(false) // Open must succeed
			config.FS = vfs.WithFaults(config.FS, func(vfs.Operation, string) error { return fault.injectFault() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCallbackFaults(t, func(t *testing.T, fault *callbackFault) {
				runCluster(t, options{configure: func(config *termraft.Config) {
					if config.HostID == 1 {
						installFault(config, fault)
					}
				}}, func(_ *testing.T, c *fixture) {
					c.setLeader(2)
					c.StopHost(1)
					fault.isActive.Store(true)
					c.StartHost(1)
					fault.isActive.Store(true)
					c.commit(10, 0)
					fault.endAfterTrigger(c)
					c.expectRecovery(1)
					c.expectSameState(1)
				})
			})
		})
	}
}

func TestAbortedOnUnknownGroupIsCalledAgain(t *testing.T) {
	runWithCallbackFaults(t, func(t *testing.T, fault *callbackFault) {
		fault.isActive.Store(true)
		runCluster(t, options{configure: func(config *termraft.Config) {
			config.OnUnknownGroup = func(id groupID) (termraft.GroupConfig, bool) {
				return termraft.GroupConfig{StateMachine: &machine{}}, id == 2 && fault.injectFault() == nil
			}
		}}, func(t *testing.T, c *fixture) {
			c.setLeader(1)
			config := termraft.GroupConfig{ID: 2, InitialVoters: []hostID{1}, StateMachine: &machine{}}
			group, err := c.GetHost(1).StartGroup(config)
			requireNoError(t, err)
			c.waitForLeaders()
			requireNoError(t, group.AddMember(t.Context(), 2))
			fault.endAfterTrigger(c)
			c.WaitUntil("host 2 runs group 2", func() bool { return len(c.GetHost(2).Groups()) == 2 })
			c.expectLog("OnUnknownGroup failed", "callback_failure_test.go")
		})
	})
}

func TestAbortedTLSHookFailsTheHandshake(t *testing.T) {
	runWithCallbackFaults(t, func(t *testing.T, fault *callbackFault) {
		authority, err := certs.NewAuthority("test", 0)
		requireNoError(t, err)
		keyPair, err := authority.IssueHost(1, certs.Options{})
		requireNoError(t, err)
		config, err := authority.NewTLSConfig(keyPair)
		requireNoError(t, err)
		config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, fault.injectFault() }
		fault.isActive.Store(true)
		_, err = openTLSHost(t, config, slog.DiscardHandler)
		expectMessage(t, err, "panic: ")
	})
}

func TestCloseKeepsItsBoundWithBlockedListener(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		listener, err := memnet.New().Listen("host1.invalid:1")
		requireNoError(t, err)
		host, err := termraft.Open(termraft.Config{
			ClusterID: "test", HostID: 1, DataDir: "/data", FS: vfs.NewMemory(), InsecurePlaintext: true,
			Listener: hookedListener{listener, delayBy(time.Minute)}, Logger: slog.New(slog.DiscardHandler),
		})
		requireNoError(t, err)
		synctest.Wait()
		startedAt := time.Now()
		requireNoError(t, host.Close())
		expectTrue(t, time.Since(startedAt) <= 5*electionTimeout, "Close took %v", time.Since(startedAt))
		time.Sleep(time.Minute)
	})
}
