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
	// attemptTimeout is the time for a member's response or its waitNotice. A call can then try several members before
	// its deadline.
	attemptTimeout = timing.ET / 2
	// waitNoticeDelay is the time until a queued request gets a waitNotice, which must precede its attemptTimeout.
	waitNoticeDelay = timing.ET / 4
	// localPollInterval is the period of a call that waits for a step of this agent, which takes a round trip.
	localPollInterval = timing.ET / 16
	// minPollBackoff is the first delay after a failed poll, so that one lost forwarder makes no host look missing.
	minPollBackoff = timing.ET / 8
	// minSurveyInterval is the first interval between the requests of a survey, whose hosts may be about to start.
	minSurveyInterval = timing.ET / 32
	// runningHostTimeout is the age up to which an answer shows that a host runs. It spans three rounds of a survey.
	runningHostTimeout = 3 * timing.ET
	// addressRequestInterval bounds the lookups that the failed dials to one host cause.
	addressRequestInterval = timing.ET / 2
	// voterReviewInterval is the period in which the catalog's leader reviews its voters, and contacts the hosts that
	// it awaits.
	voterReviewInterval = timing.ET / 2
)
