# The promises, checked from outside: the twelfth check

A model that wrote none of the product read what changed from `20dac9c3` to `d53f8607`, added rows 191 to 201 to those of [the eleventh check](promise-check-11.md), and tried to break them.
Every node was a process of its own. Several runs at a time shared six cores with each other and with builds. "Held" speaks only for the cases that were recorded.

**No run lost a save, gave a wrong value or hung. Three standard runs failed.** In one, [a save returned a checkpoint that had been retired](bugs/save_returns_a_checkpoint_that_has_been_retired.md).
Two on the final sources had errors without a cause. Those are not explained, have no test yet, and were not repeated.

## What ran

| Check | Result |
|---|---|
| The 19 standard runs, on `d6e66596`. Accounts, tickets, lossless, mixed with links, turnover, nights, clerks with tickets, and `delayed` with bulk, with seed 121 for at least 120 s. Nights on S3 and `delayed` under storms, with seed 122. `loops`, `linked_forks`, `whole_tables`, `stolen_time`, `slow_saves`, `struck_forks`, `slow_holder`, `borrowed_cores` and `handovers` | 18 held, and the longest wait was 25.4 s. **`slow_saves` failed** for the bug above, which ended one client. Its five other violations are waits for that client |
| `aborts`, which is new. Five writers' steps fail or are cancelled after their writes are staged, and some never end. They, two readers and a saver are held to NumPy through 16 kills, freezes, joins and moves | Held on `d6e66596`, and on a trial merge of the later changes. Beside an endless step, 600 steps ended no epoch |
| Its first version | **Failed, by the checker's wrong guess** that no abort ends an epoch. One does if no other step is running, and 34 did. The endless step was added, and the limit kept |
| `late_files`, which is new. Parts come back after two drops, one with a namesake. A damaged checkpoint is mended, named and restored | Held on both |
| `busy_rows`, which is new. 328 saves of a few rows, among rollbacks and restores, and then 16 deltas in any direction | Held on `d6e66596` |
| Accounts with `--hot --copies 2`, on the trial merge | Held |
| The 19 again, with the same seeds, and the three new scenarios with seed 123. They ran on the sources of `d53f8607`, built without its link-time optimization, eight at a time | 17 and all three held, and the longest wait was 25.4 s. The next two rows failed |
| `delayed` with bulk | **One move of a shard with two copies got `PlacementError`,** "no parameter task there has room". It came about 12 s after the cluster had settled from a holder's freeze, while a compute machine was cut from the clients and other copies were being made |
| `slow_saves` | **Nine calls, saves among them, got `OutcomeUnknown` while the store was only slow.** They blamed "one fault after another for 25s". One workspace recorded no checkpoint for 26 s |

Neither the simulator, the Rust tests, the benchmarks, `--hostile` nor a cluster of mixed versions was run.

## The new rows

| # | Promise | Judged by |
|--:|---|---|
| 191 | No step, read or save sees the writes of a step that failed or was cancelled, though its epoch goes on | `aborts`; lossless |
| 192 | Such a step is stopped, and restarts no step that is apart from it | `aborts` |
| 193 | A part that lands after its workspace's drop is deleted, and no namesake's is | `late_files` |
| 194 | A mended checkpoint can be named and restored with no scrub, and a damaged one cannot | `late_files` |
| 195 | Forgetting old rows early, and marking several steps' rows together, harm no save, rollback or delta | `busy_rows`, `aborts`, `whole_tables` |
| 196 | Earlier levelling, an earlier cut of a hot shard, and streams that rest sooner lose no step and change no bit | `aborts`; accounts with `--hot`; bulk |
| 197 | Cores that stay borrowed change no bit | `borrowed_cores` |
| 198 | A step on its way to the leader fails only for shards that have its rows | Not recorded; its tests were read |
| 199 | A link that the steps fill does not make a machine slow | Not recorded |
| 200 | A workspace's loads and saves fail only for its own parts | Not recorded; its tests were read. `slow_saves` and `struck_forks` have a store that is slow for all |
| 201 | `Loss.after_stop` is true only if the cluster stopped | Not recorded, but `loops` and nights depend on it |

Merged saves and rounds of small reads were both removed again, so they promise nothing.

## The one checker

Each of the ten old checkers was read beside [its replacement](one-checker.md), and no rule was found to be weaker.
Then 1,405 copies of true records were doctored, each in one way: a success became a refusal, two calls exchanged answers or times, a call was repeated or left out, a history was edited, or a loss left a step out.
The new checker flagged 621 and crashed on 15 malformed ones. **The old one flagged none of the other 769.** The large records were slow to judge, so `mixed` had only 2 copies, `lossless` 5, `clerks` 19 and `bulk` 43. Those rest mostly on the reading.

**`loops_outlast_faults` was wrong, and the product right.** In a probe, every master lost its disk between two loops. The second raised `StepsLost`, as [the promises](../docs/promises.md#the-training-loop) have said since `8c63afba`,
because nothing shows that no step came between them. It finished once the loss was acknowledged, a loop that lost the log half way finished by itself, and the value was the serial one.
The rule now excuses only a loss that is not exact, if several masters died or lost their disks between the client's last finished loop and this one's start. Nobody else has read that change.

## The tests that changed

| Change | As strict? |
|---|---|
| The coordinator's `starvation` lost seven tests of readers that were set aside | Yes, since nothing is set aside now. The main test covers writers and loops too, for twice the rounds. That an endless loop really stops is in `aborts`. No siege is run against an agent of protocol 11 |
| `bystanders`, `slow_links`, `checkpoints` and two seeds of `relapses` are no longer expected to fail | Stricter. One limit fell from 30 s to 13 |
| The simulator no longer excuses remembered damage, and `backups` needs each probe three times | Stricter |
| The seed `names` 1600145516 gave way to two tests of the coordinator | They cover its case, but the seed is not kept, and was not run here |
| `large_catalogs` | Stricter. It limits each save, and pages as well as names |
| The node's `intake` was rewritten with its tests | Yes. A silent workspace is told within 17 s, not 19 or 21, among 11 and in 1,250 mixes. A sound one has 4.3 s, which was 4 in whole seconds. **The bound on memory leaves out one spilled part a workspace** |
| Two tests that a shared failure names no other workspace's file | Yes. No failure is shared now, and their successors assert that |
| `only_idle_cores_are_shared_out` | **Weaker.** `fair_share` no longer counts the threads at work, so the cases in which they left no core have gone. `borrowed_cores` judges only bits |
| `layers`, `test_import_circles`, `evaluations`, `watchdog`, `throttle`, `swaps`, `test_bulk`; the split of `access` and `test_idioms`; `tests/judges` | The same, or stricter |
