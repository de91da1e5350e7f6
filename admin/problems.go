package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

// ProblemKind classifies a problem.
type ProblemKind string

// The kinds of problems.
const (
	ProblemDisk           ProblemKind = "disk"
	ProblemCertificate    ProblemKind = "certificate"
	ProblemLeaderless     ProblemKind = "leaderless"
	ProblemReplicaError   ProblemKind = "replica_error"
	ProblemDiverged       ProblemKind = "diverged"
	ProblemAtRisk         ProblemKind = "at_risk"
	ProblemUnsafeToStop   ProblemKind = "unsafe_to_stop"
	ProblemUnreachable    ProblemKind = "unreachable"
	ProblemMissingAddress ProblemKind = "missing_address"
	ProblemRenewalDue     ProblemKind = "renewal_due"
	ProblemJobStuck       ProblemKind = "job_stuck"
	ProblemJobFailing     ProblemKind = "job_failing"
	ProblemRecovering     ProblemKind = "recovering"
	ProblemStarting       ProblemKind = "starting"
	ProblemLagging        ProblemKind = "lagging"
	ProblemSlowHost       ProblemKind = "slow_host"
	ProblemSlowApply      ProblemKind = "slow_apply"
	ProblemDraining       ProblemKind = "draining"
	ProblemLearner        ProblemKind = "learner"
	ProblemRemoved        ProblemKind = "removed"
	ProblemStopped        ProblemKind = "stopped"
	ProblemUnconfirmed    ProblemKind = "unconfirmed"

	// Only an Overview has these five.
	ProblemNoMajority       ProblemKind = "no_majority"
	ProblemOverloaded       ProblemKind = "overloaded"
	ProblemNoReport         ProblemKind = "no_report"
	ProblemSpareUnreachable ProblemKind = "spare_unreachable"
	ProblemSingleVoter      ProblemKind = "single_voter"

	ProblemDecommissioned    ProblemKind = "decommissioned"
	ProblemNotInitialized    ProblemKind = "not_initialized"
	ProblemCatalogNoMajority ProblemKind = "catalog_no_majority"
	ProblemCatalogFilling    ProblemKind = "catalog_filling"
	ProblemRepairPaused      ProblemKind = "repair_paused"
)

type problemClass struct {
	kind     ProblemKind
	severity Severity
	advice   string
}

// problemClasses is in the order of presentation.
var problemClasses = []problemClass{
	{ProblemDecommissioned, SeverityCritical, "It can be switched off. It can rejoin only empty, with a new id."},
	{ProblemNoMajority, SeverityCritical, "These groups commit nothing and serve no linearizable read."},
	{ProblemDisk, SeverityCritical, "Free space or repair the disk. The host then rejoins without a restart."},
	{ProblemCertificate, SeverityCritical, "Replace the certificate now, and restart no host before that."},
	{ProblemNotInitialized, SeverityCritical, "Initialize only a new cluster. Otherwise check the volumes and peers."},
	{ProblemLeaderless, SeverityCritical, "A majority of the voters must run and reach each other. Check the hosts."},
	{ProblemDiverged, SeverityCritical, "Find out why Apply is not deterministic, then run `termraft rebuild`."},
	{ProblemReplicaError, SeverityCritical, "The host's log has the full error. Other replicas lead in the meantime."},
	{ProblemAtRisk, SeverityCritical, "Stop no other host. Restart or replace the unreachable ones."},
	{ProblemUnsafeToStop, SeverityCritical, "Keep this host running. Restart, undrain or replace the other voters."},
	{ProblemRepairPaused, SeverityCritical, "Restart the hosts, or run `termraft rebalance --confirm-repair`."},
	{ProblemCatalogNoMajority, SeverityWarning, "A group with a majority keeps serving. Check the catalog's hosts, their volumes and the network."},
	{ProblemCatalogFilling, SeverityWarning, "A group with a majority keeps serving. Check that the awaited hosts run."},
	{ProblemUnreachable, SeverityWarning, "Check the host's process, address and certificate, or replace the host."},
	{ProblemSpareUnreachable, SeverityWarning, "No repair can use such a host. Start it, or run `termraft decommission`."},
	{ProblemMissingAddress, SeverityWarning, "Start that host, or set its address here."},
	{ProblemRenewalDue, SeverityWarning, "Renew the certificate, or replace the authority. No restart is needed."},
	{ProblemJobStuck, SeverityWarning, "The log has the job's stack. This host avoids leading until the job returns."},
	{ProblemJobFailing, SeverityWarning, "The job restarts with backoff. Five failures in a row move the leadership."},
	{ProblemRecovering, SeverityWarning, "The replica votes again once it has caught up. Stop no other host."},
	{ProblemStarting, SeverityWarning, "The host starts them by itself. Stop no other host until it has."},
	{ProblemSlowHost, SeverityWarning, "Check that host's cores, memory, disk and network. Other hosts lead meanwhile."},
	{ProblemSlowApply, SeverityWarning, "Make Apply faster, implement BatchApplier, or split the group."},
	{ProblemLagging, SeverityWarning, "Check that host's disk, network and state machine."},
	{ProblemOverloaded, SeverityWarning, "Sort the groups by their rate or apply time to find the cause."},
	{ProblemNoReport, SeverityWarning, "The host or its link is very busy. Its own page has its state."},
	{ProblemSingleVoter, SeverityInfo, "Such a group stops with its host, and loses its data with that disk. Add voters."},
	{ProblemDraining, SeverityInfo, "Undrain the host, or restart it, to let it lead again."},
	{ProblemLearner, SeverityInfo, "The leader promotes a learner once it has caught up."},
	{ProblemRemoved, SeverityInfo, "A managed replica is deleted automatically. For others, run `termraft members prune`."},
	{ProblemStopped, SeverityInfo, "The embedding program has not started these groups, or has stopped them."},
	{ProblemUnconfirmed, SeverityInfo, "Each replica stops or catches up once the catalog and its group answer."},
}

