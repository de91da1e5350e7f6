package offline

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// RecoveryOptions configures PlanRecovery. termraft.RecoveryOptions documents the fields.
type RecoveryOptions struct {
	Log             wal.Options
	LostHosts       []wire.HostID
	SkippedHosts    []wire.HostID
	Reports         []Report
	UsedTerm        uint64
	TrustClock      bool
	AcceptLoss      []wire.GroupID
	FinalizeUpgrade bool
}

// Action is what a recovery does to one replica.
type Action uint8

// The actions, which termraft.RecoveryAction documents.
const (
	Keep Action = iota
	Promote
	Discard
	Refuse
)

// ErrGroupsRefused says that a recovery leaves some groups without a majority.
var ErrGroupsRefused = errors.New("some groups are refused, and stay unchanged")

// Decision is the part of a Plan for one replica. termraft.GroupRecovery documents the fields.
type Decision struct {
	Action            Action
	Source            wire.HostID
	SourceLast        wire.Position
	SourceCommitIndex uint64
	RetainsLog        bool
	Refusal           error
}

// Plan says what a recovery does to one data directory.
type Plan struct {
	Directory *Inspection
	// Decisions has an element for each of Directory.Replicas.
	Decisions []Decision
	// AddsLostHosts says that the plan changes no replica, and only records the lost hosts and the other survivors.
	AddsLostHosts bool

	options  *RecoveryOptions
	recovery *storage.Recovery
	// storesFences says that this host or another survivor changes a replica.
	storesFences bool
}

// PlanRecovery inspects the data directory and decides about each replica. It changes nothing.
func PlanRecovery(options RecoveryOptions) (*Plan, error) {
	own, err := InspectDirectory(options.Log.FS, options.Log.Directory)
	if err != nil {
		return nil, err
	}
	if len(options.Reports) == 0 {
		options.Reports = []Report{own.Report}
	}
	if err := options.validate(&own.Report); err != nil {
		return nil, err
	}
	planner := newRecoveryPlanner(&options, own)
	decisions, err := planner.planDirectory(&own.Report)
	if err == nil {
		err = planner.checkOtherSurvivors()
	}
	if err != nil {
		return nil, err
	}
	plan := &Plan{Directory: own, Decisions: decisions, options: &options, recovery: &planner.recovery}
	state := own.Log.Host.State
	replaced := map[wire.GroupID]uint64{}
	for i, decision := range decisions {
		if decision.Action != Keep {
			replaced[own.Replicas[i].Group] = survivingReplica{&own.Replicas[i], &own.Report}.getReplacedLineage()
		}
	}
	changesReplicas := len(replaced) > 0
	// A lost host gives up its votes at any survivor, also at one that has none of the recovered groups.
	promoted := planner.listPromotedGroups()
	plan.storesFences = changesReplicas || len(promoted) > 0 && own.lacksFences(planner.recovery.LostGenerations)
	if plan.storesFences {
		maps.Copy(replaced, promoted)
		planner.recovery.Survivors = planner.otherSurvivors
	} else { // a fence would cost the lost hosts their votes in groups that the recovery has kept
		planner.recovery.LostGenerations = nil
	}
	hasChanged, err := identity.RecordRecovery(&state, options.LostHosts, planner.otherSurvivors, replaced)
	if err != nil {
		return nil, err
	}
	hasOtherSkippedHosts, err := identity.RecordSkippedHosts(&state, options.SkippedHosts)
	if err != nil {
		return nil, err
	}
	minTerm, err := storage.ComputeRecoveryTerm(0, time.Time{}, options.UsedTerm)
	if err == nil {
		err = identity.RecordTermBound(&state, minTerm)
	}
	if err != nil {
		return nil, err
	}
	plan.recovery.Registry = state.Registry
	plan.AddsLostHosts = (hasChanged || hasOtherSkippedHosts) && !changesReplicas
	return plan, plan.withdrawFences(&own.Log.Host.State, &state)
}

// withdrawFences selects the fences that previous holds back, and that the plan replaces or next no longer covers.
func (p *Plan) withdrawFences(previous, next *wire.HostState) error {
	previousHosts, previousErr := identity.ReadHeldFences(previous)
	nextHosts, nextErr := identity.ReadHeldFences(next)
	p.recovery.WithdrawnFences = slices.DeleteFunc(previousHosts, func(host wire.HostID) bool {
		_, isReplaced := p.recovery.LostGenerations[host]
		return !isReplaced && slices.Contains(nextHosts, host)
	})
	return errors.Join(previousErr, nextErr)
}

