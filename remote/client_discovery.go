package remote

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// The client asks hosts for a group's voters, and for a host's address. The answers only choose whom to ask, so a stale
// one costs time. Calls continue on the known replicas during a lookup. See journal/remote.md.
const (
	// The delay between repeated lookups starts at one check of the monitor, and doubles after every lookupsPerDoubling
	// of them, maxLookupDoublings times.
	lookupsPerDoubling, maxLookupDoublings = 4, 5
	// refreshElectionTimeouts is the age at which the voters of a group in use, and their addresses, are looked up without
	// a failure. The client would otherwise miss the move of every follower, and know no host once the leader fails.
	refreshElectionTimeouts = 10
)

// lookup paces the repetitions of one question, and spreads them over the hosts.
type lookup struct {
	// repeatCount is the number of attempts since an answer last changed anything.
	repeatCount int
	nextAt      time.Time
	cursor      int // index in Client.contacts of the next host to ask
}

// getEndpoint returns the endpoint of host. A new one has no address yet.
func (c *Client) getEndpoint(host termraft.HostID) *endpoint {
	if c.endpoints[host] == nil {
		c.endpoints[host] = &endpoint{
			host: host, isDiscovered: true, isHealthy: true,
			dialErr: fmt.Errorf("the address of host %d is not known", host),
		}
	}
	return c.endpoints[host]
}

// locateGroup asks for the voters of route, unless it has done so recently. source, if set, has just replied.
func (c *Client) locateGroup(route *route, source *endpoint, now time.Time) {
	if now.Before(route.lookup.nextAt) {
		return
	}
	route.refreshAt = now.Add(refreshElectionTimeouts * c.config.ElectionTimeout)
	question := &call{request: Request{Group: route.group}, opcode: opcodeLocateGroup}
	c.sendLookup(&route.lookup, question, source, now, func(reply *Reply) bool {
		route.recordLookup(reply.Err, now)
		var replicas []*endpoint
		for data := reply.Value.Data; len(data) > 0; {
			var host uint64
			if data, route.lookupErr = decodeNumbers(data, &host); route.lookupErr != nil {
				return false
			}
			replicas = append(replicas, c.getEndpoint(termraft.HostID(host)))
		}
		// When a request first needs an address, no host that knows it may be left. The first answer decides which
		// replica a new client dials, so the order is random.
		for _, index := range rand.Perm(len(replicas)) {
			if c.needsAddress(replicas[index], now) {
				c.resolveHost(replicas[index], time.Now())
			}
		}
		if len(replicas) == 0 || slices.Equal(replicas, route.replicas) {
			return false
		}
		route.replicas = replicas
		// The clients of a host that fails then spread over the others.
		route.cursor = rand.N(len(replicas))
		c.releaseBlockedCalls(route)
		return true
	})
}

// refreshWatchedRoutes repeats the lookups of the groups that are watched through connection, which may get no other request.
func (c *Client) refreshWatchedRoutes(connection *clientConnection, now time.Time) {
	for _, stream := range connection.streams {
		if route := c.routes[stream.group]; now.After(route.refreshAt) {
			c.locateGroup(route, connection.endpoint, now)
		}
	}
}

// recordLookup notes the result of the lookup that was sent at sentAt.
func (r *route) recordLookup(err error, sentAt time.Time) {
	r.lookupErr = err
	if errors.Is(err, ErrGroupNotFound) {
		r.missingSince, r.missingAt = cmp.Or(r.missingSince, sentAt), sentAt
	} else {
		r.missingSince, r.missingAt = time.Time{}, time.Time{}
	}
}

// isGroupMissing reports whether the catalog has denied the group of call for an election timeout of the call's life.
// That outlasts the hosts' caches, and the creation of a group that has just been started.
func (c *Client) isGroupMissing(call *call) bool {
	deniedSince := call.route.missingAt.Add(-c.config.ElectionTimeout)
	return deniedSince.After(call.startedAt) && deniedSince.After(call.route.missingSince)
}

// needsAddress reports whether the address of target is unknown, or may have changed without the client's notice. The
// age is half a refresh interval, so that every refresh of a group finds it exceeded.
func (c *Client) needsAddress(target *endpoint, now time.Time) bool {
	return target.address == "" || target.isDiscovered && target.connection == nil &&
		now.Sub(target.resolvedAt) > refreshElectionTimeouts*c.config.ElectionTimeout/2
}

