# The last sweep of seeds

375,000 fresh seeds from 410000000 ran over all families at `362d33d1`, with 28 million steps. The engine has changed since, as in [the choice of a standby](bug-slow_standby_is_replaced_for_ever.md).
Thirty seeds failed a judge. None of those lost a save or gave a wrong value. No seed was rerun away. Where the simulator was wrong, it has since been put right.

## The engine's failures

| Seeds | What the judge said | Cause |
|---|---|---|
| `flaky-stores` 410008991, 410126866, 410173566, 410176441, 410177041, 410201491, 410202516, 410227191, 410252891, 410308691, 410350966 and 410372466; `slices` 410152296 | A save was not confirmed | [Small saves crawl on a slow store](bug-small_saves_crawl_on_a_slow_store.md) |
| `zones` 410135215 | Steps were lost with two copies | [A hand-over destroyed a new copy](bug-hand_over_destroys_a_new_copy.md), which is fixed. This was first taken for the simulator's mistake |
| `relapses` 410054149, 410125199, 410214874, 410285449 and 410364374 | A step committed after 33 to 100 s | Not traced. They look like [restarts for other sessions' cancels](bug-cancels_restart_another_sessions_slow_step.md) |
| `relapses` 410335174 | A client had not finished 120 s after the faults | Not traced. It looks like the same |
| `relapses` 410060624 and 410229774 | A step's error came after 37.6 and 30.9 s | The first is [a step that faults keep restarting](bug-step_that_faults_keep_restarting_fails_late.md). In the second, [other sessions](bug-cancels_restart_another_sessions_slow_step.md) restarted a step three times, while its task was frozen for 45% of the time |
| `relapses` 410162999 | A drop ended unconfirmed after 30.2 s, beside a machine that kept freezing | [Fixed](bug-drop_behind_a_stalled_step_fails_late.md) |

## The simulator's mistakes

These include the later and earlier seeds below. Each seed passes now. Where only a judge changed, that was shown on the very trace that had failed.

| Seeds | What the judge said | Why it was wrong | Now |
|---|---|---|---|
| `amnesia` 410282834 | A step fetched other values than a serial run | Old disks forgot a step that no client had seen commit. After a rollback it ran again under the same number and key. The judge replayed the longer of those two histories, which is the forgotten one | It leaves out a history in which the step follows one that is known to be lost |
| `slow-steps` 410057080 | An inexact loss had no cause | The machine with the only copy had crashed. The simulator told the new leader that the masters had resumed, for two followers' crash 58 s before. Real masters would have resumed at once | The term ends when most masters have restarted. No judge changed |
| `copies` 410453151; `reshards` 400089481, 410245681 and 410475431; `slices` 311014125 and 410046521; `uploads` 410002117, 410109167, 410311142 and 944000153 | An `Unavailable` had no cause | Each call had new shards to place, while the only parameter machine was out, or one of the two machines that two copies need. The judge did not count a machine that held nothing | It does, if the faults left just the shortage that the error names, at the moment that it came |
| `failovers` 410494472 | A rollback had no cause | A partition had left the last copy on a compute task. A lethal feed killed that task 0.3 s after the partition healed, so the steps were really gone. The judge knew of no death by such a feed | It counts one that kills a holder while a fault has taken another |
| `backups` 410481193 | A checkpoint could not be loaded | A backup came back while a [mark](bug-late_manifest_passes_for_a_backup.md) was being written, and its only manifest was then deleted. A real master looks for its own manifest again before that deletion | The simulated one does too. No judge changed |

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

- In `zones` 521001478 a loss was reported that undid no step. Most masters had restarted, and the log was still in doubt when copies were made in a second zone. Witnesses cannot be changed while it is, so both stayed in the first.
  That zone then crashed while most masters were down again, and nothing was left to vouch for their disks. The simulator takes this for the loss of one zone alone. Unsaved steps would have been rolled back, and reported.
- In `flaky-stores` 520001616 a slow store took 12.4 s over the manifest that an idle workspace's first step needs, with no fault. The step was refused as `Unavailable`, and its retry committed.
