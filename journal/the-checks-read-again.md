# The checks, read again

A model that wrote none of them read each judge and fault test that had been loosened, had a blind spot, or had failed by chance. A verdict rests on reading unless it gives a figure.

## Judges and fault tests

| Check | Verdict |
|---|---|
| The simulator accepted `ResultExpired` from any step | **Mended.** The step must have fetches. The log must have been lost since its first attempt, or else they went in parcels, to a repeat or during a fault. No seed broke the rule |
| `bulk` and `nights` accepted any passing error during any fault | **Mended,** in `delayed` too. A machine that the error blames must have been struck. No read is left in doubt, and only what saves gets `SaveUnfinished`. Small fetches expire only with the log, and large ones not for a cut between a client and an agent. In `bulk`, steps, reads and saves must wait out a fault of under 10 s. `nights` still accepts `Overloaded` during any fault |
| `bulk` did not bound a move, or notice a read of an undone state | **Mended.** The longest move took 7.6 s |
| `nights` excused any month that was given up after a put-back | **Narrowed.** If the shards lived, only a `CheckpointError` for an erased name, or during that fault, excuses it. The first rule left out a copy by hand, which rightly fails every save. After a stop, any month is still excused |
| A loop may raise for a log that was lost before it began | Sound, as the promises say so. But two masters that died at any distance counted as down together. **Mended** |
| A move may be refused during drains | Sound: only for two copies, during `drain_holders` |
| The simulator's three further excuses | Sound. Each needs its own words, and a fault that broke that session's link or struck every parameter machine. A fourth was reworded: a read whose snapshot went with a reshard is now told to start again |
| `backups` has 720 seeds, not 240 | As strict: every floor is tripled |
| `reshards` has 960 seeds, not 900 | Stricter on promises, and 6% looser on coverage. The first 900 now make 3,075 reshards where they made 2,999, so the floor of 3,000 lay within the noise. To restore it would fail by chance |
| Backups are an easier fault | Sound. `PUT_USABLE_BACK` spares no part, and `test_backups.py` loses a shard under a copy by hand |
| The stragglers' noise | Weaker, by design. `mild_noise_on_many_machines_costs_a_long_step_none_of_them` has the old noise. It concerns only speed |
| `only_idle_cores_are_shared_out` | Its lost case is in `no_core_is_woken_for_short_bursts_or_while_all_are_busy` |
| A step that meets faults far apart fails at the second | Sound. The old test asked for what cannot be told from one election. The new one holds both sides |
| An evaluation beside a loop has one step in flight | As strict. Only so does it reach the fork that it tests |
| The full link, and `slow_saves` | The first has [a cause and a fix](bugs/link_that_was_full_is_taken_for_cut_once_it_is_free.md). The second is not in `./check`, and was not run again here |
| S3 freezes during a restore | The test waits until the server has stopped, and no other race was found in it. Never reproduced |
| Eviction and halving were held only to `sw.serial()` | `tests/cluster/table_oracle.py` now has both in NumPy. The loops of `bulk` and `narrow_transfers` still have only that twin |
| Few doctored records of the large workloads | `mixed`, `lossless` and `clerks` each have over ten in their tests. A crash on a malformed record fails the run, so it hides nothing |
| `./check` said that Cargo skips only benchmarks | **Mended.** It names each ignored test, and says what else a pass does not show |

The new rules passed `bulk` under 18 single faults, `nights` under every fault of the runbook, and `delayed,bulk` under storms until those found [a bug](bugs/masters_that_give_up_a_log_take_an_empty_mount_for_their_store.md).

## Tests that changed since `dd8ab6c7`

| Test | As strict? |
|---|---|
| `test_a_copy_that_another_growth_has_left...` | Yes. The other copy holds zeroes, so eight fives show that it was not installed. `test_a_write_during_growth_is_never_lost` still wants the refusal |
| The simulator's `pace`, seed 35 | **No.** That seed may now have any pace, as [an open bug](bugs/plan_without_slow_machines_can_lose_more_than_their_share.md). The other 39 are held as before |
| The traffic of uneven bags | Yes. It has its 40,001 rows and its limit again |
| The search for copied rows | **No,** for [the cost of a fix](evidence-of-copied-rows.md). Its files had changed too. The old ones are back beside them, and half of each may be read, where it was a tenth |
| The streaming AUC | Yes. The tests of `dd8ab6c7` are unchanged, and the new ones allow 0.0003 and no NaN |

## The eight programs that no longer pass

Each of [those](promise-check-9.md) already has a test in today's form.

| Program | Test |
|---|---|
| `first_value_is_not_written_again` | `a_first_value_that_went_with_the_store_is_saved_from_the_shards` |
| `repair_hides_a_saved_model_behind_an_empty_checkpoint` | `a_checkpoint_that_is_whole_is_not_repaired`, and the two after it |
| `repair_after_backup_is_dropped` | `a_repair_that_fails_is_tried_again`, `a_repair_outlasts_a_leader_that_wrote_a_manifest_before_any_audit` |
| `restore_gives_up_the_shards_for_parts_that_are_gone` | `a_restore_of_a_checkpoint_that_went_with_the_store_is_refused` |
| `restart_during_a_zone_outage_stops_everything` | `test_with_one_master_down_and_another_restarted_the_status_names_a_safe_command`. The stop is a known gap |
| `fit_misses_a_rollback_that_its_callback_acknowledged` | `test_it_replays_a_rollback_that_its_callback_has_accepted` |
| `planner_panics_on_a_new_variable_that_the_step_does_not_read` | `test_a_new_variable_that_the_step_does_not_read_is_placed` |
| `user_forges_audit_lines` | `test_the_message_of_a_failed_step_is_no_line_of_the_log`, `a_drop_is_logged_under_the_sessions_workspace_and_not_one_that_was_refused` |
