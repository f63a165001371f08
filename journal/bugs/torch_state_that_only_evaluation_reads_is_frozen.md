# Plain state that training changes and only evaluation reads was frozen

**How it showed.** A normalization that was written by hand kept its running mean in a plain attribute. It trained without a word, and then evaluated with
the first mean. So did a module whose cache for evaluation was full when it was loaded, although training would have emptied it.

**Cause.** A later call was compared with the first only in the same mode, in which that state changes no result.

**Fix.** If a training call changes plain state, an evaluating call is traced with and without such a call before it, and the module is refused if they
differ. That does not wait for an evaluation here, since the weights would be just as wrong back in PyTorch. A module in evaluation mode still loads.

**Test.** `test_state_that_training_changes_and_only_evaluation_reads_is_refused`, in `tests/with_torch/test_plain_state.py`.

**Cost.** A module that keeps a record or a counter is traced three or four times more in training mode.
