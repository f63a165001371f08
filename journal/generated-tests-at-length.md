# The generated tests, at length

All ran on one busy machine, with fresh seeds, at `4fbad071` or at the commit that is named. No failure was rerun away. None ran on the last of the fixes that followed.

| Test | Size | Failures |
|---|---|---|
| The simulator, all families | 100,000 seeds from 1530000000 | `reshards` 1530036506 was [a bug](bugs/wait_for_a_machine_is_left_out_of_a_calls_stalls.md). `flaky-stores` 1530065446 was [the judge of time](judging-the-time-bound.md) |
| The same, at `6ba64e06` | 100,000 seeds from 1540000000 | `listings` 1540015977 was the judge of time. `quotas` 1540035231 is [an open bug](bugs/second_start_on_old_disks_shuts_out_a_session.md). `named-backups` 1540019743 [still fails](unshown-failures.md) |
| `scripts/remove-rules` | 34 removals | All are noticed. The rarest two fail 1 seed in 600 |
| Nights of files, with a count for each row | 5,000 seeds | 3100980, in which every count was one. A merge had the very bytes of an earlier one that had been read, so it was rightly taken for that file. The test wants a refusal |
| Nights of models, against NumPy | 400 seeds, and 200 at `44aa9a9b` | None. The last assertion, that the usual seeds evict keys, was left out |
| Served PyTorch modules | 300 seeds, and 100 at `44aa9a9b` | None |
| Saves, names and restores from two sessions | 150 seeds at `1e0d2a69` | 1098: the model took a grown table's first value for zero, and has been mended |
| Every request of the store's commands | 17 cases at `bff728ca` | None |
| The two long tests of fences | At `bff728ca` | None |
| Steps on tight tasks | 110 seeds, at `b40cf286` and `15492839` | [33](bugs/resumed_copies_and_repairs_together_take_a_steps_room.md) and [126](bugs/step_that_has_run_is_refused_once_standbys_are_homes.md) were bugs, and [92 is open](bugs/delayed_dense_step_that_only_just_fits_is_refused_when_planned_again.md). 112 and 130 draw a model that fits at no size |
| The judge's `notices` | 14 episodes at `f863f90e` | None. `./check` runs a part, with one copy: repairs with two take about 60 s of their 100, and would fail by chance under load |
| The judge's `slow_saves` | Two runs | [Both fail](unshown-failures.md) |

The simulator's older families never had a log of the released version. The family `upgrades` now raises the version at a random moment, or never.
