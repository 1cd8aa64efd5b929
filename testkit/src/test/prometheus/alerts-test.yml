rule_files: [../../../../docs/prometheus-alerts.yml]
tests:
  - name: A disconnected replica reports the previous final run; the leader is lost after 10 minutes
    interval: 1m
    input_series:
      - {series: 'treeplan_ledger_leader{instance="stale"}', values: 0x30}
      - {series: 'treeplan_current_run_final{instance="stale",run="2027-01-12-1"}', values: 1x30}
      - {series: 'treeplan_current_run_round{instance="stale",run="2027-01-12-1"}', values: 40x30}
      - {series: 'treeplan_run_cutoff_timestamp_seconds{instance="stale"}', values: -86340x30}
      - {series: 'treeplan_current_run_cutoff_timestamp_seconds{instance="stale",run="2027-01-12-1"}', values: -86340x30}
      - {series: 'treeplan_run_cutoff_timestamp_seconds{instance="empty"}', values: NaN+0x30}
      - {series: 'treeplan_ledger_leader{instance="current"}', values: 1x10 0x19}
      - {series: 'treeplan_current_run_final{instance="current",run="2027-01-12-1"}', values: 0x20 1x9}
      - {series: 'treeplan_current_run_round{instance="current",run="2027-01-12-1"}', values: 0x30}
      - {series: 'treeplan_run_cutoff_timestamp_seconds{instance="current"}', values: 60x30}
      - {series: 'treeplan_current_run_cutoff_timestamp_seconds{instance="current",run="2027-01-12-1"}', values: 60x30}
      - {series: 'treeplan_current_run_agents{instance="current",run="2027-01-12-1"}', values: 100x30}
      - {series: 'treeplan_current_run_joined_agents{instance="current",run="2027-01-12-1"}', values: 50x30}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - &cutoff {labels: '{alertname="TreeplanCutoffMissed"}', value: 1}
          - &joined {labels: '{alertname="TreeplanFewHomesJoined"}', value: 1}
          - &converging {labels: '{alertname="TreeplanNotConverging"}', value: 1}
      - expr: *firing
        eval_time: 18m
        exp_samples:
          - *cutoff
          - *joined
          - *converging
          - &leader {labels: '{alertname="TreeplanNoLeader"}', value: 1}
      - {expr: *firing, eval_time: 22m, exp_samples: [*leader]}
  - name: A run waits at round 0 until its gate closes after 15 minutes, and then stalls
    interval: 1m
    input_series:
      - {series: 'treeplan_ledger_leader{instance="current"}', values: 1x30}
      - {series: 'treeplan_current_run_final{instance="current",run="2027-01-12-1"}', values: 0x30}
      - {series: 'treeplan_current_run_round{instance="current",run="2027-01-12-1"}', values: 0x30}
      - {series: 'treeplan_current_run_gate_closure_timestamp_seconds{instance="current",run="2027-01-12-1"}', values: 900x30}
      - {series: 'treeplan_current_run_cutoff_timestamp_seconds{instance="current",run="2027-01-12-1"}', values: 1800x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 19m, exp_samples: []}
      - {expr: *firing, eval_time: 21m, exp_samples: [*converging]}
  - name: A disconnected replica has missed the final round
    interval: 1m
    input_series:
      - {series: 'treeplan_current_run_final{instance="stale",run="2027-01-12-1"}', values: 0x10}
      - {series: 'treeplan_current_run_round{instance="stale",run="2027-01-12-1"}', values: 0x10}
      - {series: 'treeplan_run_cutoff_timestamp_seconds{instance="stale"}', values: 60x10}
      - {series: 'treeplan_current_run_cutoff_timestamp_seconds{instance="stale",run="2027-01-12-1"}', values: 60x10}
      - {series: 'treeplan_ledger_leader{instance="current"}', values: 1x10}
      - {series: 'treeplan_current_run_final{instance="current",run="2027-01-12-1"}', values: 1x10}
      - {series: 'treeplan_run_cutoff_timestamp_seconds{instance="current"}', values: 60x10}
      - {series: 'treeplan_current_run_cutoff_timestamp_seconds{instance="current",run="2027-01-12-1"}', values: 60x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 8m, exp_samples: []}
  - name: The scheduled run does not open, and a replica is down
    interval: 1m
    input_series:
      - {series: 'up{job="treeplan-ledger",instance="down"}', values: 0x10}
      - {series: 'treeplan_ledger_leader{instance="current"}', values: 1x10}
      - {series: 'treeplan_schedule_overdue{instance="current"}', values: 1x10}
      - {series: 'treeplan_day_ahead_cutoff_timestamp_seconds{instance="current"}', values: -90000x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="TreeplanReplicaDown"}', value: 1}
          - {labels: '{alertname="TreeplanScheduledRunNotOpen"}', value: 1}
          - {labels: '{alertname="TreeplanDayMissed"}', value: 1}
  - name: A final amendment is the newest run, and the next day's run is overdue
    interval: 1m
    input_series:
      - {series: 'treeplan_ledger_leader{instance="current"}', values: 1x10}
      - {series: 'treeplan_current_run_final{instance="current",run="2027-01-12-2"}', values: 1x10}
      - {series: 'treeplan_current_run_final{instance="current",run="2027-01-13-1"}', values: 0x10}
      - {series: 'treeplan_current_run_cutoff_timestamp_seconds{instance="current",run="2027-01-12-2"}', values: 30x10}
      - {series: 'treeplan_current_run_cutoff_timestamp_seconds{instance="current",run="2027-01-13-1"}', values: 60x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 8m, exp_samples: [*cutoff]}
  - name: No home joins, so the run gets round 0 only when it becomes final
    interval: 1m
    input_series:
      - {series: 'treeplan_ledger_leader{instance="current"}', values: 1x30}
      - {series: 'treeplan_current_run_final{instance="current",run="2027-01-12-1"}', values: 0x4 1x25}
      - {series: 'treeplan_current_run_round{instance="current",run="2027-01-12-1"}', values: NaN+0x4 0x25}
      - {series: 'treeplan_current_run_cutoff_timestamp_seconds{instance="current",run="2027-01-12-1"}', values: 300x30}
      - {series: 'treeplan_current_run_agents{instance="current",run="2027-01-12-1"}', values: 100x30}
      - {series: 'treeplan_current_run_joined_agents{instance="current",run="2027-01-12-1"}', values: 0x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [*joined]}
      - {expr: *firing, eval_time: 25m, exp_samples: []}
  - name: One run exceeds a limit, another raises the peak, and a search meets its limit in time
    interval: 1m
    input_series:
      - {series: 'treeplan_ledger_leader{instance="current"}', values: 1x10}
      - {series: 'treeplan_current_run_limit_unmet{instance="current",run="2027-01-12-1"}', values: 1x10}
      - {series: 'treeplan_current_run_limit_unmet{instance="current",run="2027-01-13-1"}', values: 1x2 0x7}
      - {series: 'treeplan_current_run_peak_raised{instance="current",run="2027-01-12-1"}', values: 0x10}
      - {series: 'treeplan_current_run_peak_raised{instance="current",run="2027-01-13-1"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="TreeplanLimitNotMet"}', value: 1}
          - {labels: '{alertname="TreeplanPeakRaised"}', value: 1}
