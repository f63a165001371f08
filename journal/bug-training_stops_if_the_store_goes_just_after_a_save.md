# Training stops if the store goes just after a save

**How it showed.** In [the second check](promise-check-2.md), three writers were training a workspace. A save fell into a lull between their steps, and the store went away 20 ms later. The workspace committed
nothing for all 40 s of the outage. Each step got `Unavailable` within the bound, and nothing was lost.

**Cause.** A workspace that is wholly saved is recorded as idle, and its next step must first tell the store that it no longer is. Otherwise old disks could later hide that step. `docs/promises.md` said so in 0.2 too.
But a workspace counts as idle at once, however busy it has just been.

**Still open.** No fix has been tried. A workspace could count as idle only after some seconds without a step, at the cost of a needless report of loss if the log goes in that time.

**Test.** `test_training_goes_on_though_the_store_goes_just_after_a_save`, in `tests/cluster/test_calls_without_a_store.py`, is expected to fail. `test_the_first_step_after_a_save_needs_the_store`, in
`test_stores.py`, holds the error to its bound.
