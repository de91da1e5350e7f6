//go:build linux

package main

import (
	"math/rand/v2"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

func (c *cluster) startSessionClients() {
	if !c.isReconfigured {
		runConcurrently(c.getGroups(), c.startSessionClient)
	}
	if c.hasRemoteClients {
		runConcurrently(c.getGroups(), c.startRemoteClient)
	}
}

// startSessionClient returns once the client is registered, so that every later backup includes it.
func (c *cluster) startSessionClient(group termraft.GroupID) {
	c.retryUntilSuccess("session", func() error {
		register := node.Command{Operation: record.RegisterClient, Group: group}
		reply, err := c.sendSessionCommand(c.getMembers(group), register)
		if err == nil {
			c.sessionClients.Go(func() { c.runSessionClient(group, reply.Client) })
		}
		return err
	})
}

// runSessionClient sends each ProposeOnce to two hosts at once, and repeats it until one of them succeeds. It returns
// when the run ends or the group has lost its majority.
func (c *cluster) runSessionClient(group termraft.GroupID, client termraft.ClientID) {
	command := node.Command{Operation: record.ProposeOnce, Group: group, Client: client, Sequence: 1}
	for ; c.ctx.Err() == nil; time.Sleep(c.CallInterval) {
		members := c.getMembers(group)
		if len(members) == 0 {
			return
		}
		command.Entry, command.Bytes = uint64(group)<<24|command.Sequence, int(command.Sequence%300)
		results := make(chan error, 2)
		for range cap(results) {
			go func(command node.Command) {
				_, err := c.sendSessionCommand(members, command)
				results <- err
			}(command)
		}
		for range cap(results) {
			if <-results == nil {
				command.Sequence++
				break
			}
		}
	}
}

// sendSessionCommand waits for the end of a quiet period, and sends command to a random element of members.
func (c *cluster) sendSessionCommand(members []*host, command node.Command) (node.Reply, error) {
	c.quietMutex.RLock()
	defer c.quietMutex.RUnlock()
	return c.sendCommand(members[rand.IntN(len(members))], command)
}
