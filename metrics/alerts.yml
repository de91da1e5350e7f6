# Example Prometheus alerts. Adjust the thresholds to your service, and add an alert on the `up` metric of its job.
groups:
  - name: termraft
    rules:
      - alert: TermraftGroupsLeaderless
        expr: termraft_leaderless_groups > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups have no leader on {{ $labels.instance }}"
          description: A majority of the voters must run and reach each other.
      - alert: TermraftGroupsAtRisk
        expr: termraft_at_risk_groups > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups led by {{ $labels.instance }} would not survive one more failure"
          description: Stop no other host. Restart or replace the unreachable ones.
      - alert: TermraftDiskFaulty
        expr: termraft_disk_faulty == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Writes fail or stall on {{ $labels.instance }}"
          description: Free space or repair the disk. The host then rejoins without a restart.
      - alert: TermraftDiskFull
        expr: max_over_time(termraft_disk_full[2m]) == 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses proposals for lack of disk space"
          description: Free space, enlarge the volume, or move or destroy a group. The host resumes by itself.
      - alert: TermraftDiskSpaceLow
        expr: termraft_disk_available_bytes / (termraft_disk_capacity_bytes > 0) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the volume of {{ $labels.instance }} is left for proposals"
          description: Free space, enlarge the volume, or move groups to other hosts.
      - alert: TermraftReplicasFailing
        expr: termraft_failing_groups > 0 unless termraft_disk_faulty == 1 unless termraft_disk_full == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas do not serve or lead on {{ $labels.instance }}"
          description: The status page and the log have the error.
      - alert: TermraftNotInitialized
        expr: termraft_initialized == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has not joined an initialized cluster"
          description: Initialize only a new cluster. Otherwise check the volumes and peers.
      - alert: TermraftCatalogUnusable
        expr: termraft_catalog_no_majority + termraft_catalog_filling > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No group can be created through {{ $labels.instance }}"
          description: Existing groups keep serving. The status page names the hosts that the catalog needs.
      - alert: TermraftRepairPaused
        expr: termraft_repair_paused > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Many hosts are silent at once, so the cluster replaces none of them
          description: Restart the hosts, or run "termraft rebalance --confirm-repair" if they will not return.
      - alert: TermraftGroupsDegraded
        expr: termraft_degraded_groups > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups led by {{ $labels.instance }} have an unreachable voter"
          description: The status page names the host.
      - alert: TermraftUnknownOutcomes
        expr: >-
          rate(termraft_proposals_total{outcome="unknown"}[5m])
          / ignoring (outcome) sum without (outcome) (rate(termraft_proposals_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the proposals on {{ $labels.instance }} end with an unknown outcome"
          description: Check leaderless groups, sync latency and loop saturation.
      - alert: TermraftOverloaded
        expr: rate(termraft_proposals_refused_total[3m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses proposals because of overload"
          description: Check apply lag, sync latency and loop saturation, or reduce the load.
      # The quantile is interpolated within a bucket, so these two thresholds are bounds of buckets.
      - alert: TermraftCommitsSlow
        expr: histogram_quantile(0.99, rate(termraft_commit_duration_seconds_bucket[5m])) > 0.262144
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit latency on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
          description: Compare it with the sync latency of every member.
      - alert: TermraftSyncsSlow
        expr: histogram_quantile(0.99, rate(termraft_sync_duration_seconds_bucket[5m])) > 0.131072
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 sync latency on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
          description: Check what else uses the disk.
      - alert: TermraftLoopSaturated
        expr: rate(termraft_loop_busy_seconds_total[5m]) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The event loop of {{ $labels.instance }} is busy over 90% of the time"
          description: If commit latency is rising too, spread the groups over more hosts.
      - alert: TermraftLeadersUnstable
        expr: increase(termraft_leader_changes_total[10m]) / (termraft_groups > 0) > 3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has won over three elections for each group in 10 minutes"
          description: Check the network, process pauses and failing jobs.
      - alert: TermraftReplicasLagging
        expr: termraft_max_replication_lag_entries > 10000 or termraft_max_apply_lag_entries > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A replica known to {{ $labels.instance }} is {{ $value }} entries behind"
          description: The status page names the host and the groups.
      - alert: TermraftReplicasRecovering
        expr: termraft_recovering_groups > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have lost data and do not vote yet"
          description: Stop no other host until they have caught up.
      - alert: TermraftJobsStuck
        expr: termraft_stuck_jobs > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} leader jobs on {{ $labels.instance }} ignore their cancellation"
          description: The log has their stacks.
      - alert: TermraftJobsFailing
        expr: increase(termraft_job_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Leader jobs keep failing on {{ $labels.instance }}"
          description: The status page and the log have the error.
      - alert: TermraftLeftDrained
        expr: termraft_draining == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been drained for an hour"
          description: A drained host blocks the safe-to-stop check of others. Undrain it.
      - alert: TermraftCertificateUnusable
        expr: termraft_certificate_unusable == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Peers refuse the certificate of {{ $labels.instance }} on every new connection"
          description: Replace the certificate now, and restart no host before that. The log has the cause.
      - alert: TermraftCertificateExpiryImminent
        expr: >-
          termraft_certificate_expiry_timestamp_seconds - time() < 7 * 86400
          or termraft_certificate_authority_expiry_timestamp_seconds - time() < 7 * 86400
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The certificate chain of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          description: Renew the certificate, or replace the authority. After the expiry no peer can reconnect.
      - alert: TermraftCertificateExpiring
        expr: termraft_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          description: Renew it, and the clients' certificates. The host needs no restart.
      - alert: TermraftCertificateAuthorityExpiring
        expr: termraft_certificate_authority_expiry_timestamp_seconds - time() < 90 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate authority of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          description: Replace the authority on every host and client.
