# `fit` trusts masters' disks that were put back to just after an evaluation

**How it showed.** A program evaluated, the masters' disks were copied, and it wrote a variable. The cluster was stopped at once, with neither step saved, and started on the copies. The next night's `fit` warned
that the evaluation's steps were lost, and trained without the write.

**Cause.** A loop [accepts a stop that lost only evaluations](fit_raises_after_a_stop_that_lost_only_an_evaluation.md), and has only the disks' word for that. A later manifest shows that they are old,
and `fit` then raises. But while steps commit there was one only every ten seconds, so a copy from the last ten seconds before the stop could pass.

**Fix.** While only evaluations have run since the save, the first other write is not answered until a manifest has followed it (`durability/evaluations`). Nor is an evaluation or a restart that writes a variable
which those before it did not. Any disks that lack such a step are then behind the store. The wait ends if the manifest fails, or after five seconds, so training goes on without the store.
The warning says that later steps may be lost too, and the loss, in the report, is not `exact`.

**What that left.** If that manifest never arrives before the stop, `fit` still only warns. The store must be away, or take over five seconds, or the leader must change just then. No fix can close the first case
and keep the rest. Take two nights that save and evaluate, and then lose the store:

| | What follows | `fit` must |
|---|---|---|
| 1 | Every node is stopped | Go on, or a job that evaluates last fails every night |
| 2 | A write commits, as training must without the store. Every node is stopped, and the disks are put back | Raise |

The disks and the store are the same after both, and no agent remembers anything. Nor could the first night tell them apart by leaving a mark while the store still works:

- A mark that an orderly stop writes is missing after any other stop. Nodes are stopped by being killed, and a master cannot tell its own end from the cluster's. So ordinary nights would raise.
- A mark that the evaluation or its session's end writes must be taken back before the next write. That write would need the store, as [the one after a save does](training_stops_if_the_store_goes_just_after_a_save.md).

**Fix.** The wait no longer ends without the manifest, and the ledger keeps what is owed for the next leader (`ledger::evaluations`). So the write in case 2 is never confirmed, at the price that it needs the store.

**Test.** The last two tests of `tests/client/test_fit_after_evaluations.py`, and the coordinator's `tests/evaluations.rs`.

**Cost.** After a save that evaluations follow directly, one more manifest for the next write, and one for each further dataset's or metric's variable that they write. The workspace's answers wait for each. Evaluations beside unsaved training cost nothing.
