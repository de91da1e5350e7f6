package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var errNotInitialized = errors.New("this host has an empty data directory and has found no initialized cluster; " +
	"if the cluster is new, run `termraft init` (Host.InitCluster) once; never run it for a cluster that has had data: " +
	"mount its volumes, or start or reconnect its other hosts")

// describeRefusal returns why the last handshake with some host has failed, or nil.
func (a *Agent) describeRefusal() error {
	refusing := a.listContacts(func(c *contact) bool { return c.refusal != "" })
	if len(refusing) == 0 {
		return nil
	}
	return fmt.Errorf("the handshake with host %d failed: %s", refusing[0], a.getContact(refusing[0]).refusal)
}

// describeIsolation returns why the host is not part of a cluster, or nil.
func (a *Agent) describeIsolation() error {
	if err := cmp.Or(a.registry.GetAdoptionError(), a.secondClusterErr); err != nil {
		return err
	}
	if a.isDeclaredLost {
		return identity.DescribeDeclaredLoss(a.self)
	}
	if a.isInitialized() {
		if a.client.failureCount > 0 && a.registry.IsAddressUnconfirmed() {
			return cmp.Or(a.describeRefusal(), identity.ErrAddressUnconfirmed)
		}
		if a.client.failureCount > 0 {
			return a.describeRefusal()
		}
		return nil
	}
	hosts := a.listInitializedHosts()
	if len(hosts) == 0 {
		if err := a.describeRefusal(); err != nil {
			return err
		}
		isAnswering := func(host wire.HostID) bool { return a.isRunning(a.getContact(host)) }
		if silent := slices.DeleteFunc(a.registry.ListContacts(), isAnswering); len(silent) > 0 {
			return fmt.Errorf("%w; hosts %v do not answer", errNotInitialized, silent)
		}
		return errNotInitialized
	}
	first := a.getContact(hosts[0]).incarnation
	agreeing := a.listContacts(func(c *contact) bool { return a.isRunning(c) && c.incarnation == first })
	if len(agreeing) == len(hosts) {
		return fmt.Errorf("this host is empty, and joins the cluster of hosts %v once its catalog has a leader, "+
			"or a group has one and a second host with data, or every peer, answers "+
			"(remove hosts that it has declared lost from --peers), "+
			"or `termraft members add` or `add-non-voter` adds it, even again; "+
			"their status says whether the groups have lost their majority", hosts)
	}
	others := slices.DeleteFunc(hosts, func(host wire.HostID) bool { return slices.Contains(agreeing, host) })
	return fmt.Errorf("hosts %v and hosts %v belong to different clusters with the same cluster id; "+
		"this empty host joins neither until the retired ones are stopped", agreeing, others)
}

// isJoinOverdue reports whether something that began at start, and needs the cluster, has taken longer than usual.
// Joining takes a few round trips, but an initialization first waits for contact.
func (a *Agent) isJoinOverdue(start time.Duration) bool {
	if !a.isInitialized() && a.describeRefusal() == nil {
		start = max(start, a.startedAt+contactTimeouts*a.config.ElectionTimeout)
	}
	return a.hasWaitedSince(max(start, a.joinedAt), 1)
}

// publishClusterError passes a change of describeIsolation to the loop.
func (a *Agent) publishClusterError() {
	if a.clusterErrText == "" && !a.isJoinOverdue(a.startedAt) {
		return
	}
	if err := a.describeIsolation(); getErrorText(err) != a.clusterErrText {
		a.clusterErrText = getErrorText(err)
		a.environment.PostEvent(loop.SetClusterError{Err: err})
	}
}

func getErrorText(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
