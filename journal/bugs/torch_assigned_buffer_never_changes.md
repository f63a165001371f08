# A buffer that was assigned never changed

**How it showed.** After `self.mean = 0.9 * self.mean + ...`, the variable kept its first value.

**Cause.** The exporter records assignments only to the root module's buffers, and the user's module is never the root.

**Fix.** `Assignments` turns each into a write in place once the forward pass is over. One that changes a shape or a type, or
unties a buffer, is refused. A cache that is not persistent and does not depend on the data is still computed in each step.

**Test.** `test_a_buffer_may_be_assigned`, `test_an_output_may_be_the_old_value_of_an_assigned_buffer` and
`test_an_assignment_that_no_variable_can_follow_is_refused`, in `tests/with_torch/test_buffers_and_weights.py`.