func findProblemClass(kind ProblemKind) int {
	return slices.IndexFunc(problemClasses, func(class problemClass) bool { return class.kind == kind })
}

const (
	// laggingEntryCount is the lag from which a member is a problem.
	laggingEntryCount = 10_000
	// jobFailureWindow is how long a job's failure is reported as a problem.
	jobFailureWindow = time.Minute
	// maxSummariesPerKind bounds the problems of one kind, whose summaries may contain text that differs by group.
	maxSummariesPerKind = 10
	maxSampleGroups     = 10
	maxSummaryRunes     = 200
)

// finding is a problem of one group, or of the host.
type finding struct {
	kind    ProblemKind
	summary string
	cause   error
	member  termraft.HostID // the member that the finding concerns, or zero
}

// diagnoseDrainedHost asks the leaders whether a drained host is still safe to stop. Only they know the state of the
// other members, so the host's own replicas show no problem until a majority is lost.
func diagnoseDrainedHost(ctx context.Context, host *termraft.Host) []finding {
	if !host.Stats().Draining {
		return nil
	}
	if err := host.CheckSafeToStop(ctx); err != nil {
		return []finding{{kind: ProblemUnsafeToStop, summary: "This host is drained and is not safe to stop", cause: err}}
	}
	return nil
}

// diagnoseReplica returns the problems of one replica.
func (b *statusBuilder) diagnoseReplica(row *groupRow) (findings []finding) {
	replica := &row.replica
	addFinding := func(isPresent bool, kind ProblemKind, summary string) {
		if isPresent {
			findings = append(findings, finding{kind: kind, summary: summary, member: b.status.HostID})
		}
	}
	if replica.Removed && len(replica.Members) == 0 && replica.Err != nil {
		summary := fmt.Sprintf("This host has no data of the group: %.*s", maxSummaryRunes, replica.Err)
		return []finding{{kind: ProblemRemoved, summary: summary, cause: replica.Err}}
	}
	if replica.Removed {
		return []finding{{kind: ProblemRemoved, summary: "This host was removed and still holds the data"}}
	}
	if b.isMembershipUnconfirmed(row) {
		return []finding{{kind: ProblemUnconfirmed, summary: "This host stores nothing of these groups, and may have left them"}}
	}
	addFinding(replica.IsLeaderless() && b.wasLeaderless[row.id], ProblemLeaderless,
		"No leader is known, so nothing commits through this host")
	if err := replica.Err; err != nil && !errors.Is(err, b.diskErr) {
		firstLine, _, _ := strings.Cut(err.Error(), "\n")
		summary := fmt.Sprintf("The replica does not serve or lead: %.*s", maxSummaryRunes, firstLine)
		kind := ProblemReplicaError
		if errors.Is(err, termraft.ErrDiverged) {
			kind = ProblemDiverged
		}
		findings = append(findings, finding{kind: kind, summary: summary, cause: err})
	}
	addFinding(replica.IsAtRisk(), ProblemAtRisk, "Groups led by this host would not survive one more failure")
	addFinding(replica.Recovering, ProblemRecovering, "This host's data was lost, damaged, rolled back or copied")
	addFinding(isSoleVoterAwaitingLearner(replica.Members), ProblemRecovering, "Writes have one copy until a learner becomes the second voter")
	addFinding(replica.ApplyLag >= laggingEntryCount, ProblemLagging, "This host's state machine is behind its log")
	addFinding(isApplyBottleneck(row.applyUtilization), ProblemSlowApply, "This host "+slowApplyPredicate)
	for i, member := range replica.Members {
		addMemberFinding := func(isPresent bool, kind ProblemKind, predicate string) {
			if isPresent {
				findings = append(findings, newMemberFinding(kind, member.HostID, predicate))
			}
		}
		if replica.Peers != nil {
			addMemberFinding(replica.Peers[i].IsUnreachable, ProblemUnreachable, "does not answer this leader")
			addMemberFinding(replica.Peers[i].Lag >= laggingEntryCount, ProblemLagging, "is behind this leader's log")
		}
		isAddressMissing := member.HostID != b.status.HostID && b.getHost(member.HostID).Address == ""
		addMemberFinding(isAddressMissing, ProblemMissingAddress, "is a member and has no address on this host")
		addMemberFinding(!member.Voter && !member.NonVoter, ProblemLearner, "is a learner")
	}
	for _, job := range row.jobs {
		if job.State == termraft.JobStuck {
			addFinding(true, ProblemJobStuck, fmt.Sprintf("Job %q ignores its cancellation", job.Name))
		}
		if job.Err != nil && b.status.Time.Sub(job.FailedAt) < jobFailureWindow {
			summary := fmt.Sprintf("Job %q has failed in the last minute", job.Name)
			findings = append(findings, finding{kind: ProblemJobFailing, summary: summary, cause: job.Err})
		}
	}
	return findings
}

