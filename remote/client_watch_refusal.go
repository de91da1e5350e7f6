package remote

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
)

// checkReplicasRemain returns an error if no replica of group accepts a connection, and a majority refuse it, which no outage explains.
// The client's other addresses stand in for replicas that it does not know yet. Until the watch has begun, one host that forbids the client
// suffices, since that also keeps it from finding the replicas.
func (c *Client) checkReplicasRemain(group termraft.GroupID, hasBegun bool) (refusal error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hosts := c.contacts
	if route := c.routes[group]; route != nil && len(route.replicas) > 0 {
		hosts = route.replicas
	}
	refusalCount := 0
	for _, host := range hosts {
		if host.dialErr == nil {
			return nil
		} else if err := classifyRefusal(host.dialErr); err != nil {
			refusal = err
			refusalCount++
		}
	}
	if refusalCount > len(hosts)/2 {
		return refusal
	}
	for _, host := range hosts {
		if !hasBegun && errors.Is(host.dialErr, access.ErrForbidden) {
			return host.dialErr
		}
	}
	return nil
}

// classifyRefusal returns the error of a watch if dialErr says that the host and the client do not accept each other, or else nil.
func classifyRefusal(dialErr error) error {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](dialErr)
	// Package tls exports no type for the alerts that it receives. Those about a certificate name it.
	alert, isAlert := errors.AsType[*net.OpError](dialErr)
	switch {
	case errors.Is(dialErr, errOtherCluster), errors.Is(dialErr, access.ErrForbidden):
		return dialErr
	case isUntrusted, isAlert && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate"):
		return fmt.Errorf("%w: %w", access.ErrForbidden, dialErr)
	}
	return nil
}
