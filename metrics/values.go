package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

const (
	proposalsName      = "proposals_total"
	commitDurationName = "commit_duration_seconds"
	syncDurationName   = "sync_duration_seconds"
	applyDurationName  = "apply_duration_seconds"
)

// value is the definition and the current number of a counter or a gauge.
type value struct {
	name, help string
	kind       prometheus.ValueType
	number     float64
}

type number interface{ int | int64 | uint64 | float64 }

func newCounter[T number](name string, current T, help string) value {
	return value{name: name, help: help, kind: prometheus.CounterValue, number: float64(current)}
}

func newGauge[T number](name string, current T, help string) value {
	return value{name: name, help: help, kind: prometheus.GaugeValue, number: float64(current)}
}

func listHostValues(s *hostSample) []value {
	return []value{
		newCounter("proposals_refused_total", s.Refused, "Calls that this host did not admit because of overload."),
		newGauge("congested", convertBool(s.Congested), "1 while the host limits admission because it cannot keep up."),
		newGauge("session_value_bytes", s.SessionValueBytes, "Size of the values that sessions keep for duplicates."),
		newCounter("session_values_evicted_total", s.SessionValuesEvicted, "Values that MaxSessionValueBytes has dropped."),
		newGauge("watchers", s.Watchers, "Open watches."),
		newGauge("event_bytes", s.EventBytes, "Size of the events that are kept for watchers."),
		newGauge("watch_state_bytes", s.WatchStateBytes, "Size of the listed states that watchers have not read."),
		newCounter("events_emitted_total", s.EventsEmitted, "Events that Apply has emitted."),
		newCounter("watch_resets_total", s.WatchResets, "States that were listed for watchers."),
		newCounter("watch_overruns_total", s.WatchOverruns, "Watchers whose next event was dropped before they read it."),
		newGauge("pending_bytes", s.PendingBytes, "Size of the calls in progress."),
		newGauge("window_ceiling_bytes", s.WindowCeilingBytes, "Limit on each group's ordinary proposals in flight during a flood, or 0."),
		newGauge("delegated_proposals", s.DelegatedProposals, "Proposals of hosts with a full disk whose commit has not been reported."),
		newGauge("blocked_callers", s.BlockedCallers, "Goroutines that wait for a proposal or a read barrier."),
		newCounter("loop_busy_seconds_total", s.LoopBusyTime.Seconds(), "Time that the event loop has spent working."),
		newCounter("loop_steps_total", s.LoopSteps, "Batches of events that the event loop has handled."),

		newGauge("groups", s.Groups, "Running replicas."),
		newGauge("leaders", s.Leaders, "Replicas that lead their group."),
		newCounter("leader_changes_total", s.LeaderChanges, "Elections that this host has won, including transfers."),
		newGauge("impaired", convertBool(s.Impairment != ""), "1 while the host freezes, keeps restarting or is slow."),
		newGauge("draining", convertBool(s.Draining), "1 while the host is drained."),
		newGauge("leaderless_groups", s.leaderless, "Replicas that know no leader."),
		newGauge("degraded_groups", s.degraded, "Groups led here that have an unreachable voter."),
		newGauge("at_risk_groups", s.atRisk, "Degraded groups in which one more failure would leave no majority."),
		newGauge("recovering_groups", s.recovering, "Replicas that lost data and do not vote until they catch up."),
		newGauge("failing_groups", s.failing, "Replicas that do not serve or lead because of an error."),
		newGauge("max_apply_lag_entries", s.maxApplyLag, "Most committed entries that a replica has yet to apply."),
		newGauge("max_replication_lag_entries", s.maxReplicationLag,
			"Most committed entries that a reachable member of a group led here lacks."),

		newGauge("initialized", convertBool(s.catalog != diagnosis.CatalogNotInitialized),
			"1 once the host has joined an initialized cluster."),
		newGauge("catalog_no_majority", convertBool(s.catalog == diagnosis.CatalogNoMajority),
			"1 while the host knows that no majority of the catalog answers it."),
		newGauge("catalog_filling", convertBool(s.catalog == diagnosis.CatalogFilling),
			"1 while a new catalog waits for hosts to report their groups."),
		newGauge("repair_paused", convertBool(s.isRepairPaused),
			"1 on the catalog's leader while so many hosts are silent that none is replaced."),

		newGauge("stuck_jobs", s.StuckJobs, "Leader jobs that ignore their cancellation."),
		newCounter("job_failures_total", s.JobFailures, "Runs of leader jobs that have failed."),

		newGauge("disk_faulty", convertBool(s.DiskErr != nil), "1 while writes fail or stall."),
		newGauge("disk_full", convertBool(s.DiskFull), "1 while the host refuses proposals for lack of disk space."),
		newGauge("disk_available_bytes", s.DiskAvailableBytes, "Free disk space that proposals may still use."),
		newGauge("disk_capacity_bytes", s.DiskCapacityBytes, "Size of the data directory's volume; 0 if unknown."),
		newGauge("log_disk_bytes", s.DiskBytes, "Size of the write-ahead log's files."),
		newGauge("log_memory_bytes", s.LogMemoryBytes, "Size of the entries held in memory."),
		newGauge("batch_memory_bytes", s.BatchMemoryBytes, "Size of the further entries held in shared batches."),
		newGauge("queried_reads", s.QueriedReads, "Read requests that wait for the answers of other hosts."),
		newCounter("unsealed_syncs_total", s.UnsealedSyncs, "Batches of the log that were written only once."),
		newCounter("overlapping_syncs_total", s.OverlappingSyncs, "Batches of the log that were started before an earlier one had ended."),
		newGauge("deferred_group_tasks", s.DeferredGroupTasks, "Elections, rejoins and handovers of idle groups that wait."),
		newGauge("sleeping_groups", s.SleepingGroups, "Idle groups without heartbeats and timers."),
		newGauge("pending_withdrawals", s.PendingWithdrawals, "Changes of such groups that peers have yet to acknowledge."),
		newCounter("snapshots_saved_total", s.SnapshotsSaved, "Snapshots taken of local state machines."),
		newCounter("snapshots_received_total", s.SnapshotsReceived, "Snapshots received from other hosts."),
		newCounter("snapshots_streamed_total", s.SnapshotsStreamed, "Received snapshots that came from a view of a database."),
		newCounter("background_io_bytes_total", s.BackgroundBytes, "Bytes transferred within the budget for background I/O."),
		newCounter("background_io_wait_seconds_total", s.BackgroundWaitTime.Seconds(), "Time that background I/O has waited."),
		newGauge("background_io_waiters", s.BackgroundWaiters, "Background operations that wait for the budget."),
		newGauge("background_io_piece_bytes", s.BackgroundPieceBytes, "Bytes that background work writes between two syncs."),
		newGauge("disk_reserved_bytes", s.DiskReservedBytes, "Space that transfers and databases have reserved, and not written yet."),
		newCounter("identity_resets_total", s.IdentityResets,
			"Times that the host found its data lost, damaged, rolled back or copied."),

		newGauge("connected_peers", s.ConnectedPeers, "Peers to which this host has a connection."),
		newCounter("peer_suspicions_total", s.Suspicions, "Times that a peer has stopped answering this host."),
		newCounter("network_sent_bytes_total", s.BytesSent, "Bytes sent to peers, without TLS overhead."),
		newCounter("network_received_bytes_total", s.BytesReceived, "Bytes received from peers, without TLS overhead."),
		newCounter("network_retransmitted_frames_total", s.FramesRetransmitted, "Frames repeated on a new connection."),
		newGauge("network_unacknowledged_bytes", s.UnacknowledgedBytes, "Size of the frames kept for retransmission."),
		newGauge("network_lossy_links", s.LossyLinks, "Peers whose direct link loses packets or flaps."),
		newCounter("network_dropped_frames_total", s.FramesDropped, "Frames that could not be sent to a peer."),
		newGauge("logger_pending_records", s.LogRecordsPending, "Records that wait in the log handler."),
		newCounter("logger_dropped_records_total", s.LogRecordsDropped, "Records dropped because the log handler was blocked."),
	}
}

