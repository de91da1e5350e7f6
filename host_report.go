package termraft

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// HostReport is what a host says about itself in a [ClusterSurvey].
type HostReport struct {
	Zone       string
	Metadata   map[string]string
	AppVersion uint64
	// These are as in [Stats].
	Draining, Congested, DiskFull bool
	DiskError, CertificateError   string
	StuckJobs                     int
	Impairment                    Impairment

	Load HostLoad
	// Replicas holds the running replicas that have not been removed from their group, except the catalog's.
	Replicas []ReplicaSummary
	// CatalogCopy is set while the host has a replica of the catalog that knows no leader. It holds that replica's Hosts
	// and Groups, which may be out of date, but also name the groups that have no reachable member.
	CatalogCopy ClusterStatus
	// RecordVersions dates each group of CatalogCopy.
	RecordVersions map[GroupID]RecordVersion
}

// RecordVersion says how recent a copy of the catalog's record of a group is.
type RecordVersion struct {
	// Version rises with each change of the record.
	Version uint64
	// PinIndex and PinTerm identify the group's log entry of the last membership call that the record includes.
	PinIndex, PinTerm uint64
}

// HostLoad holds a host's rates, per second, and its latencies.
type HostLoad struct {
	// Period is the time that the figures cover, also those of the replicas. It ends at the report, and starts at an
	// earlier one, or a quarter of a second before if there was none in the last 15 seconds.
	Period time.Duration `json:"period_ns"`
	// ProposalRate counts the proposals made on this host, and FailureRate those among them that were not [Committed].
	ProposalRate float64 `json:"proposal_rate"`
	FailureRate  float64 `json:"failure_rate"`
	ElectionRate float64 `json:"election_rate"`
	// LoopUtilization is the part of the time in which the event loop has worked, from 0 to 1.
	LoopUtilization float64 `json:"loop_utilization"`
	// These are as in [Stats].
	FrozenShare   float64        `json:"frozen_share"`
	CommitLatency LatencySummary `json:"commit_latency"`
	SyncLatency   LatencySummary `json:"sync_latency"`
	ApplyLatency  LatencySummary `json:"apply_latency"`
}

// LatencySummary condenses a [Histogram]. It is zero without samples. P99 is the upper bound of a bucket.
type LatencySummary struct {
	Mean time.Duration `json:"mean_ns"`
	P99  time.Duration `json:"p99_ns"`
}

// ReplicaSummary condenses the [Status] and the [GroupStats] of one replica.
type ReplicaSummary struct {
	Group                           GroupID
	Leader                          HostID
	Term, CommitIndex, AppliedIndex uint64
	// OutgoingVoters is set during a change of voters, when the group also needs a majority of the previous ones.
	Voters, OutgoingVoters, Learners, NonVoters []HostID
	Recovering                                  bool
	// Error is the start of [Status].Err, and Diverged says that this wraps [ErrDiverged].
	Error    string
	Diverged bool
	// EntryRate counts the entries applied per second. ApplyUtilization is the part of the time that this took.
	EntryRate, ApplyUtilization float64
}

const minLoadPeriod, maxLoadPeriod = 250 * time.Millisecond, 15 * time.Second

// loadSample holds a host's counters at one time.
type loadSample struct {
	takenAt time.Time
	host    Stats
	groups  map[GroupID]GroupStats
}

// hostReporter builds a host's reports. It takes samples only when it is asked, so an unwatched host pays nothing.
type hostReporter struct {
	host *Host
	// older precedes newer by at least minLoadPeriod, so that a report soon after another need not wait.
	older, newer loadSample
}

func (r *hostReporter) takeSample(groups []*Group) loadSample {
	sample := loadSample{takenAt: time.Now(), host: r.host.Stats(), groups: make(map[GroupID]GroupStats, len(groups))}
	for _, group := range groups {
		sample.groups[group.ID()] = group.Stats()
	}
	return sample
}

func (r *hostReporter) measureLoad(groups []*Group) (start, end loadSample) {
	if time.Since(r.newer.takenAt) > maxLoadPeriod {
		r.newer = r.takeSample(groups)
		r.older = r.newer
		// A host that closes meanwhile sends no report.
		_ = r.host.core.WaitUntil(context.Background(), minLoadPeriod, func() bool {
			return time.Since(r.newer.takenAt) >= minLoadPeriod
		})
	}
	end = r.takeSample(groups)
	if end.takenAt.Sub(r.newer.takenAt) >= minLoadPeriod {
		r.older = r.newer
		r.newer = end
	}
	return r.older, end
}

