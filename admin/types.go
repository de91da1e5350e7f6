package admin

import (
	"fmt"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// Status is the response of /api/status: what one host knows.
type Status struct {
	ClusterID  string          `json:"cluster_id"`
	HostID     termraft.HostID `json:"host_id"`
	AppVersion uint64          `json:"app_version"`
	Time       time.Time       `json:"time"`
	// Healthy says that no problem has a severity above SeverityInfo.
	Healthy  bool    `json:"healthy"`
	Draining bool    `json:"draining"`
	Catalog  Catalog `json:"catalog"`
	// Problems is ordered by severity, the most severe first.
	Problems    []Problem `json:"problems"`
	GroupCount  int       `json:"group_count"`
	LeaderCount int       `json:"leader_count"`
	// MaxLag is the largest Lag of a group.
	MaxLag    uint64       `json:"max_lag"`
	DiskBytes int64        `json:"disk_bytes"`
	Hosts     []Host       `json:"hosts"`
	Jobs      []JobSummary `json:"jobs"`
	// MatchCount counts the groups that match the query's filters, and Groups is the requested page of them.
	MatchCount int     `json:"match_count"`
	Groups     []Group `json:"groups"`
}

// Catalog is one host's view of the catalog.
type Catalog struct {
	// State is "not_initialized", "no_majority", "filling" or "available".
	State string `json:"state"`
	// Incarnation is as in [termraft.ClusterStatus].
	Incarnation uint64 `json:"incarnation,string"`
	// Voters is empty unless the catalog has answered during the request.
	Voters []termraft.HostID `json:"voters,omitempty"`
}

// String returns the state in words, followed by the voters in parentheses.
func (c Catalog) String() string {
	text := strings.ReplaceAll(c.State, "_", " ")
	if len(c.Voters) == 0 {
		return text
	}
	return fmt.Sprintf("%s (%s)", text, strings.Trim(fmt.Sprint(c.Voters), "[]"))
}

// Severity ranks problems.
type Severity string

// The severities.
const (
	// SeverityCritical says that a group or this replica does not serve, or that one more failure stops a group.
	SeverityCritical Severity = "critical"
	// SeverityWarning says that the groups serve, with reduced redundancy or a failing job.
	SeverityWarning Severity = "warning"
	// SeverityInfo describes a state that an operator has caused.
	SeverityInfo Severity = "info"
)

// Problem is one cause, with the groups that it affects.
type Problem struct {
	Kind     ProblemKind `json:"kind"`
	Severity Severity    `json:"severity"`
	Summary  string      `json:"summary"`
	// Detail is the error of the host, or of the first group. It may contain text of the embedding program.
	Detail string `json:"detail,omitempty"`
	Advice string `json:"advice"`
	// GroupCount is zero for a problem of the host as a whole. SampleGroups holds the first few ids.
	GroupCount   int                `json:"group_count"`
	SampleGroups []termraft.GroupID `json:"sample_groups,omitempty"`
	// For ProblemNoMajority, MissingHosts lists the unreachable voters, and Steps what to try, in order.
	MissingHosts []termraft.HostID `json:"missing_hosts,omitempty"`
	Steps        []string          `json:"steps,omitempty"`
}

// Host is an entry of the address book, or a member of a group that runs here.
type Host struct {
	ID      termraft.HostID `json:"id"`
	Address string          `json:"address"`
	// State is "self", "reachable", "unreachable" or "unknown". Followers do not exchange messages, so a host is
	// unknown unless it leads or follows this one in some group.
	State string `json:"state"`
	// The counts and MaxLag cover the groups that run on the reporting host.
	LeaderCount  int    `json:"leader_count"`
	VoterCount   int    `json:"voter_count"`
	LearnerCount int    `json:"learner_count"`
	MaxLag       uint64 `json:"max_lag"`
}

// JobSummary counts the jobs of one name, in all groups, by state.
type JobSummary struct {
	Name     string                    `json:"name"`
	States   map[termraft.JobState]int `json:"states"`
	Failures uint64                    `json:"failures"`
}

// Group is one replica.
type Group struct {
	ID termraft.GroupID `json:"id"`
	// Role is a [termraft.Role] in lower case, or "removed".
	Role         string          `json:"role"`
	Leader       termraft.HostID `json:"leader"`
	Term         uint64          `json:"term"`
	CommitIndex  uint64          `json:"commit_index"`
	AppliedIndex uint64          `json:"applied_index"`
	// Lag is the larger of the entries that this replica has yet to apply, and those that a reachable member lacks.
	Lag      uint64        `json:"lag"`
	Members  []Member      `json:"members"`
	Jobs     []Job         `json:"jobs"`
	Problems []ProblemKind `json:"problems,omitempty"`
	Error    string        `json:"error,omitempty"`
}

// Member is one host of a group. Only the leader reports Lag and Unreachable.
type Member struct {
	HostID      termraft.HostID `json:"host_id"`
	Voter       bool            `json:"voter"`
	NonVoter    bool            `json:"non_voter,omitempty"`
	Replaces    termraft.HostID `json:"replaces,omitempty"`
	Lag         uint64          `json:"lag,omitempty"`
	Unreachable bool            `json:"unreachable,omitempty"`
}

// String returns the host id, followed in parentheses by whatever distinguishes the member from a reachable voter.
func (m Member) String() string {
	var notes []string
	switch {
	case m.Replaces != 0:
		notes = append(notes, fmt.Sprint("replacing ", m.Replaces))
	case m.NonVoter:
		notes = append(notes, "non-voter")
	case !m.Voter:
		notes = append(notes, "learner")
	}
	switch {
	case m.Unreachable:
		notes = append(notes, "unreachable")
	case m.Lag >= laggingEntryCount:
		notes = append(notes, fmt.Sprint("lag ", m.Lag))
	}
	if len(notes) == 0 {
		return fmt.Sprint(m.HostID)
	}
	return fmt.Sprintf("%d (%s)", m.HostID, strings.Join(notes, ", "))
}

// Job is a [termraft.JobStatus].
type Job struct {
	Name      string            `json:"name"`
	State     termraft.JobState `json:"state"`
	Term      uint64            `json:"term,omitempty"`
	StartedAt time.Time         `json:"started_at,omitzero"`
	Failures  uint64            `json:"failures,omitempty"`
	FailedAt  time.Time         `json:"failed_at,omitzero"`
	Error     string            `json:"error,omitempty"`
}

// ChangeResult is the response to a change. Its status code is 200 without failures, and 409 with them.
type ChangeResult struct {
	HostID termraft.HostID `json:"host_id"`
	Action Action          `json:"action"`
	// Succeeded lists the groups in which the change has taken effect.
	Succeeded []termraft.GroupID `json:"succeeded"`
	Failures  []Failure          `json:"failures"`
	// Unchanged lists the groups whose majority has confirmed that "groups=all" has nothing to do there.
	Unchanged []termraft.GroupID `json:"unchanged,omitempty"`
	// Pinned lists the managed groups that a change of members has pinned, or may have. It is empty without the catalog.
	Pinned []termraft.GroupID `json:"pinned,omitempty"`
	// PinError says why a change of members with "groups=all" could not pin the managed groups that this host does not run.
	PinError string `json:"pin_error,omitempty"`
	// SingleVoter lists those of Succeeded that the change has left with only one voter.
	SingleVoter []termraft.GroupID `json:"single_voter,omitempty"`
}

// Failure lists the groups in which a change had the same error. Repeating a change is safe.
type Failure struct {
	Error string `json:"error"`
	// Pending says that the change may still take effect.
	Pending bool               `json:"pending"`
	Groups  []termraft.GroupID `json:"groups"`
}
