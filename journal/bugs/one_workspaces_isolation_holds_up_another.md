# One workspace's isolation held up another

**How it showed.** While one user's step ran isolated after five crashes, another user's workspace could launch nothing for 96 s.

**Cause.** The whole cluster had one place for an isolated step, and a step kept it twice as long after each crash.

**Fix.** Each workspace isolates its own. A step waits for another workspace's only if they share a task, and for 12 s at most.

**Test.** In the coordinator's `tests/stalls/bystanders.rs`, `an_isolated_step_waits_little_for_another_workspaces`.
