# A refused call keeps the variables that it made

**How it showed.** While looking for the siblings of [a compile's untrue `Unavailable`](bug-compile_that_is_told_unavailable_has_made_its_variables.md), we compiled a step, dropped its variable, and ran it on an id
that was out of range. It raised `StepFailed`, which says that the call changed nothing. The variable was there again, at its first value. No update is applied and nothing is lost, but it takes room and its name.

**Cause.** A step makes a missing variable as it is planned, which is before it runs. Reading the code shows four more such cases:

- A `write` that has made its variable, and whose step is then refused for its own fault, or with `StepsLost` or `CheckpointError`.
- A `compile` that a check of the graph's own refuses afterwards, such as that of a PyTorch table's padding row, or that then finds a part damaged.
- A `connect` that was refused at first, and whose last attempt makes the workspace or the run just as the client gives up, or as its leader goes.
- A `connect` that has made its workspace, and whose user is revoked or goes beyond a limit before the session has opened.

**Still open.** We weighed two fixes, and made neither. `OutcomeUnknown` would hide the reason of a step that certainly was not applied, and `sw.fit` would retry a bad batch. Dropping the variable again is not safe,
since another session may have begun to use it.

**Test.** `test_a_step_that_fails_does_not_make_a_dropped_variable_again`, in `tests/cluster/test_calls_without_a_store.py`, is expected to fail.
