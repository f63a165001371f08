# The planner panicked on a new variable that the step did not read

**How it showed.** A step with a large product named a new variable in `g.after` or among its updates. `compile` raised "the planner failed on it,
which is a bug".

**Cause.** The read was simplified away, but the variable was still offered to the search, to go wherever its operations went. It had none, so it was
never given a task.

**Fix.** `drifters` offers only the families of variables that some operation uses. The others keep the homes that they were first given.

**Test.** `test_a_new_variable_that_the_step_does_not_read_is_placed` in `tests/cluster/test_task_memory.py`.
The program that first showed the bug also gives the variable as a step's only update. `compile` now refuses `updates=` that update nothing, so the
test puts a check beside it.
