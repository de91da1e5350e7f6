//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

const (
	hostCount = 5
	fullGroup = node.FullGroup
)

type votersByGroup = map[termraft.GroupID][]termraft.HostID

type host struct {
	id termraft.HostID
	// faultMutex is held by a fault that stops, pauses or depends on the process.
	faultMutex                             sync.Mutex
	process                                atomic.Pointer[process]
	dataDirectory, linkDirectory           string
	databaseDirectory, remoteAddress, zone string
	// seedHost, if set, is the only other host in the address book.
	seedHost termraft.HostID
	// isDowngraded applies to the processes that start from now on.
	isDowngraded atomic.Bool
	// initialVoters has an element for each group that the host starts. It is guarded by cluster.mutex.
	initialVoters votersByGroup
}

// cluster controls the processes of one run.
type cluster struct {
	node.Settings
	directory string
	writer    *record.Writer
	hosts     []*host
	// startsOnlyMembers omits the replicas on hosts that are not members. They have no leader, so their host never idles.
	startsOnlyMembers bool
	// hasLargeBook adds the bystanders and hosts that never run to the address book.
	hasLargeBook bool
	// isReconfigured makes the hosts join groups on demand, and omits the session clients, which would be evicted.
	isReconfigured bool
	// hasRemoteClients adds clients of package remote to the session clients.
	hasRemoteClients bool
	// isUninitialized leaves the call of InitCluster to the scenario.
	isUninitialized bool
	// addressReleases end the reservations of the addresses that the hosts have had.
	addressReleases []func()
	bystanders      map[termraft.HostID]*termraft.Host
	// ctx is cancelled when the run cannot continue. Its cause is errViolation or a failure of the audit itself.
	ctx   context.Context
	abort context.CancelCauseFunc

	// quietMutex is shared by the calls of the session clients, and held exclusively in a quiet period.
	quietMutex     sync.RWMutex
	sessionClients sync.WaitGroup
	remoteClients  sync.Map // termraft.GroupID to *remote.Client
	remoteWatches  sync.Map // termraft.GroupID to *node.EventChecker

	// mutex orders the starts of processes with the changes of cuts, and guards the fields below.
	mutex       sync.Mutex
	lastBoot    uint64
	cuts        []*cut
	latencies   node.Latencies
	linkVersion uint64
	isQuiet     bool
	// voters is the expected membership of each group that has formed and has not lost its majority.
	voters votersByGroup
}

var errViolation = errors.New("a violation ended the run")

func (c *cluster) writeEvent(event record.Event) {
	event.Time = record.GetTime()
	c.writer.Write(event)
}

func (c *cluster) recordFault(name string, h *host) {
	c.writeEvent(record.Event{Kind: record.Fault, Text: name, Host: uint64(h.id)})
}

// reportDefect records a violation after which the run cannot continue.
func (c *cluster) reportDefect(rule string, err error) {
	if c.ctx.Err() == nil {
		c.writeEvent(record.Event{Kind: record.Defect, Rule: rule, Text: err.Error()})
		c.abort(errViolation)
	}
}

// reportFailure reports a violation of rule unless err is nil.
func (c *cluster) reportFailure(rule string, err error) {
	if err != nil {
		c.reportDefect(rule, err)
	}
}

func (c *cluster) abortOnError(err error) {
	if err != nil {
		c.abort(err)
	}
}

func (c *cluster) sendCommand(h *host, command node.Command) (node.Reply, error) {
	reply, err := h.process.Load().sendCommand(command)
	if errors.Is(err, errUnresponsive) {
		c.reportDefect("process", fmt.Errorf("host %d, command %+v: %w", h.id, command, err))
	}
	return reply, err
}

// addHost adds a host that has an address, and does not start it. No fault may be running.
func (c *cluster) addHost(id termraft.HostID) (*host, error) {
	address, release, err := loopback.ReserveAddress()
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addressReleases = append(c.addressReleases, release)
	prefix := filepath.Join(c.directory, fmt.Sprintf("host%d", id))
	h := &host{
		id: id, dataDirectory: prefix + "-data", linkDirectory: prefix + "-links", databaseDirectory: prefix + "-database",
		remoteAddress: address, initialVoters: maps.Clone(c.voters),
	}
	maps.DeleteFunc(h.initialVoters, func(_ termraft.GroupID, voters []termraft.HostID) bool {
		return c.startsOnlyMembers && !slices.Contains(voters, id)
	})
	if c.IsManaged {
		h.zone = fmt.Sprint("zone", id%zoneCount)
	}
	c.hosts = append(c.hosts, h)
	return h, nil
}

