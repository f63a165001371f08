# The tests that changed for 0.3

A second look, by a model that wrote none of them, at the judges and fault tests that changed after `b6c4938c`. The verdicts come from reading the changes, except where a figure is given. The simulator and PyTorch were not run for this.

## Verdicts

| Change | Verdict |
|---|---|
| Two judges count a refusal over the owner's name as a breach | Stricter. The list of users is checked first, and other tests pin the words that they look for. Only one judge had a forged record for the rule, and now both have |
| `twins`, and the tests of `fit` that play the other client in a thread | As strict. The thread is awaited and its errors are raised, so the order of events is the same. Without it `twins` would have swallowed the new refusal, which has its own test |
| The expected failure of [a request that kills a leader](bugs/request_that_kills_a_master_at_once_is_not_traced.md) was removed | **Restored,** with its line among the known issues. Nothing had changed in the product, and nothing refuses the case |
| Stragglers: what stands out | **Weaker, and partly mended.** The old noise, 40 to 59 ms on 28 machines of 200, marked none, and was swapped for one that the new rule passes. It now marks all 28, by design. A new test gives it to `worth_leaving`: a step of 1 s loses none of them, and still loses one that lags 300 ms. A short step does leave them out |
| Stragglers: how many at once | The same test of the cap and of the swap. The cap is now half, where it was one in 20 |
| The simulator's `names` and `errors` | Stricter. A reply must have the name and the step that were asked for. A backup excuses a missing checkpoint only if the log really lacked it |
| The simulator's `causes`, for uploads | One more excuse, and only while a fault has struck every parameter machine. Sound |
| A delta may read 12 MiB, not 8 | Looser, for a reason: it now checks a part of 4 MiB in each of two shards. It reads 10.4 MiB, so one more part would fail. For a table four times as large, 512 MiB, it reads 17.1 |
| A warm start from its own workspace | Stricter. The warning became a refusal. A start from its own last save is now silent, and `test_a_variable_that_starts_from_its_own_last_save_goes_on` compares its bits |
| `test_writes` finds a part by a pattern | As strict. Exactly one file must match |
| `test_evaluate` uses `in_flight=1` beside a loop | As strict, and it hid no bug. See below |
| `COPY_OVER` and its backups | `c7e52406` took no backup of any copy by hand, which was weaker. `fc3f0227` skips only a copy that has lost a file. That is a little more than `put-back` refuses, since the file may have been garbage. No check changed |
| `PUT_ALL_BACK` spares the parts that a rollback is loading | A narrower fault, rightly: it is declared to cost only time, and no system could do without the only copy. But that fault no longer tests that this ends in `CheckpointError` |
| `test_serving`: a damaged older checkpoint | Stricter. It now damages a part that both checkpoints have, so that the row looks unchanged |
| `tests/with_torch` | None was removed or loosened. The five expected failures of gradients became plain assertions, over 56 rows that have the old values. The example's test now checks each night's steps. One expected failure is new, with its known issue |

**Nothing starved in `test_evaluate`.** The test waits for an evaluation that needs a fork. Its ten batches fit in a window of 16, so no training step came between them. Of 40 such evaluations none forked, all were right,
and the slowest took 25 ms. With `in_flight=1` all 40 forked. The loop made about 4,400 and 6,000 steps a second meanwhile. The box was shared, so the times are rough.

## The leader's record of loops

These held on real processes: a write that races a save before the log is lost; a write after any of three kinds of rollback; a new leader and then a lost log; a write by the loop's own session after it has raised;
a write between two calls; 63 loops that end beside a running one; and 70 that are abandoned before it or beside it.

These did not:

- **[The leader can forget a running loop](bugs/leader_forgets_a_loop_that_is_running.md),** which then misses a lost write.
- **An abandoned loop counts as one that will be resumed,** even if its run had no name and its session has closed. Another loop accepts the loss of its unsaved batches, and returned 10 for 1,010. The promise says so, but nobody can run those batches again.
- **Nothing clears such a loop.** So a later `fit` with `final_save=False` needs the store in order to end. With the store away it ran its batches, and raised `OutcomeUnknown` after its `patience`.

**More seeds of `backups`.** After the changes to saves, all of seeds 0 to 239 still kept the promises, but none fell back to a backup, which their test requires. At first three later seeds that did were added.
The cause was chance. A shard must be lost between a backup's return and the repair, and only one of the four lists of faults crashes anything. Each of the next 27 blocks of 240 seeds fell back 3 to 16 times, and 8.5 on average.
The first block's scenarios are poorer: with the same scenarios and six other draws of the network's and the store's delays, it fell back 2, 9, 5, 2, 5 and 2 times. So about one change of timing in fifty leaves it with none.
The added seeds kept the test as strict, but would have stopped meeting their case. It now runs seeds 0 to 719, with its floors tripled. The rate at `1ba85748` was not measured.

**A second reading of that change,** by a model that did not write it. **It was stricter about the promises and weaker about coverage, which is now mended.** Seeds 0 to 719 include all that ran before, and the change touched neither the family nor the checks.
The floors on faults and rollbacks ask the same of each seed. But not all floors were tripled: each of the three probes still had to be reached once, now in 720 seeds, and one of them was the very assertion that had failed.
So falling back to a backup could have become three times as rare unseen. Each must now be reached three times, and is. Seeds 0 to 239 alone need no longer fall back, which no promise asks.
