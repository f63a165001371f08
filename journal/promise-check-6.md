# The promises, checked from outside: the sixth check

Someone who wrote none of the engine repeated [the fifth check](promise-check-5.md) on release 0.3, and added rows 90 to 127 for what the documents now promise besides.
Every node was a process of its own, on one box of 32 cores whose load was between 40 and 240. "Held" speaks only for the cases that were recorded.

On the final code, `53d74f57`, 103 of the 127 rows held. Three were broken in the runs or by a test that came from them, and 21 more are broken by other known issues or by a limit of the design.
The gravest new one is that [a growth outlasts the backup that is put back](bugs/growth_outlasts_the_backup_that_is_put_back.md).

## What ran

- **The recorder** of the earlier checks, for rows 1 to 86. It is not in the repository.
- **The scenarios** of `tools/independent/scenarios`.
- **The judge of nights**, `tools/independent/nights`, which is new. Eight clients work at once, half of them with two copies, under 22 kinds of fault, on a folder or on SeaweedFS.
  Some runs used the recorder's bucket instead, which delays, refuses, resets and mutes single requests.
- **Fourteen probes**, each of which asks one question that the load does not reach. They are not in the repository.

| Commit | The recorder | Scenarios | Nights | Rows broken in the runs |
|---|---|--:|---|---|
| `8632039b` | Seeds 401001 to 401003: 281,877 steps, 68 episodes of all 31 kinds, 59 forced rollbacks | 29 | Seeds 1 to 8: 211 faults, 1,453 inspections of a night's model | 80, 111 |
| `fd2cf37c` | Seeds 403001 and 403002: 186,278 steps, 43 episodes of 30 kinds, 67 forced rollbacks | `imported_models`, the thirtieth | Seeds 11 to 14: 89 faults, 628 inspections | None |
| `5a26c2dc` | Seed 404001: 113,262 steps, 23 episodes, 44 forced rollbacks | | Seeds 21 to 26: 185 faults | 37, 127 |
| `5bf3e74b` | Seed 405002: 54,854 steps, 13 episodes, 20 forced rollbacks | | Seed 31: 24 faults. Seed 32 ended at its violation | 62, 105, 115 |
| `53d74f57` | Seeds 406001 to 406003: 276,203 steps, 47 episodes of all 31 kinds, 35 forced rollbacks | All 30 | Seeds 41 to 44: 83 faults, 718 inspections | 62. The test of 105 and 115 still fails |

The probes ran at each commit but `5a26c2dc`. A cluster of 0.2 was upgraded to the first with a stop, and one of the first to the second while it trained.
Both were repeated with the final code as the target, from 0.2 and from `fd2cf37c`. In the final runs the longest wait was 25.1 s, and all 19 put-backs of a busy store onto itself succeeded.

## What broke

No acknowledged save was lost, and no step gave a wrong value.

| Row | What happened | Seen | Now |
|--:|---|---|---|
| 105, 115 | A table grew after a backup was taken. When that went back into a stopped cluster, the table did not: it could not be loaded, or after two growths was gone, and the next `compile` made an empty one | Nights' seed 32, and then a program that always shows it | [Fixed](bugs/growth_outlasts_the_backup_that_is_put_back.md) |
| 37 | A save was acknowledged after 31.0 s, on a store that took 0.5 to 2.5 s over each request. No save of its workspace was ahead of it. The load was 52, and the recorder was not kept waiting | The recorder's seed 404001 | [Open](bugs/small_saves_crawl_on_a_slow_store.md), as in the fifth check |
| 62 | Two loops raised `ResultExpired` for fetches of under 300 bytes, when answers were lost and then the masters' log. Their weights ended right | The recorder's seed 405002, and one more loop in 406002 | The documents now allow it, so it breaks only the row's old wording. Their advice to fetch under 64 KiB does not help there |
| 127 | Putting a busy cluster's store back onto itself failed 45 times in 46, on a manifest that had just been replaced | Nights' seeds 21 to 24 | [Fixed](bugs/put_back_onto_a_busy_store_fails.md) by `3121cd83` |
| 80 | `stepwise store put-back` wrote files, and a new store's folders, that every account could read. Only nodes set their umask | The recorder's seed 401002, and a probe | Fixed by `fd2cf37c` |
| 111 | When the cluster stopped or lost its log, `sw.evaluate` raised `StepsLost` for its own fork, which it had dropped by then. `session.acknowledge` refused that error as another workspace's | 12 times in 3,430 evaluations, and a probe | Fixed by `fd2cf37c` |
| 111 | If its fork could not be made, it left an empty workspace behind at each call | A probe | Fixed by `fd2cf37c` |

