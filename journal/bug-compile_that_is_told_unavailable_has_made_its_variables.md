# A compile that is told `Unavailable` has made its variables

**How it showed.** In [the second check](promise-check-2.md), a user compiled a step with a new variable while the store was away. The call raised `Unavailable`, which promises that it changed nothing.
The variable was there afterwards, at its first value. No step was applied and nothing was lost, but it takes room, and its name is taken.

**Cause.** The log has the variable at once, and the reply waits until a witness or the store has it too. If that takes too long, `durability/gate.rs` turns the reply into `Unavailable`,
where other changes get `Unconfirmed`. The client says the same when its own 25 s run out first.

**Still open.** No fix has been tried. A compile that has made variables should raise `OutcomeUnknown` in both places. But a step compiles its variants too, and its
`Unavailable` must go on saying that the step was not applied.

**Test.** `test_a_compile_that_raises_unavailable_has_made_no_variable`, in `tests/cluster/test_calls_without_a_store.py`, is expected to fail.
