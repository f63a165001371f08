# The promises, checked from outside: the eighth check

Someone who wrote none of the engine repeated [the seventh check](promise-check-7.md) after the declared delay had been added, and added rows 148 to 162.
Every node was a process of its own, on 20 cores of a box whose load was often over 150. "Held" speaks only for the cases that were recorded.
The same person had just rebuilt [the judge](one-judge.md).

No step, read or export gave a wrong value, and no acknowledged save was lost. One loop went on in silence without a confirmed write, which is an older bug, and is open.

## What broke

| Row | What happened | Seen | Now |
|--:|---|---|---|
| 6 | `sw.fit` returned without another session's write, after the log was lost and a backup from before the write was put back | Nights, seed 83, and then a program of 20 lines | [Open](bugs/fit_misses_a_write_that_a_backup_erased.md) |
| 88, 156 | A step that reduces and decays a table of over half of each task compiles, and then always fails for memory. Without the reduction the scenario held | `whole_tables`, twice | [Open](bugs/reduced_table_with_a_decay_runs_out_of_memory.md). The scenario is unchanged, and fails |
| 8, 10 | 24 calls ended after 30.0 to 35.5 s. The client's own process was kept from running for 3.5 to 9.4 s of each, and without that only one passes 30 s, by 0.2 | Turnover, seed 83 | Not run again |
| 11 | One client of eight had not trained 120 s after a backup went back. The backup had undone its table's growth, and its 40 refused attempts before it gives a month up took that long | Nights, seed 83 | The refusals were true. Not run again |
| None | A step got "the server does not answer" from S3, in a call that began 27 s after the last fault had healed. The starved server, or the gate in the judge's process, is the likely cause, but that is not shown | Clerks, seed 83 | Not run again |
| 62 | A loop raised `ResultExpired` when answers were lost and then steps | The recorder, seed 508004 | The documents allow it, as in the sixth check |

The runs with seed 83 were made eight at once, which was too many: the load reached 357 while the host took half of the box's time.

## What ran

| Commit | Check | Result |
|---|---|---|
| `01b01c79` | The recorder of rows 1 to 86, seed 508002: 129,337 steps, 21 episodes, 33 forced rollbacks | It broke 51, 54 and 62 once it had swapped a backup in by hand, which is now refused. It was then adapted as in the sixth check |
| | Turnover, nights, lossless, mixed and clerks with tickets, with seed 81: 112 faults. Eight pairings of a workload with other faults than its own: 91 faults | Held |
| | The scenarios of rows 140 to 147, `meaning` (104, 108, 110) and `joining_machines` (121) | Held |
| `c1a54ed0` | `delayed` under `storms` and `runbook`: 35,884 steps, 53 faults and 105 forks | Every bit held. Two moves were truly refused while drains left them nowhere to go, which the rule now allows |
| | `narrow_transfers`, `stolen_time`, `loops` (114, 160) and `backups_and_deltas` (98, 116, 119) | Held |
| | A bucket that `1ba85748` wrote, through 14 saves, a drop and faults (144). `scripts/rehearse-upgrade` from that build (125) | Held |
| `71c65bb3` | The recorder, seeds 508004 and 508006: 67,199 steps, all 28 kinds of episode on a folder, 29 forced rollbacks | Row 62, above |
| | Bulk with `delayed`, mixed (`bulky`) and nights, with seed 82: 55 faults | Held |
| | `linked_forks` (95), `second_cluster`, `zones`, `upgrade` and `replaced_masters` (85), `wrong_clocks` (86), `long_steps` (42), `imported_models` (71) | Held |
| `c0dd8f8d` | The recorder, seed 508008: 6,951 steps and 7 episodes | Held |
| | `delayed` twice, bulk, accounts (`striped`), lossless and mixed with two copies: 77 faults | Held |
| | Nights (6 faults), turnover (4) and clerks with tickets (4) | As above |
| | `linked_forks`, `narrow_transfers`, `stolen_time`, `joining_machines`, `reads_beside_a_lost_shard` and `expiring_files` (101) | Held |

Three first drafts failed by the checker's own mistakes, and were mended: a workspace with no owner, nodes that were started from a thread that ended, and `transfer_dtype=None`.

## What it does not show

- Rows 61, 126 and 161 were not exercised, nor the shared budget of row 143, nor a killed `apply` in row 98. The recorder never used its own bucket, and the simulator was not run.
- `stolen_time` feeds agents a made-up `/proc/stat`, and compares bits. It does not show that any replica moved.
- The last commit had only a few minutes of runs, and few steps in them.

