//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/check"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

func drawSettings(seed uint64, o options) node.Settings {
	random := rand.New(rand.NewPCG(seed, 1))
	settings := node.Settings{
		ClusterID: "audit",
		ElectionTimeout: cmp.Or(o.electionTimeout,
			drawMilliseconds(random, 50, 75, 100, 150, 200, 300, 500, 1000)),
		CallInterval:           cmp.Or(o.callInterval, drawMilliseconds(random, 10, 25, 50)),
		SnapshotPaddingBytes:   drawElement(random, 0, 0, 20<<10, 300<<10, 1500<<10),
		SnapshotLogBytes:       drawElement(random, 4<<10, 0, 0, 16<<20),
		MaxPendingBytes:        drawElement(random, 4<<20, 0, 0),
		MaxPayloadBytes:        drawElement(random, 4<<10, 64<<10, record.MaxEntryBytes, record.MaxEntryBytes),
		DisableLeaderBalancing: random.IntN(3) == 0,
	}
	if random.IntN(2) == 0 {
		settings.Authority = newAuthority(settings.ClusterID)
	}
	settings.PersistentGroups = random.Uint64()
	settings.RejoinsAtNewAddress = random.IntN(3) == 0
	return settings
}

// drawGroups returns fullGroup, and two to four groups of three to five voters.
func drawGroups(random *rand.Rand) votersByGroup {
	groups := newFullGroup()
	for id := range termraft.GroupID(2 + random.IntN(3)) {
		var voters []termraft.HostID
		for _, index := range random.Perm(hostCount)[:drawElement(random, 3, 3, 4, 5)] {
			voters = append(voters, termraft.HostID(index+1))
		}
		slices.Sort(voters)
		groups[fullGroup+1+id] = voters
	}
	return groups
}

func newFullGroup() votersByGroup { return votersByGroup{fullGroup: {1, 2, 3, 4, 5}} }

// A stage is one kind of cluster and round.
type stage struct {
	name       string
	newCluster func(random *rand.Rand) *cluster
	runRound   func(*cluster, *rand.Rand)
	// durationShare is the part of options.duration for which new rounds begin. At least one round runs.
	durationShare float64
	// isClusterPerRound gives each round a new cluster.
	isClusterPerRound bool
}

func newDefaultCluster(random *rand.Rand) *cluster { return &cluster{voters: drawGroups(random)} }

func newMembersOnlyCluster(random *rand.Rand) *cluster {
	return &cluster{voters: drawGroups(random), startsOnlyMembers: true}
}

var stages = []stage{
	{"rounds", newDefaultCluster, (*cluster).runRound, 0.5, false},
	{"quiet", newMembersOnlyCluster, (*cluster).runQuietRound, 0.25, false},
	{"formation", func(*rand.Rand) *cluster { return &cluster{voters: newFullGroup()} },
		(*cluster).runFormationScenario, 0.25, true},
	{"large-book", func(*rand.Rand) *cluster { return &cluster{voters: newFullGroup(), hasLargeBook: true} },
		(*cluster).runLargeBookScenario, 0.125, true},
	{"safe-to-stop", newMembersOnlyCluster, (*cluster).runSafeToStopRound, 0.125, false},
	{"overload", newOverloadCluster, (*cluster).runOverloadRound, 0.125, false},
	{"disaster", newDefaultCluster, (*cluster).runDisasterScenario, 0.125, true},
	{"reconfiguration", newReconfiguredCluster, (*cluster).runReconfigurationRound, 0.0625, false},
	{"initialization", newUninitializedCluster, (*cluster).runInitializationScenario, 0.0625, true},
	{"replicas", newRemoteCluster, (*cluster).runReplicaRound, 0.125, false},
	{"many-groups", newManyGroupsCluster, (*cluster).runManyGroupsRound, 0.125, false},
	{"placement", newManagedCluster, (*cluster).runPlacementScenario, 0.125, true},
	{"forwarding", newForwardingCluster, (*cluster).runForwardingRound, 0.25, false},
	{"large-entries", newLargeEntryCluster, (*cluster).runLargeEntryRound, 0.125, false},
	{"default-io", newDefaultIOCluster, (*cluster).runDefaultIORound, 0.125, false},
}

// stagesWithoutDatabases create groups again, for which an operator must empty the databases of persistent groups.
var stagesWithoutDatabases = []string{"formation", "large-book", "disaster"}

