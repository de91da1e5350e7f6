package scheduler

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
)

func TestPipelinedRequestsReachLeaderAndReadTheirWrites(t *testing.T) {
	t.Parallel()
	cluster, log := startTestCluster(t, Options{LeaseDuration: time.Hour}), &attemptLog{}
	client := cluster.newClient(ClientConfig{ObserveAttempt: log.addAttempt, ReadFromAnyReplica: true})
	checkError(t, client.RegisterWorker(t.Context(), testGroup, "w", 1))
	countReads := func(host termraft.HostID, hasTag bool) int {
		return log.countAttempts(func(a Attempt) bool {
			return a.Host == host && a.Request.ID == "w" && a.CallDuration > 0 && (a.Request.Tag != 0) == hasTag
		})
	}
	for _, host := range testHostIDs {
		// The client sends a host no read until its probe has succeeded.
		waitUntil(t, "every host serves a read", func() bool {
			client.Do(t.Context(), Request{Group: testGroup, Operation: OperationGetWorker, ID: "w"})
			return countReads(host, false) > 0
		})
	}
	const requestCount = 2000
	var pending sync.WaitGroup
	checkRead := func(response Response) {
		defer pending.Done()
		if response.Err != nil || response.Worker.ID != "w" || response.Worker.RenewalIndex < response.Request.Tag {
			t.Errorf("a read after the renewal at index %d gave %+v", response.Request.Tag, response.Reply)
		}
	}
	// The client avoids a host while it is slow, so one burst may not reach all of them.
	waitUntil(t, "every host serves a read that follows a renewal", func() bool {
		pending.Add(requestCount)
		for range requestCount {
			client.Send(Request{Group: testGroup, Command: AppendRenewLease(nil, "w", nil)}, func(response Response) {
				if response.Code != CodeOK || response.Outcome != termraft.Committed || response.Index == 0 {
					t.Errorf("a renewal gave %+v", response.Reply)
				}
				client.Send(
					Request{Group: testGroup, Operation: OperationGetWorker, ID: "w", Tag: response.Index},
					checkRead,
				)
			})
		}
		pending.Wait()
		return !slices.ContainsFunc(testHostIDs, func(host termraft.HostID) bool { return countReads(host, true) == 0 })
	})
	for _, target := range testHostIDs {
		waitUntil(t, "proposals follow the leader", func() bool {
			_ = cluster.getShard(cluster.waitForLeader()).Group.TransferLeadership(t.Context(), target)
			client.Do(
				t.Context(),
				Request{Group: testGroup, Command: AppendRenewLease(nil, "w", nil), Tag: uint64(target)},
			)
			return log.countAttempts(func(a Attempt) bool {
				return a.Request.ID == "" && a.Request.Tag == uint64(target) && a.Host == target && a.Err == nil
			}) > 0
		})
	}
}

func startSingleHost(t *testing.T) (*Server, string) {
	// The race detector needs seconds to copy the largest command, which requires a long election timeout.
	host, err := termraft.Open(termraft.Config{
		ClusterID: "test", HostID: 1, DataDir: t.TempDir(), ListenAddr: "127.0.0.1:0", ElectionTimeout: testTimeout,
	})
	checkError(t, err)
	t.Cleanup(func() { checkError(t, host.Close()) })
	checkError(t, host.InitCluster(t.Context()))
	service, err := NewService(host, Options{})
	checkError(t, err)
	_, err = service.StartGroup(testGroup, testHostIDs[:1])
	checkError(t, err)
	return startTestServer(t, service, ServerOptions{})
}

func TestLargestSpecRoundTrips(t *testing.T) {
	t.Parallel()
	_, address := startSingleHost(t)
	client := newTestClient(
		t,
		ClientConfig{Addresses: map[termraft.HostID]string{1: address}, ElectionTimeout: testTimeout},
	)
	id, spec := strings.Repeat("t", MaxIDBytes), bytes.Repeat([]byte{7}, MaxSpecBytes)
	checkError(t, client.SubmitTask(t.Context(), testGroup, id, spec))
	task, err := client.GetTask(t.Context(), testGroup, id)
	if err != nil || task.ID != id || task.State != TaskPending || !bytes.Equal(task.Spec, spec) {
		t.Fatalf(
			"the task is %v with %d bytes and error %v, expected pending with %d",
			task.State,
			len(task.Spec),
			err,
			len(spec),
		)
	}
	if err := client.SubmitTask(t.Context(), testGroup, id, append(spec, 0)); !errors.Is(err, termraft.ErrTooLarge) {
		t.Fatalf("error is %v, expected ErrTooLarge", err)
	}
}

