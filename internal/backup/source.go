package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/pull"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// source is the replica from which a group is copied.
type source struct {
	host  wire.HostID
	scope storage.BackupScope
	// last is the end of the log for which the replica was chosen, or zero if it has passed a read barrier.
	last wire.Position
}

type probeResult struct {
	host wire.HostID
	ReplicaState
	err error
}

func (r *probeResult) isServing() bool { return r.err == nil && r.Cause == "" }

// isSupersededBy reports whether the group has continued on the host of other, in a lineage that r cannot join. r may then
// have the only copy of its entries. It need not have halted, since the fence of a recovery takes its vote first.
func (r *probeResult) isSupersededBy(other *probeResult) bool {
	if r.err != nil || r.isServing() || r.IsUnreadable || other.err != nil || !r.Membership.HasHost(r.host) {
		return false
	}
	lineage := other.Membership.Lineage
	if !wire.HaveSameOrigin(lineage, r.Membership.Lineage) && other.Last.IsNewerThan(r.Last) {
		return true
	}
	return other.isServing() && lineage != r.Membership.Lineage ||
		other.Replica != 0 && wire.HaveSameOrigin(lineage, r.Membership.Lineage) && wire.IsLaterLineage(lineage, r.Membership.Lineage)
}

// isPreferredTo reports whether r is superseded by other without having been destroyed. A catalog that has forgotten the
// group of r creates it again just as after a destruction, so only a record tells the two apart.
func (r *probeResult) isPreferredTo(other *probeResult, group *Group) (bool, error) {
	switch {
	case !r.isSupersededBy(other):
		return false, nil
	case wire.HaveSameOrigin(other.Membership.Lineage, r.Membership.Lineage):
		return true, nil
	case !group.Predecessors.IsKnown && !other.Predecessors.IsKnown:
		return false, fmt.Errorf("host %d has another group with this id than host %d stores, and only the catalog knows "+
			"whether that was destroyed; restore the catalog's majority, or back up the other group on host %[1]d", other.host, r.host)
	}
	return !group.Predecessors.hasLineage(r.Membership.Lineage) && !other.Predecessors.hasLineage(r.Membership.Lineage), nil
}

func (g *Gatherer) probeReplica(ctx context.Context, group *Group, host wire.HostID) probeResult {
	result := probeResult{host: host}
	if _, isSilent := g.silentHosts.Load(host); isSilent {
		result.err = pull.ErrSourceTimeout
		return result
	}
	request := Request{Group: group.ID, IsProbe: true, AllowStale: g.config.AllowStale}
	result.ReplicaState, result.err = readState(g.config.Cluster.OpenAnswer(ctx, host, request), group)
	if errors.Is(result.err, pull.ErrSourceTimeout) {
		g.silentHosts.Store(host, true)
	}
	return result
}

// findSource prefers this host's replica, then the first that passes a read barrier, and a host that is not among
// failedHosts to any that is. It follows the memberships in the answers, because the catalog's record lags a move.
func (g *Gatherer) findSource(ctx context.Context, group *Group, failedHosts []wire.HostID) (source, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var askedHosts []wire.HostID
	answers := make(chan probeResult)
	askHosts := func(hosts []wire.HostID) {
		for _, host := range hosts {
			if slices.Contains(askedHosts, host) {
				continue
			}
			askedHosts = append(askedHosts, host)
			go func() {
				select {
				case answers <- g.probeReplica(ctx, group, host):
				case <-ctx.Done():
				}
			}()
		}
	}
	if self := g.config.Header.Host; slices.Contains(group.Hosts, self) || g.config.AllowStale {
		askHosts([]wire.HostID{self})
	} else {
		askHosts(group.Hosts)
	}
	var results []probeResult
	for len(results) < len(askedHosts) {
		select {
		case result := <-answers:
			// With AllowStale the first answer is this host's.
			if g.config.AllowStale && len(results) > 0 {
				if isPreferred, err := results[0].isPreferredTo(&result, group); err != nil {
					return source{}, err
				} else if isPreferred {
					return source{host: results[0].host, scope: storage.ScopeStaleLog, last: results[0].Last}, nil
				}
			}
			if result.isServing() && !slices.Contains(failedHosts, result.host) {
				return source{host: result.host, scope: storage.ScopeSnapshot}, nil
			}
			// A stale backup on the host of a conflicting replica is how the operator saves that side of the conflict.
			if result.HasConflict && !result.IsUnreadable && result.host == g.config.Header.Host {
				return source{host: result.host, scope: storage.ScopeStaleLog, last: result.Last}, nil
			}
			results = append(results, result)
			if askHosts(group.Hosts); result.err == nil {
				askHosts(result.Membership.ListHosts())
			}
		case <-ctx.Done():
			return source{}, ctx.Err()
		}
	}
	return selectSource(results, failedHosts, g.config.AllowStale)
}

// selectSource decides once every replica has answered or timed out.
func selectSource(results []probeResult, failedHosts []wire.HostID, allowStale bool) (source, error) {
	getRank := func(result *probeResult) int {
		if result.HasConflict {
			return len(failedHosts) + 1
		}
		return slices.Index(failedHosts, result.host) + 1
	}
	slices.SortFunc(results, func(a, b probeResult) int {
		return cmp.Or(cmp.Compare(getRank(&a), getRank(&b)),
			cmp.Compare(b.Last.Term, a.Last.Term), cmp.Compare(b.Last.Index, a.Last.Index), cmp.Compare(a.host, b.host))
	})
	var stale source
	var causes error
	for i := range results {
		switch result := &results[i]; {
		case result.isServing():
			return source{host: result.host, scope: storage.ScopeSnapshot}, nil
		case result.err != nil || result.IsUnreadable:
		case !result.HasConflict && hasEveryCommittedEntry(result, results):
			return source{host: result.host, scope: storage.ScopeCurrentLog, last: result.Last}, nil
		case stale.host == 0:
			stale = source{host: result.host, scope: storage.ScopeStaleLog, last: result.Last}
		}
		cause := fmt.Errorf("host %d: %w", results[i].host, cmp.Or(results[i].err, errors.New(results[i].Cause)))
		if causes != nil {
			cause = fmt.Errorf("%w; %w", causes, cause)
		}
		causes = cause
	}
	if allowStale && stale.host != 0 {
		return stale, nil
	}
	return source{}, cmp.Or(causes, errors.New("no host is known to have a replica"))
}

// hasEveryCommittedEntry reports whether candidate could win an election with the votes of results. Every entry that was
// committed before the probes is on a majority, so such a log holds it.
func hasEveryCommittedEntry(candidate *probeResult, results []probeResult) bool {
	hasMajority := func(voters []wire.Member) bool {
		voteCount := 0
		for i := range results {
			if r := &results[i]; r.err == nil && !r.HasConflict &&
				slices.Contains(voters, wire.Member{Host: r.host, Replica: r.Replica}) &&
				r.Membership.Lineage == candidate.Membership.Lineage && !r.Last.IsNewerThan(candidate.Last) {
				voteCount++
			}
		}
		return 2*voteCount > len(voters)
	}
	membership := candidate.Membership
	return hasMajority(membership.Voters) && (!membership.IsJoint() || hasMajority(membership.Outgoing))
}