// mergeSettings returns the settings of a seed with those that the stage's new cluster has.
func (s stage) mergeSettings(settings, own node.Settings) node.Settings {
	settings.MaxPendingBytes = cmp.Or(own.MaxPendingBytes, settings.MaxPendingBytes)
	settings.CallInterval = max(own.CallInterval, settings.CallInterval)
	settings.SnapshotPaddingBytes = cmp.Or(own.SnapshotPaddingBytes, settings.SnapshotPaddingBytes)
	settings.ElectionTimeout = max(own.ElectionTimeout, settings.ElectionTimeout)
	settings.MaxEntryBytes, settings.UsesDefaultIO = own.MaxEntryBytes, own.UsesDefaultIO
	settings.IsManaged, settings.HasLatencies = own.IsManaged, own.HasLatencies
	settings.DisableLeaderBalancing = settings.DisableLeaderBalancing || own.DisableLeaderBalancing
	if slices.Contains(stagesWithoutDatabases, s.name) {
		settings.PersistentGroups = 0
	}
	return settings
}

func listStageNames() (names []string) {
	for _, s := range stages {
		names = append(names, s.name)
	}
	return names
}

// runSeed runs the stages in o.stageNames, and stops at the first cluster with a violation. The report is never nil.
func runSeed(seed uint64, settings node.Settings, o options, directory string) (*check.Report, error) {
	total := check.NewReport()
	for index, s := range stages {
		if !slices.Contains(o.stageNames, s.name) {
			continue
		}
		random := rand.New(rand.NewPCG(seed, uint64(2+index)))
		deadline := time.Now().Add(time.Duration(s.durationShare * float64(o.duration)))
		for i := 0; i == 0 || s.isClusterPerRound && time.Now().Before(deadline); i++ {
			c, roundsDuration := s.newCluster(random), time.Duration(s.durationShare*float64(o.duration))
			if s.isClusterPerRound {
				roundsDuration = 0
			}
			c.Settings = s.mergeSettings(settings, c.Settings)
			c.directory = filepath.Join(directory, fmt.Sprint(s.name, i))
			report, err := c.auditScenario(func() { c.repeatRound(random, s.runRound, roundsDuration) })
			if total.AddReport(report); err != nil || len(total.Violations) > 0 {
				return total, err
			}
			if err := os.RemoveAll(c.directory); err != nil {
				return total, err
			}
		}
	}
	return total, nil
}

// auditScenario starts the cluster, runs scenario, and checks the record. The report is never nil.
func (c *cluster) auditScenario(scenario func()) (*check.Report, error) {
	if err := c.recordScenario(scenario); err != nil && !errors.Is(err, errViolation) {
		return check.NewReport(), err
	}
	entries, err := os.ReadDir(c.directory)
	var events []*record.Event
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".jsonl" {
			fileEvents, readErr := record.ReadFile(filepath.Join(c.directory, entry.Name()))
			events, err = append(events, fileEvents...), errors.Join(err, readErr)
		}
	}
	return check.Check(events, c.ElectionTimeout), err
}

// recordScenario ends with a power loss of all hosts, after which every member must serve the whole log.
func (c *cluster) recordScenario(scenario func()) (err error) {
	c.ctx, c.abort = context.WithCancelCause(context.Background())
	defer c.abort(nil)
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	if c.writer, err = record.NewWriter(filepath.Join(c.directory, "controller.jsonl")); err != nil {
		return err
	}
	defer func() { _ = c.writer.Close() }()
	c.Peers = map[termraft.HostID]string{}
	defer c.releaseAddresses()
	for id := termraft.HostID(1); id <= hostCount || c.hasLargeBook && id <= largeBookSize; id++ {
		if err := c.assignAddress(id); err != nil {
			return err
		}
		if id > hostCount {
			continue
		}
		if _, err := c.addHost(id); err != nil {
			return err
		}
	}
	if c.hasLargeBook {
		defer c.startBystanders()()
	}
	runConcurrently(c.hosts, func(h *host) { c.startHost(h, false) })
	if !c.isUninitialized {
		c.runSteps(func() { c.initializeCluster(c.hosts[0]) }, c.waitUntilSettled, c.startSessionClients)
	}
	c.runSteps(scenario, func() { c.losePowerEverywhere(rand.New(rand.NewPCG(rand.Uint64(), 0))) }, c.waitForRecovery)
	err = context.Cause(c.ctx)
	c.abort(nil)
	for _, h := range c.hosts {
		if p := h.process.Load(); p != nil {
			p.Kill()
		}
	}
	c.sessionClients.Wait()
	return err
}

// runSteps calls steps in order, until the run cannot continue.
func (c *cluster) runSteps(steps ...func()) {
	for _, step := range steps {
		if c.ctx.Err() == nil {
			step()
		}
	}
}

// repeatRound calls round once, and again until duration has passed.
func (c *cluster) repeatRound(random *rand.Rand, round func(*cluster, *rand.Rand), duration time.Duration) {
	deadline := time.Now().Add(duration)
	for round(c, forkRandom(random)); c.ctx.Err() == nil && time.Now().Before(deadline); {
		round(c, forkRandom(random))
	}
}

