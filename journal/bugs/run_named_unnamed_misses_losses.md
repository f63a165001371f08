# A run whose name began with "unnamed-" was not told of losses

**How it showed.** A second session of the run `unnamed-experiment`, or of an earlier session's `session.run`, committed on a state that had
been rolled back, and was not told.

**Cause.** The leader knew an unnamed run by its prefix alone, and kept nothing of what it had acknowledged.

**Fix.** `Open` says whether the user gave the name, and such a run is recorded whatever its name. If the name looks made up, an earlier
session has had it and nothing says what that one heard, so the run is told once of every loss. Refusing the prefix was rejected, since an
unnamed session's `OutcomeUnknown` can be settled only under its name.

**Test.** `test_a_run_is_told_of_losses_between_its_sessions_whatever_its_name`, in `tests/client/test_losses.py`.

**Cost.** The protocol's `Open` has one more field.
