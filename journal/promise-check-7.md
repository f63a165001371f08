# The promises, checked from outside: the seventh check

Someone who wrote none of the engine repeated [the sixth check](promise-check-6.md) after the workers' hot path, bulk data and saves had been rebuilt, and added rows 128 to 147.
Every node was a process of its own, on 16 cores of a box whose load was between 30 and 190. "Held" speaks only for the cases that were recorded.

No acknowledged save was lost, and no step, read or export gave a wrong value. The runs found two needless errors, of which one is fixed.

## What ran at `64bf3464`

| Check | Size | Result |
|---|---|---|
| The recorder of rows 1 to 86, seed 507001, on its own bucket | 99,449 steps, 22 of its 31 kinds of episode, 20 forced rollbacks | Row 37 broke once |
| The judge of bulk data, `tools/independent/bulk`, which is new. Seeds 1 to 3 | 31,728 steps, 10,479 reads, 795 moves, 45 faults | Two needless errors in seed 3 |
| Its clients and rules, while single tasks were killed and frozen with no rest, on machines of up to 39 tasks | 208 kills, 500 freezes, 9,917 steps | Held. Faults overlapped, so rollbacks were allowed |
| Nights, mixed (`bulky`, with cut links), chaos (`striped`), lossless, turnover and stored, each with seed 71 | About 140 faults | Held |
| 16 of the 30 scenarios, among them all those about tasks' memory | | Held |
| A probe of saves against NumPy: kills during saves, lost logs, restores, reshards, moves, names, forks, backups and deleted indexes | 527 small saves of 4 shards, and 127 saves of 1,000 shards with indexes | Held |
| A store that `9e9e7134` wrote, with a keyed table, a name and 900 shards | Six checkpoints exported, and then training, a restart and a restore | Equal to that build's serial run |
| A feed, a fetch and a read of 5 MB over an agent's link of 1.5 Mbit/s | Direct, and by way of the leader | Each took 28 to 35 s, and no machine was given up |
| `stepwise bench larkspur --input parquet --faults --copies 2 --verify --seconds 60` | Full size, but only 234 steps at this load | Verified, with no step lost |
| The simulator, over all families | 3,000 seeds from each of 770000000, 770010000 ... 770090000 | 3 of 30,000 failed |

## What ran again

| Commit | Check | Result |
|---|---|---|
| `af9fe59b`, with the fix of row 130 | The recorder's other nine kinds of episode (seed 507003, 38,808 steps). Bulk's seeds 4 and 5: 20,507 steps and 49 cuts and kills | Held |
| `04b0d672` | The recorder's seed 507004: 67,114 steps, 15 episodes, 24 forced rollbacks. Bulk's seed 6: 7,445 steps and 15 faults. 84 kills and 184 freezes of tasks | Held |
| | Nights, mixed with two copies and chaos (`nested`) with seed 72, four scenarios, the older store, and 413 small saves | Held |
| | The probe of saves with indexes | Every value was right, but it failed its last check, which expected a clean `scrub`. A backup had just gone back. The checkpoints that this erases stay listed until they are retired, so `scrub` rightly names their parts. `9e9e7134` does the same |
| | The simulator: 4,000 seeds from each of 772000000 ... 772030000 | 1 of 16,000 failed |

No run of the recorder exercised rows 42, 61, 71, 85 and 86. Rows that only the sixth check's probes or `scripts/rehearse-upgrade` judge were not exercised either: 95, 98, 101, 104, 108, 110, 114, 116, 119, 121, 125 and 126.

## What broke

| Row | What happened | Seen | Now |
|--:|---|---|---|
| 130 | An agent's packets to a client were lost for 1.5 s. A step that had committed raised `ResultExpired` 25 s later, though its agent had the fetch. No rule objected: it was found by the run's longest wait | Bulk's seed 3, and then a program that shows it | [Fixed](bugs/forwarded_piece_of_a_discarded_parcel_is_never_answered.md) by the checker, so nobody else has checked the fix |
| None | A move raised `PlacementError` while a link was cut | The same run. `9e9e7134` does it when a machine is down | [Open](bugs/move_blames_room_for_an_outage.md). The judge now counts it as a known issue |
| 37 | A warm start of 1.3 MB raised `OutcomeUnknown` after 33.8 s. Its store was flaky for the first 6.8 s, and away for the last 26.2 s | The recorder | The recorder counts from the call, and the documents from the store's silence. Neither was changed |
| 8 | A step committed after 36.7 s. After the last fault, two failed steps and a cancel of other sessions restarted it | `relapses` 770000024 | [Open](bugs/cancels_restart_another_sessions_slow_step.md), as before |
| 45 | A small save on a slow store ended unconfirmed | `flaky-stores` 770082916 and 772013815 | [Open](bugs/small_saves_crawl_on_a_slow_store.md), as before |
| None | The drain of a machine that had never joined was sent again after an election, and ended unconfirmed | `copies` 770012785 | The answer is true. The simulator's list of true refusals lacked "there is no machine" |

