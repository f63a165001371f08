# Training stops if the store goes just after a save

**Still open.** (other) If the store goes away just after a save that left nothing unsaved, the workspace's steps raise `Unavailable` until it is back. Nothing is lost, so retry them.

**Found by** the second check of the promises, and again by the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** In [the second check](../promise-check-2.md), three writers were training a workspace. A save fell into a lull between their steps, and the store went away 20 ms later. The workspace committed
nothing for all 40 s of the outage. Each step got `Unavailable` within the bound, and nothing was lost.

**Cause.** A workspace that is wholly saved is recorded as idle, and its next step must first tell the store that it no longer is. Otherwise old disks could later hide that step. `docs/promises.md` said so in 0.2 too.
But a workspace counts as idle at once, however busy it has just been.

**It is necessary,** and so is among the known gaps of `docs/promises.md`. We built two fixes, ran each against three scripted cases, and undid both. Each case begins with a step and a save.

| | The store goes, and a step follows | Every node stops at once, and starts again | The store goes and a step is asked for. Then every node stops, and the masters return on their disks from just after the save |
|---|---|---|---|
| As it is | **`Unavailable`** | No loss | The step was not confirmed |
| A workspace is idle only after 5 s with nothing unsaved | It commits | **`StepsLost`, not exact, though nothing was lost** | The loss is reported |
| A step ends the idleness without a manifest if the store has failed | It commits | No loss | **The step goes in silence, and its number is used again** |

The first makes a nightly job that saves and stops begin its next night with a loss. The second breaks the third promise. Both are worse than an error that says "not applied".

No design passes all three. In the second case and the third, the masters' disks and the store are the same, and no agent remembers anything. So recovery must give both the same answer. That covers other variants too:

- Waiting until the saver's session closes, or until the masters are told to stop, reports a needless loss whenever the cluster stops first.
- Having witnesses write to their own disks makes a silent loss depend on those disks, and so on the same machines' coming back.
- Never resting while a loop runs would gain little. A loop's own saves are followed by its steps before they end, and its last save is the one after which a nightly job stops.

[The first design](../when-the-log-is-gone-or-old.md) made the same choice for the same reason. A save that a later step has already followed, as one can after `start_save`, does not make a workspace idle.

**Test.** `test_training_goes_on_if_the_store_goes_just_after_a_save` in `tests/open_bugs/test_open_absent_stores.py` shows it. `test_the_first_step_after_a_save_needs_the_store`, in
`test_stores.py`, holds the error to its bound. In the coordinator's `tests/old_disks.rs`, `a_stop_of_everything_just_after_a_save_is_no_loss` fails with the first fix, and
`a_rest_does_not_end_behind_the_stores_back` forbids the second.