// resolveHost asks for the address of target, unless it has done so recently.
func (c *Client) resolveHost(target *endpoint, now time.Time) {
	if now.Before(target.lookup.nextAt) {
		return
	}
	question := &call{request: Request{Data: binary.AppendUvarint(nil, uint64(target.host))}, opcode: opcodeResolveHost}
	c.sendLookup(&target.lookup, question, nil, now, func(reply *Reply) bool {
		if reply.Err != nil && target.address == "" {
			target.dialErr = fmt.Errorf("find the address of host %d: %w", target.host, reply.Err)
		}
		address := string(reply.Value.Data)
		if address != "" {
			target.resolvedAt = now
		}
		if address == "" || address == target.address {
			return false
		}
		c.setAddress(target, address)
		return true
	})
}

// setAddress stores an address that a host has given for target.
func (c *Client) setAddress(target *endpoint, address string) {
	if target.address == "" {
		c.contacts = append(c.contacts, target)
	}
	target.address = address
	target.dialErr = nil
	target.dialBackoff, target.failureCount = 0, 0
	c.releaseBlockedCalls(slices.Clone(c.blockedRoutes)...)
}

// identifyHost handles the reply to the handshake of connection.
func (c *Client) identifyHost(connection *clientConnection, reply *wireReply) error {
	if err := c.cluster.admitHost(reply); err != nil {
		return err
	}
	target := connection.endpoint
	target.dialErr = nil
	connection.isEstablished, connection.features = true, int64(reply.callDuration)
	for _, attempt := range connection.unsent {
		if _, isPending := connection.attempts[attempt.id]; isPending {
			c.encodeAttempt(connection, attempt.id, attempt.data, time.Now())
		}
	}
	connection.unsent = nil
	if target.host != anyHost {
		return nil
	}
	target.failureCount = 0
	identified := c.getEndpoint(reply.leader)
	isSameHost := identified.address == "" || identified.address == target.address || identified.isDiscovered
	if isSameHost && connection.isCurrent() && identified.connection == nil {
		// The connection becomes that of its host, which saves a second one.
		target.connection, identified.connection, connection.endpoint = nil, connection, identified
		identified.dialErr = nil
	}
	// A seed is usable without the catalog, and even if it publishes no address.
	if identified.address == "" {
		identified.resolvedAt = time.Now()
		c.setAddress(identified, target.address)
	}
	return nil
}

// sendLookup sends question to one host. applyAnswer reports whether the reply has changed anything. Whatever needs the
// answer repeats the lookup.
func (c *Client) sendLookup(
	l *lookup, question *call, source *endpoint, now time.Time, applyAnswer func(*Reply) bool,
) {
	if c.ctx.Err() != nil {
		return
	}
	if now.Sub(l.nextAt) > silentCheckLimit*c.getMonitorInterval() {
		l.repeatCount = 0
	}
	target := c.chooseContact(l, source, now)
	if target == nil {
		return
	}
	delay := c.getMonitorInterval() << min(l.repeatCount/lookupsPerDoubling, maxLookupDoublings)
	l.repeatCount++
	l.nextAt = now.Add(max(delay, stalledCheckLimit*c.getMonitorInterval()))
	overdueAt := l.nextAt
	question.handleReply = func(reply *Reply) {
		if l.nextAt.Equal(overdueAt) {
			l.nextAt = now.Add(delay)
		}
		if applyAnswer(reply) {
			l.repeatCount = 0
		}
	}
	c.sendAttempt(question, target, now)
}

// chooseContact starts with source, and then alternates between the connected hosts and all known addresses. The
// connected ones answer soonest, but all of them may have left the cluster. It returns nil if the client must wait.
func (c *Client) chooseContact(l *lookup, source *endpoint, now time.Time) *endpoint {
	if l.repeatCount == 0 && source != nil && source.connection != nil {
		return source
	}
	var responsive *endpoint
	for connection := range c.connections {
		if connection.isEstablished && connection.isCurrent() && connection.silentCheckCount <= 1 &&
			len(connection.attempts) < maxBacklogAttempts {
			responsive = connection.endpoint
			break
		}
	}
	if responsive != nil && l.repeatCount%2 == 0 {
		return responsive
	}
	for range c.contacts {
		contact := c.contacts[l.cursor]
		isDialDue := c.isDialDue(contact, now)
		if isDialDue && !c.reserveDial(dialForLookup, c.contacts, now) {
			break
		}
		// A repetition would only wait behind the first question, on a connection that is not ready.
		if l.cursor = (l.cursor + 1) % len(c.contacts); isDialDue || contact.isReady() ||
			contact.connection != nil && l.repeatCount == 0 {
			return contact
		}
	}
	return responsive
}
