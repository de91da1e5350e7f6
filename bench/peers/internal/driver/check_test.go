//go:build linux

package driver

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

// replicaPair is a system of two replicas in one process, whose behavior for each request is defined by a test.
type replicaPair struct {
	load.System
	local, remote *load.Tracker
	submit        func(pair *replicaPair, request load.Request)
	// held is a request that submit has deferred.
	held load.Request
}

func (p *replicaPair) Submit(request load.Request) { p.submit(p, request) }

func (p *replicaPair) applyOn(request load.Request, replicas ...*load.Tracker) {
	for _, replica := range replicas {
		replica.GetStateMachine(0).Apply(p.local.NewPayload(request))
	}
}

func (p *replicaPair) commitRequest(request load.Request) {
	p.applyOn(request, p.local, p.remote)
	p.local.Acknowledge(request, p.local.GetTime())
}

// runReplicaPair passes about 500 proposals of host 0 to submit, and returns the report and the checks' result.
func runReplicaPair(t *testing.T, readsPerWrite float64, submit func(*replicaPair, load.Request)) (load.Report, error) {
	t.Helper()
	config := load.Config{
		GroupCount: 1, PayloadBytes: 32, Rate: 10_000, ReadsPerWrite: readsPerWrite, KilledHost: load.NoHost,
		MinimumSleep: time.Millisecond, Duration: 50 * time.Millisecond,
	}
	counters, err := load.CreateSharedCounters(config.GroupCount)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = counters.Close() }()
	local, localErr := load.NewTracker(config, 0, counters)
	remote, remoteErr := load.NewTracker(config, 1, counters)
	if err := errors.Join(localErr, remoteErr); err != nil {
		t.Fatal(err)
	}
	report, err := local.Run(&replicaPair{local: local, remote: remote, submit: submit}, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	reports := []load.Report{report}
	digests := [][]load.Digest{{local.GetStateMachine(0).GetDigest()}, {remote.GetStateMachine(0).GetDigest()}}
	return report, errors.Join(checkReports(reports), checkDigests(reports, digests))
}

func TestCheckDetectsEachFault(t *testing.T) {
	const faultyID = 7
	// Each function handles the requests faultyID and faultyID+1; expected is empty if its behavior is correct.
	for name, test := range map[string]struct {
		submit   func(p *replicaPair, request load.Request)
		expected string
	}{
		"no fault": {(*replicaPair).commitRequest, ""},
		"acknowledged and never applied": {func(p *replicaPair, request load.Request) {
			p.local.Acknowledge(request, p.local.GetTime())
		}, "acknowledged before their host applied"},
		"lost on one replica": {func(p *replicaPair, request load.Request) {
			p.applyOn(request, p.local)
			p.local.Acknowledge(request, p.local.GetTime())
		}, "replicas of group 0 differ"},
		"reordered on one replica": {func(p *replicaPair, request load.Request) {
			p.applyOn(request, p.local)
			p.local.Acknowledge(request, p.local.GetTime())
			if request.ID == faultyID {
				p.held = request
				return
			}
			p.applyOn(request, p.remote)
			p.applyOn(p.held, p.remote)
		}, "replicas of group 0 differ"},
		"applied twice": {func(p *replicaPair, request load.Request) {
			p.commitRequest(request)
			p.commitRequest(request)
		}, "(not refused)"},
		"replaced on all replicas": {func(p *replicaPair, request load.Request) {
			p.local.Acknowledge(request, p.local.GetTime())
			request.ID += 1 << 20
			p.applyOn(request, p.local, p.remote)
		}, "applied other proposals"},
		"applied although refused": {failOnce(faultyID, load.Refused), "(not refused)"},
		"applied while unknown":    {failOnce(faultyID, load.Uncertain), ""},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := runReplicaPair(t, 0, func(p *replicaPair, request load.Request) {
				if request.ID == faultyID || request.ID == faultyID+1 {
					test.submit(p, request)
				} else {
					p.commitRequest(request)
				}
			})
			if test.expected == "" && err != nil {
				t.Fatal(err)
			}
			if test.expected != "" && (!errors.Is(err, ErrCheckFailed) || !strings.Contains(err.Error(), test.expected)) {
				t.Fatalf("error is %v, expected it to contain %q", err, test.expected)
			}
		})
	}
}

// failOnce applies the first attempt of the request with the given ID, and reports it as failed.
func failOnce(id uint64, failure load.Failure) func(*replicaPair, load.Request) {
	return func(p *replicaPair, request load.Request) {
		if request.ID != id || p.held == request {
			p.commitRequest(request)
			return
		}
		p.held = request
		p.applyOn(request, p.local, p.remote)
		p.local.Fail(request, failure, errors.ErrUnsupported)
	}
}

func TestCheckDetectsStaleRead(t *testing.T) {
	_, err := runReplicaPair(t, 1, func(p *replicaPair, request load.Request) {
		if request.IsRead {
			p.local.Acknowledge(request, p.local.GetTime())
			return
		}
		// The other host commits a proposal that the local replica has not applied.
		p.remote.Acknowledge(request, p.remote.GetTime())
		p.commitRequest(request)
	})
	if !errors.Is(err, ErrCheckFailed) || !strings.Contains(err.Error(), "reads missed") {
		t.Fatalf("error is %v, expected a stale read", err)
	}
}

func TestRequestThatNeverCommitsIsSlowest(t *testing.T) {
	report, err := runReplicaPair(t, 0, func(p *replicaPair, request load.Request) {
		if request.ID%20 != 0 {
			p.commitRequest(request)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	second := report.Seconds[0]
	p90, p99 := second.Writes.Latency.GetPercentile(90), second.Writes.Latency.GetPercentile(99)
	if math.IsInf(p90, 1) || !math.IsInf(p99, 1) {
		t.Errorf("with 5%% lost, p90 is %v and p99 is %v, expected only p99 to be infinite", p90, p99)
	}
	if second.LongestGap < time.Second {
		t.Errorf("longest gap is %v, expected it to extend to the drain timeout", second.LongestGap)
	}
}
