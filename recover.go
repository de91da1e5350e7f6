package termraft

import (
	"cmp"

	"github.com/lorimer-scheduling/termraft/internal/offline"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// RecoveryOptions configures the recovery of one surviving host. All survivors need the same LostHosts, Reports and
// AcceptLoss, and the same release of this module.
type RecoveryOptions struct {
	// DataDir is the survivor's directory. Its host must not be running.
	DataDir string
	// LostHosts lists the hosts whose disks are given up, for all groups. A recovered group waits for an answer from
	// every other host of the cluster.
	LostHosts []HostID
	// SkippedHosts lists silent hosts for which it does not wait. They keep their data and votes. The caller asserts that no
	// recovered group has moved to them; otherwise two groups can serve. A repeated recovery replaces the list.
	SkippedHosts []HostID
	// Reports holds the result of [InspectDataDir] from each survivor, this one included. It is needed only if a group
	// without a majority has several surviving members.
	Reports []DataDirReport
	// UsedTerm and TrustClock are as in [RestoreOptions]. [RecoverDataDir] needs one of them to change a replica.
	UsedTerm   uint64
	TrustClock bool
	// AllowLargeTerm is that of [RestoreOptions].
	AllowLargeTerm bool
	// AcceptLoss lists the groups that may continue without entries that a survivor stores, but cannot serve: its snapshot
	// or log is damaged, its state has diverged, or its database is lost. Any other such group is refused.
	AcceptLoss []GroupID
	// FinalizeUpgrade finalizes protocol version 6 in a directory that the recovery changes. A survivor that keeps a log
	// for another's needs that, and fails with [ErrUpgradeNotFinalized] otherwise.
	FinalizeUpgrade bool
	// FS is the filesystem of DataDir. The default is [vfs.OS].
	FS vfs.FS
}

// RecoveryAction is what a recovery does to one replica.
type RecoveryAction string

// The actions.
const (
	// RecoveryKeep changes nothing: the group has a majority, or the replica is empty, recovered already, that of an
	// earlier group with its id, or removed and without a newer log than the members. A removed replica is discarded
	// instead if the promoted one has all its committed entries.
	RecoveryKeep RecoveryAction = "keep"
	// RecoveryPromote makes the replica the only voter, commits its whole log, and makes the other members learners.
	RecoveryPromote RecoveryAction = "promote"
	// RecoveryDiscard takes the replica's vote. The host keeps the log and the snapshot until the recovered group serves,
	// then deletes them and rejoins it. Until then the replica applies nothing, and another recovery can promote it.
	RecoveryDiscard RecoveryAction = "discard"
	// RecoveryRefuse changes nothing, although the group has no majority. [GroupRecovery].Refusal says why.
	RecoveryRefuse RecoveryAction = "refuse"
)

// ErrGroupsRefused says that a [RecoveryPlan] has groups with [RecoveryRefuse]. The plan is valid, and [RecoverDataDir]
// has recovered its other groups.
var ErrGroupsRefused = offline.ErrGroupsRefused

// RecoveryPlan says what a recovery does to one data directory.
type RecoveryPlan struct {
	HostID    HostID    `json:"host_id"`
	Condition Condition `json:"condition"`
	// Groups ascends by id. It includes the host's replica of the catalog, as [CatalogGroupID]. That is kept, even
	// without a majority, if Reports lacks a surviving member; [Host.RebuildCatalog] then replaces it.
	Groups []GroupRecovery `json:"groups"`
	// AddsLostHosts says that every group is kept, but the directory records LostHosts: another survivor promotes a
	// replica, or an earlier recovery no longer waits for them or for one of Reports.
	AddsLostHosts bool `json:"adds_lost_hosts,omitempty"`
}

// GroupRecovery is the part of a [RecoveryPlan] for one group.
type GroupRecovery struct {
	Action RecoveryAction `json:"action"`
	// Replica is what this host holds before the recovery.
	Replica ReplicaReport `json:"replica"`
	// Source is the survivor with the newest log, which ends at SourceLast. If Source is set, any entry
	// after SourceLast is lost, even if it was committed, and the entries up to it are committed, even those that were
	// not. The source's entries after its commit index may have been replaced on the lost hosts.
	Source            HostID   `json:"source,omitempty"`
	SourceLast        Position `json:"source_last,omitzero"`
	SourceCommitIndex uint64   `json:"source_commit_index,omitempty"`
	// RetainsLog is false for a RecoveryDiscard that deletes the log at once: that of an outdated recovery beside a
	// group that runs, or one from before an earlier release's recovery.
	RetainsLog bool `json:"retains_log,omitempty"`
	// Refusal gives the cause of RecoveryRefuse, and the next command.
	Refusal string `json:"refusal,omitempty"`
}

// CountActions returns the number of Groups that have action.
func (p *RecoveryPlan) CountActions(action RecoveryAction) int {
	count := 0
	for i := range p.Groups {
		if p.Groups[i].Action == action {
			count++
		}
	}
	return count
}

func (o *RecoveryOptions) buildPlan() (*offline.Plan, error) {
	if err := storage.CheckUsedTermSize(o.UsedTerm, o.AllowLargeTerm); err != nil {
		return nil, err
	}
	return offline.PlanRecovery(convertRecoveryOptions(o))
}

// PlanRecovery returns what [RecoverDataDir] would do. It changes nothing.
func PlanRecovery(options RecoveryOptions) (RecoveryPlan, error) {
	plan, err := options.buildPlan()
	if err == nil {
		err = plan.CheckRefusals()
	}
	return describePlan(plan), wrapError(err, "recover %q", options.DataDir)
}

// RecoverDataDir forces the groups that have lost their majority to continue from the newest surviving log. It can lose
// committed entries. It is safe to repeat after a crash, with the same options.
//
// Each promoted replica starts a new lineage, in a term chosen as by [RestoreDataDir]. Its former members become voters
// by themselves once they run with empty data directories. A lost host that returns with its old directory keeps its
// data, but never joins the new lineage, and gives up its votes in all its groups at its first contact with a survivor.
// A directory without the recovered groups, such as a new disk, keeps its votes if it runs when each survivor starts.
// Lost hosts that form a majority and reach no survivor cannot know that, so start the survivors first.
//
// A promoted replica serves only once every host outside LostHosts and SkippedHosts has confirmed that its
// group has not moved on. An empty data directory confirms nothing. If one of LostHosts still runs as a voter when the
// survivor starts, the recovery has no effect on other hosts until the call is repeated.
// [Status].Err names the hosts that it waits for; to
// give up more of them, repeat the call with a longer list.
//
// A group of which no survivor has any trace is forgotten, and only [Host.CreateGroup] or a restore creates it again.
//
// If a peer later proves that this disk was rolled back at block level, and the recovery kept some of its groups, all
// its replicas take new ids to protect those groups, and the recovery must be repeated.
func RecoverDataDir(options RecoveryOptions) (RecoveryPlan, error) {
	plan, err := options.buildPlan()
	if err == nil {
		err = cmp.Or(plan.Execute(), plan.CheckRefusals())
	}
	return describePlan(plan), wrapError(err, "recover %q", options.DataDir)
}

// AcceptDataLoss lets the stopped host of the data directory at path create lost groups again once it runs, empty and
// with higher terms. It concerns each group that the host starts as an initial voter, and of which every member says
// that it has no data. [Host.ForceDestroyGroup] and [Host.CreateGroup] do the same for one group, without a restart.
//
// The acceptance outlasts restarts. It ends for a group once the host sees any data of it, and altogether once that
// holds for each group that the host stores or is a member of, so it covers no later loss.
//
// A group of which this host has a tombstone is created again only if groups lists it. A listed group that has entries
// is an error, and so is one that is not stored ([ErrGroupNotFound]). Nothing changes then.
func AcceptDataLoss(path string, groups ...GroupID) error {
	return AcceptDataLossFS(vfs.OS(), path, groups...)
}
