package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// lookupHedgeDelay is how long a DNS lookup may take before every name server is queried in parallel.
	lookupHedgeDelay = 200 * time.Millisecond
	maxNameServers   = 3 // the limit of resolv.conf
)

var (
	errOtherNameServer = errors.New("another resolver queries this name server")
	errAlreadyResolved = errors.New("another resolver has answered first")
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// hedgedDialer makes one connection. The system's resolver queries its name servers in turn, and waits 5 s for a silent
// one. So a slow lookup is hedged by one resolver for each name server, and only the first to answer connects.
type hedgedDialer struct {
	systemResolver   *net.Resolver
	newResolver      func(dial dialFunc) *net.Resolver
	reportSlowLookup func()

	winner      atomic.Pointer[net.Dialer]
	mutex       sync.Mutex
	nameServers []string // in order of discovery, because package net does not export them
}

// dialTCP is the default of Config.Dial.
func (t *Transport) dialTCP(ctx context.Context, peer wire.HostID, address string) (net.Conn, error) {
	dialer := hedgedDialer{
		systemResolver: net.DefaultResolver,
		newResolver:    func(dial dialFunc) *net.Resolver { return &net.Resolver{PreferGo: true, Dial: dial} },
		reportSlowLookup: func() {
			t.warnings.logWarning("DNS lookup is slow; querying all name servers", peer, "address", address)
		},
	}
	return dialer.dialAddress(ctx, "tcp", address)
}

// dialAddress connects to address. Only the system's resolver can fail the lookup, since it may have other sources.
func (h *hedgedDialer) dialAddress(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var conn net.Conn
	var err error
	done := make(chan struct{})
	dialWithResolver := func(resolver *net.Resolver) {
		dialer := &net.Dialer{Resolver: resolver}
		claimResult := func() bool { return h.winner.CompareAndSwap(nil, dialer) || h.winner.Load() == dialer }
		dialer.Control = func(string, string, syscall.RawConn) error { // runs between the lookup and each connect
			if !claimResult() {
				return errAlreadyResolved
			}
			return nil
		}
		dialedConn, dialErr := dialer.DialContext(ctx, network, address)
		if h.winner.Load() == dialer || resolver == h.systemResolver && claimResult() {
			conn = dialedConn
			err = dialErr
			close(done)
		}
	}
	go dialWithResolver(h.systemResolver)
	select {
	case <-done:
	case <-time.After(lookupHedgeDelay):
	}
	if h.winner.Load() == nil {
		h.reportSlowLookup()
		for index := range maxNameServers {
			go dialWithResolver(h.newResolver(h.makeNameServerDial(ctx, index)))
		}
	}
	<-done
	return conn, err
}

// makeNameServerDial returns a net.Resolver.Dial that fails at once for every name server but the one at index. Its
// connections close with ctx, because a resolver does not interrupt a query that is cancelled.
func (h *hedgedDialer) makeNameServerDial(ctx context.Context, index int) dialFunc {
	dial := new(net.Dialer).DialContext
	if h.systemResolver != nil && h.systemResolver.Dial != nil {
		dial = h.systemResolver.Dial
	}
	return func(queryCtx context.Context, network, address string) (net.Conn, error) {
		if h.getNameServerIndex(address) != index {
			return nil, errOtherNameServer
		}
		conn, err := dial(queryCtx, network, address)
		if err == nil {
			context.AfterFunc(ctx, func() { _ = conn.Close() })
		}
		return conn, err
	}
}

func (h *hedgedDialer) getNameServerIndex(address string) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !slices.Contains(h.nameServers, address) {
		h.nameServers = append(h.nameServers, address)
	}
	return slices.Index(h.nameServers, address)
}

func isDNSError(err error) bool {
	var dnsError *net.DNSError
	return errors.As(err, &dnsError)
}
