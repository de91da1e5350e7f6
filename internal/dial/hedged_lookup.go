package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// slowLookupDelay is how long a DNS lookup may take before every name server is queried in parallel.
	slowLookupDelay = 200 * time.Millisecond
	maxNameServers  = 3 // the limit of resolv.conf
)

var errOtherNameServer = errors.New("another resolver queries this name server")

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// hedgedLookup resolves one name. The system's resolver queries its name servers in turn, and waits 5 s for a silent
// one. So a slow lookup is hedged by one resolver for each name server.
type hedgedLookup struct {
	systemResolver   *net.Resolver
	newResolver      func(dial dialFunc) *net.Resolver
	reportSlowLookup func(host string) // or nil

	mutex       sync.Mutex
	nameServers []string // in order of discovery, because package net does not export them
}

func newHedgedLookup(reportSlowLookup func(host string)) *hedgedLookup {
	return &hedgedLookup{
		systemResolver: net.DefaultResolver, reportSlowLookup: reportSlowLookup,
		newResolver: func(dial dialFunc) *net.Resolver { return &net.Resolver{PreferGo: true, Dial: dial} },
	}
}

// lookUpHost returns the first answer. Only the system's resolver can fail the lookup, since it may have other sources.
func (h *hedgedLookup) lookUpHost(ctx context.Context, host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		ips []netip.Addr
		err error
	}
	answers := make(chan answer, 1+maxNameServers)
	queryResolver := func(resolver *net.Resolver) {
		if ips, err := resolver.LookupNetIP(ctx, "ip", host); err == nil || resolver == h.systemResolver {
			answers <- answer{ips, err}
		}
	}
	go queryResolver(h.systemResolver)
	select {
	case first := <-answers:
		return first.ips, first.err
	case <-time.After(slowLookupDelay):
	}
	if h.reportSlowLookup != nil {
		h.reportSlowLookup(host)
	}
	for index := range maxNameServers {
		go queryResolver(h.newResolver(h.makeNameServerDial(ctx, index)))
	}
	first := <-answers
	return first.ips, first.err
}

// makeNameServerDial returns a net.Resolver.Dial that fails at once for every name server but the one at index. Its
// connections close with ctx, because a resolver does not interrupt a query that is cancelled.
func (h *hedgedLookup) makeNameServerDial(ctx context.Context, index int) dialFunc {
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

func (h *hedgedLookup) getNameServerIndex(address string) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !slices.Contains(h.nameServers, address) {
		h.nameServers = append(h.nameServers, address)
	}
	return slices.Index(h.nameServers, address)
}
