//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// remoteCallerCount is the number of concurrent callers of one remote client. It exceeds a new session's window.
const remoteCallerCount = 6

// lastRemoteID numbers the remote calls, apart from the ids of the hosts and of the session clients.
var lastRemoteID atomic.Uint64

// startRemoteClient starts a client that discovers the hosts of group from three seeds.
func (c *cluster) startRemoteClient(group termraft.GroupID) {
	config := remote.ClientConfig{
		ElectionTimeout: c.ElectionTimeout, Dial: c.dialRemoteServer, ReadFromAnyReplica: rand.IntN(2) == 0,
	}
	for _, index := range rand.Perm(len(c.hosts))[:3] {
		config.Seeds = append(config.Seeds, c.hosts[index].remoteAddress)
	}
	client, err := remote.NewClient(config)
	if err != nil {
		c.abort(err)
		return
	}
	context.AfterFunc(c.ctx, func() { _ = client.Close() }) // the error is always nil
	c.startRemoteWatch(client, group)
	c.remoteClients.Store(group, client)
	for range remoteCallerCount {
		c.sessionClients.Go(func() {
			for ; c.ctx.Err() == nil; time.Sleep(rand.N(2 * c.CallInterval)) {
				_ = c.makeRemoteCall(client, group, rand.IntN(3) == 0) // the checker reads the result
			}
		})
	}
}

func (c *cluster) startRemoteWatch(client *remote.Client, group termraft.GroupID) {
	checker := new(node.EventChecker)
	c.remoteWatches.Store(group, checker)
	openWatch := func(keys termraft.KeySet, after termraft.Cursor) iter.Seq2[termraft.Event, error] {
		return client.WatchEvents(c.ctx, group, keys, after)
	}
	c.sessionClients.Go(func() {
		for ; c.ctx.Err() == nil; time.Sleep(rand.N(c.ElectionTimeout / 4)) {
			checker.CheckWatch(openWatch, c.CallInterval, func(event record.Event) {
				event.Group = uint64(group)
				c.writeEvent(event)
			})
		}
	})
}

// waitForRemoteWatch waits until the watch of group has reached a state that client has read.
func (c *cluster) waitForRemoteWatch(client *remote.Client, group termraft.GroupID) {
	var read node.RemoteValue
	c.retryUntilSuccess("remote", func() error {
		reply := client.Do(c.ctx, remote.Request{Group: group, Operation: remote.OperationRead})
		_, _ = binary.Decode(reply.Value.Data, binary.LittleEndian, &read) // it fails only together with the read
		return reply.Err
	})
	checker, _ := c.remoteWatches.Load(group)
	c.retryUntilSuccess("events", func() error {
		if count := checker.(*node.EventChecker).Count.Load(); count < read.Count {
			return fmt.Errorf("the remote watch of group %d has reached count %d, expected %d", group, count, read.Count)
		}
		return nil
	})
}

// dialRemoteServer returns a connection that fails after a random time, so that the client must retry. It is reset, or
// it loses the replies, or it delivers the requests late.
func (c *cluster) dialRemoteServer(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
	links := []netfault.Link{{Inbound: netfault.CutReset}, {Inbound: netfault.CutDrop}, {Outbound: netfault.CutDelay}}
	link, start := links[rand.IntN(len(links))], time.Now().Add(rand.N(20*c.ElectionTimeout))
	duration := rand.N(5 * c.ElectionTimeout)
	return netfault.DialWithCuts(ctx, address, func() netfault.Link {
		if elapsed := time.Since(start); elapsed > 0 && elapsed < duration {
			return link
		}
		return netfault.Link{}
	})
}

// makeRemoteCall records one request, whose context sometimes ends during an attempt.
func (c *cluster) makeRemoteCall(client *remote.Client, group termraft.GroupID, isRead bool) error {
	id := 1<<62 | lastRemoteID.Add(1)
	call := record.Event{Kind: record.Begin, Operation: record.RemoteRead, Group: uint64(group), Call: id}
	request := remote.Request{Group: group, Operation: remote.OperationRead, Data: node.NewPayload(id, rand.IntN(200))}
	if !isRead {
		call.Operation = record.RemotePropose
		call.Entry = id
		request.Operation = remote.OperationPropose
	}
	timeout := 8 * c.ElectionTimeout
	if rand.IntN(8) == 0 {
		timeout = rand.N(c.ElectionTimeout >> rand.IntN(10))
	}
	c.writeEvent(call)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	call.Start = record.GetTime()
	reply := client.Do(ctx, request).Reply
	clear(request.Data)
	c.writeEvent(node.DescribeRemoteReply(call, reply))
	return reply.Err
}

// waitForRemoteClient waits until the group's remote client, if it has one, has written, read and watched.
func (c *cluster) waitForRemoteClient(group termraft.GroupID) {
	if client, exists := c.remoteClients.Load(group); exists {
		for _, isRead := range []bool{false, true} {
			c.retryUntilSuccess("remote", func() error { return c.makeRemoteCall(client.(*remote.Client), group, isRead) })
		}
		c.waitForRemoteWatch(client.(*remote.Client), group)
	}
}
