package termraft

import (
	"cmp"

	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/offline"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

var (
	conditionsByLoss = map[wire.Loss]Condition{
		wire.LossNone: ConditionIntact, wire.LossCopied: ConditionCopied, wire.LossDamaged: ConditionDamaged,
	}
	recoveryActions = map[offline.Action]RecoveryAction{
		offline.Keep: RecoveryKeep, offline.Promote: RecoveryPromote, offline.Discard: RecoveryDiscard,
		offline.Refuse: RecoveryRefuse,
	}
)

func describeDataDir(source *offline.Inspection) DataDirReport {
	log := &source.Log
	report := DataDirReport{
		FormatVersion: log.FormatVersion, ClusterID: source.ClusterID, HostID: HostID(source.HostID),
		Condition: conditionsByLoss[log.Host.Loss], Findings: log.Findings, LogBytes: log.DiskBytes,
		CatalogLineage: source.CatalogLineage, RecoveryVersion: source.RecoveryVersion,
		ExcludingVoters: convertIDs[HostID](source.ExcludingVoters),
		Incarnation:     source.Incarnation, Sequence: log.Host.Sequence, QuarantinedFiles: log.QuarantinedFiles,
		PeerGenerations: make(map[HostID]uint64), Replicas: make([]ReplicaReport, len(source.Replicas)),
		UpgradeFinalized: source.IsFinalized, Admission: source.Admission, QuarantinedPositions: make(map[GroupID]Position),
	}
	for id, position := range source.QuarantinedPositions {
		report.QuarantinedPositions[GroupID(id)] = Position(position)
	}
	for _, host := range source.KnownHosts {
		report.KnownHosts = append(report.KnownHosts, HostID(host))
	}
	for peer, generation := range source.PeerGenerations {
		report.PeerGenerations[HostID(peer)] = generation
	}
	for i := range source.Replicas {
		report.Replicas[i] = describeReplica(&source.Replicas[i])
	}
	return report
}

func describeReplica(source *offline.Replica) ReplicaReport {
	state := source.State
	report := ReplicaReport{
		Group: GroupID(source.Group), Lineage: source.Lineage, ReplicaID: uint64(state.Replica), Term: state.Term,
		Removed: state.Removed, Tombstone: state.Tombstone, CommitIndex: source.CommitIndex,
		Last: Position(source.Last), SnapshotIndex: source.Snapshot.Position.Index,
		SnapshotBytes: source.Snapshot.Size, SnapshotError: source.SnapshotError, DatabaseLost: source.DatabaseLost,
		Voters: describeVoters(source.Voters), OutgoingVoters: describeVoters(source.Outgoing),
		Retained: state.Retention != wire.RetainNone, LossAccepted: state.Retention == wire.RetainUntilServed,
		RecoveredAfter: Position(source.RecoveredAfter),
	}
	for _, start := range source.TermStarts {
		report.TermStarts = append(report.TermStarts, Position(start))
	}
	for _, learner := range source.Learners {
		report.Learners = append(report.Learners,
			MemberReport{HostID: HostID(learner.Host), Replaces: HostID(learner.Replaces)})
	}
	for _, id := range source.NonVoters {
		report.NonVoters = append(report.NonVoters, MemberReport{HostID: HostID(id)})
	}
	for _, id := range source.RemovedHosts {
		report.RemovedHosts = append(report.RemovedHosts, HostID(id))
	}
	return report
}

func describeVoters(voters []wire.Member) []MemberReport {
	reports := make([]MemberReport, len(voters))
	for i, voter := range voters {
		reports[i] = MemberReport{HostID: HostID(voter.Host), ReplicaID: uint64(voter.Replica)}
	}
	return reports
}

// describePlan returns the zero value for nil.
func describePlan(source *offline.Plan) RecoveryPlan {
	if source == nil {
		return RecoveryPlan{}
	}
	plan := RecoveryPlan{
		HostID: HostID(source.Directory.HostID), Condition: conditionsByLoss[source.Directory.Log.Host.Loss],
		Groups: make([]GroupRecovery, len(source.Decisions)), AddsLostHosts: source.AddsLostHosts,
	}
	for i, decision := range source.Decisions {
		plan.Groups[i] = GroupRecovery{
			Action: recoveryActions[decision.Action], Replica: describeReplica(&source.Directory.Replicas[i]),
			Source: HostID(decision.Source), SourceLast: Position(decision.SourceLast),
			SourceCommitIndex: decision.SourceCommitIndex, RetainsLog: decision.RetainsLog,
		}
		if decision.Refusal != nil {
			plan.Groups[i].Refusal = decision.Refusal.Error()
		}
	}
	return plan
}

func convertRecoveryOptions(source *RecoveryOptions) offline.RecoveryOptions {
	options := offline.RecoveryOptions{
		Log: host.NewLogOptions(cmp.Or(source.FS, vfs.OS()), source.DataDir), UsedTerm: source.UsedTerm,
		LostHosts: convertIDs[wire.HostID](source.LostHosts), TrustClock: source.TrustClock,
		AcceptLoss: convertIDs[wire.GroupID](source.AcceptLoss), FinalizeUpgrade: source.FinalizeUpgrade,
		SkippedHosts: convertIDs[wire.HostID](source.SkippedHosts),
	}
	for i := range source.Reports {
		options.Reports = append(options.Reports, convertDataDirReport(&source.Reports[i]))
	}
	return options
}

func convertDataDirReport(source *DataDirReport) offline.Report {
	report := offline.Report{
		ClusterID: source.ClusterID, HostID: wire.HostID(source.HostID), IsIntact: source.Condition == ConditionIntact,
		Incarnation: source.Incarnation, CatalogLineage: source.CatalogLineage, PeerGenerations: make(map[wire.HostID]uint64),
		RecoveryVersion: source.RecoveryVersion, ExcludingVoters: convertIDs[wire.HostID](source.ExcludingVoters),
		IsFinalized: source.UpgradeFinalized, Admission: source.Admission, QuarantinedPositions: make(map[wire.GroupID]wire.Position),
	}
	for id, position := range source.QuarantinedPositions {
		report.QuarantinedPositions[wire.GroupID(id)] = wire.Position(position)
	}
	for peer, generation := range source.PeerGenerations {
		report.PeerGenerations[wire.HostID(peer)] = generation
	}
	for i := range source.Replicas {
		report.Replicas = append(report.Replicas, convertReplicaReport(&source.Replicas[i]))
	}
	return report
}

// convertReplicaReport keeps the fields that decide a recovery.
func convertReplicaReport(source *ReplicaReport) offline.Replica {
	replica := offline.Replica{
		Membership: wire.Membership{
			Lineage: source.Lineage, Voters: convertVoters(source.Voters),
			Outgoing: convertVoters(source.OutgoingVoters), RecoveredAfter: wire.Position(source.RecoveredAfter),
		},
		State: wire.HardState{Replica: wire.ReplicaID(source.ReplicaID), Term: source.Term, Removed: source.Removed},
		Group: wire.GroupID(source.Group), CommitIndex: source.CommitIndex, Last: wire.Position(source.Last),
		SnapshotError: source.SnapshotError, DatabaseLost: source.DatabaseLost,
	}
	if source.LossAccepted {
		replica.State.Retention = wire.RetainUntilServed
	} else if source.Retained {
		replica.State.Retention = wire.RetainUntilCovered
	}
	for _, start := range source.TermStarts {
		replica.TermStarts = append(replica.TermStarts, wire.Position(start))
	}
	for _, learner := range source.Learners {
		replica.Learners = append(replica.Learners,
			wire.Learner{Host: wire.HostID(learner.HostID), Replaces: wire.HostID(learner.Replaces)})
	}
	for _, nonVoter := range source.NonVoters {
		replica.NonVoters = append(replica.NonVoters, wire.HostID(nonVoter.HostID))
	}
	for _, id := range source.RemovedHosts {
		replica.RemovedHosts = append(replica.RemovedHosts, wire.HostID(id))
	}
	return replica
}

func convertVoters(reports []MemberReport) []wire.Member {
	voters := make([]wire.Member, len(reports))
	for i, report := range reports {
		voters[i] = wire.Member{Host: wire.HostID(report.HostID), Replica: wire.ReplicaID(report.ReplicaID)}
	}
	return voters
}
