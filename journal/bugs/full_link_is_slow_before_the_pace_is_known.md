# A full link makes a machine slow before the job's pace is known

**How it showed.** `dlrm` ran 14 steps of 2.8 s under `scripts/slow-network --mbit 500`, on six machines. One was marked early on for answering 110 ms late, and four times a link was called slow. The plan kept all 48 tasks.

**Cause,** by inference. [A full link is excused](../many-stragglers.md#links-that-are-merely-full) if it drains within two usual steps. Until 16 have been timed the forecast stands in, and that was 0.65 s.

**Fix.** Until the pace is known, the steps that have committed count if they took longer than the forecast. That alone did not mend the test, whose machine is late from its first ping on. So late answers also count for nothing in the first 5 s of a job's very first step. The run of `dlrm` was not repeated.

**Test.** `a_link_that_is_full_from_a_jobs_first_step_does_not_make_its_machine_slow`, in the coordinator's `tests/remedies.rs`.

**Cost.** A machine that is slow when a job begins may be found up to 5 s later.
