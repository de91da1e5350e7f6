package dial

import (
	"fmt"
	"net"
	"time"
)

// DescribeLookup returns a *net.DNSError if a dial of address is waiting for its first IP address, and nil otherwise.
func (d *Dialer) DescribeLookup(address string) error {
	host, _, _ := net.SplitHostPort(address) // Dial reports the error
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if n := d.names[host]; n != nil && n.inProgress != nil && len(n.ips) == 0 {
		return n.newTimeoutError(host, nil)
	}
	return nil
}

// newTimeoutError describes the lookup in progress. The caller holds the Dialer's mutex.
func (n *name) newTimeoutError(host string, cause error) error {
	text := fmt.Sprintf("no name server has answered within %v", time.Since(n.startedAt).Round(time.Millisecond))
	if n.err != nil {
		text += fmt.Sprintf(" (previously: %v)", n.err)
	}
	return &net.DNSError{Name: host, Err: text, IsTimeout: true, UnwrapErr: cause}
}
