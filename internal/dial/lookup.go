package dial

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"time"
)

const (
	// lookupTimeout covers the system resolver's two attempts of 5 s at each of three name servers.
	lookupTimeout = 30 * time.Second
	// nameLifetime is how long the answer for a name is kept at least after its last lookup.
	nameLifetime = time.Hour
)

// name is what a Dialer knows about one host name. Dialer.mutex guards it.
type name struct {
	// ips is the latest answer, and is never modified. A failure replaces it only if the name does not exist.
	ips        []netip.Addr
	err        error // of the latest lookup that has ended
	startedAt  time.Time
	inProgress *lookup
}

type lookup struct {
	done   chan struct{}
	cancel context.CancelFunc
}

// resolveName returns at least one IP address of host. It uses the previous answer if the lookup is slow or fails.
func (d *Dialer) resolveName(ctx context.Context, host string) ([]netip.Addr, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil, net.ErrClosed
	}
	n := d.startLookup(host)
	current, startedAt := n.inProgress, n.startedAt
	var slow <-chan time.Time
	if len(n.ips) > 0 {
		slow = time.After(slowLookupDelay - time.Since(startedAt))
	}
	d.mutex.Unlock()
	select {
	case <-current.done:
	case <-slow:
	case <-ctx.Done():
	}
	d.mutex.Lock()
	switch {
	case len(n.ips) > 0:
		return n.ips, nil
	case n.inProgress != current:
		return nil, n.err
	}
	return nil, n.newTimeoutError(host, ctx.Err())
}

// startLookup returns the state of host, with a lookup in progress. The caller holds d.mutex.
func (d *Dialer) startLookup(host string) *name {
	n := d.names[host]
	if n == nil {
		if d.names == nil {
			d.names = map[string]*name{}
		}
		maps.DeleteFunc(d.names, func(_ string, other *name) bool { return time.Since(other.startedAt) > nameLifetime })
		n = &name{}
		d.names[host] = n
	}
	if n.inProgress == nil {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		n.inProgress, n.startedAt = &lookup{done: make(chan struct{}), cancel: cancel}, time.Now()
		go d.runLookup(ctx, host, n)
	}
	return n
}

func (d *Dialer) runLookup(ctx context.Context, host string, n *name) {
	lookUp := d.Lookup
	if lookUp == nil {
		lookUp = newHedgedLookup(d.ReportSlowLookup).lookUpHost
	}
	ips, err := lookUp(ctx, host)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if dnsError, isDNSError := errors.AsType[*net.DNSError](err); err == nil || isDNSError && dnsError.IsNotFound {
		n.ips = ips
	}
	n.inProgress.cancel()
	close(n.inProgress.done)
	n.inProgress, n.err = nil, err
}

// Close cancels the lookups in progress. Later dials of a name fail.
func (d *Dialer) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	for _, n := range d.names {
		if n.inProgress != nil {
			n.inProgress.cancel()
		}
	}
}
