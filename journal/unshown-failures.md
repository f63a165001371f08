# Failures that no expected failure shows

These were seen, or are admitted by the documents. None has a fix, or a test that is expected to fail. A seed's course changes with any change of timing, so replay it at the commit that is named, with `./run simulate --family FAMILY --trace SEED`.

## Checks that fail

- `flaky-stores` 1620034214 at `93fd3a5b`: a save that was queued behind others was confirmed after 33.3 s, while the store was slow, hung and lost its mounts. Whether the system or the judge of time is wrong was not settled.
- `relapses` 410488174 at `f863f90e`: a step failed 15 s after a cut, and 25.1 s after the last commit ahead of it. That keeps the promise, but the judge of time allows 25.
- `named-backups` 600003359 at about `b56131ac`: a scrub that two crashes of the leader restarted succeeded after 33.3 s. It was the only failure in 4,000 fresh seeds, and its plans have no backups. It reads about 113 files, two at a time, and never goes 9 s without one. The documents count each file as headway and the simulator's judge does not, so the judge is probably wrong. It is unchanged.
- `rows-on-disk`, 2 of 1,500 seeds at `a26c76b8`: `PlacementError` outlasts a full disk by 1 s, since the leader repeats a load's failure. The check [was widened for it](promise-check-19.md#tests-that-changed), and the system was not mended.
- `rows-on-disk` 2333 at `a26c76b8`: a wait of 31.8 s, with slices of one row. With 512 rows it was 7.3 s.
- `tests/judges/test_notices_scenario.py` failed once at a load of 500, with copies still missing after 100 s. They took 28, 32 and about 85 s in three more runs, and 26 to 57 with `3369f216`.

## On tight tasks

- With a delay and `copies=2`, if dense weights and their pending gradients take over half of a parameter task's memory, a step that has run can raise `StepFailed` after a frozen machine has come back. That was seen in 2 runs of 30, and not traced ([more](bugs/delayed_dense_step_that_only_just_fits_is_refused_when_planned_again.md)).

## Late calls

- Six small saves in 522 got `OutcomeUnknown` from [a store that only straggles](bugs/small_saves_fail_on_a_store_that_only_straggles.md), at a load of about 170. Ten in 653 did so in a later run, at a like load. Neither was traced.
- On an overloaded machine, 24 calls ended after 30.0 to 35.5 s. Without the client's own pauses, one still took 30.2 s (turnover, seed 83; [the eighth check](promise-check-8.md)).

## Errors that a recorded bug may explain

- Nine calls got `OutcomeUnknown` from a store that was only slow, and blamed "one fault after another" (`slow_saves`, seed 121; [the twelfth check](promise-check-12.md)). [Straggling requests](bugs/small_saves_fail_on_a_store_that_only_straggles.md) give that error, but in other words.

## Limits of the bound that `docs/promises.md` states

- A client whose link delays every byte by 20 s is told that there is no leader, even while its answer is arriving ([more](bugs/buffered_answer_puts_off_the_error.md)).

## Gaps in access and limits that the documents state

- A task's tensors and heap can be read by its machine's other tasks, and forked workers share one address layout. So nothing would contain a flaw of memory safety ([more](waking-tasks-together.md)).
- A user can fill a store that is smaller than `store_bytes`, which is 16 TiB with no quota. Each agent enforces an upload's size alone, with slack.
- A user can pause others for about a second with a plan near the limits, tens of thousands of variables or a large rollback, and for a second a gigabyte with one huge batch.
- TLS handshakes that succeed are not paced and count against no user. The port on which agents exchange tensors has no pacing at all.
- Without TLS everyone is an operator. Checkpoints are not signed, so whoever can write to the store can undo a revocation.

## Reasoned, or never tried

- During an upgrade, a new kind of message drops the connection to an older peer. Nothing enforces the order that avoids it ([more](upgrades-without-a-stop.md)).
- The twelfth check recorded none of these promises: an arriving step fails only for its own rows, a full link makes no machine slow, loads fail only for their own parts, and `after_stop`.
- Bulk data was judged only on a table of 12 MB, with faults of at most 7 s. A feed that the leader forwards has no test on a thin link.
