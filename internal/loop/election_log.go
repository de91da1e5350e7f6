package loop

import (
	"log/slog"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var leaderLossTexts = [raft.LeaderLossCount]string{
	raft.LeaderLossNone:              "the group had no leader since its replica started here",
	raft.LeaderLossRequestedTransfer: "a caller requested a transfer to this host",
	raft.LeaderLossIneligibleHost:    "the leader's host is draining or closing, or its disk is failing or full",
	raft.LeaderLossSlowHost:          "the leader's host is much slower than its peers",
	raft.LeaderLossHandover:          "the leader handed over, for balancing, StepDown or a fault of its replica",
	raft.LeaderLossNewerTerm:         "another replica began an election and did not win it",
	raft.LeaderLossHostDown:          "the leader's host refuses connections",
	raft.LeaderLossSuspicion:         "the leader's host stopped answering",
	raft.LeaderLossTimeout:           "the leader was silent for an election timeout",
	raft.LeaderLossResignation:       "the leader restarted, stopped its replica or resigned",
	raft.LeaderLossOwnResignation:    "this host led, and resigned for lack of a majority or of progress",
}

const (
	// electionLogInterval is the least time between two records with one message. The engine's logger would suppress
	// more than five in ten seconds.
	electionLogInterval = 2500 * time.Millisecond
	maxLoggedIDs        = 5
)

// electionLog merges the changes of leader that have one reason, because one failed host causes thousands.
type electionLog struct {
	losses, wins [raft.LeaderLossCount]electionSummary
}

// leaderLoss describes the latest time that a replica has lost its leader.
type leaderLoss struct {
	reason raft.LeaderLoss
	leader wire.HostID
	lostAt time.Duration
}

type electionSummary struct {
	groupCount        int
	groups            []wire.GroupID
	previousLeaders   []wire.HostID
	maxLeaderlessTime time.Duration
	dueAt             time.Duration
}

// recordLeaderChange must be called when the leader or the term of r differs from r.published.
func (l *Loop) recordLeaderChange(r *replica) {
	if previous := &r.published; previous.leader != 0 {
		r.leaderLoss = leaderLoss{
			reason: r.raft.ExplainLeaderLoss(previous.leader, previous.term), leader: previous.leader,
			lostAt: l.environment.Now,
		}
		if r.leaderLoss.reason >= raft.LeaderLossHostDown {
			l.addToSummary(&l.electionLog.losses[r.leaderLoss.reason], r)
		}
	}
	if r.raft.IsLeader() {
		l.addToSummary(&l.electionLog.wins[r.leaderLoss.reason], r)
	}
}

func (l *Loop) addToSummary(s *electionSummary, r *replica) {
	e := &l.environment
	if s.groupCount == 0 {
		s.dueAt = max(s.dueAt, e.Now+e.GetHeartbeatInterval())
	}
	s.groupCount++
	s.groups = appendSample(s.groups, r.id)
	if r.leaderLoss.leader != 0 {
		s.previousLeaders = appendSample(s.previousLeaders, r.leaderLoss.leader)
	}
	s.maxLeaderlessTime = max(s.maxLeaderlessTime, e.Now-r.leaderLoss.lostAt)
}

func appendSample[ID comparable](ids []ID, id ID) []ID {
	if len(ids) < maxLoggedIDs && !slices.Contains(ids, id) {
		return append(ids, id)
	}
	return ids
}

// logElections outputs the summaries that are due.
func (l *Loop) logElections() {
	for reason := range raft.LeaderLossCount {
		l.logSummary(&l.electionLog.losses[reason], slog.LevelWarn, "groups lost their leader: ", reason)
		l.logSummary(&l.electionLog.wins[reason], slog.LevelInfo, "this host won elections: ", reason)
	}
}

func (l *Loop) logSummary(s *electionSummary, level slog.Level, prefix string, reason raft.LeaderLoss) {
	now := l.environment.Now
	if s.groupCount == 0 || now < s.dueAt {
		return
	}
	attributes := []slog.Attr{slog.Int("count", s.groupCount), slog.Any("first_groups", s.groups)}
	if s.previousLeaders != nil {
		attributes = append(attributes, slog.Any("previous_leaders", s.previousLeaders))
	}
	if s.maxLeaderlessTime > 0 {
		attributes = append(attributes, slog.Duration("max_leaderless_time", s.maxLeaderlessTime))
	}
	l.addLogRecord(LogRecord{Level: level, Message: prefix + leaderLossTexts[reason], Attributes: attributes})
	*s = electionSummary{dueAt: now + electionLogInterval}
}
