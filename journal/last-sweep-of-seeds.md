# The last sweep of seeds

375,000 fresh seeds from 410000000 ran over all families at `362d33d1`, with 28 million steps. The engine has changed since, as in [the choice of a standby](bugs/slow_standby_is_replaced_for_ever.md).
Thirty seeds failed a judge. None of those lost a save or gave a wrong value. No seed was rerun away. Where the simulator was wrong, it has since been put right.

## The engine's failures

| Seeds | What the judge said | Cause |
|---|---|---|
| `flaky-stores` 410008991, 410126866, 410173566, 410176441, 410177041, 410201491, 410202516, 410227191, 410252891, 410308691, 410350966 and 410372466; `slices` 410152296 | A save was not confirmed | [Small saves crawl on a slow store](bugs/small_saves_crawl_on_a_slow_store.md) |
| `zones` 410135215 | Steps were lost with two copies | [A hand-over destroyed a new copy](bugs/hand_over_destroys_a_new_copy.md), which is fixed. This was first taken for the simulator's mistake |
| `relapses` 410054149, 410125199, 410214874, 410285449 and 410364374 | A step committed after 33 to 100 s | Not traced. They look like [restarts for other sessions' cancels](bugs/cancels_restart_another_sessions_slow_step.md) |
| `relapses` 410335174 | A client had not finished 120 s after the faults | Not traced. It looks like the same |
| `relapses` 410060624 and 410229774 | A step's error came after 37.6 and 30.9 s | The first is [a step that faults keep restarting](bugs/step_that_faults_keep_restarting_fails_late.md). In the second, [other sessions](bugs/cancels_restart_another_sessions_slow_step.md) restarted a step three times, while its task was frozen for 45% of the time |
| `relapses` 410162999 | A drop ended unconfirmed after 30.2 s, beside a machine that kept freezing | [Fixed](bugs/drop_behind_a_stalled_step_fails_late.md) |

## The simulator's mistakes

These include the later and earlier seeds below. Each seed passes now. Where only a judge changed, that was shown on the very trace that had failed.

| Seeds | What the judge said | Why it was wrong | Now |
|---|---|---|---|
| `amnesia` 410282834 | A step fetched other values than a serial run | Old disks forgot a step that no client had seen commit. After a rollback it ran again under the same number and key. The judge replayed the longer of those two histories, which is the forgotten one | It leaves out a history in which the step follows one that is known to be lost |
| `slow-steps` 410057080 | An inexact loss had no cause | The machine with the only copy had crashed. The simulator told the new leader that the masters had resumed, for two followers' crash 58 s before. Real masters would have resumed at once | The term ends when most masters have restarted. No judge changed |
| `copies` 410453151; `reshards` 400089481, 410245681 and 410475431; `slices` 311014125 and 410046521; `uploads` 410002117, 410109167, 410311142 and 944000153 | An `Unavailable` had no cause | Each call had new shards to place, while the only parameter machine was out, or one of the two machines that two copies need. The judge did not count a machine that held nothing | It does, if the faults left just the shortage that the error names, at the moment that it came |
| `failovers` 410494472 | A rollback had no cause | A partition had left the last copy on a compute task. A lethal feed killed that task 0.3 s after the partition healed, so the steps were really gone. The judge knew of no death by such a feed | It counts one that kills a holder while a fault has taken another |
| `backups` 410481193 | A checkpoint could not be loaded | A backup came back while a [mark](bugs/late_manifest_passes_for_a_backup.md) was being written, and its only manifest was then deleted. A real master looks for its own manifest again before that deletion | The simulated one does too. No judge changed |

Two judges that [were found wrong earlier](one-account-of-stalls.md) are as they were, and whether their seeds meet the case depends on timing. `late-writes` 997001386 no longer does. `relapses` 884010896 did not at `362d33d1`, and did
again once deletions were spared. There the clients share a queue of six slow steps, and steps go on committing, but one that is told `Overloaded` never gets the four steps in a row that it needs to finish.

## The rest of the 500,000

The next 125,000 seeds ran on the same code, and 17 failed.

- Four were the simulator's mistakes, and are in the table above.
- Ten are the slow store's: `flaky-stores` 410421966, 410428816, 410432816, 410442741, 410453366, 410455391, 410480016 and 410492741, and `uploads` 410452267 and 410480817.
- Three were not traced. In `relapses` 410395049, 410436399 and 410488174 a step ended after 42 to 111 s.

## An earlier sweep

100,000 seeds from 400000000 ran a few fixes earlier, and six failed. Four are the slow store's: `flaky-stores` 400015716, 400019566, 400076941 and 400088491. In `relapses` 400021749 other sessions' failing and
cancelled steps held up a client's slow ones. `reshards` 400089481 is among the mistakes above.

## After the simulator was put right

12,000 seeds from 520000000 and 521000000 had four failures. Two are the slow store's saves. The other two fail in the same way without those changes, and no judge was changed for them.

- In `zones` 521001478 a loss was reported that undid no step. That was the engine's fault: [a new copy had no witness](bugs/copy_made_in_doubt_has_no_witness.md), which is fixed.
- In `flaky-stores` 520001616 a slow store took 12.4 s over the manifest that an idle workspace's first step needs, with no fault. The step was refused as `Unavailable`, and its retry committed.
  One write took all of that time, and [a request that is silent for 12 s is an outage](bugs/step_gives_up_on_a_store_that_answers.md). The promises list that step among the calls that need the store.

`relapses` 884010896 was traced a third time. In the 127 s after the faults, 51 steps committed, 11 to 14 for each of the four clients, so none was starved. `Overloaded` came while their queue of six was full, as
[the limits](../docs/sharing.md#limits) say. The judge asks for four steps in a row with no refusal, which nothing promises. It was left as it is.

## A review of these changes

Someone who had written none of them checked each reason against the code, and ran the same seeds before and after with bugs put into the engine. Every reason holds.

| Change | The bug that was put in | Seeds that fail before | And after |
|---|---|---|---|
| `c6e00917`: histories with a known step | A restore leaves the shards as they were | 65 of 300 | The same |
| `33cf8937`: shortages | New shards are refused if any parameter task is out; if any task is; or if only two machines are up | 50 and 64 of 600, 11 of 400 | The same |
| `d09fb88f`: lethal feeds | A compute task's missing copy causes a rollback, though there is another | 4 of 3,000 | The same |
| `d63adc39`: the term ends | Resumed masters trust their disks | 34 of 400 | 34, on other traces |
| `0afbf56f`: deletions are spared | The leader does not name its manifest | | 410481193 fails again |
| `c0296ff9`: steps that were ahead | Every stall counts at 70% | 6 of 400 | 6 |

- `d09fb88f` was wider than its reason. It went by variables and not shards, and did not ask whether another copy was left. It now does both, and its seed still passes.
- `b6158fce` and `9714d416` excuse only what was excused before, and less. Both narrowings of `9714d416` now have tests with made-up histories.
- No seed of 1,600 caught a client that overlooks half of its caller's looks at a failure, before `9714d416` or after. The likely reason is that such a step gets the earlier error again, and `Overloaded` needs no cause.
  Three of the client's own tests catch it.
- [The wait for a seal](bugs/hand_over_destroys_a_new_copy.md) could not be made endless. Streams open only in a review of the holders, which also makes the changes that waited. Of 3,163 seals in 2,000 seeds the longest took 3.1 s.
  In scripted cases a hand-over goes ahead within about 3 s if the new copy's machine fails, it outwaits a seal of 60 s, and a failover does not wait.
- `scripts/remove-rules` caught all 32 removals at `71e77ccd`.

## After the last fixes

200,000 seeds from 620000000 ran over all families at `88b63b81`, with 15 million steps, and 19 failed. None lost a save or gave a wrong value.

| Seeds | Cause |
|---|---|
| `amnesia` 620154284 and `lanes` 620161120 | [A restarted machine was taken for cut off](bugs/held_route_keeps_a_restarted_machine_cut_off.md), which an earlier fix had caused. Both pass now |
| `flaky-stores` 620001166, 620036741, 620043341, 620044141, 620062191, 620070516, 620096691 and 620184816; `uploads` 620150792 | [Small saves crawl on a slow store](bugs/small_saves_crawl_on_a_slow_store.md) |
| `relapses` 620000524 | [A step that faults keep restarting](bugs/step_that_faults_keep_restarting_fails_late.md). It now takes another course, and fails the judge of progress while a client's backlog commits a step every 5 to 15 s |
| `relapses` 620037899 | [A lost connection undid a short attempt for free](bugs/lost_link_undoes_a_short_attempt_for_free.md), which is fixed |
| `relapses` 620104024 | [Restarts for another session's failed steps](bugs/cancels_restart_another_sessions_slow_step.md) |
| `relapses` 620163049 | The judge of time asks for more than is promised. See below |
| `reshards` 620001856 and 620182631; `uploads` 620013567; `amnesia` 620045709 | The judge's mistakes. See below |

620037899 and 620163049 pass at `346a0079`, but neither shows a regression. Their traces part from the old ones within the first 7 s, and the calls that were late came after 297 and 501 s. The client's rule that the first one met is
older than that commit, and the engine broke no promise in the second.

### Three more rules of the judge of causes

Each of these seeds was traced again, and passes now on the very trace that had failed. Each rule has a test with the near misses that it must not excuse.

| Seeds | What happened | Now |
|---|---|---|
| `reshards` 620001856, `uploads` 620013567 | A machine was frozen, and the only one that could have stood in for it had been drained. New shards were refused | A machine that the log has as drained and empty does not count as one that was left. A fault must still have made the shortage |
| `reshards` 620182631 | The masters had lost their log, and the only machine had no power. A reshard was told that no parameter task had joined | That needs the log to know of none, and faults to be keeping them all away |
| `amnesia` 620045709 | A later save retired a checkpoint, so its restore was refused. Old disks then forgot that save, which no client had seen confirmed, and the checkpoint was listed again | It may be listed again only if the log had retired it at the refusal, a fault took the log or its end before the list, and the list lacks the last save that the log had |

### A review of the three rules, and the client's fix

Someone who had written none of them checked each reason against the code and the four traces. Every reason holds. Then the same seeds ran with the old rules and the new, and with bugs put into the engine.

| Change | The bug that was put in | Seeds that fail before | And after |
|---|---|---|---|
| `d7f833e7`: drained machines | New shards are refused for want of a parameter task if any machine is draining; or if a task is out as well; or for want of a second machine if any is draining | 71, 4 and 48 of 1,000 | The same |
| | They are refused if any parameter task is out | 33 of 1,000 | The same |
| `5a57216c`: none has joined | The leader says so if any parameter task is out; or if any task is | 33 and 43 of 1,000 | The same |
| `d0457987`: revived checkpoints | A restore is refused the oldest checkpoint; or one in three | 19 and 61 of 1,000 | The same |
| | A retired checkpoint is still listed | 29 of 2,000 | The same |

The first three rows ran on `reshards` and `uploads`, where 48 of those failures were for an error with no cause, and the others ran on `amnesia`. Most other failures in those rows are the judge of progress's.

`d0457987` was wider than its reason. Any fault of the log would do, even one that left the retiring save in place. The list must now lack the last save too. Its seed still passes, and the table holds for both forms.
Someone else then checked that narrowing, `630cc1af`, against the judge of `b9e0fccc`. A log loses only its end, so it cannot lose the retiring save and keep the last. Any list that lacks one of the three conditions fails as it did before.

[The client's fix](bugs/lost_link_undoes_a_short_attempt_for_free.md) could charge a step with the work of the one that had committed ahead of it, which is put right. Even before that, 500 seeds each of `slow-steps` and `failovers` had the same
traces with the fix as without it, and so did 598 of 600 of `relapses`. None failed a judge. In 741000390 an error first came 0.35 s sooner. In 741000053 a step failed after 25 s in which a connection broke about once a second,
where it used to commit after 32 s. As it now is, the fix changes one trace in 700 further seeds of `relapses`, and none of those or of 4,000 seeds over all families fails.

### Three seeds whose judges stay as they are

The engine kept its promises in each. No rule was found that passes them and is as strict.

- In `relapses` 620163049, at `88b63b81`, a step ran on the parameter task alone. A compute task kept freezing under other steps, which ended two epochs. So its attempts took 25.8, 11.6 and 13.0 s, and the third committed, 28.6 s after
  the step ahead. Nothing that it needed was ever out of reach, and only the second attempt was a stall. The judge gives a task's turns to the next step for which that task sends anything. So most of the last attempt went to later steps,
  and earned no time. To give those turns to every step on the task would also excuse one that hangs while others run.
- `relapses` 310013210 is [the same without a restart](judging-the-time-bound.md#a-step-that-shares-its-tasks-with-later-ones): one attempt, with seven freezes of 11.9 s in all.
- In `relapses` 884010896, at `88b63b81`, the four clients saw 6 to 19 commits each after the faults, and `Overloaded` in between. To let any commit put off the judge of progress would excuse a client that goes round in circles.

Only 310013210 still fails. The other two no longer meet their case.

### Further seeds

12,000 seeds from 730000000 had three failures with the new rules. Two are the slow store's saves. In `relapses` 730007599 [another session's lost connections](bugs/cancels_restart_another_sessions_slow_step.md) restarted a step five times.
With the client's fix as well, 4,000 seeds of `relapses` from 731000000 had none.

[The fix for held routes](bugs/held_route_keeps_a_restarted_machine_cut_off.md) was tried in 32 scripted cases. A step on one or two copies was held up, and was then left alone, cancelled, sent again or drained away. Its machine then
restarted, fell silent, lost its task or lost its connection. The peer dropped the old plan within about 3 s each time. Without the fix that took 40 s or more in 12 of them.

## At the final code

100,000 seeds from 730000000 ran over all families at `84c49263`, and 6 failed. 500,000 from 740000000 ran at `be8a8295`, and 32 failed.
In none did the engine lose a save or give a wrong value. No seed was rerun away, and no judge was changed.

| Seeds | Cause |
|---|---|
| `slow-steps` 740155830 | A new bug, which is open: [a dead agent's late join took the name](bugs/late_join_of_a_dead_agent_takes_the_name.md). Crashes had really taken the three unsaved steps, but the bug put off the rollback until 32 s after the last fault |
| `failovers` 740033022 | A new bug, which is open: [a drain left an only copy on a compute task](bugs/drain_leaves_an_only_copy_on_a_compute_task.md). That task crashed, and a fault had spoilt the shard's part of the checkpoint for good. The steps that needed it were told so |
| `flaky-stores` 730027966, 730054866, 740049191, 740106916, 740107941, 740120691, 740142416, 740173941, 740193966, 740223591, 740228966, 740230341, 740258141, 740269141, 740342966, 740365466, 740398141, 740411966, 740423366, 740429266, 740431316, 740431766, 740444241, 740452141, 740459016 and 740467166; `slices` 740331521; `uploads` 730086367 | [Small saves crawl on a slow store](bugs/small_saves_crawl_on_a_slow_store.md), by the judge's own label. Not traced |
| `flaky-stores` 740294366 | The same bug. Steps waited 12.5 s for their manifest, and a save behind them then waited for other saves. Its error spoke of faults, though those had healed |
| `relapses` 730024124 | The same bug, before any fault. A session's saves of 3 to 6 s each followed one another, and their time added up. When one ran out, the session's steps ended with `OutcomeUnknown` too |
| `relapses` 730007599 and 740040724 | [Restarts for another session](bugs/cancels_restart_another_sessions_slow_step.md). The first is described above. In the second, a cancel restarted a slow step 17 s after the last freeze |
| `relapses` 740187674 | A step waited 77 s behind its session's others, which kept starting again. It then met four restarts, two for [a machine's broken connections](bugs/step_that_faults_keep_restarting_fails_late.md) and two for [another session's](bugs/cancels_restart_another_sessions_slow_step.md), and committed |
| `relapses` 730078449 | The judge of progress asks for more than is promised, as in 884010896. The client saw 12 commits after the faults, and `Overloaded` in between |
| `uploads` 740052017 | The judge's mistake. The masters had lost their log while one of the two machines was frozen, so the leader knew of only one, and refused two copies with `Placement`. The judge excuses such a shortage only for `Unavailable` |
| `links` 740411548 | The judge's mistake. A drain named a machine that had never joined. It went to a former leader and then to the new one, so the refusal came as `Unconfirmed`. The judge excuses such a resent refusal for a missing variable, but not for a missing machine |
