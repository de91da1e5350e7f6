package scheduler

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

// ErrClientClosed is the cause of the failure of requests that Client.Close ended or that followed it.
var ErrClientClosed = remote.ErrClientClosed

// defaultMaxSessionWindow equals the default of ClientConfig.MaxInFlightPerGroup.
const defaultMaxSessionWindow = 4096

const (
	defaultRetryTimeout = 10 * time.Second
	defaultMaxInFlight  = 1 << 18
)

// ClientConfig configures a Client. Only one of Addresses and Seeds is required.
type ClientConfig struct {
	// Addresses holds the pipelined ports of hosts. A host is dialled when the first request is routed to it. The client
	// learns the other hosts from these, if they publish their addresses under [remote.AddressKey].
	Addresses map[termraft.HostID]string
	// Seeds holds pipelined ports whose host IDs are not known. Dial gets the ID 0 for them.
	Seeds []string
	// Placement returns the hosts on which to try a group first; the client follows its moves from there. It is called
	// once for each group and must not call the Client. The default returns the hosts of Addresses.
	Placement func(termraft.GroupID) []termraft.HostID
	// TLS enables TLS. If its ServerName is empty, the host part of the address is verified.
	TLS *tls.Config
	// Dial replaces the TCP dialer.
	Dial func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error)
	// ElectionTimeout is the hosts' setting, from which the failover and backoff delays derive. The default is 1 s.
	ElectionTimeout time.Duration
	// RetryTimeout is the time after Send within which attempts may start. The default is 10 s.
	RetryTimeout time.Duration
	// WatchTimeout is the silence of a host after which its watches move to another. The default is ElectionTimeout.
	WatchTimeout time.Duration
	// MaxInFlight is the number of unfinished requests beyond which Send fails with termraft.ErrOverloaded. The default
	// is 262144.
	MaxInFlight int
	// MaxInFlightPerGroup is the number of a group's requests that are sent or retried at a time. The others wait in the
	// Client, in order. The default is 4096. A burst of commands other than renewals takes up to that many of the group's
	// session slots; see [termraft.Group.RegisterClient].
	MaxInFlightPerGroup int
	// ReadFromAnyReplica spreads reads over all replicas instead of sending them to the leader.
	ReadFromAnyReplica bool
	// ObserveAttempt, if set, is called once for every attempt of a Request, under the rules for the callback of Send.
	ObserveAttempt func(Attempt)
}

// Request is one command or read.
type Request struct {
	Group     termraft.GroupID
	Operation Operation
	// Command is the encoded command of OperationPropose. It must not be modified until the request is done.
	Command []byte
	// ID is the worker or task to read.
	ID string
	// Tag is for the caller's use.
	Tag uint64
}

// Response is the final result of a request. If Err is set, Outcome is NotLeader only if it was for every attempt.
type Response struct {
	Reply
	Request      Request
	AttemptCount int
}

// Attempt is one transmission of a request. Attempts overlap when a host is slow, so one may end after its request is
// done. It then has no effect, unless it is a renewal or the request has ended as Unknown.
type Attempt struct {
	Reply
	Request Request
	// Number counts the attempts of a request from 1, and again from 1 after CodeStaleLeaseClock.
	Number          int
	Host            termraft.HostID
	SentAt, EndedAt time.Time
	// Replied is false if the connection failed first. Outcome is then Unknown, or NotLeader if the connection was
	// never established.
	Replied bool
	// CallDuration is the duration of the library call on the host, or 0 if none was made.
	CallDuration time.Duration
}

// Client sends requests over the pipelined protocol. It routes each request to its group's leader, fails over to other
// replicas and retries. It is safe for concurrent use.
type Client struct {
	assignments assignmentCache
	remote      *remote.Client
	clocks      clockCache
}

// NewClient validates config and returns a Client. It does not connect.
func NewClient(config ClientConfig) (*Client, error) {
	config.RetryTimeout = cmp.Or(config.RetryTimeout, defaultRetryTimeout)
	config.MaxInFlight = cmp.Or(config.MaxInFlight, defaultMaxInFlight)
	remoteConfig := remote.ClientConfig{
		Seeds: config.Seeds, Addresses: config.Addresses, Placement: config.Placement, TLS: config.TLS, Dial: config.Dial,
		ElectionTimeout: config.ElectionTimeout, RetryTimeout: config.RetryTimeout, MaxInFlight: config.MaxInFlight,
		MaxInFlightPerGroup: config.MaxInFlightPerGroup, ReadFromAnyReplica: config.ReadFromAnyReplica, WatchTimeout: config.WatchTimeout,
	}
	if config.ObserveAttempt != nil {
		remoteConfig.ObserveAttempt = func(attempt remote.Attempt) {
			if attempt.Request.Operation == remote.OperationWatch {
				return
			}
			request := decodeRequest(&attempt.Request)
			if request.Operation >= operationGetLeaseClock {
				return
			}
			config.ObserveAttempt(Attempt{
				Reply: decodeReply(&attempt.Reply, &request, attempt.Request.Data), Request: request,
				Number: attempt.Number, Host: attempt.Host,
				SentAt: attempt.SentAt, EndedAt: attempt.EndedAt, Replied: attempt.Replied,
				CallDuration: attempt.CallDuration,
			})
		}
	}
	// With a smaller window, commands that wait for a sequence number would hold the slots of renewals and reads.
	remoteConfig.MaxSessionWindow = min(cmp.Or(max(config.MaxInFlightPerGroup, 0), defaultMaxSessionWindow), termraft.MaxClientWindow)
	client, err := remote.NewClient(remoteConfig)
	if err != nil {
		return nil, err
	}
	return &Client{remote: client, clocks: clockCache{
		remote: client, retryTimeout: config.RetryTimeout, maxWaiterCount: config.MaxInFlight,
		groups: map[termraft.GroupID]*groupClock{},
	}}, nil
}

