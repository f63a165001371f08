# `fit` carried on from weights that the program had set back

**How it showed.** A program wrote its first weights with `session.write`, trained, and crashed. Run again, it wrote them again, and `fit`
carried on in the middle. The batches before the crash were missing from the model, with no error.

**Cause.** A write has a made-up key, and the loop did not look at what its session had done before it.

**Fix.** A loop that resumes another session's work raises `InvalidRequest` if its session has since written a variable that it trains. It
does so once, so that a write which is meant can go ahead. Giving writes repeatable keys was rejected, since a run that resets a counter
every night would then skip that in silence.

**Test.** `test_it_does_not_carry_on_from_weights_that_the_program_has_written_again`, in `tests/client/fit_recovery/test_fit_reruns.py`.
