# A copy of all of one model's variables to another's was refused

**How it showed.** A step that made a teacher follow its student, by an assignment to each of `model.variables`, was refused if the module had a buffer
that is not persistent, such as BERT's positions. So was `session.write` of the value that such a buffer has. Both used to work.

**Cause.** An update of a buffer that is taken for a constant has no effect, so every such update had come to be refused.

**Fix.** An assignment is checked when its step runs, and fails only if it would change the buffer by more than rounding. A write is compared at once.

**Test.** `test_all_variables_may_be_copied_from_a_twin_unless_that_changes_such_a_constant`, in `tests/with_torch/test_buffers_and_weights.py`.
