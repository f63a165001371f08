# Replicas in a loop run even if the loop never takes their branch

**How it showed.** A replicated lookup was in a `sw.cond` whose condition depended on a scan's carry, and never held. Its rows still decayed, and an
id out of range would have failed the step.

**Cause.** A loop runs whole on one task, so the replicas run before it, when nobody knows yet which branches it will take.

**Still open.** A condition from outside the loop now guards them. One on the carry may depend on the replicas' own results, so it cannot in general
be known first. Refusing such programs would refuse those that are right today, whose ids are in range and whose optimizer has no decay or momentum.

**Test.** `test_replicas_in_a_loop_run_only_if_a_condition_on_its_carry_holds`, in `tests/client/test_untaken_branches.py`.
