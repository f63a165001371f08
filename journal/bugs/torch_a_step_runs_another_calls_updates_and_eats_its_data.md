# A step ran another call's updates, and used up its data

**How it showed.** A step that used the second call of a model with dropout also took a batch from the first call's dataset, so
`fit` never trained on those rows.

**Cause.** The first call that drew random numbers declared the counter, whose read all calls share. That read lay in the call's
span, so every step that drew seemed to use that call.

**Fix.** A call that has declared the counter is translated again, and only the second translation is its span.

**Test.** `test_a_step_gets_nothing_of_a_call_that_it_does_not_use`, in `tests/with_torch/test_buffers_and_weights.py`.
