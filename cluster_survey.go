package termraft

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ClusterSurvey is a cluster's description, and what each of its hosts says about itself.
type ClusterSurvey struct {
	Cluster ClusterStatus
	// Placement is the result of [Host.DescribePlacement], or nil while the catalog is unavailable or is being filled.
	Placement *PlacementStatus
	// Hosts ascends by id. Besides those of Cluster, it has the hosts that only an address or a membership names.
	Hosts []SurveyedHost
}

// SurveyedHost is the result of asking one host. Its State is empty if the catalog's record of it is not known here.
type SurveyedHost struct {
	ClusterHost
	// Reachable says that the host has answered. Otherwise it is down, or cut off from the host that asked.
	Reachable bool
	// Refusal is the reason if the connection to a host that has not answered was refused in its handshake.
	Refusal string
	// LastContact is the time of the host's latest message to this one, or zero if there has been none since [Open].
	LastContact time.Time
	// Report is nil if the host is not reachable, or if its report has not arrived in time.
	Report *HostReport
}

// SurveyCluster returns the result of [Host.DescribeCluster], and asks every host for a report. That uses the peer
// connections, and needs no majority of any group. A host has one election timeout to answer, and at least a second.
//
// Each host reads all of its replicas, so call it at most every few seconds. It fails only if ctx is done or the host
// is closed.
func (h *Host) SurveyCluster(ctx context.Context) (ClusterSurvey, error) {
	ctx, cancel := context.WithCancel(ctx)
	s := &surveyRun{host: h, hosts: map[HostID]*SurveyedHost{}}
	defer s.queries.Wait()
	defer cancel()
	addresses := h.Info().Peers
	// Without a majority the description takes its whole timeout, so the known hosts are asked meanwhile.
	s.askNewHosts(ctx, append(slices.Collect(maps.Keys(addresses)), h.ID()))
	cluster, records, err := h.describeCluster(ctx)
	if err != nil {
		return ClusterSurvey{}, err
	}
	s.askDescribedHosts(ctx, &cluster)
	result := ClusterSurvey{Cluster: cluster}
	if cluster.PartialReason == "" {
		result.Placement = h.findPlacement(records)
	}
	s.queries.Wait()
	s.askNewHosts(ctx, s.listUnaskedVoters())
	s.queries.Wait()
	if ctx.Err() != nil {
		return ClusterSurvey{}, wrapError(context.Cause(ctx), "survey cluster %q", h.config.ClusterID)
	}
	s.fillRecords()
	result.Hosts = s.listResults(addresses)
	return result, nil
}

func (h *Host) findPlacement(records []*catalogstate.GroupRecord) *PlacementStatus {
	if h.GetCatalogStatus().Err != nil {
		return nil
	}
	var hosts []catalogstate.HostRecord
	h.agent.Use(func(agent *catalog.Agent) { hosts = agent.Describe().Hosts })
	return new(describePlacement(catalogstate.BuildView(hosts, records), records))
}

// surveyRun is the state of one SurveyCluster call. Its queries set only Reachable and Report, each of its own hosts.
type surveyRun struct {
	host    *Host
	hosts   map[HostID]*SurveyedHost
	queries sync.WaitGroup
}

func (s *surveyRun) askNewHosts(ctx context.Context, ids []HostID) {
	added := map[wire.HostID]*SurveyedHost{}
	for _, id := range ids {
		if s.hosts[id] == nil {
			s.hosts[id] = &SurveyedHost{ClusterHost: ClusterHost{ID: id}}
			added[wire.HostID(id)] = s.hosts[id]
		}
	}
	s.queries.Go(func() {
		ids := slices.DeleteFunc(slices.Collect(maps.Keys(added)), s.host.registry.IsDecommissioned)
		for id, answer := range s.host.surveys.AskHosts(ctx, ids) {
			added[id].Reachable = answer.IsAcknowledged
			if report := new(HostReport); gob.NewDecoder(bytes.NewReader(answer.Report)).Decode(report) == nil {
				added[id].Report = report
			}
		}
	})
}

func (s *surveyRun) askDescribedHosts(ctx context.Context, cluster *ClusterStatus) {
	ids := slices.Clone(cluster.Catalog.Voters)
	for _, record := range cluster.Hosts {
		ids = append(ids, record.ID)
	}
	s.askNewHosts(ctx, ids)
	for _, record := range cluster.Hosts {
		s.hosts[record.ID].ClusterHost = record
	}
}

// listUnaskedVoters finds the hosts that a partial description lacks.
func (s *surveyRun) listUnaskedVoters() (ids []HostID) {
	addVoters := func(voters []HostID) {
		for _, voter := range voters {
			if s.hosts[voter] == nil {
				ids = append(ids, voter)
			}
		}
	}
	for _, host := range s.hosts {
		if host.Report == nil {
			continue
		}
		for i := range host.Report.Replicas {
			addVoters(host.Report.Replicas[i].Voters)
		}
		for _, location := range host.Report.CatalogCopy.Groups {
			addVoters(location.Voters)
		}
	}
	return ids
}

// fillRecords describes the hosts whose record only a copy of the catalog has. The address stays the one in use here.
func (s *surveyRun) fillRecords() {
	for _, source := range s.hosts {
		if source.Report == nil {
			continue
		}
		for _, record := range source.Report.CatalogCopy.Hosts {
			if host := s.hosts[record.ID]; host != nil && host.MaxProtocolVersion == 0 {
				record.Address = host.Address
				record.State = cmp.Or(host.State, record.State)
				host.ClusterHost = record
			}
		}
	}
}

func (s *surveyRun) listResults(addresses map[HostID]string) (hosts []SurveyedHost) {
	contactTimes := s.host.core.ListContactTimes()
	for _, id := range slices.Sorted(maps.Keys(s.hosts)) {
		host := s.hosts[id]
		host.Address = cmp.Or(addresses[id], host.Address)
		if contactAt, exists := contactTimes[wire.HostID(id)]; exists {
			host.LastContact = s.host.engine.ConvertTime(contactAt)
		}
		if host.Report != nil {
			host.Zone = host.Report.Zone
			host.Metadata = host.Report.Metadata
		}
		if !host.Reachable {
			s.host.agent.Use(func(agent *catalog.Agent) { host.Refusal = agent.GetRefusal(wire.HostID(id)) })
		}
		hosts = append(hosts, *host)
	}
	return hosts
}
