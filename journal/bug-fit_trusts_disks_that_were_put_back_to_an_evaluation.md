# `fit` trusts masters' disks that were put back to just after an evaluation

**How it showed.** A program evaluated, the masters' disks were copied, and it wrote a variable. The cluster was stopped at once, with neither step saved, and started on the copies. The next night's `fit` warned
that the evaluation's steps were lost, and trained without the write.

**Cause.** A loop [accepts a stop that lost only evaluations](bug-fit_raises_after_a_stop_that_lost_only_an_evaluation.md), and has only the disks' word for that. A later manifest shows that they are old,
and `fit` then raises. But while steps commit there is one only every ten seconds, so a copy from the last ten seconds before the stop can pass.

**Fix.** The warning now says that later steps may be lost too, of which the masters have no record. The loss, in the report, is not `exact`.

**Still open.** `fit` does not raise, since nothing that is left tells this from an ordinary stop. To raise after both would fail every night of a job that evaluates last, which is the worse bug.
A fix would have the first step that writes after an evaluation wait for a manifest, or have an orderly stop write one.

**Test.** `test_it_raises_if_the_masters_disks_were_put_back_to_before_an_unsaved_write`, in `tests/client/test_fit_after_evaluations.py`, is expected to fail. It checks the warning.
