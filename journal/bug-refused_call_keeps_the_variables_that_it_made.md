# A refused call keeps the variables that it made

**How it showed.** While looking for the siblings of [a compile's untrue `Unavailable`](bug-compile_that_is_told_unavailable_has_made_its_variables.md), we compiled a step, dropped its variable, and ran it on an id
that was out of range. It raised `StepFailed`, which says that the call changed nothing. The variable was there again, at its first value. No update is applied and nothing is lost, but it takes room and its name.

**Cause.** A step makes a missing variable as it is planned, which is before it runs. Reading the code shows four more such cases:

- A `write` that has made its variable, and whose step is then refused for its own fault, or with `StepsLost` or `CheckpointError`.
- A `compile` that a check of the graph's own refuses afterwards, such as that of a PyTorch table's padding row, or that then finds a part damaged.
- A `connect` that was refused at first, and whose last attempt makes the workspace or the run just as the client gives up, or as its leader goes.
- A `connect` that has made its workspace, and whose user is revoked or goes beyond a limit before the session has opened.

**Fix.** Of `write` and `read` alone. Before a `write` makes its variable, it sees that its values convert, and asks for a snapshot, so that a session with a loss to hear of is refused.
Neither case needed a race. Any error that either call meets
after making its variable is now `OutcomeUnknown`, with the reason in its message. Made again, the call finds the variable, and gives the error itself.

**Still open.** For a step, a `compile` and a `connect`. We weighed three fixes against the code, and built none of them.

- `OutcomeUnknown` would hide the reason of a step that certainly was not applied, and take the session's later steps along. The client does not know whether a step or a compile has made anything.
- Dropping the variable again is not safe if another session has listed, read or compiled it, or a save has begun, and a new leader would not know whether one had. The drop would also have to reach the store before the
  refusal, and so a failed step would need the store.
- Checking the step first would find only ids that are fed directly. Any other fault shows only when the step runs, on the variable.

**Test.** In `tests/cluster/test_calls_without_a_store.py`, `test_a_read_or_a_write_with_bad_arguments_makes_no_variable`, `test_a_write_that_hears_of_a_loss_makes_no_variable` and
`test_a_read_or_a_write_is_refused_outright_only_if_it_has_made_no_variable`.
`test_a_step_that_fails_does_not_make_a_dropped_variable_again` is expected to fail. `test_a_bad_write_changes_nothing` had relied on a bad write to make its variable, and now tries each one both before and after that exists.

**Cost.** A write to a missing variable makes one more request, and reads its values twice if they are integers of a wider type. One that makes its variable and then fails for its own fault gives that fault's own error only when it is made once more.
