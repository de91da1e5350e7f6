# Run with: promtool test rules metrics/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: the rules that join series fire for the faulty host only
    interval: 1m
    input_series:
      - {series: 'termraft_proposals_total{instance="a",outcome="committed"}', values: 0+900x30}
      - {series: 'termraft_proposals_total{instance="a",outcome="unknown"}', values: 0+100x30}
      - {series: 'termraft_proposals_total{instance="b",outcome="committed"}', values: 0+900x30}
      - {series: 'termraft_proposals_total{instance="b",outcome="unknown"}', values: 0+1x30}
      - {series: 'termraft_leader_changes_total{instance="a"}', values: 0+100x30}
      - {series: 'termraft_leader_changes_total{instance="b"}', values: 0+1x30}
      - {series: 'termraft_groups{instance="a"}', values: 100x30}
      - {series: 'termraft_groups{instance="b"}', values: 100x30}
      - {series: 'termraft_failing_groups{instance="a"}', values: 2x30}
      - {series: 'termraft_failing_groups{instance="b"}', values: 100x30}
      - {series: 'termraft_disk_faulty{instance="a"}', values: 0x30}
      - {series: 'termraft_disk_faulty{instance="b"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TermraftUnknownOutcomes",instance="a"}', value: 1}
          - {labels: '{alertname="TermraftLeadersUnstable",instance="a"}', value: 1}
          - {labels: '{alertname="TermraftReplicasFailing",instance="a"}', value: 1}
          - {labels: '{alertname="TermraftDiskFaulty",instance="b"}', value: 1}
  - name: space alerts fire for a low or full volume, and not for a brief refusal or an unknown capacity
    interval: 30s
    input_series:
      - {series: 'termraft_disk_available_bytes{instance="low"}', values: 100x40}
      - {series: 'termraft_disk_capacity_bytes{instance="low"}', values: 1000x40}
      - {series: 'termraft_disk_available_bytes{instance="normal"}', values: 200x40}
      - {series: 'termraft_disk_capacity_bytes{instance="normal"}', values: 1000x40}
      - {series: 'termraft_disk_available_bytes{instance="unknown"}', values: 0x40}
      - {series: 'termraft_disk_capacity_bytes{instance="unknown"}', values: 0x40}
      - {series: 'termraft_disk_full{instance="full"}', values: 1x40}
      - {series: 'termraft_disk_full{instance="brief"}', values: 0x28 1 1 0x9}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TermraftDiskSpaceLow",instance="low"}', value: 1}
          - {labels: '{alertname="TermraftDiskFull",instance="full"}', value: 1}
  - name: certificate alerts fire by the remaining time, which counts from Unix time 0
    interval: 1m
    input_series:
      # The certificate has 31 days left, and the authority 91.
      - {series: 'termraft_certificate_expiry_timestamp_seconds{instance="valid"}', values: 2678400+0x30}
      - {series: 'termraft_certificate_authority_expiry_timestamp_seconds{instance="valid"}', values: 7862400+0x30}
      - {series: 'termraft_certificate_unusable{instance="valid"}', values: 0+0x30}
      # The certificate has 29 days left, and the authority 91.
      - {series: 'termraft_certificate_expiry_timestamp_seconds{instance="leaf"}', values: 2505600+0x30}
      - {series: 'termraft_certificate_authority_expiry_timestamp_seconds{instance="leaf"}', values: 7862400+0x30}
      - {series: 'termraft_certificate_unusable{instance="leaf"}', values: 0+0x30}
      # The certificate has 31 days left, and the authority 89.
      - {series: 'termraft_certificate_expiry_timestamp_seconds{instance="ca"}', values: 2678400+0x30}
      - {series: 'termraft_certificate_authority_expiry_timestamp_seconds{instance="ca"}', values: 7689600+0x30}
      - {series: 'termraft_certificate_unusable{instance="ca"}', values: 0+0x30}
      # The certificate has 31 days left, and the authority 6.
      - {series: 'termraft_certificate_expiry_timestamp_seconds{instance="issuer"}', values: 2678400+0x30}
      - {series: 'termraft_certificate_authority_expiry_timestamp_seconds{instance="issuer"}', values: 518400+0x30}
      - {series: 'termraft_certificate_unusable{instance="issuer"}', values: 0+0x30}
      # The certificate has 0 days left, and the authority 91.
      - {series: 'termraft_certificate_expiry_timestamp_seconds{instance="expired"}', values: 0+0x30}
      - {series: 'termraft_certificate_authority_expiry_timestamp_seconds{instance="expired"}', values: 7862400+0x30}
      - {series: 'termraft_certificate_unusable{instance="expired"}', values: 1+0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TermraftCertificateExpiring",instance="leaf"}', value: 1}
          - {labels: '{alertname="TermraftCertificateAuthorityExpiring",instance="ca"}', value: 1}
          - {labels: '{alertname="TermraftCertificateAuthorityExpiring",instance="issuer"}', value: 1}
          - {labels: '{alertname="TermraftCertificateExpiryImminent",instance="issuer"}', value: 1}
          - {labels: '{alertname="TermraftCertificateExpiring",instance="expired"}', value: 1}
          - {labels: '{alertname="TermraftCertificateExpiryImminent",instance="expired"}', value: 1}
          - {labels: '{alertname="TermraftCertificateUnusable",instance="expired"}', value: 1}
  - name: at the default scrape interval, load alerts fire for a lasting refusal and for latencies above their thresholds
    interval: 1m
    input_series:
      - {series: 'termraft_proposals_refused_total{instance="overloaded"}', values: 0+100x30}
      - {series: 'termraft_proposals_refused_total{instance="burst"}', values: 0x20 100x9}
      - {series: 'termraft_commit_duration_seconds_bucket{instance="fast",le="0.131072"}', values: 0+0x30}
      - {series: 'termraft_commit_duration_seconds_bucket{instance="fast",le="0.262144"}', values: 0+1000x30}
      - {series: 'termraft_commit_duration_seconds_bucket{instance="fast",le="0.524288"}', values: 0+1000x30}
      - {series: 'termraft_commit_duration_seconds_bucket{instance="fast",le="+Inf"}', values: 0+1000x30}
      - {series: 'termraft_commit_duration_seconds_bucket{instance="slow",le="0.131072"}', values: 0+0x30}
      - {series: 'termraft_commit_duration_seconds_bucket{instance="slow",le="0.262144"}', values: 0+0x30}
      - {series: 'termraft_commit_duration_seconds_bucket{instance="slow",le="0.524288"}', values: 0+1000x30}
      - {series: 'termraft_commit_duration_seconds_bucket{instance="slow",le="+Inf"}', values: 0+1000x30}
      - {series: 'termraft_sync_duration_seconds_bucket{instance="fast",le="0.065536"}', values: 0+0x30}
      - {series: 'termraft_sync_duration_seconds_bucket{instance="fast",le="0.131072"}', values: 0+1000x30}
      - {series: 'termraft_sync_duration_seconds_bucket{instance="fast",le="0.262144"}', values: 0+1000x30}
      - {series: 'termraft_sync_duration_seconds_bucket{instance="fast",le="+Inf"}', values: 0+1000x30}
      - {series: 'termraft_sync_duration_seconds_bucket{instance="slow",le="0.065536"}', values: 0+0x30}
      - {series: 'termraft_sync_duration_seconds_bucket{instance="slow",le="0.131072"}', values: 0+0x30}
      - {series: 'termraft_sync_duration_seconds_bucket{instance="slow",le="0.262144"}', values: 0+1000x30}
      - {series: 'termraft_sync_duration_seconds_bucket{instance="slow",le="+Inf"}', values: 0+1000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TermraftOverloaded",instance="overloaded"}', value: 1}
          - {labels: '{alertname="TermraftCommitsSlow",instance="slow"}', value: 1}
          - {labels: '{alertname="TermraftSyncsSlow",instance="slow"}', value: 1}
