package termraft_test

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// forkReporter drops the cluster's reports of the divergence that a test causes on purpose.
type forkReporter struct{ *testing.T }

func (r forkReporter) Errorf(format string, arguments ...any) {
	if text := fmt.Sprintf(format, arguments...); !strings.Contains(text, "diverge") {
		r.Error(text)
	}
}

// fork describes two histories of one group: the first of hosts 1 to 3, and the second of hosts 3 to 5.
type fork struct {
	firstCount, secondCount int // of commands
	hasEqualTerms           bool
	isCompacted             bool
}

func (c *fixture) cutLinks(hosts []hostID, peers ...hostID) {
	for _, host := range hosts {
		for _, peer := range peers {
			c.CutLink(host, peer)
		}
	}
}

// commitHistory commits count commands one by one, and returns their term.
func (c *fixture) commitHistory(count int, isCompacted bool, hosts ...hostID) (term uint64) {
	for range count {
		term = c.Propose(1, newPayload(0)).Term
	}
	time.Sleep(electionTimeout)
	if isCompacted {
		for _, host := range hosts {
			_, err := c.getReplica(host).Snapshot(c.t.Context())
			requireNoError(c.t, err)
		}
	}
	time.Sleep(4 * electionTimeout)
	return term
}

// newForkedFixture rolls host 3 back where no peer can detect it. Hosts 1 and 2 are still cut off from the others.
func newForkedFixture(t *testing.T, f fork) *fixture {
	c := &fixture{t: t}
	c.Cluster = termrafttest.NewCluster(forkReporter{t}, termrafttest.Config[*machine]{
		HostCount: 5, NewStateMachine: func() *machine { return &machine{} },
		FormatState: func(*machine) string { return "" }, // the states differ on purpose
		ConfigureHost: func(config *termraft.Config) {
			config.Logger = slog.New(slog.NewTextHandler(&c.logs, nil))
			config.DisableRelays = true // through a relay, host 3 would learn of its rollback
		},
	})
	c.setLeader(1)
	c.CrashHost(4)
	c.CrashHost(5)
	image := c.GetDisk(3).Clone()
	if f.hasEqualTerms {
		c.SetLeader(1, 2) // so that each side has one election
	}
	firstTerm := c.commitHistory(f.firstCount, f.isCompacted, 1, 2)
	c.ReplaceDisk(3, image)
	c.cutLinks([]hostID{1, 2}, 3, 4, 5)
	c.CutLink(3, 5) // so that only host 4 can campaign, and no vote splits
	for _, host := range []hostID{3, 4, 5} {
		c.StartHost(host)
	}
	secondTerm := c.commitHistory(f.secondCount, f.isCompacted, 3, 4, 5)
	expectEqual(t, "the equality of the terms", firstTerm == secondTerm, f.hasEqualTerms)
	return c
}

func TestConflictingCommittedLogHaltsOneSide(t *testing.T) {
	t.Parallel()
	for _, counts := range [][2]int{{5, 5}, {9, 3}, {3, 9}} {
		for variant := range 4 {
			f := fork{
				firstCount: counts[0], secondCount: counts[1],
				hasEqualTerms: variant&1 != 0, isCompacted: variant&2 != 0,
			}
			t.Run(fmt.Sprintf("%+v", f), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { checkForkIsHalted(t, newForkedFixture(t, f)) })
			})
		}
	}
}

func checkForkIsHalted(t *testing.T, c *fixture) {
	expected := c.GetStateMachine(1, 1).getState()
	// Hosts 1 and 2 would tell host 3 that it was rolled back, and the second side would lose its majority.
	c.HealNetwork()
	c.cutLinks([]hostID{1, 2}, 3)
	checkHalted := func(host hostID) {
		t.Helper()
		time.Sleep(3 * electionTimeout)
		group := c.getReplica(host)
		expectError(t, group.ReadBarrier(t.Context()), termraft.ErrHalted)
		result, err := group.Propose(t.Context(), newPayload(0))
		expectOutcome(t, result, err, termraft.NotLeader, termraft.ErrHalted)
		expectMessage(t, group.Status().Err, "halted", "rolled back", "--allow-stale")
		expectEqual(t, "the halted replica's state", c.GetStateMachine(host, 1).getState(), expected)
		c.commit(1, 0)
	}
	checkHalted(1)
	checkHalted(2)
	c.expectLog("level=ERROR", "failed assertion", "rolled back")
	c.RestartHost(1)
	checkHalted(1)

	info, err := c.GetHost(2).Backup(t.Context(), io.Discard, termraft.BackupOptions{AllowStale: true})
	requireNoError(t, err)
	expectEqual(t, "the index of the backup", info.Groups[0].Index, expected.LastIndex)
	c.WipeHost(1)
	c.WipeHost(2)
	c.waitForVoters(1, 2, 3, 4, 5)
	c.expectSameState(1, 2)
}

// Hosts 1 and 2 halt, and then tell host 3 that it was rolled back, which leaves two of five voters.
func TestEveryReplicaSaysWhyAForkedGroupHasNoLeader(t *testing.T) {
	runVariants(t, map[string]hostID{"host 3 leads": 3, "host 4 leads": 4}, func(t *testing.T, leader hostID) {
		synctest.Test(t, func(t *testing.T) {
			c := newForkedFixture(t, fork{firstCount: 5, secondCount: 5})
			c.HealNetwork()
			c.cutLinks([]hostID{1, 2}, 3)
			time.Sleep(3 * electionTimeout)
			c.SetLeader(1, leader)
			c.HealNetwork()
			time.Sleep(10 * electionTimeout)
			for _, host := range c.GetHostIDs() {
				expectMessage(t, c.getStatus(host).Err, "recover the group")
			}
			for _, host := range []hostID{1, 2} {
				expectError(t, c.getStatus(host).Err, termraft.ErrHalted)
			}
			for _, host := range []hostID{4, 5} { // their logs conflict with no leader's
				expectMessage(t, c.getStatus(host).Err, "no majority without its halted voters")
			}
		})
	})
}