// runRound injects up to four faults at once, ends them, and waits for the cluster to recover.
func (c *cluster) runRound(random *rand.Rand) {
	switch draw := random.IntN(31); {
	case draw == 0:
		c.measureGrowth(random)
		return
	case draw <= 3:
		c.loseDataWithFewWitnesses(random)
		c.waitForRecovery()
		return
	case draw == 4:
		c.runQuietRound(random)
		return
	}
	faults := drawFaults(random, transientFaults)
	// Hosts lose their data or stay unreachable only as far as every group keeps a majority.
	hosts, changesMembership := c.shuffleHosts(random), random.IntN(3) == 0
	var absent *host
	reconnectAbsent := func() {}
	switch random.IntN(5) {
	case 0, 1:
		faults = append(faults[1:], c.prepareDataLoss(random, hosts[0], drawDataLoss(random)))
		if !changesMembership && c.canLoseBoth(hosts[0], hosts[1]) {
			c.recordFault("data loss on two hosts", hosts[1])
			faults = append(faults, c.prepareDataLoss(random, hosts[1], drawDataLoss(random)))
		}
	case 2:
		absent, reconnectAbsent = hosts[0], c.partitionHosts(random, hosts[:1], hosts[1:])
		c.recordFault("isolation that outlasts the recovery", absent)
	}
	var membershipChange sync.WaitGroup
	if changeRandom := forkRandom(random); changesMembership {
		membershipChange.Go(func() { c.changeMembership(changeRandom) })
	}
	c.injectFaults(random, faults...)
	c.waitForCommits(absent)
	reconnectAbsent()
	membershipChange.Wait()
	c.waitUntilSettled()
}

// sleepUpTo sleeps for a random time of up to timeoutCount election timeouts.
func (c *cluster) sleepUpTo(random *rand.Rand, timeoutCount float64) {
	time.Sleep(time.Duration(random.Float64() * timeoutCount * float64(c.ElectionTimeout)))
}

func (c *cluster) waitForRecovery() {
	c.waitForCommits()
	c.waitUntilSettled()
}

// waitForCommits declares the faults ended, and injects none until every group has committed a new proposal.
func (c *cluster) waitForCommits(absent ...*host) {
	if c.ctx.Err() != nil {
		return
	}
	runConcurrently(c.getGroups(), func(group termraft.GroupID) {
		c.writeEvent(record.Event{Kind: record.Healed, Group: uint64(group)})
		c.retryUntilSuccess("P4 recovery", func() error {
			members := excludeHosts(c.getMembers(group), absent...)
			return c.makeCall(members[rand.IntN(len(members))], record.Propose, group)
		})
	})
}

func (c *cluster) makeCall(h *host, operation record.Operation, group termraft.GroupID) error {
	if _, err := c.sendCommand(h, node.Command{Operation: operation, Group: group}); err != nil {
		return fmt.Errorf("host %d, group %d, %s: %w", h.id, group, operation, err)
	}
	return nil
}

// waitUntilSettled waits until every expected member writes, reads and reports the expected voters.
func (c *cluster) waitUntilSettled() {
	start := record.GetTime()
	if c.IsManaged {
		c.waitForPlacement()
	} else {
		runConcurrently(c.getGroups(), c.waitForMembers)
	}
	runConcurrently(c.getGroups(), c.waitForRemoteClient)
	if c.ctx.Err() == nil {
		c.writeEvent(record.Event{Kind: record.Settled, Start: start})
	}
}

func (c *cluster) waitForMembers(group termraft.GroupID) {
	members := c.getMembers(group)
	runConcurrently(members, func(h *host) {
		c.retryUntilSuccess("catch-up", func() error {
			return errors.Join(c.checkServing(h, group), c.checkStatus(h, group, members))
		})
	})
	runConcurrently(members, func(h *host) { c.waitForObservers(h, group, members) })
}

func (c *cluster) checkServing(h *host, group termraft.GroupID) error {
	return errors.Join(c.makeCall(h, record.Propose, group), c.makeCall(h, record.ReadBarrier, group))
}

func (c *cluster) checkStatus(h *host, group termraft.GroupID, members []*host) error {
	reply, err := c.sendCommand(h, node.Command{Action: node.GetStatus, Group: group})
	status := reply.Status
	isExpectedVoter := func(member termraft.Member, expected *host) bool {
		return member.Voter && member.HostID == expected.id
	}
	if err != nil || reply.StatusError != "" || status.Recovering || status.Removed || status.ChangingMembers ||
		status.Role == termraft.Learner || !slices.EqualFunc(status.Members, members, isExpectedVoter) {
		return errors.Join(fmt.Errorf("host %d, group %d: unexpected status %+v", h.id, group, reply), err)
	}
	return nil
}