## The new rows

A name in the third column is a rule of `tools/independent/nights/checker.py`.

| # | Promise | Judged by |
|--:|---|---|
| 90 | A named checkpoint stays and loads exactly, through later saves, rollbacks, restores and the loss of the masters' log | `names` |
| 91 | A named save is of exactly the step at which it was asked for, though steps go on behind it. A name is of one step | `names`, probe |
| 92 | A name that was refused or released is not there | `no_other_names` |
| 93 | The final saves of the last seven loops stay | `ends_of_loops_stay`, probe |
| 94 | A fork has all the variables of its checkpoint, with their values, and a step in it gives what it would have there | `forks` |
| 95 | A fork needs nothing of its source once it is made, and a workspace that is anything else is refused | Probe |
| 96 | The export of a name is that checkpoint's whole state | `names`, `whole_states` |
| 97 | A delta between any two checkpoints has exactly the rows that differ. Applied once or twice, it gives the full export byte for byte | `deltas` |
| 98 | Another base or a damaged delta changes nothing, and an `apply` that was killed can be repeated | Probe |
| 99 | With `only_new`, each row is trained once, across crashes, faults and files that come late | `each_row_once` |
| 100 | The record of files goes back with a restore, and a finished night that is run again trains nothing | `each_row_once` |
| 101 | `fit` refuses files that were read before, renamed or rewritten, and trains none of them again | Probe |
| 102 | A keyed table's keys, rows, counts and optimizer state equal those of a serial run that met no fault | `keyed_tables` |
| 103 | An evaluation is neither a sighting nor a use of a key | `keyed_tables` |
| 104 | A key is admitted at its count, whatever the shards and replicas | Probe, against a model in plain Python |
| 105 | `grow` changes no lookup, and a fault leaves the old table or the new | `growth` |
| 106 | A `grow` that raises, and not `OutcomeUnknown`, has changed nothing | `refused_growth_changes_nothing` |
| 107 | `sw.init.warm` copies every variable exactly, with keys and optimizer state | `warm_starts` |
| 108 | A warm start of another shape is refused and makes nothing, unless it says what moved | Probe |
| 109 | `sw.evaluate` sees one state and each example once: while another session trains or restores, inside a loop, or at a checkpoint | `evaluations` |
| 110 | Its metrics equal their definitions | Probe |
| 111 | It raises `StepsLost` only for the present weights, and drops its fork | `errors`, `evaluations_leave_nothing`, probe |
| 112 | While `fit` runs, its session refuses a write | `loops_refuse_changes` |
| 113 | If `fit` returns, each batch has run once, and another session's write to its variable stands | `each_batch_once`, `loops_tell_of_lost_writes` |
| 114 | `fit` raises once every save has failed for `patience` | Probe |
| 115 | `store put-back` loses nothing that the backup held, with the cluster running, stopped or without its log | `names_outlast_backups`, `growth` |
| 116 | A backup that lacks a part fails `store check`, and putting it back changes nothing | Probe |
| 117 | A store that is copied over by hand is left untouched once that is noticed, and no save into it is confirmed | `copy_by_hand_is_left_alone` |
| 118 | A put-back under a running cluster loses no step | `losses_have_causes` |
| 119 | `store copy` brings a workspace with its names | Probe |
| 120 | No copy stays on a compute task once the parameter machines are back. The check allows 30 s | `copies_leave_compute_tasks` |
| 121 | Parameter machines that join get their share of the homes | Probe |
| 122 | SIGTERM drains a machine, whose agent exits with 0 in time. Restarting all in turn, by their ready files, loses no step even with one copy | `procedures_work`, `losses_have_causes` |
| 123 | `masters resume` with two logs of three loses no step | The same |
| 124 | Saves under a name, `keep`, `release` and listings end within 30 s, and every error has a cause | `bounded`, `errors`, `calls_end` |
| 125 | A cluster of 0.2 is upgraded with a stop, and loses nothing | `scripts/rehearse-upgrade` |
| 126 | Builds whose messages differ are upgraded while training goes on | The same |
| 127 | A store can be put back onto itself under a running cluster, also after that command was killed, and no save is lost | `procedures_work`, `names` |