// isSoleVoterAwaitingLearner reports whether members has one voter and a learner that will be another, as after a recovery.
func isSoleVoterAwaitingLearner(members []termraft.Member) bool {
	voterCount, hasLearner := 0, false
	for _, member := range members {
		if member.Voter {
			voterCount++
		} else if !member.NonVoter && member.Replaces == 0 {
			hasLearner = true
		}
	}
	return voterCount == 1 && hasLearner
}

// isMembershipUnconfirmed reports whether the program has started a replica that this host had deleted, as after a move,
// and neither the catalog nor a member can say whether the group lists the host. A term outlasts a deleted log.
func (b *statusBuilder) isMembershipUnconfirmed(row *groupRow) bool {
	return row.replica.Term > 0 && row.isEmptyAndLeaderless() && b.status.Catalog.State == string(diagnosis.CatalogNoMajority)
}

func newMemberFinding(kind ProblemKind, member termraft.HostID, predicate string) finding {
	return finding{kind: kind, summary: fmt.Sprintf("Host %d %s", member, predicate), member: member}
}

func newProblem(kind ProblemKind, summary string) Problem {
	class := problemClasses[findProblemClass(kind)]
	return Problem{Kind: kind, Severity: class.severity, Summary: summary, Advice: class.advice}
}

// problemSet merges the findings that have the same summary.
type problemSet map[ProblemKind][]Problem

// addFinding records a finding of a group, or of the host if group is zero. Groups come in ascending order.
func (s problemSet) addFinding(f finding, group termraft.GroupID) {
	problems := s[f.kind]
	index := slices.IndexFunc(problems, func(problem Problem) bool { return problem.Summary == f.summary })
	if index < 0 {
		if index = min(len(problems), maxSummariesPerKind); index == len(problems) {
			problem := newProblem(f.kind, f.summary)
			if index == maxSummariesPerKind {
				problem.Summary = fmt.Sprintf("Further problems of kind %s", f.kind)
			} else if detail := formatError(f.cause); !strings.HasSuffix(f.summary, detail) {
				problem.Detail = detail
			}
			problems = append(problems, problem)
			s[f.kind] = problems
		}
	}
	if problem := &problems[index]; group != 0 {
		if problem.GroupCount++; len(problem.SampleGroups) < maxSampleGroups {
			problem.SampleGroups = append(problem.SampleGroups, group)
		}
	}
}

func (s problemSet) listProblems() []Problem {
	problems := []Problem{}
	for _, class := range problemClasses {
		slices.SortStableFunc(s[class.kind], func(a, b Problem) int { return cmp.Compare(b.GroupCount, a.GroupCount) })
		problems = append(problems, s[class.kind]...)
	}
	return dropProblemsCausedByDecommission(problems)
}

// dropProblemsCausedByDecommission needs problems in the order of problemClasses. A decommissioned host finds no majority of
// any group, and must not advise the recovery of a cluster that is healthy.
func dropProblemsCausedByDecommission(problems []Problem) []Problem {
	if len(problems) > 0 && problems[0].Kind == ProblemDecommissioned {
		return problems[:1]
	}
	return problems
}

// maxErrorRunes bounds an error in a response, which may hold a stack or any text of the embedding program.
const maxErrorRunes = 4000

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return fmt.Sprintf("%.*s", maxErrorRunes, err.Error())
}
