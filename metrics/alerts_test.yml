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