## Rows that the runs did not break, and that are broken all the same

| Rows | By |
|---|---|
| 5, 13, 48, 50, 53 | [Two buckets that were begun before 0.3](bugs/buckets_of_an_earlier_release_can_harm_each_other.md) |
| 71 | [A write through `.data` to a meta weight](bugs/torch_write_through_data_to_a_meta_weight.md) |
| 99 | [Rows that are repacked elsewhere](bugs/rows_repacked_elsewhere_are_trained_again.md) |
| 113 | [A running loop that the leader forgets](bugs/leader_forgets_a_loop_that_is_running.md) |
| 8, 18, 22, 26, 37, 39, 41, 42, 45, 58, 76, 82 | [The late and needless errors](../README.md#known-issues) that the fifth check also lists. Row 37 was met at `5a26c2dc`, and not in the final runs |
| 40 | [The first step after a save needs the store](../docs/promises.md#known-gaps), which is now listed as a limit of the design |

Two known issues fall under no row: [swapped hash counts](bugs/columns_that_swap_hash_counts_are_not_seen.md), and [a weight that is named like state](bugs/untrained_weight_named_like_state_is_not_exported.md).

## How the recorder was adapted

Its judge is unchanged. These changed in what it does:

- **A backup goes back by `stepwise store put-back --incomplete`, and then `store clean`.** It used to be swapped in by hand, which row 117 now covers. The backup is still a careless copy, and the clean leaves all that came later as lost as before.
- **For a put-back just as a save ends, the bucket holds the manifest's write, and any repeat of it, until the command has ended.** It used to swap its contents at that write.
- **Its bucket honours `Range` and `delimiter`,** as S3 does. The engine now needs both.

## Whether the rules can fail

The recorder's judge caught each of the 25 ways in which its own record is doctored. The judge of nights caught 11 of 11 changes to a real record, and `tests/judges/test_nights.py` breaks each of its rules in a small one.
In one run's 319 inspections, the keyed table had evicted keys in 293 and refused some in 288. A third of that run's evaluations had to fork.

The new checks had five faults of their own, which were corrected:

- It required the very first `status` after `masters resume` to succeed, which for 0.2 s raises `Unavailable` while the masters read who may be let in. It now requires a leader within 30 s.
- An export of a name that a backup had erased, or from a store that was away, raises `InvalidRequest`. The rules for names now judge that error, as they do `CheckpointError`.
- A client crashed on the missing table of seed 32, and the checker on that record. A missing table now breaks the rule `growth`.
- A probe exported into the cluster's own folder.
- The copy of the build lacked a file that the scenario `wrong_clocks` compiles.

One client followed a change of the documents. `fit` now refuses any session's write on the loop's own thread, so the other session of row 113 writes from another thread.

## What it does not show

- The judge of nights excuses a name that was made between a backup and its return, and the serial twin of a month that met a stop and a put-back together. It also excuses any month that cannot go on after a put-back, which hid the bug of rows 105 and 115 until a client stumbled on it.
  It accepts a passing error, such as `Unavailable`, during any fault.
- A keyed table's twin is `sw.serial()`, which has the same kernels. Only admission is also held to an independent model, and eviction and halving are not.
- The tables are small, and no link is thin. A copy by hand was tried only on a folder. Exports went only to folders.
