# Example rules for a scrape job named treeplan-ledger that lists every replica.
groups:
  - name: treeplan
    rules:
      # A disconnected replica reports an old run. Use the leader, or else those with the latest run.
      - record: treeplan:current_replica
        expr: >-
          treeplan_ledger_leader == 1
          or (treeplan_run_cutoff_timestamp_seconds == scalar(max(treeplan_run_cutoff_timestamp_seconds))
          unless on () treeplan_ledger_leader == 1)
      - alert: TreeplanNoLeader
        expr: absent(treeplan_ledger_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Nothing can commit. Run `treeplan status` and start every stopped replica.
      - alert: TreeplanReplicaDown
        expr: up{job="treeplan-ledger"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} is down. Restart or replace it.
      - alert: TreeplanScheduledRunNotOpen
        expr: max(treeplan_schedule_overdue and treeplan_ledger_leader == 1) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The scheduled run was refused. `treeplan status` names the cause.
      - alert: TreeplanDayMissed
        expr: time() - max(treeplan_day_ahead_cutoff_timestamp_seconds) > 25 * 3600
        labels: {severity: critical}
        annotations:
          summary: A daily cutoff passed without a run. Open one with `treeplan run`.
      - alert: TreeplanCutoffMissed
        expr: >-
          max by (run) (treeplan_current_run_final and on (instance) treeplan:current_replica) == 0
          and max by (run) (treeplan_current_run_cutoff_timestamp_seconds and on (instance) treeplan:current_replica) < time()
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Run {{ $labels.run }} is not final after its cutoff. Restore the ledger's quorum.
      # A run with too few homes to start gets round 0 only at its cutoff.
      - alert: TreeplanFewHomesJoined
        expr: >-
          max by (run) (treeplan_current_run_joined_agents / treeplan_current_run_agents and on (instance) treeplan:current_replica) < 0.9
          and max by (run) (treeplan_current_run_round and on (instance) treeplan:current_replica) >= 0
          and (max by (run) (treeplan_current_run_final and on (instance) treeplan:current_replica) == 0
          or max by (run) (treeplan_current_run_cutoff_timestamp_seconds and on (instance) treeplan:current_replica) > time() - 900)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Run {{ $labels.run }} counts over 10% of the homes at their standard profile. Check their hosts and plans.
      - alert: TreeplanNotConverging
        expr: >-
          (max by (run) (treeplan_current_run_round and on (instance) treeplan:current_replica) == 0
          or max by (run) (treeplan_current_run_certified_gap_ratio and on (instance) treeplan:current_replica) > 0.01)
          and max by (run) (treeplan_current_run_final and on (instance) treeplan:current_replica) == 0
          unless max by (run) (treeplan_current_run_gate_closure_timestamp_seconds and on (instance) treeplan:current_replica) > time()
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Run {{ $labels.run }} is not within 1% of optimal. Look for failed cohorts in `treeplan status`.
      - alert: TreeplanLimitNotMet
        expr: max by (run) (treeplan_current_run_limit_unmet and on (instance) treeplan:current_replica) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Run {{ $labels.run }} exceeds a limit. `treeplan status` names the slots and the next step.
      - alert: TreeplanPeakRaised
        expr: max by (run) (treeplan_current_run_peak_raised and on (instance) treeplan:current_replica) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Run {{ $labels.run }} has a higher peak than the default plans. Amend the day with a limit.
