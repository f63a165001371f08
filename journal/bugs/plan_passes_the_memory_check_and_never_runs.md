# A plan passed the memory check and never ran

**How it showed.** A transpose of 20 MiB was put on a task of 32 MiB and raised `StepFailed` every time, though a task of 512 MiB was idle. A hand
placement of an unrolled model failed in the same way.

**Cause.** The check lets any output take the place of its input, and assumes an order of work that a task need not follow. The leader never planned a
step again for having run out of memory.

**Fix.** No count can be a bound, so the check stays an estimate. When a step runs short with no other step and no pin beside it, it is planned again
with a third less of that task (`plans/shortfalls`). From the third time, that goes for all tasks of the same size. If the planner finds no placement,
or after eight times, the call gets `PlacementError`, and the next starts afresh. A step whose sizes vary, or that has a loop, a branch or a dataset,
gets `StepFailed` instead, and is planned again only if its plan is tight. Otherwise [its batch moves to a larger task](step_of_varying_size_stays_on_a_task_that_is_too_small.md).

**Test.** `test_a_step_that_needs_more_than_was_counted_moves_to_a_larger_task_or_is_refused` in `tests/cluster/test_task_memory.py`, and the
coordinator's `a_step_that_fits_nowhere_is_refused_and_may_still_run_later`.

**Cost.** Each call of a step that fits nowhere takes up to nine searches and ten attempts. Its `PlacementError` takes the session's later steps with
it, as any does.
