package raft

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// splitVoteBackoff is the delay after a refused vote, in which the other answers can still arrive.
	splitVoteBackoff = timing.ET / 8
	// heartbeatInterval lets a follower miss several heartbeats before it gives up its leader.
	heartbeatInterval = timing.ET / 10
	// maxFollowerLag is the delay behind the leader's commit index from which a follower no longer keeps up.
	maxFollowerLag = timing.ET / 2
	// responseTimeout is the silence from which a member is unresponsive. It spans a heartbeat and its answer at the
	// longest heartbeat interval.
	responseTimeout = timing.ET / 2
	// transferTimeout bounds each phase of a leadership transfer, so that the calls that it holds can still commit
	// after a failure.
	transferTimeout = timing.ET / 2
	// minLeadershipAge keeps the balancer from moving a leadership whose load the peers have not yet seen.
	minLeadershipAge = 3 * timing.ET
	// memberReturnTimeout is how long the balancer waits for a restarting member, whose return changes the best leader.
	memberReturnTimeout = 10 * timing.ET
	// leaderOverdueTimeout covers the expiry of a leader, the stagger and a repeated election.
	leaderOverdueTimeout = 3 * timing.ET
	// compactionHoldTimeout is the time without progress after which a follower no longer delays compaction.
	compactionHoldTimeout = 5 * timing.ET
	// maxSuspicionBackoff bounds the delay between pre-votes against a suspected leader, so that several precede the
	// leader's expiry.
	maxSuspicionBackoff = timing.ET / 4
	// deferredCampaignDelay lets every eligible replica campaign before one that is not.
	deferredCampaignDelay = timing.ET / 2
	// staggerStep separates the campaigns of consecutive ranks, so that the first usually wins without a split vote.
	staggerStep = timing.ET / 64
	// stickyLeaderTimeout is how long a follower refuses votes after contact with its leader. It is below ET, because
	// followers last heard from a failed leader at slightly different times.
	stickyLeaderTimeout = timing.ET * 8 / 10
	// removedHostCallTimeout is the time after which every call of a removed host has timed out.
	removedHostCallTimeout = 2 * timing.ET
	// headroomStallTimeout ends a headroom during which the lag has not shrunk, so that a blocked replica cannot slow
	// its group.
	headroomStallTimeout = 2 * timing.ET
	// headroomRetryDelay keeps the stalled headrooms of a blocked replica to a small share of the time.
	headroomRetryDelay = 30 * timing.ET
	// minApplySample is the least time over which the rate of the majority's state machines is measured.
	minApplySample = timing.ET / 4
	// fencedLeadTime is the work by which fenced entries may exceed the limit on the majority's backlog before they wait.
	fencedLeadTime = timing.ET
	// minStableDuration is how long a replica must work without interruption before its promotion may make a quorum
	// harder to reach. See journal/stable-members.md.
	minStableDuration = 2 * timing.ET
	// recentLinkTimeout outlasts every period in which a link's last use matters, such as that of a health sample.
	recentLinkTimeout = 10 * timing.ET
	// linkReleaseTimeout outlasts several of the catalog's default poll intervals, so that a forwarder keeps its links.
	linkReleaseTimeout = 60 * timing.ET
)