## The new rows

A name in the third column is a rule of `tools/independent/bulk/checker.py`. `tests/judges/test_bulk_judge.py` breaks each rule by doctoring a real record.

| # | Promise | Judged by |
|--:|---|---|
| 128 | A step with large feeds is applied once, in its session's order, whichever agent or leader fails under them | `once`, `order`, `not_applied` |
| 129 | A large fetch is that of the attempt that committed, bit for bit, or the call raises `ResultExpired` | `serial` |
| 130 | A client that cannot reach an agent gets the same results by way of the leader | `errors_have_causes`, probe |
| 131 | A large call on a thin link takes as long as it needs | Probe |
| 132 | A read or an export of any size shows one state, with all that was confirmed before it, whichever shards it pins | `atomic`, `fresh` |
| 133 | Moves and new copies, in windows and on side links, lose no step and change no bit | `serial`, `losses_have_causes` |
| 134 | A task that is killed or frozen at any moment changes no result, and its agent and the other tasks go on | `serial`, `work_resumes`, `bounded` |
| 135 | Striped exchanges, pooled bags and keys that shards admit equal the serial run under faults | `loops_are_serial` |
| 136 | Stochastic rounding gives the same bits on a cluster, and after a rollback | The same, for `bfloat16` |
| 137 | A checkpoint is exact, whether its save put compaction off, merged layers or compacted | `saved`, probe |
| 138 | A manifest with indexes can be recovered, exported, forked and put back, and a deleted index is written again | Probe |
| 139 | A store of format 5 opens whole | Probe |
| 140 | A read does not fail for a shard that it does not name | Not exercised |
| 141 | A user's limits count parcels, and one who loses access collects nothing more | Not exercised |
| 142 | Beyond 32,768 parts, a sweep finds a part that was deleted from outside | Not exercised |
| 143 | A machine's tasks share one budget for saves, and what a save writes follows its changes | Not exercised |
| 144 | In a bucket, a cluster never deletes or overwrites a file that 0.2 wrote | Not exercised |
| 145 | `--weights-only` goes by a variable's role, and not its name | Not exercised |
| 146 | `only_new` recognizes repacked rows, and a column that takes another's hash count is refused | Not exercised |
| 147 | A loop that the leader has forgotten raises for every loss that is not exact | Not exercised |

**Row 46 is weaker than it was.** Beyond 32,768 parts, a save is acknowledged without a look for the older parts that it builds on. `docs/promises.md` and the changelog say so.

## Are the judges as strict?

The changes from `9e9e7134` to `04b0d672` to the simulator's checks, the other judges, the existing fault tests and `scripts/remove-rules` were read. No limit was raised, no seed was changed, and no `Rule:` comment went.

| Change | Verdict |
|---|---|
| The simulator judges the new unpinned read as it does a pin, and has a family `parcels`. In part of every family, saves now merge layers or have indexes | As strict, and wider |
| `test_thin_links` sends a large plan where it sent a large feed, since feeds no longer take that link | As strict for that link. The probe above covered the feed, and the one that is forwarded has no test on a thin link |
| The client's test of a read whose chunks are arriving became two tests of parcels | As strict: parcels that go on arriving still put off no frozen leader's error |
| A read behind a long step is tested with a pin of some rows | Stricter, since the read of the lost shard must now fail too |
| Tests of fixed bugs assert what they expected to fail, and one ceiling on memory was halved | Stricter |
| The simulator accepts an unconfirmed drain of a machine that does not exist | Sound. It accepted the plain refusal before, and still requires a cause for the second attempt |
| The removals `early-read` and `last-write` follow the new `directory.rs` | They remove the same rules. They were read, and not run |

## What it does not show

- The judge of bulk data accepts a passing error during any fault, which is how row 130's nearly went unseen. Its loops' twin is `sw.serial()`, which has the same kernels.
- Its table has 12 MB, and its faults last at most 7 s.
- The probes are not in the repository, and those of the sixth check were not repeated.
