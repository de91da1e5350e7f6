package termrafttest

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// WaitUntil polls condition until it returns true. After 30 election timeouts, and at least 30 seconds, it fails the
// test with description and the status of the replicas.
func (c *Cluster[M]) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	timeout := 30 * max(c.config.ElectionTimeout, time.Second)
	for startedAt := time.Now(); !condition(); {
		elapsed := time.Since(startedAt)
		if elapsed > timeout {
			c.t.Fatalf("termrafttest: timeout after %v while waiting until %s\n%s", timeout, description, c.formatStatus())
		}
		time.Sleep(min(max(elapsed/4, time.Millisecond), c.config.ElectionTimeout/20))
	}
}

func (c *Cluster[M]) formatStatus() string {
	const maxGroupCount = 5
	var text strings.Builder
	for _, id := range c.GetHostIDs() {
		host := c.GetHost(id)
		if host == nil {
			fmt.Fprintf(&text, "host %d: down\n", id)
			continue
		}
		groups := host.Groups()
		for _, group := range groups[:min(len(groups), maxGroupCount)] {
			s := group.Status()
			fmt.Fprintf(&text, "host %d group %d: %v, term %d, leader %d, commit %d, applied %d, recovering %t, error %v\n",
				id, group.ID(), s.Role, s.Term, s.Leader, s.CommitIndex, s.AppliedIndex, s.Recovering, s.Err)
		}
	}
	return text.String()
}

// WaitForLeader returns the host that leads a group, once a majority has confirmed it and its jobs have been started.
func (c *Cluster[M]) WaitForLeader(group termraft.GroupID) (leader termraft.HostID) {
	c.t.Helper()
	// A leader that is cut off still takes itself for one, so each claim is confirmed by a read.
	type claim struct {
		replica *termraft.Group
		term    uint64
	}
	reads := make(map[claim]*termraft.Future)
	isConfirmed := func(replica *termraft.Group) bool {
		term, isLeader := replica.CurrentTerm()
		if !isLeader {
			return false
		}
		key := claim{replica, term.Number()}
		if reads[key] == nil {
			reads[key] = replica.ReadBarrierAsync()
		}
		select {
		case <-reads[key].Done():
			_, err := reads[key].Wait()
			delete(reads, key)
			return err == nil && term.Context().Err() == nil
		default:
			return false
		}
	}
	c.WaitUntil(fmt.Sprintf("group %d has a leader", group), func() bool {
		for _, leader = range c.GetHostIDs() {
			if replica := c.GetGroup(leader, group); replica != nil && isConfirmed(replica) {
				return true
			}
		}
		return false
	})
	return leader
}

// Propose proposes data on a group's leader, and fails the test unless it commits and is applied there.
func (c *Cluster[M]) Propose(group termraft.GroupID, data []byte) termraft.Result {
	c.t.Helper()
	result, err := c.GetGroup(c.WaitForLeader(group), group).Propose(context.Background(), data)
	if err != nil {
		c.t.Fatalf("termrafttest: propose to group %d: %v\n%s", group, err, c.formatStatus())
	}
	return result
}

// WaitForReplicas returns once every member of a group that is running has applied all that was committed before.
func (c *Cluster[M]) WaitForReplicas(group termraft.GroupID) {
	c.t.Helper()
	var status termraft.Status
	c.WaitUntil(fmt.Sprintf("the leader of group %d reports its status", group), func() bool {
		status = c.GetGroup(c.WaitForLeader(group), group).Status()
		return status.Role == termraft.Leader
	})
	for _, member := range status.Members {
		description := fmt.Sprintf("host %d has applied index %d of group %d", member.HostID, status.CommitIndex, group)
		c.WaitUntil(description, func() bool {
			replica := c.GetGroup(member.HostID, group)
			return replica == nil || replica.Status().AppliedIndex >= status.CommitIndex
		})
	}
}

// ForceStepDown ends the term of a group's leader, and returns the host that leads next.
func (c *Cluster[M]) ForceStepDown(group termraft.GroupID) termraft.HostID {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("the leader of group %d has stepped down", group), func() bool {
		return c.GetGroup(c.WaitForLeader(group), group).StepDown(context.Background()) == nil
	})
	return c.WaitForLeader(group)
}

// SetLeader transfers the leadership of a group to a host, and waits until its jobs have been started.
func (c *Cluster[M]) SetLeader(group termraft.GroupID, host termraft.HostID) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("host %d leads group %d", host, group), func() bool {
		leader := c.WaitForLeader(group)
		if leader != host && c.GetGroup(leader, group).TransferLeadership(context.Background(), host) == nil {
			leader = c.WaitForLeader(group)
		}
		return leader == host
	})
}

// FlapLeader makes the leader of a group lose its leadership and regain it at once, in a later term.
func (c *Cluster[M]) FlapLeader(group termraft.GroupID) {
	c.t.Helper()
	leader := c.WaitForLeader(group)
	c.ForceStepDown(group)
	c.SetLeader(group, leader)
}
