// Package dial opens the TCP connections of peers and of clients. It copes with name servers that are slow, silent or
// out of date, and its errors say whether the lookup or the connection has failed. See journal/dialer.md.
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

// fallbackDelay is the time for which a silent IP address delays the next one, as in RFC 8305.
const fallbackDelay = 250 * time.Millisecond

// Dialer connects to addresses of the form host:port. The zero value is ready for use. Calls may overlap.
type Dialer struct {
	// Lookup replaces DNS, in tests.
	Lookup func(ctx context.Context, host string) ([]netip.Addr, error)
	// ReportSlowLookup, which is optional and must not block, is called once for each slow DNS lookup.
	ReportSlowLookup func(host string)

	mutex    sync.Mutex
	names    map[string]*name
	isClosed bool
	// connect replaces connectTCP, in tests.
	connect func(ctx context.Context, address string) (net.Conn, error)
}

// IsLookupError reports whether Dial has failed with err because it has found no IP address.
func IsLookupError(err error) bool {
	_, isDNSError := errors.AsType[*net.DNSError](err)
	return isDNSError
}

func connectTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Dial connects to address, and returns promptly once ctx is done. A lookup outlives ctx, so a later call profits from
// an answer that has taken longer than the caller's timeout.
func (d *Dialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || parseErr == nil || host == "" {
		return connectTCP(ctx, address)
	}
	ips, err := d.resolveName(ctx, host)
	if err != nil {
		return nil, err
	}
	return d.connectToAny(ctx, host, port, ips)
}

type connectResult struct {
	ip   netip.Addr
	conn net.Conn
	err  error
}

// connectToAny starts the next of ips whenever one fails or stays silent. While all are silent it repeats the lookup, at
// doubling intervals, because the host may have moved. It fails once all addresses of the latest answer have failed.
func (d *Dialer) connectToAny(ctx context.Context, host, port string, ips []netip.Addr) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, answers, returned := make(chan connectResult), make(chan []netip.Addr, 1), make(chan struct{})
	defer close(returned)
	timer := time.NewTimer(fallbackDelay)
	defer timer.Stop()
	failures, latestAnswer := map[netip.Addr]error{}, ips
	isUndecided := func(ip netip.Addr) bool { return failures[ip] == nil }
	for startedCount, lookupDelay := 0, fallbackDelay; slices.ContainsFunc(latestAnswer, isUndecided); {
		if startedCount < len(ips) {
			go d.runAttempt(ctx, ips[startedCount], port, results, returned)
			startedCount++
			timer.Reset(fallbackDelay)
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.conn, nil
			}
			failures[result.ip] = result.err
		case <-timer.C:
			if startedCount == len(ips) {
				go d.repeatLookup(ctx, host, answers)
			}
		case answer := <-answers:
			if len(answer) > 0 {
				latestAnswer = answer
			}
			for _, ip := range answer {
				if !slices.Contains(ips, ip) {
					ips = append(slices.Clip(ips), ip)
				}
			}
			timer.Reset(lookupDelay)
			lookupDelay *= 2
		}
	}
	return nil, failures[latestAnswer[0]]
}

func (d *Dialer) repeatLookup(ctx context.Context, host string, answers chan<- []netip.Addr) {
	answer, _ := d.resolveName(ctx, host)
	select {
	case answers <- answer:
	case <-ctx.Done():
	}
}

// runAttempt connects to ip, and sends the outcome to results unless returned is closed.
func (d *Dialer) runAttempt(ctx context.Context, ip netip.Addr, port string, results chan<- connectResult, returned <-chan struct{}) {
	connect := connectTCP
	if d.connect != nil {
		connect = d.connect
	}
	conn, err := connect(ctx, net.JoinHostPort(ip.Unmap().String(), port))
	select {
	case results <- connectResult{ip, conn, err}:
	case <-returned:
		if err == nil {
			_ = conn.Close()
		}
	}
}
