# Replicas in a loop run even if the loop never takes their branch

**How it showed.** A replicated lookup was in a `sw.cond` whose condition depended on a scan's carry, and never held. Its rows still decayed, and an
id out of range would have failed the step.

**Cause.** A loop runs whole on one task, so the replicas run before it, when nobody knows yet which branches it will take.

**Fix.** The carry cannot depend on a branch's replicas until that branch is first taken. So the loop is first rehearsed with the replicas given nothing, and
stops when it comes to such a branch. That branch's replicas then get their operands, and the next rehearsal gets further. After one for each such branch the loop
runs, with just the replicas that it needs. `_graph/rehearsals.py` builds this.

**Test.** `test_replicas_in_a_loop_run_only_if_a_condition_on_its_carry_holds` and the four after it, in `tests/client/test_untaken_branches.py`.

**Cost.** A loop with N such branches runs up to N + 1 times, and the graph has N + 1 copies of their replicas. Other loops are unchanged. The protocol has one more operation.
Such a step is different work from release 0.2's, so a run of it that 0.2 began cannot be resumed under the same keys.
