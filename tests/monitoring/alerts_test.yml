# For `promtool test rules`. Two masters report each figure, and one alert must come of them.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'stepwise_has_leader{instance="a"}', values: 1x200}
      - {series: 'stepwise_has_leader{instance="b"}', values: 0x200}
      - {series: 'stepwise_is_voter{instance="a"}', values: 1x200}
      - {series: 'stepwise_is_voter{instance="b"}', values: 0x200}
      - {series: 'stepwise_is_stuck{instance="a"}', values: 0x200}
      - {series: 'stepwise_is_stuck{instance="b"}', values: 1x200}
      - {series: 'stepwise_machine_up{instance="a",machine="m"}', values: 1x20 0x180}
      - {series: 'stepwise_machine_up{instance="b",machine="m"}', values: 1x20 0x180}
      # A change of leader, when the count starts again, and later a stall.
      - series: 'stepwise_steps_committed_total{instance="a",workspace="night"}'
        values: 0+500x20 100+500x79 39600x100
      - {series: 'stepwise_steps_pending{instance="a",workspace="night"}', values: 16x200}
      - {series: 'stepwise_steps_unsaved{instance="a",workspace="night"}', values: 1+500x200}
    alert_rule_test:
      - {eval_time: 10m, alertname: StepwiseNoLeader}
      - eval_time: 10m
        alertname: StepwiseMasterNotVoting
        exp_alerts:
          - exp_labels: {instance: b, severity: ticket}
            exp_annotations: {summary: "The master at b runs, and does not vote."}
      - eval_time: 10m
        alertname: StepwiseMasterStuck
        exp_alerts:
          - exp_labels: {instance: b, severity: ticket}
            exp_annotations: {summary: "The master at b is stuck, and cannot lead. Restart it."}
      - {eval_time: 4m, alertname: StepwiseMachineDown}
      - eval_time: 7m
        alertname: StepwiseMachineDown
        exp_alerts: [{exp_labels: {machine: m, severity: ticket}, exp_annotations: {summary: m is down.}}]
      - {eval_time: 7m, alertname: StepwiseStalled}
      - {eval_time: 20m, alertname: StepwiseBehindSchedule}
      - eval_time: 20m
        alertname: StepwiseNotSaving
        exp_alerts:
          - exp_labels: {workspace: night, severity: page}
            exp_annotations: {summary: "night is training, and has saved nothing for 15 minutes."}
      - eval_time: 30m
        alertname: StepwiseStalled
        exp_alerts:
          - exp_labels: {workspace: night, severity: page}
            exp_annotations: {summary: "night has steps waiting, and none commits."}
  # The masters' log is lost, and with it steps that nobody can count. One workspace does not come back.
  - interval: 15s
    input_series:
      - {series: 'stepwise_steps_lost_total{instance="a",workspace="night"}', values: 0x20 _x4 0x20}
      - {series: 'stepwise_rollbacks_total{instance="a",workspace="night"}', values: 0x20 _x4 1x20}
      - {series: 'stepwise_workspaces_unrecoverable{instance="a"}', values: 0x20 _x4 1x20}
    alert_rule_test:
      - eval_time: 8m
        alertname: StepwiseStepsLost
        exp_alerts:
          - exp_labels: {workspace: night, severity: ticket}
            exp_annotations: {summary: night rolled back to a checkpoint.}
      - eval_time: 8m
        alertname: StepwiseWorkspaceUnrecoverable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A workspace in the checkpoint store cannot be recovered. `stepwise status` says why."}
