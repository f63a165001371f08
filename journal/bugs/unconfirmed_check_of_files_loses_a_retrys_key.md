# An unconfirmed check of a step's files lost a retry's key

**How it showed.** A step whose files look like earlier ones reads its dataset's order before it is sent, and makes that variable again if it has been dropped. If that was not confirmed, the step raised
`OutcomeUnknown` with no key. A program that runs it again under `error.key`, as the guides say, would use a new key, though the old one may have committed in another session of the run.

**Cause.** [A compile now raises `OutcomeUnknown`](compile_that_is_told_unavailable_has_made_its_variables.md), and [the step gave its key](retry_whose_variant_fails_says_not_applied.md) only to
`Unavailable` and `Overloaded`. No release had this bug.

**Fix.** It gives its key to that error too.

**Test.** `test_an_unconfirmed_check_of_such_files_leaves_a_retry_its_key`, in `tests/client/fit_recovery/test_fit_lookalikes.py`.
