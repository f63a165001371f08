# A move that met an election was refused

**How it showed.** When the leader was killed during a `move`, the call often ended with `OutcomeUnknown`, and said that a healthy task "cannot be reached, or is being drained".

**Cause.** The client found the new leader before that task's agent did, and the leader judged the move at once.

**Fix.** A move that has nowhere to go waits until the machines have joined the new leader, or have had time to. It is given up meanwhile if its user is removed.

**Test.** `a_move_waits_for_a_machine_that_has_yet_to_find_a_new_leader_unless_its_user_is_removed`, in the coordinator's `tests/access`.

**Cost.** Just after an election, a move that truly has nowhere to go is refused a few seconds later.
