# A restore in `sw.serial()` left other variables than on a cluster

**How it showed.** Random programs of compiles, steps, drops, saves and restores were run on both kinds of session. After a restore, the serial one had lost each variable that the checkpoint lacked.
The next step to name it made it from its own declaration, so an evaluation that declared no `init` read 0 where the cluster read the first value. Its `undone_drops` also lacked the
[names that a restore frees](replay_uses_the_successor_of_an_unsaved_variable.md).

**Cause.** A serial restore put the checkpoint's copy of the workspace in place, and nothing else.

**Fix.** It follows the documented rules. Such a variable is kept at its first value, unless an undone step had used an earlier one of its name. One that comes back no longer takes its successor's number of shards.

**Test.** `test_a_restore_keeps_a_variable_that_its_checkpoint_lacks_at_its_first_value` and the two after it, in `tests/client/test_losses.py`.
