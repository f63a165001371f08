# A new variable's standby goes to a machine with notice

**Found by** the test pass on the last fixes to the core.

**How it showed.** A compile made a variable with two copies while a machine had notice. Its standbys went to that machine, which then stayed for its whole notice. No step was lost.

**Cause.** Only the new homes were checked for a notice.

**Fix.** The standbys are checked too.

**Test.** `no_new_variable_has_a_standby_on_a_machine_that_has_been_given_notice`, in the coordinator's `tests/notices.rs`.

**Cost.** Such a compile waits until the machine is empty.
