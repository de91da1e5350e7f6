package loop

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// activePeerTimeout is the silence after which a peer leaves the health sample. It outlasts a pause that causes an
	// election.
	activePeerTimeout = 3 * timing.ET
	// peerLoadLifetime is the age up to which the balancer uses a peer's reported load. It exceeds the longest
	// heartbeat interval.
	peerLoadLifetime = timing.ET / 2
	// pauseThreshold is the gap between two steps that shows a paused process. It exceeds the longest tick interval.
	pauseThreshold = timing.ET / 2
	// stampComparisonInterval bounds the rate at which a host fetches the catalog's catalog delta from its peers.
	stampComparisonInterval = timing.ET / 2
	// compactionDelay makes entries outlive every call that may wait for them.
	compactionDelay = 2 * timing.ET
	// retentionQueryInterval bounds how often a replica asks its group for what its compaction depends on.
	retentionQueryInterval = 10 * timing.ET
	// minCheckpointInterval bounds the rate of a database's syncs. It equals compactionDelay, before which a checkpoint
	// frees no space.
	minCheckpointInterval = 2 * timing.ET
	// snapshotFetchTimeout is the time after its last served chunk for which a snapshot counts as being fetched. It
	// spans several retries.
	snapshotFetchTimeout = 3 * timing.ET
	// saveSlotTimeout frees the slot of a save that writes nothing, and maxSaveSlotTime that of any save, so that a blocked or
	// slow state machine cannot stop the snapshots of other groups.
	maxSaveSlotTime = 60 * timing.ET
	saveSlotTimeout = timing.ET / 2
	// restoreStallTimeout ends the space charge of a restore that reads nothing, so that a blocked state machine cannot
	// stop the restores of other groups.
	restoreStallTimeout = 10 * timing.ET
	// snapshotRetryDelay bounds the rate of transfers to a disk that fails to store them.
	snapshotRetryDelay = timing.ET / 2
	// brokenLinkWindow is the time within which broken links count as one failure of this host.
	brokenLinkWindow = timing.ET / 2
	// commitNoticeDelay is how long a commit index waits for an append that carries it without a message of its own.
	commitNoticeDelay = timing.ET / 200
	// minExpiringCallAge is below the shortest timeout of a call, so younger calls need no check of their deadlines.
	minExpiringCallAge = timing.ET / 2
	// haltedTimeout is the time after which a stopped or stuck replica counts as halted. A start or a burst of load
	// ends sooner, and so causes no report.
	haltedTimeout = 10 * timing.ET
	// maxRoundCost bounds Demand.RoundCost. The holds of a forwarded call then stay within the queueing delay that
	// admission allows.
	maxRoundCost = timing.ET / 100
)
