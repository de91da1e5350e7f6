package remote

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/dial"
)

// DefaultMaxSessionWindow is the default of [ClientConfig].MaxSessionWindow.
const DefaultMaxSessionWindow = 256

// ClientConfig configures a Client. Only one of Seeds and Addresses is required.
type ClientConfig struct {
	// Seeds holds the addresses of the Servers of a few hosts. The client learns the other hosts from them; see
	// [AddressKey].
	Seeds []string
	// Addresses holds the addresses of hosts by id. They take precedence over those that the hosts publish.
	Addresses map[termraft.HostID]string
	// Placement returns the hosts on which to try a group first, which saves a lookup. It is called once for each group
	// and must not call the Client. The default returns the hosts of Addresses.
	Placement func(termraft.GroupID) []termraft.HostID
	// TLS enables TLS. If its ServerName is empty, the host part of the address is verified.
	TLS *tls.Config
	// Dial replaces the TCP dialer. host is 0 for a seed.
	Dial func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error)
	// ElectionTimeout is the hosts' setting, from which the failover and backoff delays derive. The default is 1 s.
	ElectionTimeout time.Duration
	// RetryTimeout is the time after Send within which attempts may start. The default is 10 s.
	RetryTimeout time.Duration
	// WatchTimeout is the silence of a host after which its watches move to another. An idle connection with a watch gets a
	// heartbeat after 55% of that time, which costs its host a packet, so raise it for thousands of clients on each host.
	// The default is ElectionTimeout.
	WatchTimeout time.Duration
	// MaxInFlight is the number of unfinished requests beyond which Send fails with termraft.ErrOverloaded. The default
	// is 262144.
	MaxInFlight int
	// MaxInFlightPerGroup is the number of a group's requests that are sent or retried at a time. The others wait in the
	// Client, in order. The default is 4096.
	MaxInFlightPerGroup int
	// MaxSessionWindow further limits a group's OperationPropose requests in flight. A busy client takes that many of
	// the group's session slots; see [termraft.Group.RegisterClient]. The default is DefaultMaxSessionWindow.
	MaxSessionWindow int
	// ReadFromAnyReplica spreads reads over all replicas instead of sending them to the leader.
	ReadFromAnyReplica bool
	// ObserveAttempt, if set, is called once for every attempt, under the rules for the callback of Send.
	ObserveAttempt func(Attempt)
}

// Client sends requests to Servers. It routes each request to its group's leader, fails over to other
// replicas and retries. It belongs to the cluster of the first host that it reaches, and refuses the hosts of any other.
// It is safe for concurrent use.
type Client struct {
	config     ClientConfig
	ctx        context.Context // done once Close is called
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	dialer     *dial.Dialer

	// mutex guards the fields below, and those of every call, endpoint, route and clientConnection.
	mutex              sync.Mutex
	cluster            clusterIdentity
	endpoints          map[termraft.HostID]*endpoint
	contacts           []*endpoint // the seeds, which receive only lookups, and the endpoints that have an address
	routes             map[termraft.GroupID]*route
	connections        map[*clientConnection]struct{}
	retries            retryQueue  // by the end of the backoff
	expired            []*call     // past their RetryTimeout, and not yet failed
	retryTimer         *time.Timer // fires when the first of retries is due, and while there are expired calls
	blockedRoutes      []*route    // those with blocked calls
	hedgedRequests     hedgedRequests
	monitor            monitor
	dialCredit         int       // in replies
	congestedUntil     time.Time // see congestionTime
	parallelDials      parallelDials
	tlsSessions        map[string]*tlsSession // by address
	isSeekingSuccessor bool
	inFlightCount      int
	lastAttemptID      uint64
	reviewCount        uint64     // of the calls of reviewAttempts
	callbacks          []callback // run by unlockAndRunCallbacks
}

