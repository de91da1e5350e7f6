//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
)

// The tests in this file show that the rules which the controller checks during a run can fail.

func TestObserverRulesRejectEachStaleAnswer(t *testing.T) {
	current := node.Reply{
		Status: termraft.Status{Term: 4, Leader: 2, AppliedIndex: 9},
		Observers: node.Observers{
			WatchedTerm: 4, WatchedLeader: 2, AwaitedIndex: 10, LedTerm: 4, MinAppVersion: 7, JobTerm: 4,
			ReportedJobTerm: 4,
		},
	}
	rules := listObserverRules(func() uint64 { return 7 })
	rules["end"] = checkObserversEnded
	for _, test := range []struct {
		rule   string
		change func(*node.Observers)
	}{
		{"", func(*node.Observers) {}},
		{"watch", func(o *node.Observers) { o.WatchedTerm-- }},
		{"watch", func(o *node.Observers) { o.WatchedLeader = 0 }},
		{"wait applied", func(o *node.Observers) { o.AwaitedIndex-- }},
		{"job restart", func(o *node.Observers) { o.JobTerm = 0 }},
		{"job restart", func(o *node.Observers) { o.ReportedJobTerm-- }},
		{"app version", func(o *node.Observers) { o.MinAppVersion-- }},
		{"end", func(o *node.Observers) { o.RunningCount++ }},
	} {
		reply := current
		test.change(&reply.Observers)
		for rule, isSatisfied := range rules {
			if expected := rule != test.rule; isSatisfied(reply) != expected {
				t.Errorf("rule %q for %+v: expected %t", rule, reply.Observers, expected)
			}
		}
	}
}

func TestHaltRuleNeedsTheCause(t *testing.T) {
	if checkHalted(node.Reply{}) || !checkHalted(node.Reply{StatusCauses: node.ListCauses(termraft.ErrHalted)}) {
		t.Error("checkHalted does not depend on ErrHalted in StatusCauses")
	}
}

func TestRefusalRuleNeedsTheCause(t *testing.T) {
	for cause, isExpected := range map[error]bool{
		nil: false, termraft.ErrTimeout: false, fmt.Errorf("unknown: %w", termraft.ErrClientEvicted): true,
	} {
		if err := checkRefusal(node.Reply{Causes: node.ListCauses(cause)}, termraft.ErrClientEvicted); (err == nil) != isExpected {
			t.Errorf("checkRefusal(%v) returned %v", cause, err)
		}
	}
}

func TestLocationRuleNeedsAllVotersInAllZones(t *testing.T) {
	hosts := []*host{{id: 1, zone: "a"}, {id: 2, zone: "b"}, {id: 3, zone: "c"}, {id: 4, zone: "c"}}
	for name, test := range map[string]struct {
		voters []*host
		others []termraft.HostID
	}{
		"placed": {voters: hosts[:3]}, "missing voter": {voters: hosts[:2]}, "extra voter": {voters: hosts},
		"unused zone": {voters: hosts[1:]}, "learner": {voters: hosts[:3], others: []termraft.HostID{4}},
	} {
		err := checkLocation(termraft.GroupLocation{ID: fullGroup + 1, Others: test.others}, test.voters, hosts)
		if (err == nil) != (name == "placed") {
			t.Errorf("%s: checkLocation returned %v", name, err)
		}
	}
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// startTestHosts starts count hosts of one cluster, which form fullGroup.
func startTestHosts(t *testing.T, count termraft.HostID) (hosts []*foreignHost) {
	c := &cluster{Settings: node.Settings{Peers: map[termraft.HostID]string{}}}
	t.Cleanup(c.releaseAddresses)
	for id := range count {
		requireNoError(t, c.assignAddress(id+1))
	}
	for id := range count {
		h, err := startForeignHost(termraft.Config{
			ClusterID: "test", HostID: id + 1, DataDir: t.TempDir(), Peers: c.Peers,
		})
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, h.Close()) })
		hosts = append(hosts, h)
	}
	requireNoError(t, hosts[0].InitCluster(t.Context()))
	return hosts
}

func TestIsolationRuleRejectsAnAcceptedHost(t *testing.T) {
	h := startTestHosts(t, 2)[0]
	for deadline := time.Now().Add(retryTimeout); h.checkIsolation() == nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("checkIsolation returns nil for a host of the same cluster")
		}
	}
}

func TestRestoreRulesRejectAnAcceptedBackupAndAPartialDirectory(t *testing.T) {
	h := startTestHosts(t, 1)[0]
	var content bytes.Buffer
	requireNoError(t, h.WaitReady(t.Context()))
	_, err := h.Backup(t.Context(), &content, termraft.BackupOptions{})
	requireNoError(t, err)
	options := termraft.RestoreOptions{DataDir: t.TempDir(), ClusterID: "restored", HostID: 1, TrustClock: true}
	stored := []termraft.GroupID{fullGroup}
	damaged := damageBackup(rand.New(rand.NewPCG(1, 1)), content.Bytes())
	requireNoError(t, checkBackupRefusal(options, [][]byte{damaged}, 0))
	requireViolation := func(name string, err error) {
		if err == nil {
			t.Errorf("no violation for %s", name)
		}
	}
	requireViolation("an empty directory after a success", checkRestoredGroups(options.DataDir, stored, true))
	requireViolation("an accepted backup", checkBackupRefusal(options, [][]byte{content.Bytes()}, 0))
	requireNoError(t, checkRestoredGroups(options.DataDir, stored, true))
	requireViolation("a missing group", checkRestoredGroups(options.DataDir, append(stored, 2), false))
	requireViolation("a group after a refusal", checkRestoredGroups(options.DataDir, nil, false))
	paths, err := listFiles(options.DataDir)
	for _, path := range paths {
		err = errors.Join(err, os.Truncate(path, 1))
	}
	requireNoError(t, err)
	requireViolation("truncated files after a success", checkRestoredGroups(options.DataDir, stored, true))
}
