package catalog

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// maxCallPollInterval bounds the delay with which a waiting call notices a change of the catalog.
	maxCallPollInterval = timing.ET / 2
	// minCallPollInterval is the first interval of a call that waits for a group, which usually takes a few round
	// trips.
	minCallPollInterval = timing.ET / 256
	// operatorRetryInterval repeats an operator's request to one host. Such calls are rare, so they need no backoff.
	operatorRetryInterval = timing.ET / 8
	// placementTickInterval is the period of the placement job, and so of its probes.
	placementTickInterval = timing.ET / 2
	// recordLookupInterval bounds the catalog requests that one unsettled replica causes.
	recordLookupInterval = 3 * timing.ET
	// programStartTimeout is the time that the program gets to start its groups before the host asks for them.
	programStartTimeout = timing.ET / 2
	// minPollInterval combines the changes of that time into one poll.
	minPollInterval = timing.ET / 2
	// replicaReviewInterval bounds the rate at which the agent examines all unsettled replicas again.
	replicaReviewInterval = timing.ET / 2
	// burstDelay is the time for which a forwarder collects the requests that one event causes, such as the enrollments
	// of a group's voters. The first would otherwise go alone, and the others would wait for its answer.
	burstDelay = timing.ET / 128
	// busyParentInterval separates the attempts of a forwarder whose parent is busy. A call has 1.5 ET for all levels.
	busyParentInterval = timing.ET / 4
	// minBackoff is the first backoff of a request. Five doublings and the jitter keep it within ET.
	minBackoff = timing.ET / 64
	// minSharedServerBackoff replaces minBackoff on one of many direct callers, whose attempts would keep the members from
	// recovering.
	minSharedServerBackoff = timing.ET / 2
)
