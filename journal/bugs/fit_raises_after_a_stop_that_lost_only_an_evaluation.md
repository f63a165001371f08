# `fit` raised every night after a stop that had lost only an evaluation

**How it showed.** A nightly job started a cluster, trained, evaluated and stopped it, always under one run's name. From the second night on, `fit` raised `StepsLost`. Release 0.2 warned and trained.

**Cause.** A loop no longer accepts the loss of [steps from before it](fit_trains_on_after_losing_the_weights_written_before_it.md), nor [one that may have undone some](fit_accepts_an_inexact_loss_of_an_earlier_programs_write.md).
The evaluation came after the last save, and nothing in the history showed that it had changed no weight.

**Fix.** The key that is made up for a step says if it updates nothing, or only datasets' positions and `StreamingAUC` counts. A loop accepts an earlier session's loss of such steps and of their dataset's restarts, with a warning, unless it uses
one of those variables itself or a drop was undone with them. It does so too if the whole cluster was stopped, and the masters' disks list those steps and no others.
Those positions and counts are then as they were saved, so [a later loop that uses them raises](later_loop_begins_where_a_lost_evaluation_left_it.md). Evaluations that still stand are saved before a loop, like any step, since a drop that followed one would be undone with it.

That takes the disks' word, which no witness is left to confirm. It is [wrong if they were also put back](fit_trusts_disks_that_were_put_back_to_an_evaluation.md) to a moment between the evaluation and an unsaved write, and the store has taken no manifest since. A loop that is resumed already
accepts as much. The loss of the log itself still raises. To save when a session closes was rejected, since it would push out a kept checkpoint and miss programs that never close.

**Test.** `tests/client/test_fit_after_evaluations.py`.

**Cost.** Made-up keys of evaluations are longer.