// Close fails every unfinished request with ErrClientClosed and waits for the callbacks. It must not be called from a
// callback. The error is always nil.
func (c *Client) Close() error { return c.remote.Close() }

// Send starts request and returns without blocking. It calls done exactly once, on one of the Client's goroutines or,
// for an immediate refusal, before it returns. Callbacks run concurrently; they may call Send and must not block.
func (c *Client) Send(request Request, done func(Response)) {
	call := clientCall{client: c, request: request}
	switch err := call.encodeRequest(); {
	case err != nil:
		done(call.newRefusal(err))
	case call.isRenewal():
		c.sendRenewal(&call.encoded, done)
	default:
		new(call).sendAsync(done)
	}
}

// GetClockWaiterCount returns the number of commands that wait for a read of their group's lease clock, for export as a
// gauge. It is at most ClientConfig.MaxInFlight.
func (c *Client) GetClockWaiterCount() int {
	c.clocks.mutex.Lock()
	defer c.clocks.mutex.Unlock()
	return c.clocks.waiterCount
}

// Do sends request and waits for its final result, or until ctx is done.
func (c *Client) Do(ctx context.Context, request Request) Response {
	call := clientCall{client: c, request: request}
	if err := cmp.Or(call.encodeRequest(), ctx.Err()); err != nil {
		return call.newRefusal(err)
	}
	return call.sendAndWait(ctx)
}

// getError returns Err, or else the error of Code.
func (r *Reply) getError() error {
	if r.Err != nil {
		return r.Err
	}
	return r.Code.Err()
}

func (c *Client) proposeCommand(ctx context.Context, group termraft.GroupID, command []byte) error {
	response := c.Do(ctx, Request{Group: group, Command: command})
	return response.getError()
}

// RegisterWorker adds a worker that can run capacity tasks at once, or updates and renews it.
func (c *Client) RegisterWorker(ctx context.Context, group termraft.GroupID, worker string, capacity uint16) error {
	for renewalIndex := uint64(0); ; {
		err := c.proposeCommand(ctx, group, AppendUpdateWorker(nil, worker, capacity, renewalIndex))
		if !errors.Is(err, ErrWorkerConflict) {
			return err
		}
		current, err := c.GetWorker(ctx, group, worker)
		if err != nil && !errors.Is(err, ErrWorkerNotFound) {
			return err
		}
		renewalIndex = current.RenewalIndex
	}
}

// RenewLease renews a worker's lease. After ErrWorkerNotFound the worker has lost its tasks and must register again.
func (c *Client) RenewLease(ctx context.Context, group termraft.GroupID, worker string) error {
	return c.proposeCommand(ctx, group, AppendRenewLease(nil, worker, nil))
}

// SubmitTask adds a task. Repeating it has no effect; reusing the ID for another spec gives ErrTaskConflict.
func (c *Client) SubmitTask(ctx context.Context, group termraft.GroupID, task string, spec []byte) error {
	return c.proposeCommand(ctx, group, AppendSubmitTask(nil, task, spec))
}

// FinishAttempt reports that worker finished task. attempt is the [Task].Attempt that the worker read when it began the
// task. The error is ErrTaskNotAssigned if that assignment has ended, even if worker has the task again.
func (c *Client) FinishAttempt(ctx context.Context, group termraft.GroupID, task, worker string, attempt uint64) error {
	return c.proposeCommand(ctx, group, AppendFinishAttempt(nil, task, worker, attempt))
}

// FinishTask is FinishAttempt for the oldest unfinished attempt that any read of this client has returned. If they
// have returned none, among their last 65,536 assignments, it is refused if worker has had task before. After a refusal, it
// names the next attempt once GetTask or GetWorker has returned that, so a worker that only watches needs FinishAttempt for it.
//
// Deprecated: Use [Client.FinishAttempt], which also protects a worker that learns its tasks in another way.
func (c *Client) FinishTask(ctx context.Context, group termraft.GroupID, task, worker string) error {
	err := c.proposeCommand(ctx, group, AppendFinishTask(nil, task, worker))
	if errors.Is(err, ErrTaskNotAssigned) {
		return c.assignments.describeRefusal(assignmentKey{group, task, worker}, err)
	}
	return err
}

// GetWorker is a linearizable read of a worker and its assigned tasks.
func (c *Client) GetWorker(ctx context.Context, group termraft.GroupID, worker string) (Worker, error) {
	response := c.Do(ctx, Request{Group: group, Operation: OperationGetWorker, ID: worker})
	return response.Worker, response.getError()
}

// GetTask is a linearizable read of a task. A client whose certificate names a worker gets ErrTaskNotAssigned in place of
// a spec that is not assigned to that worker.
func (c *Client) GetTask(ctx context.Context, group termraft.GroupID, task string) (Task, error) {
	response := c.Do(ctx, Request{Group: group, Operation: OperationGetTask, ID: task})
	return response.Task, response.getError()
}