func TestServerRefusals(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, Options{})
	_, forbiddenAddress := startTestServer(t, cluster.services[1], ServerOptions{
		Authorize: func(context.Context, net.Conn) error { return access.ErrForbidden },
	})
	valid, jobCommand := AppendRegisterWorker(nil, "w", 1), AppendAdvanceLeaseClock(nil, 1, 1)
	invalidRead := Request{Group: testGroup, Operation: OperationGetTask, ID: "a/b"}
	for _, test := range []struct {
		address      string
		request      Request
		expectedErr  error
		expectedText string
	}{
		{cluster.addresses[1], Request{Group: testGroup, Command: jobCommand}, ErrInvalidRequest, "reserved"},
		{cluster.addresses[1], Request{Group: testGroup, Command: valid[:3]}, ErrInvalidRequest, "malformed"},
		{cluster.addresses[1], invalidRead, ErrInvalidRequest, `"a/b"`},
		{cluster.addresses[1], Request{Group: 9, Command: valid}, ErrGroupNotFound, "group 9"},
		{cluster.addresses[2], Request{Group: testGroup, Command: valid}, termraft.ErrNotLeader, "this is host 2"},
		{forbiddenAddress, Request{Group: testGroup, Command: valid}, access.ErrForbidden, "forbidden"},
	} {
		config := ClientConfig{
			Addresses: map[termraft.HostID]string{1: test.address}, RetryTimeout: 50 * time.Millisecond, ElectionTimeout: time.Second,
		}
		if errors.Is(test.expectedErr, ErrGroupNotFound) {
			config.RetryTimeout = time.Minute // the catalog's denial ends the call after an election timeout
		}
		client := newTestClient(t, config)
		err := client.Do(t.Context(), test.request).Err
		if !errors.Is(err, test.expectedErr) || !errors.Is(err, termraft.ErrNotLeader) ||
			!strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("error is %v, expected ErrNotLeader, %q and %q", err, test.expectedErr, test.expectedText)
		}
	}
	// Neither an HTTP request nor an oversize frame keeps a connection open.
	for _, input := range []string{"POST / HTTP/1.1\r\n\r\n", firstHostHandshake + "\xff\xff\xff\xff"} {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", cluster.addresses[1])
		checkError(t, err)
		checkError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		_, writeErr := io.WriteString(conn, input)
		_, readErr := io.ReadAll(conn)
		checkError(t, errors.Join(writeErr, readErr, conn.Close()))
	}
	checkError(t, cluster.getShard(1).Group.ReadBarrier(t.Context()))
	if summary := cluster.getShard(1).State.GetSummary(); summary != (Summary{}) {
		t.Fatalf("refused requests changed the state to %+v", summary)
	}
}

func TestClientLeavesIsolatedLeaderAndReturns(t *testing.T) {
	t.Parallel()
	cluster, log := startTestCluster(t, Options{LeaseDuration: time.Hour}), &attemptLog{}
	client := cluster.newClient(ClientConfig{ObserveAttempt: log.addAttempt, ReadFromAnyReplica: true})
	checkError(t, client.RegisterWorker(t.Context(), testGroup, "w", 1))
	leader := cluster.waitForLeader()
	cluster.setIsolated(leader, true)
	checkError(t, client.RenewLease(t.Context(), testGroup, "w"))
	cluster.setIsolated(leader, false)
	healedAt := time.Now()
	waitUntil(t, "the former leader serves reads again", func() bool {
		_, err := client.GetWorker(t.Context(), testGroup, "w")
		checkError(t, err)
		return log.countAttempts(
			func(a Attempt) bool { return a.Host == leader && a.Err == nil && a.SentAt.After(healedAt) },
		) > 0
	})
}

func TestShutdownFailsNoAttempt(t *testing.T) {
	t.Parallel()
	cluster, log := startTestCluster(t, Options{LeaseDuration: time.Hour}), &attemptLog{}
	client := cluster.newClient(ClientConfig{ObserveAttempt: log.addAttempt, ElectionTimeout: testTimeout})
	checkError(t, client.RegisterWorker(t.Context(), testGroup, "w", 1))
	for range 16 {
		repeatInBackground(
			t,
			time.Microsecond,
			func(ctx context.Context) { _ = client.RenewLease(ctx, testGroup, "w") },
		)
	}
	leader := cluster.waitForLeader()
	waitForCommits := func(onLeader bool, since time.Time) {
		waitUntil(t, "renewals commit", func() bool {
			return log.countAttempts(func(a Attempt) bool {
				return (a.Host == leader) == onLeader && a.Err == nil && a.SentAt.After(since)
			}) >= 100
		})
	}
	waitForCommits(true, time.Now())
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	checkError(t, cluster.servers[leader].Shutdown(ctx))
	waitForCommits(false, time.Now())
	if count := log.countAttempts(func(a Attempt) bool { return !a.Replied }); count > 0 {
		t.Fatalf("%d attempts got no reply", count)
	}
}
