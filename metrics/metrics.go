// Package metrics exports a host's statistics to Prometheus.
//
//	prometheus.MustRegister(metrics.NewCollector(host, metrics.Options{}))
//
// A scrape reads state that the host has already published, and never involves the event loop. The metrics are listed
// in docs/observability.md, and alerts.yml holds example alerts.
package metrics

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

// Options configures NewCollector.
type Options struct {
	// PerGroup adds nine series for each group, with the label "group". They show which group is busy or leaderless. It
	// is off because the number of series then grows with the number of groups; turn it on for up to a few hundred.
	PerGroup bool
	// Labels are added to every series. Use them to tell apart several hosts of one process.
	Labels prometheus.Labels
}

// hostSample is the input of one scrape.
type hostSample struct {
	termraft.Stats
	catalog                                           diagnosis.CatalogState
	isRepairPaused                                    bool
	leaderless, degraded, atRisk, recovering, failing int
	maxApplyLag, maxReplicationLag                    uint64
}

func (s *hostSample) addReplica(replica *diagnosis.Replica) {
	if replica.Removed {
		return
	}
	s.leaderless += convertBool(replica.IsLeaderless())
	s.degraded += convertBool(replica.IsDegraded())
	s.atRisk += convertBool(replica.IsAtRisk())
	s.recovering += convertBool(replica.Recovering)
	s.failing += convertBool(replica.Err != nil)
	s.maxApplyLag = max(s.maxApplyLag, replica.ApplyLag)
	s.maxReplicationLag = max(s.maxReplicationLag, replica.GetReplicationLag())
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}

type collector struct {
	host    *termraft.Host
	options Options
	// descriptions is keyed by the name without its prefix, and is not modified after NewCollector.
	descriptions map[string]*prometheus.Desc
}

// NewCollector returns the collector of host. By default its series do not depend on the number of groups or peers.
func NewCollector(host *termraft.Host, options Options) prometheus.Collector {
	c := &collector{host: host, options: options, descriptions: map[string]*prometheus.Desc{}}
	describe := func(name, help string, labels ...string) {
		c.descriptions[name] = prometheus.NewDesc("termraft_"+name, help, labels, options.Labels)
	}
	var sample hostSample
	for _, value := range append(listHostValues(&sample), listCertificateValues(&sample.Certificate)...) {
		describe(value.name, value.help)
	}
	describe(proposalsName, "Proposals made on this host that have finished, by outcome.", "outcome")
	describe(commitDurationName, "Time from a proposal on this host to its commit.")
	describe(syncDurationName, "Time to write and sync one batch of the log.")
	describe(applyDurationName, "Time that a state machine takes for the entries that it is given at once.")
	if options.PerGroup {
		for _, value := range listGroupValues(&diagnosis.Replica{}, termraft.GroupStats{}) {
			describe(value.name, value.help, "group")
		}
	}
	return c
}

// Describe implements prometheus.Collector.
func (c *collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range c.descriptions {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	emitValues := func(values []value, labels ...string) {
		for _, v := range values {
			metrics <- prometheus.MustNewConstMetric(c.descriptions[v.name], v.kind, v.number, labels...)
		}
	}
	sample, electionTimeout := hostSample{Stats: c.host.Stats()}, c.host.Info().ElectionTimeout
	catalog := c.host.GetCatalogStatus()
	sample.catalog = diagnosis.GetCatalogState(catalog)
	sample.isRepairPaused = catalog.RepairPaused
	for _, group := range c.host.Groups() {
		replica := diagnosis.Inspect(group, c.host.ID(), electionTimeout)
		sample.addReplica(&replica)
		if c.options.PerGroup && !replica.Removed {
			emitValues(listGroupValues(&replica, group.Stats()), strconv.FormatUint(uint64(group.ID()), 10))
		}
	}
	emitValues(listHostValues(&sample))
	if !sample.Certificate.ExpiresAt.IsZero() || sample.Certificate.Err != nil {
		emitValues(listCertificateValues(&sample.Certificate))
	}
	for outcome, count := range map[string]uint64{
		"committed": sample.Committed, "not_leader": sample.NotLeader, "unknown": sample.Unknown,
	} {
		emitValues([]value{newCounter(proposalsName, count, "")}, outcome)
	}
	metrics <- convertHistogram(c.descriptions[commitDurationName], &sample.CommitLatency)
	metrics <- convertHistogram(c.descriptions[syncDurationName], &sample.SyncLatency)
	metrics <- convertHistogram(c.descriptions[applyDurationName], &sample.ApplyLatency)
}

func convertHistogram(description *prometheus.Desc, histogram *termraft.Histogram) prometheus.Metric {
	buckets := make(map[float64]uint64, len(histogram.Buckets))
	for _, bucket := range histogram.Buckets {
		buckets[bucket.UpperBound.Seconds()] = bucket.CumulativeCount
	}
	return prometheus.MustNewConstHistogram(description, histogram.Count, histogram.Sum.Seconds(), buckets)
}