// lacksFences reports whether the directory belongs to a cluster, and has yet to store a fence above one of generations.
func (r *Report) lacksFences(generations map[wire.HostID]uint64) bool {
	for host, generation := range generations {
		if r.PeerGenerations[host] < generation+storage.RecoveryIncrement {
			return r.Incarnation != 0 || slices.ContainsFunc(r.Replicas, func(replica Replica) bool { return replica.Last.Index > 0 })
		}
	}
	return false
}

// CheckRefusals returns an error that wraps ErrGroupsRefused and names the first refused group, if there is one.
func (p *Plan) CheckRefusals() error {
	for i, decision := range p.Decisions {
		if decision.Action == Refuse {
			return fmt.Errorf("%w; the first is group %d: %w", ErrGroupsRefused, p.Directory.Replicas[i].Group, decision.Refusal)
		}
	}
	return nil
}

// Execute changes the data directory, unless the plan has nothing to do.
func (p *Plan) Execute() error {
	if err := storage.RequireTermBound(p.options.UsedTerm, p.options.TrustClock); err != nil && p.storesFences {
		return err
	}
	if p.storesFences || len(p.recovery.WithdrawnFences) > 0 {
		return storage.Recover(p.options.Log, p.recovery)
	}
	if !p.AddsLostHosts {
		return nil
	}
	return storage.UpdateHostState(p.options.Log, func(stored *wire.StoredHost) error {
		stored.State.Registry = p.recovery.Registry
		return nil
	})
}

func (o *RecoveryOptions) validate(own *Report) error {
	if own.HostID == 0 {
		return errors.New("the metadata file is damaged; start and stop the host once to rebuild it")
	}
	if slices.Contains(o.LostHosts, 0) {
		return fmt.Errorf("the lost hosts are %v; host ids must be positive", o.LostHosts)
	}
	if err := o.validateSkippedHosts(own.HostID); err != nil {
		return err
	}
	var survivors []wire.HostID
	for i := range o.Reports {
		switch report := &o.Reports[i]; {
		case report.ClusterID != own.ClusterID:
			return fmt.Errorf("report %d is of cluster %q, expected %q", i+1, report.ClusterID, own.ClusterID)
		case report.Incarnation != own.Incarnation && report.Incarnation != 0 && own.Incarnation != 0:
			return fmt.Errorf("report %d is of another cluster with the id %q", i+1, own.ClusterID)
		case report.RecoveryVersion != recoveryVersion:
			return fmt.Errorf("report %d has the recovery version %d, expected %d; inspect and recover all survivors with "+
				"the same release", i+1, report.RecoveryVersion, recoveryVersion)
		case slices.Contains(o.LostHosts, report.HostID):
			return fmt.Errorf("host %d is both a survivor and one of the lost hosts %v", report.HostID, o.LostHosts)
		case slices.Contains(survivors, report.HostID):
			return fmt.Errorf("host %d has two reports", report.HostID)
		default:
			survivors = append(survivors, report.HostID)
		}
	}
	if !slices.Contains(survivors, own.HostID) {
		return fmt.Errorf("the reports are of hosts %v; they must include that of this host (%d)",
			survivors, own.HostID)
	}
	return nil
}

// validateSkippedHosts accepts an id that the directory does not know, because only the catalog lists all hosts.
func (o *RecoveryOptions) validateSkippedHosts(ownID wire.HostID) error {
	for _, host := range o.SkippedHosts {
		switch {
		case host == 0:
			return fmt.Errorf("the skipped hosts are %v; host ids must be positive", o.SkippedHosts)
		case host == ownID:
			return fmt.Errorf("host %d is both this survivor and one of the skipped hosts %v", host, o.SkippedHosts)
		case slices.Contains(o.LostHosts, host):
			return fmt.Errorf("host %d is both lost, which gives up its votes, and skipped, which keeps them; name it once", host)
		}
	}
	return nil
}

// listLostGenerations gives the same result on all survivors, so that a lost host replaces its ids only once.
func (o *RecoveryOptions) listLostGenerations() map[wire.HostID]uint64 {
	generations := make(map[wire.HostID]uint64)
	for _, host := range o.LostHosts {
		for i := range o.Reports {
			generations[host] = max(generations[host], o.Reports[i].PeerGenerations[host])
		}
	}
	return generations
}
