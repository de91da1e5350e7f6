package admin

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
)

const hostsPerPage = 20

// groupSortKeys and hostSortKeys hold the values of the parameters sort and host_sort. The largest key comes first, and
// equal keys ascend by id.
var (
	groupSortKeys = map[string]func(*clusterGroup) float64{
		"":      func(g *clusterGroup) float64 { return -float64(g.rank) },
		"id":    func(*clusterGroup) float64 { return 0 },
		"term":  func(g *clusterGroup) float64 { return float64(g.Term) },
		"rate":  func(g *clusterGroup) float64 { return g.EntryRate },
		"apply": func(g *clusterGroup) float64 { return g.ApplyUtilization },
		"lag":   func(g *clusterGroup) float64 { return float64(g.Lag) },
	}
	hostSortKeys = map[string]func(*clusterHost) float64{
		"":          func(h *clusterHost) float64 { return -float64(h.rank) },
		"id":        func(*clusterHost) float64 { return 0 },
		"leaders":   func(h *clusterHost) float64 { return float64(h.LeaderCount) },
		"replicas":  func(h *clusterHost) float64 { return float64(h.ReplicaCount) },
		"proposals": func(h *clusterHost) float64 { return h.Load.ProposalRate },
		"failures":  func(h *clusterHost) float64 { return h.Load.FailureRate },
		"elections": func(h *clusterHost) float64 { return h.Load.ElectionRate },
		"commit":    func(h *clusterHost) float64 { return float64(h.Load.CommitLatency.Mean) },
		"sync":      func(h *clusterHost) float64 { return float64(h.Load.SyncLatency.Mean) },
		"apply":     func(h *clusterHost) float64 { return float64(h.Load.ApplyLatency.Mean) },
		"loop":      func(h *clusterHost) float64 { return h.Load.LoopUtilization },
		"frozen":    func(h *clusterHost) float64 { return h.Load.FrozenShare },
		"lag":       func(h *clusterHost) float64 { return float64(h.MaxLag) },
	}
)

// overviewQuery selects and orders the hosts and groups that an Overview lists.
type overviewQuery struct {
	query
	groupSort, hostSort string
	hostOffset          uint64
}

var overviewParameters = append([]string{"sort", "host_sort", "host_offset"}, statusParameters...)

func (p *parameters) getOverviewQuery() overviewQuery {
	return overviewQuery{
		query: p.getQuery(), hostOffset: p.getUint("host_offset", 0),
		groupSort: p.getChoice("sort", maps.Keys(groupSortKeys)),
		hostSort:  p.getChoice("host_sort", maps.Keys(hostSortKeys)),
	}
}

func (h *handler) serveOverview(writer http.ResponseWriter, request *http.Request) error {
	p := parseParameters(request, overviewParameters...)
	q := p.getOverviewQuery()
	if p.err != nil {
		return p.err
	}
	model, err := h.loadModel(request.Context())
	if err == nil {
		writeJSON(writer, http.StatusOK, model.selectOverview(&q))
	}
	return err
}

// selectOverview does not modify m, which concurrent requests share.
func (m *clusterModel) selectOverview(q *overviewQuery) *Overview {
	overview := m.summary
	overview.hostRowCount = len(m.listedHosts)
	overview.Hosts = []OverviewHost{}
	overview.Groups = []OverviewGroup{}
	hosts := sortDescending(slices.Clone(m.listedHosts), hostSortKeys[q.hostSort])
	for _, host := range selectPage(hosts, q.hostOffset, hostsPerPage) {
		overview.Hosts = append(overview.Hosts, host.OverviewHost)
	}
	groups := slices.DeleteFunc(slices.Clone(m.groups), func(g *clusterGroup) bool {
		return !q.matchGroup(g.ID, g.Leader, g.Problems, g.hasMember)
	})
	overview.MatchCount = len(groups)
	for _, g := range selectPage(sortDescending(groups, groupSortKeys[q.groupSort]), q.offset, q.limit) {
		group := g.OverviewGroup
		group.Jobs = convertJobs(g.localJobs)
		overview.Groups = append(overview.Groups, group)
	}
	return &overview
}

func sortDescending[T any](rows []T, getKey func(T) float64) []T {
	slices.SortStableFunc(rows, func(a, b T) int { return cmp.Compare(getKey(b), getKey(a)) })
	return rows
}

func selectPage[T any](rows []T, offset, limit uint64) []T {
	rows = rows[min(offset, uint64(len(rows))):]
	return rows[:min(limit, uint64(len(rows)))]
}
