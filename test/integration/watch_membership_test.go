package termraft_test

import (
	"context"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestWatchYieldsTheEndOfAMembershipChange(t *testing.T) {
	runEmptyDeployment(t, 3, func(c *directoryCluster) {
		c.deployGroups(placement{1: c.hostIDs})
		ctx, cancel := context.WithTimeout(c.Context(), recoveryBound)
		defer cancel()
		lastStatuses := make(chan termraft.Status)
		for _, host := range listHosts(1, 2) {
			group := c.getGroup(host, 1)
			go func() {
				var last termraft.Status
				for status := range group.Watch(ctx) {
					last = status
				}
				lastStatuses <- last
			}()
		}
		c.checkError(c.getGroup(1, 1).RemoveMember(c.Context(), 3))
		for _, last := range []termraft.Status{<-lastStatuses, <-lastStatuses} {
			expectTrue(c.T, len(last.Members) == 2 && !last.ChangingMembers, "the last status is %+v", last)
		}
	})
}