// NewClient validates config and returns a Client. It does not connect.
func NewClient(config ClientConfig) (*Client, error) {
	config.ElectionTimeout = cmp.Or(config.ElectionTimeout, time.Second)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, 10*time.Second)
	config.WatchTimeout = cmp.Or(config.WatchTimeout, config.ElectionTimeout)
	config.MaxInFlight = cmp.Or(config.MaxInFlight, 1<<18)
	config.MaxInFlightPerGroup = cmp.Or(config.MaxInFlightPerGroup, 4096)
	config.MaxSessionWindow = cmp.Or(config.MaxSessionWindow, DefaultMaxSessionWindow)
	switch {
	case len(config.Seeds)+len(config.Addresses) == 0:
		return nil, errors.New("remote: Seeds and Addresses are empty")
	case config.MaxSessionWindow < 0 || config.MaxSessionWindow > termraft.MaxClientWindow:
		return nil, fmt.Errorf("remote: MaxSessionWindow is %d, expected 1 to %d",
			config.MaxSessionWindow, termraft.MaxClientWindow)
	case config.ElectionTimeout < time.Millisecond:
		return nil, fmt.Errorf("remote: ElectionTimeout is %v, expected at least 1ms", config.ElectionTimeout)
	case config.RetryTimeout < 0:
		return nil, fmt.Errorf("remote: RetryTimeout is %v, expected a positive value", config.RetryTimeout)
	case config.WatchTimeout < config.ElectionTimeout/2:
		return nil, fmt.Errorf("remote: WatchTimeout is %v, expected at least half of ElectionTimeout", config.WatchTimeout)
	case config.MaxInFlight < 0:
		return nil, fmt.Errorf("remote: MaxInFlight is %d, expected a positive value", config.MaxInFlight)
	case config.MaxInFlightPerGroup < 0:
		return nil, fmt.Errorf("remote: MaxInFlightPerGroup is %d, expected a positive value",
			config.MaxInFlightPerGroup)
	}
	if config.Placement == nil {
		hosts := slices.Sorted(maps.Keys(config.Addresses))
		config.Placement = func(group termraft.GroupID) []termraft.HostID {
			first := uint64(group) % uint64(max(len(hosts), 1))
			return slices.Concat(hosts[first:], hosts[:first])
		}
	}
	dialer := new(dial.Dialer)
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
			return dialer.Dial(ctx, address)
		}
	}
	client := &Client{
		config: config, endpoints: map[termraft.HostID]*endpoint{}, routes: map[termraft.GroupID]*route{},
		connections: map[*clientConnection]struct{}{}, retryTimer: time.NewTimer(0),
		dialer: dialer, tlsSessions: map[string]*tlsSession{}, hedgedRequests: hedgedRequests{timer: time.NewTimer(0)},
	}
	for host, address := range config.Addresses {
		client.endpoints[host] = &endpoint{host: host, address: address, isHealthy: true}
	}
	for _, address := range config.Seeds {
		client.contacts = append(client.contacts, &endpoint{host: anyHost, address: address})
	}
	// Clients with the same seeds then start with different ones.
	rand.Shuffle(len(client.contacts), func(i, j int) {
		client.contacts[i], client.contacts[j] = client.contacts[j], client.contacts[i]
	})
	client.contacts = slices.AppendSeq(client.contacts, maps.Values(client.endpoints))
	client.monitor.ticker = time.NewTicker(time.Hour)
	client.monitor.ticker.Stop()
	client.ctx, client.cancel = context.WithCancel(context.Background())
	context.AfterFunc(client.ctx, dialer.Close)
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
func (c *Client) Send(request Request, done func(Response)) {
	c.startCall(&call{request: request, done: done, deadline: request.Deadline})
}

// Do sends request and waits for its final result, or until ctx is done. With the context of a leader job, a proposal to
// that job's own group fails with [ErrInvalidRequest], because only the job's [termraft.Term] can fence it.
func (c *Client) Do(ctx context.Context, request Request) Response {
	err := ctx.Err()
	if err == nil {
		err = c.refuseProposalOfJob(ctx, &request)
	}
	if err != nil {
		return Response{Reply: newFailure(termraft.NotLeader, err), Request: request}
	}
	deadline, _ := ctx.Deadline()
	if !request.Deadline.IsZero() && (deadline.IsZero() || request.Deadline.Before(deadline)) {
		deadline = request.Deadline
	}
	return c.runCall(ctx, &call{request: request, deadline: deadline})
}

// runCall starts call and waits for its final result, or until ctx is done.
func (c *Client) runCall(ctx context.Context, call *call) Response {
	responses := make(chan Response, 1)
	call.done = func(response Response) { responses <- response }
	c.startCall(call)
	select {
	case response := <-responses:
		return response
	case <-ctx.Done():
		c.abortCall(call, ctx.Err())
		return <-responses
	}
}

// Propose applies command once. The error is the reply's Err, and the reply's Outcome says what is certain.
func (c *Client) Propose(ctx context.Context, group termraft.GroupID, command []byte) (Reply, error) {
	response := c.Do(ctx, Request{Group: group, Data: command})
	return response.Reply, response.Err
}

// Read is a linearizable read. The error is the reply's Err.
func (c *Client) Read(ctx context.Context, group termraft.GroupID, query []byte) (Reply, error) {
	response := c.Do(ctx, Request{Group: group, Operation: OperationRead, Data: query})
	return response.Reply, response.Err
}
