# A guest took the memory that its host's own tower needed

**How it showed.** Towers whose size depends on a value fitted with no backups. With them, and stalling machines, most steps ended an epoch and some failed.

**Cause.** The planner seats guests by the sizes that it knows. A step that ran short was tried again alone, but with the same guests beside it.

**Fix.** If a host runs short while its plan's steps already run singly, the step is planned again with no backups.

**Test.** `test_a_step_whose_guests_take_their_hosts_memory_goes_on_without_backups`, in `test_laggards.py`.