## The new rows

A name in the third column is a rule of the workload `delayed`, or else a scenario. The reference of `delayed` is 50 lines of NumPy, written from `docs/delay.md` and the docstrings without reading the delay's code.
Its gradients depend on the weights that each step saw, so one that is applied a step early or late changes every later bit.

| # | Promise | Judged by |
|--:|---|---|
| 148 | With `delay=K, after=N`, the first N steps apply their own gradients, the next K apply none, and each later one applies that of K steps before, at the rate of its own step. No placer or fault changes a bit | `delayed_steps`, `delayed_weights` |
| 149 | `sw.fit` ends with nothing pending, and goes on through rollbacks as if nothing had happened | `loops_outlast_faults`, `each_batch_once`, `delayed_weights` |
| 150 | Pending gradients go with a save, a restore, a fork, a move and a new copy. A read has the weights without them | `saved`, `forks`, `delayed_weights` |
| 151 | `apply_pending` applies each once, and says how many steps that took | `pending_gradients` |
| 152 | A gradient that is not finite fails its own step alone, and never waits | `errors_have_causes`, `once` |
| 153 | Under `only_new`, new files are refused while a known one is gone, unless `files_expire=True`. With that, each row is trained on once | `expiring_files` |
| 154 | A fork that links its source's parts keeps its values through faults, after the source has released that checkpoint or been dropped | `forks`, `delayed_steps`; nights; `linked_forks` |
| 155 | 16-bit transfers round where the documents say, with the same bits on any cluster. So do bags in parts | `delayed_steps` for the weights; `narrow_transfers`, against `sw.serial()` |
| 156 | Arithmetic on a whole table that fills over half of each task runs, and is exact and atomic | `whole_tables`; mixed with `--shape bulky` |
| 157 | Moving replicas to fewer, steadier machines loses no step and changes no bit | `stolen_time` |
| 158 | However an agent or a task is woken, one that is killed or frozen at any moment changes no result and leaves no call waiting | Bulk and `delayed` under `singles` |
| 159 | Moves, new copies and reads keep rows 132 and 133 on their new paths | Bulk; lossless |
| 160 | `sw.fit` raises if a rollback undoes the batches of a loop that has raised | `loops` |
| 161 | A save that is named, or that ends a `fit`, looks for all its parts, however many they are | `many_parts` |
| 162 | A move raises `Unavailable`, and not `PlacementError`, while the machines that have room are down | `errors_have_causes`, also in bulk |

Rows 140 to 147 now have scenarios: 140 `reads_beside_a_lost_shard`, 141 `guarded_transfers`, 142 and half of 143 `many_parts`, 145 `weights_only`, 146 `expiring_files`, and 147 `loops`.

## A second reading of earlier changes

| Change | As strict as what it replaced? |
|---|---|
| `eda15a36`, the seventh checker's own fix of row 130 | Yes, and sound. It adds a test and changes none. The leader tells only the asker, and says the same of another's parcel as of none, so nothing leaks. The client ignores the answer for a parcel that is not under way, and otherwise treats it as it does the depot's. It can lose an answer that was gone anyway, and cannot invent one |
| The judge of bulk data | It replaced nothing, and its replay is sound. It recorded a call only when that ended, so a hang showed only as `complete`; that is mended. It still accepts any passing error, even `ResultExpired`, during any fault, does not bound a move, and would not notice a read of a state that a rollback had already undone |
| `exit_at_once` in the scenarios and nights | Yes. It is the same two lines, moved, and the status is still the verdict |
| Guests and intruders name the owner, in `test_corners.py`, `clients.py` and `stored/clerks.py`; `passed_the_list` in `checker.py` | Yes. Without the name they would be refused whatever the list of users said, so the change keeps the rule from passing for the wrong reason |
| Mixed's intruder names `local` | Only by luck. The owner there is `default`, so she would always be refused, and a broken list would have shown only by the words of the refusal. She now names the real owner |
| `loops.py` runs the twin on another thread | Yes. On the loop's own thread it would now be refused at once, the refusal would be swallowed, and no twin would ever run |
| Mixed, turnover and `stores.py` use `store put-back`, where they swapped two folders | For today's promise, yes. But it is an easier fault: a backup now gets a new life, so no late write can land in it, and the leader need not notice by itself. The promise was narrowed with it. A copy by hand is still tried by `copy_by_hand` and in two of four turns of `mended_backups`, where it must be refused, but never together with a lost log or a second cluster |
| `stores.py` no longer skips `.whole` files | Yes. There are none now, and it damages every manifest |
