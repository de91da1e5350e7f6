package lease

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

const leaseDuration = 8 * time.Second

func startClusterWithLease(t *testing.T) *termrafttest.Cluster[*Table] {
	cluster := termrafttest.NewCluster(t, termrafttest.Config[*Table]{
		NewStateMachine: NewTable,
		NewJobs:         func(table *Table) []termraft.Job { return []termraft.Job{table.NewExpiryJob(leaseDuration)} },
	})
	cluster.Propose(1, []byte("renew worker"))
	return cluster
}

func hasLease(cluster *termrafttest.Cluster[*Table]) bool {
	cluster.WaitForReplicas(1)
	return cluster.GetStateMachine(1, 1).HasLease("worker")
}

func TestLeaseExpiresOnTimeDuringStepDowns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLease(t)
		renewedAt := time.Now()
		for hasLease(cluster) && time.Since(renewedAt) < 2*leaseDuration {
			cluster.ForceStepDown(1)
			time.Sleep(200 * time.Millisecond)
		}
		if lifetime := time.Since(renewedAt); lifetime < leaseDuration || lifetime > leaseDuration*5/4 {
			t.Fatalf("the lease lasted %v, expected 1 to 1.25 times %v", lifetime, leaseDuration)
		}
	})
}

func TestLeaseSurvivesOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLease(t)
		cluster.IsolateHost(1)
		cluster.IsolateHost(2)
		time.Sleep(10 * leaseDuration)
		cluster.HealNetwork()
		time.Sleep(leaseDuration / 2)
		if !hasLease(cluster) {
			t.Fatal("the lease expired during an outage, expected the outage to count as one tick")
		}
	})
}