// startHost returns when the host has started its groups or, with losePowerAtOpen, has lost power again.
func (c *cluster) startHost(h *host, losePowerAtOpen bool) {
	c.mutex.Lock()
	c.lastBoot++
	prefix := filepath.Join(c.directory, fmt.Sprintf("host%d-boot%03d", h.id, c.lastBoot))
	c.writeEvent(record.Event{Kind: record.Launch, Host: uint64(h.id), Boot: c.lastBoot})
	settings := c.Settings
	if h.seedHost != 0 {
		settings.Peers = map[termraft.HostID]string{h.id: c.Peers[h.id], h.seedHost: c.Peers[h.seedHost]}
	}
	p, err := startProcess(node.Config{
		Settings: settings, Host: h.id, Boot: c.lastBoot, Links: c.getLinks(h), LosePowerAtOpen: losePowerAtOpen,
		DataDirectory: h.dataDirectory, LinkDirectory: h.linkDirectory, RecordPath: prefix + ".jsonl",
		InitialVoters: h.initialVoters, IsQuiet: c.isQuiet, JoinsOnDemand: c.isReconfigured || c.IsManaged,
		DatabaseDirectory: h.databaseDirectory, RemoteAddress: h.remoteAddress, Zone: h.zone,
		IsDowngraded: h.isDowngraded.Load(),
	}, prefix+".log", func(err error) { c.reportDefect("process", err) })
	if p != nil {
		h.process.Store(p)
	}
	c.mutex.Unlock()
	switch {
	case err != nil:
		c.abort(err)
	case losePowerAtOpen:
		<-p.Exited
	default:
		_, _ = c.sendCommand(h, node.Command{Action: node.GetStatus, Group: fullGroup})
	}
}

// getMembers returns the hosts that are expected to be the voters of group.
func (c *cluster) getMembers(group termraft.GroupID) []*host {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getHosts(c.voters[group])
}

// getHosts returns the hosts that have ids.
func (c *cluster) getHosts(ids []termraft.HostID) []*host {
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return !slices.Contains(ids, h.id) })
}

// hasMajorityWithout reports whether a majority of the voters of group is not in missing.
func (c *cluster) hasMajorityWithout(group termraft.GroupID, missing ...*host) bool {
	members := c.getMembers(group)
	return 2*len(excludeHosts(members, missing...)) > len(members)
}

// runConcurrently calls run for every element and waits for all calls.
func runConcurrently[T any](elements []T, run func(T)) {
	var calls sync.WaitGroup
	for _, element := range elements {
		calls.Go(func() { run(element) })
	}
	calls.Wait()
}

func (c *cluster) getGroups() []termraft.GroupID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.voters))
}

func (c *cluster) setVoters(group termraft.GroupID, voters []*host) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.voters[group] = listHostIDs(voters)
}

// removeGroup records that group has lost its majority, and ends its session client.
func (c *cluster) removeGroup(group termraft.GroupID) {
	c.writeEvent(record.Event{Kind: record.MajorityLost, Group: uint64(group)})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.voters, group)
}

func listHostIDs(hosts []*host) (ids []termraft.HostID) {
	for _, h := range hosts {
		ids = append(ids, h.id)
	}
	slices.Sort(ids)
	return ids
}

func excludeHosts(hosts []*host, excluded ...*host) []*host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return slices.Contains(excluded, h) })
}

// retryTimeout bounds what the library promises to do eventually, such as catching up.
const retryTimeout = 40 * time.Second

// retryUntilSuccess repeats attempt, and reports a violation of rule after retryTimeout.
func (c *cluster) retryUntilSuccess(rule string, attempt func() error) {
	for deadline := time.Now().Add(retryTimeout); c.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		err := attempt()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.reportDefect(rule, fmt.Errorf("still failing after %v: %w", retryTimeout, err))
		}
	}
}

// sendUntilSuccess repeats command on random callers until it succeeds, or fails with one of acceptedErrors.
func (c *cluster) sendUntilSuccess(
	rule string, callers []*host, command node.Command, acceptedErrors ...error,
) (reply node.Reply) {
	c.retryUntilSuccess(rule, func() (err error) {
		h := callers[rand.IntN(len(callers))]
		reply, err = c.sendCommand(h, command)
		isCause := func(cause error) bool { return checkRefusal(reply, cause) == nil }
		if err == nil || slices.ContainsFunc(acceptedErrors, isCause) {
			return nil
		}
		return fmt.Errorf("host %d, group %d, %s%s: %w", h.id, command.Group, command.Action, command.Operation, err)
	})
	return reply
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawMilliseconds(random *rand.Rand, choices ...int) time.Duration {
	return time.Duration(drawElement(random, choices...)) * time.Millisecond
}

func forkRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

// shuffleHosts returns the hosts in random order.
func (c *cluster) shuffleHosts(random *rand.Rand) []*host {
	hosts := slices.Clone(c.hosts)
	random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

// lockHosts takes the faultMutex of hosts in ascending order of id.
func (c *cluster) lockHosts(hosts ...*host) (unlock func()) {
	for _, h := range c.hosts {
		if slices.Contains(hosts, h) {
			h.faultMutex.Lock()
		}
	}
	return func() {
		for _, h := range hosts {
			h.faultMutex.Unlock()
		}
	}
}