func (r *hostReporter) encodeReport() []byte {
	config := &r.host.config
	groups := r.host.Groups()
	start, end := r.measureLoad(groups)
	stats := &end.host
	report := HostReport{
		Zone: config.Zone, Metadata: config.Metadata, AppVersion: config.AppVersion,
		Draining: stats.Draining, Congested: stats.Congested, DiskFull: stats.DiskFull, StuckJobs: stats.StuckJobs,
		DiskError: abbreviateError(stats.DiskErr), CertificateError: abbreviateError(stats.Certificate.Err),
		Impairment: stats.Impairment,
		Load:       computeHostLoad(&start.host, stats, end.takenAt.Sub(start.takenAt)),
		Replicas:   make([]ReplicaSummary, 0, len(groups)),
	}
	r.host.addLeaderlessCatalog(&report)
	for _, group := range groups {
		if group.handle.GetView().Removed {
			continue
		}
		replica := group.buildReport()
		replica.setLoad(start.groups[group.ID()], end.groups[group.ID()], report.Load.Period)
		report.Replicas = append(report.Replicas, replica)
	}
	var encoded bytes.Buffer
	_ = gob.NewEncoder(&encoded).Encode(&report) // the asking host treats what it cannot decode as a missing report
	return encoded.Bytes()
}

func (h *Host) addLeaderlessCatalog(report *HostReport) {
	if replica := h.GetCatalogStatus().Replica; replica != nil && replica.Leader == 0 {
		h.agent.Use(func(agent *catalog.Agent) {
			hosts, groups := agent.ReadLocalReplica()
			h.addRecords(&report.CatalogCopy, hosts, groups)
			report.RecordVersions = make(map[GroupID]RecordVersion, len(groups))
			for _, record := range groups {
				report.RecordVersions[GroupID(record.ID)] = RecordVersion{
					Version: record.Version, PinIndex: record.PinnedAt.Index, PinTerm: record.PinnedAt.Term,
				}
			}
		})
	}
}

func (r *ReplicaSummary) setLoad(start, end GroupStats, period time.Duration) {
	if end.AppliedEntries < start.AppliedEntries || end.ApplyTime < start.ApplyTime {
		start = GroupStats{} // the replica was restarted
	}
	r.EntryRate = float64(end.AppliedEntries-start.AppliedEntries) / period.Seconds()
	r.ApplyUtilization = computeUtilization(end.ApplyTime-start.ApplyTime, period)
}

// computeUtilization limits its result to 1, because work is counted when it ends, and may have begun before period.
func computeUtilization(busyTime, period time.Duration) float64 {
	return min(busyTime.Seconds()/period.Seconds(), 1)
}

func (g *Group) buildReport() ReplicaSummary {
	view := g.handle.GetView()
	members := view.Membership
	report := ReplicaSummary{
		Group: g.ID(), Leader: HostID(view.Leader), Term: view.Term, AppliedIndex: g.handle.AppliedIndex.Load(),
		Voters: listMemberHosts(members.Voters), OutgoingVoters: listMemberHosts(members.Outgoing),
		NonVoters: convertIDs[HostID](members.NonVoters), Recovering: view.Recovering, Error: abbreviateError(view.Err),
		Diverged: errors.Is(view.Err, ErrDiverged),
	}
	report.CommitIndex = max(report.AppliedIndex, g.handle.CommitIndex.Load())
	for _, learner := range members.Learners {
		report.Learners = append(report.Learners, HostID(learner.Host))
	}
	return report
}

func listMemberHosts(members []wire.Member) []HostID {
	hosts := make([]HostID, len(members))
	for i, member := range members {
		hosts[i] = HostID(member.Host)
	}
	return hosts
}

// abbreviateError bounds a text that every replica of a host may have.
func abbreviateError(err error) string {
	if err == nil {
		return ""
	}
	return fmt.Sprintf("%.300s", err.Error())
}

func computeHostLoad(start, end *Stats, period time.Duration) HostLoad {
	failureCount := end.NotLeader + end.Unknown - start.NotLeader - start.Unknown
	return HostLoad{
		Period:          period,
		ProposalRate:    float64(end.Committed-start.Committed+failureCount) / period.Seconds(),
		FailureRate:     float64(failureCount) / period.Seconds(),
		ElectionRate:    float64(end.LeaderChanges-start.LeaderChanges) / period.Seconds(),
		LoopUtilization: computeUtilization(end.LoopBusyTime-start.LoopBusyTime, period),
		FrozenShare:     end.FrozenShare,
		CommitLatency:   summarizeLatency(&start.CommitLatency, &end.CommitLatency),
		SyncLatency:     summarizeLatency(&start.SyncLatency, &end.SyncLatency),
		ApplyLatency:    summarizeLatency(&start.ApplyLatency, &end.ApplyLatency),
	}
}

// summarizeLatency covers the durations that end has and start lacks.
func summarizeLatency(start, end *Histogram) (summary LatencySummary) {
	count := end.Count - start.Count
	if count == 0 {
		return summary
	}
	summary.Mean = (end.Sum - start.Sum) / time.Duration(count)
	for i, bucket := range end.Buckets {
		summary.P99 = bucket.UpperBound
		if 100*(bucket.CumulativeCount-start.Buckets[i].CumulativeCount) >= 99*count {
			break
		}
	}
	return summary
}
