package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const joinRetryDelay = 200 * time.Millisecond

// createCluster makes this host the only voter. It can be repeated if it was interrupted.
func createCluster(ctx context.Context, host *termraft.Host) error {
	if err := host.InitCluster(ctx); err != nil && !errors.Is(err, termraft.ErrClusterExists) {
		return err
	}
	return host.CreateGroup(ctx, 1, termraft.Placement{Voters: []termraft.HostID{host.ID()}})
}

// addHost runs on any member. It is idempotent, and returns while the new host is still a learner.
func addHost(ctx context.Context, host *termraft.Host, group *termraft.Group, id termraft.HostID, peer string) error {
	if err := host.SetPeerAddress(id, peer); err != nil {
		return err
	}
	return group.AddMember(ctx, id)
}

// joinGroup runs on the new host, after StartGroup, and returns once that host votes.
func joinGroup(ctx context.Context, group *termraft.Group, id termraft.HostID) error {
	for err := sendJoinRequest(ctx, id); err != nil && ctx.Err() == nil; err = sendJoinRequest(ctx, id) {
		log.Print("retrying the join: ", err)
		time.Sleep(joinRetryDelay)
	}
	isOwnVote := func(member termraft.Member) bool { return member.HostID == id && member.Voter }
	for status := range group.Watch(ctx) {
		if slices.ContainsFunc(status.Members, isOwnVote) && !status.ChangingMembers {
			return nil
		}
	}
	return fmt.Errorf("host %d has stopped before its promotion", id)
}

// sendJoinRequest makes the member at joinAddress call addHost.
func sendJoinRequest(ctx context.Context, id termraft.HostID) error {
	target := fmt.Sprintf("http://%s/members/%d?peer=%s", *joinAddress, id, url.QueryEscape(*peerAddress))
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, target, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Client{Timeout: 10 * time.Second}).Do(request)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return errors.Join(err, response.Body.Close())
}

// handleHostFailure is for a failure detector that runs on every host. Only the leader may act on its verdict.
func handleHostFailure(ctx context.Context, group *termraft.Group, failed termraft.HostID) error {
	term, isLeader := group.CurrentTerm()
	if !isLeader {
		return termraft.ErrNotLeader
	}
	return term.RemoveMember(ctx, failed)
}
