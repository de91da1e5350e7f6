package termraft_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func sendLocalRequest(handler http.Handler, method, target string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, "http://localhost"+target, nil), httptest.NewRecorder()
	request.RemoteAddr = "127.0.0.1:1"
	handler.ServeHTTP(response, request)
	return response
}

func sendAdminRequest(host *termraft.Host, method, target string) *httptest.ResponseRecorder {
	return sendLocalRequest(admin.NewHandler(host, admin.Options{Logger: slog.New(slog.DiscardHandler)}), method, target)
}

// reportsUnreachableVoter reports whether the status of any of hosts has the problem.
func reportsUnreachableVoter(t *testing.T, hosts ...*termraft.Host) bool {
	return slices.ContainsFunc(hosts, func(host *termraft.Host) bool {
		var status admin.Status
		requireNoError(t, json.Unmarshal(sendAdminRequest(host, http.MethodGet, "/api/status").Body.Bytes(), &status))
		return slices.ContainsFunc(status.Problems, func(p admin.Problem) bool { return p.Kind == admin.ProblemUnreachable })
	})
}

func TestHostIsNotSafeToStopBeforeItsStoredGroupsRun(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.stopHosts(1, 2)
		c.restartWithCallback(nil)
		c.expectErrorText(c.hosts[3].CheckSafeToStop(c.Context()), "they do not run")
		c.startGroup(3, 1, nil)
		c.checkError(c.getGroup(3, 1).Stop(c.Context()))
		c.checkError(c.hosts[3].CheckSafeToStop(c.Context()))
	})
}

func TestSafeToStopProbeUsesNoCheckThatBeganBeforeItsRequest(t *testing.T) {
	runDeployment(t, 5, placement{1: {1, 2, 3}, 2: {1, 4, 5}}, func(c *directoryCluster) {
		for id := range c.placement {
			c.checkError(c.getGroup(1, id).TransferLeadership(c.Context(), 1))
		}
		handler := admin.NewProbeHandler(c.hosts[1])
		c.checkError(c.hosts[4].Drain(c.Context())) // delays the check of group 2
		time.Sleep(electionTimeout)
		var earlierProbe sync.WaitGroup
		defer earlierProbe.Wait()
		earlierProbe.Go(func() { sendLocalRequest(handler, http.MethodGet, "/safe-to-stop") })
		time.Sleep(electionTimeout / 10)
		c.checkError(c.getGroup(2, 1).Stop(c.Context()))
		time.AfterFunc(electionTimeout/10, c.hosts[4].Undrain)
		response := sendLocalRequest(handler, http.MethodGet, "/safe-to-stop")
		expectEqual(c.T, "the status code", response.Code, http.StatusServiceUnavailable)
	})
}

func TestHostThatWasAddedAgainIsNotReadyWithItsRemovedReplica(t *testing.T) {
	runVariants(t, map[string]bool{"running": true, "not running": false}, func(t *testing.T, isRunning bool) {
		runDeployment(t, 5, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			c.checkError(c.getGroup(1, 1).RemoveMember(c.Context(), 3))
			time.Sleep(recoveryBound)
			c.stopHosts(3)
			c.checkError(c.getGroup(1, 1).AddMember(c.Context(), 3))
			time.Sleep(recoveryBound)
			for _, host := range []hostID{1, 2} { // so that only the catalog can tell host 3
				c.checkError(c.getGroup(host, 1).Stop(c.Context()))
			}
			c.restartWithCallback(nil)
			if isRunning {
				c.startGroup(3, 1, nil)
			}
			expectTrue(c.T, c.hosts[3].WaitReady(c.newContext()) != nil, "host 3 is ready, but does not vote")
			c.startGroup(1, 1, nil)
			c.startGroup(2, 1, nil)
			if !isRunning {
				c.startGroup(3, 1, nil)
			}
			c.waitForVoters(3)
			c.expectCommands(3, 1, "first")
		})
	})
}

func TestHostWithAFailedDiskIsNotServing(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		handler := admin.NewProbeHandler(c.GetHost(3))
		c.FailDisk(3)
		c.commit(1, 0)
		time.Sleep(recoveryBound)
		expectEqual(t, "the status code", sendLocalRequest(handler, http.MethodGet, "/serving").Code, http.StatusServiceUnavailable)
		c.RepairDisk(3)
		time.Sleep(recoveryBound)
		expectEqual(t, "the status code", sendLocalRequest(handler, http.MethodGet, "/serving").Code, http.StatusOK)
	})
}

func TestStatusReportsASilentVoterDuringStepDowns(t *testing.T) {
	runCases(t, options{}, map[string]func(*fixture){
		"no fault":        nil,
		"crashed host":    func(c *fixture) { c.CrashHost(3) },
		"stopped replica": func(c *fixture) { requireNoError(c.t, c.getReplica(3).Stop(c.t.Context())) },
	}, func(t *testing.T, c *fixture, injectFault func(*fixture)) {
		c.setLeader(1)
		time.Sleep(recoveryBound)
		if injectFault != nil {
			injectFault(c)
		}
		for round := range 20 {
			c.SetLeader(1, hostID(2-round%2))
			time.Sleep(electionTimeout / 4)
			isReported := reportsUnreachableVoter(t, c.GetHost(1), c.GetHost(2))
			if round >= 10 || injectFault == nil {
				expectEqual(t, fmt.Sprint("the report in round ", round), isReported, injectFault != nil)
			}
		}
	})
}