// listCertificateValues returns the values that only a host with TLS exports: a timestamp of 0 would fire alerts.
func listCertificateValues(s *termraft.CertificateStatus) []value {
	return []value{
		newGauge("certificate_expiry_timestamp_seconds", s.ExpiresAt.Unix(),
			"Unix time at which this host's certificate expires."),
		newGauge("certificate_authority_expiry_timestamp_seconds", s.AuthorityExpiresAt.Unix(),
			"Unix time at which the first issuer in the chain of this host's certificate expires."),
		newGauge("certificate_unusable", convertBool(s.Err != nil), "1 while peers must refuse the certificate."),
	}
}

func listGroupValues(r *diagnosis.Replica, load termraft.GroupStats) []value {
	return []value{
		newCounter("group_applied_entries_total", load.AppliedEntries, "Entries that the replica has applied."),
		newCounter("group_applied_bytes_total", load.AppliedBytes, "Size of the entries that the replica has applied."),
		newCounter("group_apply_seconds_total", load.ApplyTime.Seconds(), "Time spent applying the group's entries."),
		newGauge("group_is_leader", convertBool(r.Role == termraft.Leader), "1 if this replica leads."),
		newGauge("group_has_leader", convertBool(r.Leader != 0), "1 if this replica knows a leader."),
		newGauge("group_term", r.Term, "The replica's term."),
		newGauge("group_commit_index", r.CommitIndex, "The replica's commit index."),
		newGauge("group_apply_lag_entries", r.ApplyLag, "Committed entries that the replica has yet to apply."),
		newGauge("group_replication_lag_entries", r.GetReplicationLag(),
			"Most committed entries that a reachable member lacks; 0 on a follower."),
	}
}
