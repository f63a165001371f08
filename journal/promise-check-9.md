# The promises, checked from outside: the ninth check

Someone who wrote none of the product repeated part of [the eighth check](promise-check-8.md) on `6ff826d9`, a candidate for 0.3.0, and added rows 163 to 171.
Every node was a process of its own, on 20 cores of a box whose load was between 50 and 410. "Held" speaks only for the cases that were recorded.

The judge found no violation in 16 runs with 215 entries in their logs of faults, and the longest wait was 25.1 s. No run was repeated. One probe got a wrong value from a PyTorch module.

**This was not the final code.** Four later commits, `569c914d` to `d09cea94`, change how lags and full links are judged. No run here had them.

## What broke

| Row | What happened | Now |
|--:|---|---|
| 71 | A module that divides a masked sum by `x.squeeze().size(0)` gave 30 for a batch of one row, where PyTorch gives 7.5 | [Fixed since](bugs/torch_squeezed_length_hides_behind_zeroes.md) |

## What ran

| Check | Result |
|---|---|
| Nights with seed 83, which broke rows 6 and 11 in the eighth check | Held, through five kinds of put-back and a lost log |
| Accounts, tickets, lossless, mixed, turnover, clerks with tickets, and `delayed` with bulk. Each had seed 91, its usual faults and 120 s | Held |
| `whole_tables`, which failed in the eighth check, `many_parts`, `loops`, `linked_forks`, `backups_and_deltas`, `stolen_time`, `joining_machines` and `narrow_transfers` | Held |
| `stepwise bench larkspur --input parquet --faults --copies 2 --verify`, with 480 tasks | It lost none of 1,001 steps, and equalled its replay. The four faults paused it for 1.4 to 3.7 s, and the longest pause was 6.8 s |
| Sixteen probes of row 163. The backup was taken before the loop or during it. The log was lost, as old, lost with every node, or lost again after a save. The program ran on, or was run again | Each raised `StepsLost` |
| Four probes of row 164: after a restore, after a lost log, and with a lost write by another run or by its own | Held. In a first draft the run's own session made the restore, and the program then went on without that write. A session that restores is not told of its loss, so another now does it |
| Eight modules with a bare `squeeze()`, on one row | Five steps failed, as they should. Three gave wrong values, as above |
| The 160 reproductions of earlier bugs | 152 pass, 3 show and 5 miss their case |

Each of those eight was already explained:

| Programs | Verdict | Why |
|---|---|---|
| `first_value_is_not_written_again`, `repair_hides_a_saved_model_behind_an_empty_checkpoint` | Show | [They copy a backup over the store by hand](limits-judged-again.md#the-old-reproductions) |
| `repair_after_backup_is_dropped`, `restore_gives_up_the_shards_for_parts_that_are_gone` | Miss | The same |
| `restart_during_a_zone_outage_stops_everything` | Shows | [It is a limit of the design](rolling-restarts.md#a-restart-during-a-zones-outage) |
| `fit_misses_a_rollback_that_its_callback_acknowledged` | Misses | [Its change is refused](fit-owns-its-session.md) |
| `planner_panics_on_a_new_variable_that_the_step_does_not_read` | Misses | [Its step is refused](bugs/planner_panics_on_a_new_variable_that_the_step_does_not_read.md) |
| `user_forges_audit_lines` | Misses | [It writes an old protocol by hand](bugs/user_forges_audit_lines.md) |

## What it does not show

- Each workload had one seed, and none was given `--links` or `--hostile` beyond its defaults. The recorder of rows 1 to 86, the other scenarios and the simulator were not run.
- Rows 61, 125 and 126 were not exercised. Rows 161 and 166 rest on `many_parts` as it was, which the eighth check did not count as exercising 161.
- Of [the limits that were judged again](limits-judged-again.md), only the first two fixes were tried.

## The new rows

| # | Promise | Judged by |
|--:|---|---|
| 163 | `sw.fit` raises for a loss that is not exact and that goes back to a backup, since that may have erased another session's write | Nights' `loops_tell_of_lost_writes`; probes |
| 164 | A program that is run again passes over its finished loops, though its later loop raised and was rolled back. It still raises for any other lost change | Probes |
| 165 | One step may reduce or multiply a table of over half of each task, and also decay it | `whole_tables`, for a reduction |
| 166 | Every save looks for all its parts, however little it wrote | Not shown |
| 167 | Shards that take turns to save share one spread of 8 s | Not exercised |
| 168 | A fork waits for its source's recovery | Not exercised on purpose |
| 169 | A read, a save, a reshard or a drop behind a step that faults have failed ends within the bound | `bounded`, with no run aimed at it |
| 170 | Repairing a plan with its relays kept in place changes no bit | Not exercised on purpose |
| 171 | A link that other traffic fills is not taken for cut | Not exercised: it came later |

The changes to existing tests had [a second reading](tests-that-changed-late-in-0.3.md).
