package scheduler

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// ErrClientClosed is the cause of the failure of requests that Client.Close ended or that followed it.
var ErrClientClosed = errors.New("the scheduler client is closed")

// ClientConfig configures a Client. Only Addresses is required.
type ClientConfig struct {
	// Addresses holds the pipelined port of each host. A host is dialled when the first request is routed to it.
	Addresses map[termraft.HostID]string
	// Placement returns the hosts of a group. It is called once for each group and must not call the Client. The
	// default returns every host. A leader outside the result is used if Addresses lists it.
	Placement func(termraft.GroupID) []termraft.HostID
	// TLS enables TLS. If its ServerName is empty, the host part of the address is verified.
	TLS *tls.Config
	// Dial replaces the TCP dialer.
	Dial func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error)
	// ElectionTimeout is the hosts' setting, from which the failover and backoff delays derive. The default is 1 s.
	ElectionTimeout time.Duration
	// RetryTimeout is the time after Send within which attempts may start. The default is 10 s. Keep it below
	// FinishedTaskRetention lease durations, so that a retry cannot submit a finished task again.
	RetryTimeout time.Duration
	// MaxInFlight is the number of unfinished requests beyond which Send fails with termraft.ErrOverloaded. The default
	// is 262144.
	MaxInFlight int
	// MaxInFlightPerGroup is the number of a group's requests that are sent or retried at a time. The others wait in the
	// Client, in order. The default is 4096.
	MaxInFlightPerGroup int
	// ReadFromAnyReplica spreads reads over all replicas instead of sending them to the leader.
	ReadFromAnyReplica bool
	// ObserveAttempt, if set, is called once for every attempt, under the rules for the callback of Send.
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

// Attempt is one transmission of a request. Attempts overlap when a host is slow, so one may end, and may commit, after
// its request is done.
type Attempt struct {
	Reply
	Request Request
	// Number counts the attempts of a request from 1.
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
	config     ClientConfig
	ctx        context.Context // done once Close is called
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// mutex guards the fields below, and those of every call, endpoint, route and clientConnection.
	mutex         sync.Mutex
	endpoints     map[termraft.HostID]*endpoint
	routes        map[termraft.GroupID]*route
	connections   map[*clientConnection]struct{}
	retries       retryQueue
	expired       []*call     // past their RetryTimeout, and not yet failed
	retryTimer    *time.Timer // fires when the first of retries is due, and while there are expired calls
	blockedRoutes []*route    // those with blocked calls
	secondCopies  secondCopies
	inFlightCount int
	lastAttemptID uint64
	callbacks     []callback // run by unlockAndRunCallbacks
}

// NewClient validates config and returns a Client. It does not connect.
func NewClient(config ClientConfig) (*Client, error) {
	config.ElectionTimeout = cmp.Or(config.ElectionTimeout, time.Second)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, 10*time.Second)
	config.MaxInFlight = cmp.Or(config.MaxInFlight, 1<<18)
	config.MaxInFlightPerGroup = cmp.Or(config.MaxInFlightPerGroup, 4096)
	switch {
	case len(config.Addresses) == 0:
		return nil, errors.New("scheduler: Addresses is empty")
	case config.ElectionTimeout < time.Millisecond:
		return nil, fmt.Errorf("scheduler: ElectionTimeout is %v, expected at least 1ms", config.ElectionTimeout)
	case config.RetryTimeout < 0:
		return nil, fmt.Errorf("scheduler: RetryTimeout is %v, expected a positive value", config.RetryTimeout)
	case config.MaxInFlight < 0:
		return nil, fmt.Errorf("scheduler: MaxInFlight is %d, expected a positive value", config.MaxInFlight)
	case config.MaxInFlightPerGroup < 0:
		return nil, fmt.Errorf("scheduler: MaxInFlightPerGroup is %d, expected a positive value",
			config.MaxInFlightPerGroup)
	}
	if config.Placement == nil {
		config.Placement = NewRingPlacement(slices.Sorted(maps.Keys(config.Addresses)), len(config.Addresses))
	}
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	client := &Client{
		config: config, endpoints: map[termraft.HostID]*endpoint{}, routes: map[termraft.GroupID]*route{},
		connections: map[*clientConnection]struct{}{}, retryTimer: time.NewTimer(0),
		secondCopies: secondCopies{timer: time.NewTimer(0)},
	}
	for host, address := range config.Addresses {
		client.endpoints[host] = &endpoint{host: host, address: address, isHealthy: true}
	}
	client.ctx, client.cancel = context.WithCancel(context.Background())
	client.goroutines.Go(client.runTimers)
	return client, nil
}

// Close fails every unfinished request with ErrClientClosed and waits for the callbacks. It must not be called from a
// callback. The error is always nil.
func (c *Client) Close() error {
	c.mutex.Lock()
	c.cancel()
	for connection := range c.connections {
		c.failConnection(connection, ErrClientClosed)
	}
	c.failWaitingCalls()
	c.unlockAndRunCallbacks()
	c.goroutines.Wait()
	return nil
}

// Send starts request and returns without blocking. It calls done exactly once, on one of the Client's goroutines or,
// for an immediate refusal, before it returns. Callbacks run concurrently; they may call Send and must not block.
func (c *Client) Send(request Request, done func(Response)) { c.startCall(request, done) }

// Do sends request and waits for its final result, or until ctx is done.
func (c *Client) Do(ctx context.Context, request Request) Response {
	if err := ctx.Err(); err != nil {
		return Response{Reply: newFailure(termraft.NotLeader, err), Request: request}
	}
	responses := make(chan Response, 1)
	call := c.startCall(request, func(response Response) { responses <- response })
	select {
	case response := <-responses:
		return response
	case <-ctx.Done():
		c.mutex.Lock()
		c.failCall(call, ctx.Err())
		c.unlockAndRunCallbacks()
		return <-responses
	}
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

// FinishTask reports that worker finished task. It gives ErrTaskNotAssigned if the task has moved to another worker.
func (c *Client) FinishTask(ctx context.Context, group termraft.GroupID, task, worker string) error {
	return c.proposeCommand(ctx, group, AppendFinishTask(nil, task, worker))
}

// GetWorker is a linearizable read of a worker and its assigned tasks.
func (c *Client) GetWorker(ctx context.Context, group termraft.GroupID, worker string) (Worker, error) {
	response := c.Do(ctx, Request{Group: group, Operation: OperationGetWorker, ID: worker})
	return response.Worker, response.getError()
}

// GetTask is a linearizable read of a task.
func (c *Client) GetTask(ctx context.Context, group termraft.GroupID, task string) (Task, error) {
	response := c.Do(ctx, Request{Group: group, Operation: OperationGetTask, ID: task})
	return response.Task, response.getError()
}
