# One oversized batch made a step unplaceable

**How it showed.** A batch of 200,000 ids failed, as it should. After a machine was lost, every batch of ten ids got `PlacementError`, and a drain
never ended. A scatter from 400 replicas was refused before it had seen any batch.

**Cause.** The memory check took a size as certain if its node's outputs had fixed shapes. An update has no outputs, so the ids and rows dealt to its
shards counted at their guessed sizes. The largest batch ever submitted was the guess, even if it had failed.

**Fix.** `certain_sizes` in the planner's `memory` follows certainty from tensor to tensor, and only certain sizes count. The shapes of a batch that
fails are forgotten.

**Test.** `test_no_step_is_refused_on_a_guess_at_its_batch` and `test_a_batch_that_failed_does_not_shape_later_plans` in
`tests/cluster/test_task_memory.py`.
