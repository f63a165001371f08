# The status counted copies that were gone

**How it showed.** A script restarted agents one at a time, and waited each time until no copy was missing. The status said so at
once, and the workspace rolled back.

**Cause.** `missing_copies` counted the holders in the ledger. A holder stays there for up to a second after its machine has gone,
or until its new agent has said that it is empty.

**Fix.** A copy counts only while its task can be reached, and has said in the present epoch that it holds it.

**Test.** `a_copy_is_missing_from_the_moment_that_its_machine_goes_until_it_has_been_made_again` and
`a_copy_on_a_frozen_task_is_missing`, in `crates/coordinator/src/tests/maintenance.rs`.

**Cost.** The count is also above zero while shards load, and for the moment in which a new epoch's tasks have yet to answer.