func TestNewLeaderReportsItsSilentPredecessorAfterOneElectionTimeout(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(3)
		c.IsolateHost(3)
		time.Sleep(electionTimeout * 21 / 20)
		expectTrue(t, reportsUnreachableVoter(t, c.GetHost(1), c.GetHost(2)), "no host reports the silent voter")
	})
}

func TestPruneKeepsTheSuccessorOfADestroyedGroup(t *testing.T) {
	runEmptyDeployment(t, 3, func(c *directoryCluster) {
		var isDeleting atomic.Bool
		c.configure = func(config *termraft.Config) {
			config.OnUnknownGroup = func(groupID) (termraft.GroupConfig, bool) {
				return termraft.GroupConfig{StateMachine: newCommandList(), OnDeleted: func() {
					isDeleting.Store(true)
					time.Sleep(recoveryBound)
				}}, true
			}
		}
		c.deployGroups(nil)
		c.checkError(c.hosts[1].CreateGroup(c.newContext(), 1, termraft.Placement{Voters: []hostID{1}}))
		time.Sleep(electionTimeout)
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		c.waitWithin(recoveryBound, "OnDeleted runs", isDeleting.Load)
		c.checkError(c.hosts[1].CreateGroup(c.newContext(), 1, termraft.Placement{Voters: []hostID{1}}))
		sendAdminRequest(c.hosts[1], http.MethodPost, "/api/delete-group?groups=1")
		time.Sleep(4 * recoveryBound)
		c.commitCommand(1, 1, "new")
	})
}

func TestReplaceBesideAMoveLeavesNoGroupWithFewerVoters(t *testing.T) {
	delays := map[string]time.Duration{}
	for delay := time.Duration(0); delay <= 400*time.Millisecond; delay += 40 * time.Millisecond {
		delays[delay.String()] = delay
	}
	runVariants(t, delays, func(t *testing.T, delay time.Duration) {
		runEmptyDeployment(t, 4, func(c *directoryCluster) {
			c.usesCallback = true
			for _, host := range c.hostIDs { // slow syncs spread the steps of a move over time
				c.disks[host] = withSlowSyncs(vfs.NewMemory())
			}
			c.deployGroups(nil)
			c.createGroup(1, 1, 1, 2, 3)
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 3}))
			time.Sleep(recoveryBound)
			var decommission sync.WaitGroup
			defer decommission.Wait()
			decommission.Go(func() { _ = c.hosts[1].DecommissionHost(c.newContext(), 2) }) // moves the group to host 4
			time.Sleep(delay)
			sendAdminRequest(c.hosts[1], http.MethodPost, "/api/replace-member?groups=1&host=3&replacement=4")
			time.Sleep(2 * recoveryBound)
			voters := c.describeCluster(1).Groups[0].Voters
			expectTrue(c.T, len(voters) == 3, "the voters are %v, expected three", voters)
		})
	})
}

// An empty replica that a destroyed group has left may already have enrolled its id for the successor.
func TestPruneOfAnEmptyReplicaKeepsItsID(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.checkError(c.getGroup(1, 1).RemoveMember(c.Context(), 3))
		c.checkError(c.hosts[3].DeleteGroup(c.Context(), 1))
		c.startGroup(3, 1, nil)
		c.waitWithin(2*recoveryBound, "the replica is removed", func() bool { return c.getGroup(3, 1).Status().Removed })
		getReplicaID := func() uint64 {
			time.Sleep(electionTimeout)
			report, err := termraft.InspectDataDirFS(c.cloneDisk(3), c.getDataDir(3))
			c.checkError(err)
			return report.Replicas[len(report.Replicas)-1].ReplicaID
		}
		expected := getReplicaID()
		expectEqual(c.T, "the status code", sendAdminRequest(c.hosts[3], http.MethodPost, "/api/delete-group?groups=all").Code, http.StatusOK)
		expectTrue(c.T, c.getGroup(3, 1) == nil, "the replica still runs")
		expectEqual(c.T, "the replica id", getReplicaID(), expected)
	})
}

// The log of a destroyed group is the only evidence of its end until the catalog has recorded that.
func TestPruneDuringADestructionLetsItFinish(t *testing.T) {
	runDeployment(t, 3, placement{1: {1}}, func(c *directoryCluster) {
		group := c.getGroup(1, 1)
		var prune sync.WaitGroup
		defer prune.Wait()
		prune.Go(func() {
			for status := range group.Watch(c.Context()) {
				if status.Removed {
					expectTrue(c.T, group.DeleteIfRemoved(c.Context()) != nil, "the prune has deleted the destroyed replica")
					return
				}
			}
		})
		for _, host := range []hostID{2, 3} { // delays the catalog's record
			c.disks[host] = withSlowSyncs(c.disks[host])
			c.restartHosts(host)
			c.waitForVoters(host)
		}
		c.checkError(c.hosts[2].DestroyGroup(c.newContext(), 1))
	})
}

func withSlowSyncs(disk vfs.FS) vfs.FS {
	return vfs.WithFaults(disk, func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})
}
