# The generated tests, at length

All ran on one busy machine, with fresh seeds, at `4fbad071` or at the commit that is named. No failure was rerun away.

| Test | Size | Failures |
|---|---|---|
| The simulator, all families | 100,000 seeds from 1530000000 | `reshards` 1530036506 was [a bug](bugs/wait_for_a_machine_is_left_out_of_a_calls_stalls.md). `flaky-stores` 1530065446 was [the judge of time](judging-the-time-bound.md) |
| The same, at `6ba64e06` | 100,000 seeds from 1540000000 | `listings` 1540015977 was the judge of time. `quotas` 1540035231 was [a bug](bugs/second_start_on_old_disks_shuts_out_a_session.md). `named-backups` 1540019743 was [another](bugs/save_retires_the_backups_checkpoint_too_soon.md) |
| `scripts/remove-rules` | 34 removals | All are noticed. The rarest two fail 1 seed in 600 |
| Nights of files, with a count for each row | 5,000 seeds | 3100980, in which every count was one. A merge had the very bytes of an earlier one that had been read, so it was rightly taken for that file. The test wants a refusal |
| Nights of models, against NumPy | 400 seeds, and 200 at `44aa9a9b` | None. The last assertion, that the usual seeds evict keys, was left out |
| Served PyTorch modules | 300 seeds, and 100 at `44aa9a9b` | None |
| Saves, names and restores from two sessions | 150 seeds at `1e0d2a69` | 1098: the model took a grown table's first value for zero, and has been mended |
| Every request of the store's commands | 17 cases at `bff728ca` | None |
| The two long tests of fences | At `bff728ca` | None |
| Steps on tight tasks | 110 seeds, at `b40cf286` and `15492839` | [33](bugs/resumed_copies_and_repairs_together_take_a_steps_room.md) and [126](bugs/step_that_has_run_is_refused_once_standbys_are_homes.md) were bugs, and [so was 92](bugs/delayed_dense_step_that_only_just_fits_is_refused_when_planned_again.md). 112 and 130 draw a model that fits at no size |
| The judge's `notices` | 14 episodes at `f863f90e` | None. `./check` runs a part, with one copy: repairs with two take about 60 s of their 100, and would fail by chance under load |
| The judge's `slow_saves` | Two runs | Both failed, and [the check was replaced](headway-at-the-store.md) |

The simulator's older families never had a log of the released version. The family `upgrades` now raises the version at a random moment, or never.

## On the last fixes

| Test | Commit | Size | Failures |
|---|---|---|---|
| The simulator, all families | `cf36aad2` | 40,000 seeds from 1600000000 | `named-backups` 1600022285 is [an open bug](bugs/save_retires_a_backups_repair_for_a_moment.md) |
| | `a133a77c` | 40,000 from 1610000000 | `upgrades` 1610010105 is [an open bug](bugs/save_ends_late_if_the_log_is_lost_while_the_store_fails.md) |
| | `040faed7` | 40,000 from 1620000000 | `flaky-stores` 1620034214 [still fails](unshown-failures.md) |
| `scripts/remove-rules` | `0c44ef06` | 34 removals | All are noticed |
| The known bugs' programs | `040faed7` | 343, at a load of up to 200 | 328 pass. Eight are [the older ones that no longer can](the-checks-read-again.md), three show open bugs, and two have not reached their case since their fixes. `small_saves_fail_on_a_store_that_only_straggles` [showed](unshown-failures.md#late-calls), and `listing_losses_exhausts_the_masters` did not end in 480 s |
| `scripts/rehearse-upgrade` from `dd8ab6c7` | `040faed7` | 6,537 steps | None was lost, the longest pause was 0.4 s, and the end had the serial bits |
| The programs of `dd8ab6c7`'s README, guides and examples | `f19ea620` | 16 | None. Those for Slurm, Ray and the runbook were not run |
| The soak | `a3897ae6` | 60 users, 1,000 workspaces, two changes of leader | None. No master passed 842 MiB |
| The tests of `scripts/check-managers`, without its installer | `cc99bd2e` | 20, on Slurm, Ray and systemd | None |
