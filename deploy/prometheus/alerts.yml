# Example alerts. Every master reports the whole cluster, so each rule takes one master's word, with `max`.
groups:
  - name: stepwise-cluster
    rules:
      - alert: StepwiseNoLeader
        expr: max(stepwise_has_leader) == 0 or absent(stepwise_has_leader)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No master has a leader, so no step can commit.
      - alert: StepwiseMasterDown
        expr: up{job="stepwise"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The master at {{ $labels.instance }} does not answer.
      - alert: StepwiseMasterNotVoting
        # Each master reports this of itself.
        expr: stepwise_is_voter == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The master at {{ $labels.instance }} runs, and does not vote.
      - alert: StepwiseMasterStuck
        expr: stepwise_is_stuck == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The master at {{ $labels.instance }} is stuck, and cannot lead. Restart it.
      - alert: StepwiseStoreFailing
        expr: max(stepwise_store_failing) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The checkpoint store is failing.
      - alert: StepwiseWorkspaceUnrecoverable
        expr: max(stepwise_workspaces_unrecoverable) > 0
        labels: {severity: page}
        annotations:
          summary: A workspace in the checkpoint store cannot be recovered. `stepwise status` says why.
      - alert: StepwiseCertificateExpiring
        expr: min(stepwise_certificate_expiry_seconds) < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The nodes' certificate expires within 30 days.
      - alert: StepwiseMachineDown
        expr: max by (machine) (stepwise_machine_up) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.machine }} is down."
      - alert: StepwiseMachineSlow
        # A slow machine is given another chance now and then, so it is not marked all the time.
        expr: max by (machine) (avg_over_time(stepwise_machine_slow[10m])) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.machine }} is slow."

  - name: stepwise-workspaces
    rules:
      - record: workspace:stepwise_steps_per_minute
        expr: 60 * max by (workspace) (rate(stepwise_steps_committed_total[1m]))
      - alert: StepwiseStalled
        # A training loop rests between its tries.
        expr: workspace:stepwise_steps_per_minute == 0 and max by (workspace) (max_over_time(stepwise_steps_pending[45s])) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.workspace }} has steps waiting, and none commits."
      - alert: StepwiseBehindSchedule
        # Put in the rate that your job needs.
        expr: workspace:stepwise_steps_per_minute > 0 < 900
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.workspace }} commits only {{ $value | printf "%.0f" }} steps a minute.'
      - alert: StepwiseSlowSteps
        expr: >
          max by (workspace) (histogram_quantile(0.99, rate(stepwise_step_latency_seconds_bucket[5m]))) > 2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: One step in a hundred of {{ $labels.workspace }} takes over 2 seconds.
      - alert: StepwiseStepsLost
        # Steps that went with the masters' log cannot be counted, so this goes by the rollbacks.
        expr: max by (workspace) (increase(stepwise_rollbacks_total[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.workspace }} rolled back to a checkpoint."
      - alert: StepwiseNotSaving
        # Holds for a workspace that has never been saved, too.
        expr: >
          max by (workspace) (stepwise_steps_unsaved) > 0
          unless min by (workspace) (stepwise_checkpoint_age_seconds) < 60
          and workspace:stepwise_steps_per_minute > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.workspace }} is training, and has saved nothing for 15 minutes."
      - alert: StepwiseCheckpointDamaged
        # The next save replaces the damaged parts, so this lasts only while nothing is saved.
        expr: max by (workspace) (stepwise_checkpoint_damaged) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The newest checkpoint of {{ $labels.workspace }} is damaged. Save it again now.
      - alert: StepwiseMissingCopies
        expr: max by (workspace) (stepwise_missing_copies) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Shards of {{ $labels.workspace }} have no second copy.
