# A late machine made a step that fits fail for memory

**How it shows.** Four towers with inputs of any length each need 50 of their task's 64 MiB. One machine is frozen for 1.5 s, or keeps stalling. The next plan puts two towers on one task, and the step raises `StepFailed`, which ends an `sw.fit`.

**Cause.** A step whose sizes vary was blamed whenever it ran short alone, whatever its plan had had to do without.

**Fix.** If a plan of the step was made while a compute machine was silent or slow, the step gets `Unavailable` while one still is, and is planned once more when none is. So a batch that is truly too large gets `Unavailable` too, for as long as any such machine is away.

**Test.** `test_a_step_is_not_blamed_for_the_memory_of_a_late_machine`, in `tests/cluster/test_late_machines.py`.
