# A retry whose variant could not be compiled was told "not applied"

**How it showed.** A step that fed an intermediate tensor had committed. Another session of the run retried its key during an outage, and
got `Unavailable`.

**Cause.** The error was that of compiling the variant, so the key was never looked up.

**Fix.** In a named run, a step whose key the user gave gets `OutcomeUnknown` if it cannot be sent for the cluster's reasons. Making the
call again settles it.

**Test.** `test_a_retry_whose_variant_cannot_be_compiled_is_not_told_that_it_was_not_applied`, in `tests/client/test_losses.py`.

**Cost.** Such a step's first attempt gets `OutcomeUnknown` too, where `Unavailable` would be true.
