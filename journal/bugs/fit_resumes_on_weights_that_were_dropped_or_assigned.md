# `fit` carried on from weights that the program had dropped or assigned

**How it showed.** A program began by dropping its weights, or by a step that assigned them. It crashed and was run again, and `fit` ended
with 24 of 30 batches in the model. `fit` also refused a write that a restore had undone.

**Cause.** [The check](fit_resumes_on_weights_that_were_written_again.md) knew only of `session.write`, and did not ask if the write
still stood.

**Fix.** It now covers drops, and steps that assign to a variable without reading it. The second counts only for a trainable variable that
the loop reads, so a program may still reset a metric before each loop. Changes that were undone do not count.

**Test.** `test_it_does_not_carry_on_from_weights_that_were_set_back_in_another_way` and
`test_it_carries_on_after_a_change_that_leaves_its_training_in_place`, in `tests/client/fit_recovery/test_fit_reruns.py`.
