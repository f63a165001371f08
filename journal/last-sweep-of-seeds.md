# The last sweep of seeds

375,000 fresh seeds from 410000000 ran over all families at `362d33d1`, with 28 million steps. The engine has changed once since, in [the choice of a standby](bug-slow_standby_is_replaced_for_ever.md).
Thirty seeds failed a judge. None of those lost a save or gave a wrong value. No seed was rerun away, and no judge was changed for any of them.

## The engine's failures

| Seeds | What the judge said | Cause |
|---|---|---|
| `flaky-stores` 410008991, 410126866, 410173566, 410176441, 410177041, 410201491, 410202516, 410227191, 410252891, 410308691, 410350966 and 410372466; `slices` 410152296 | A save was not confirmed | [Small saves crawl on a slow store](bug-small_saves_crawl_on_a_slow_store.md) |
| `relapses` 410054149, 410125199, 410214874, 410285449 and 410364374 | A step committed after 33 to 100 s | Not traced. They look like [restarts for other sessions' cancels](bug-cancels_restart_another_sessions_slow_step.md) |
| `relapses` 410335174 | A client had not finished 120 s after the faults | Not traced. It looks like the same |
| `relapses` 410060624 and 410229774 | A step's error came after 37.6 and 30.9 s | The first is [a step that faults keep restarting](bug-step_that_faults_keep_restarting_fails_late.md). In the second, [other sessions](bug-cancels_restart_another_sessions_slow_step.md) restarted a step three times, while its task was frozen for 45% of the time |
| `relapses` 410162999 | A drop ended unconfirmed after 30.2 s, beside a machine that kept freezing | [Fixed](bug-drop_behind_a_stalled_step_fails_late.md) |

## The simulator's mistakes

| Seeds | What the judge said | Why it is wrong |
|---|---|---|
| `amnesia` 410282834 | A step fetched other values than a serial run | Old disks forgot a step that no client had seen commit. After a rollback it ran again under the same number and key. The judge replays the longer of those two histories, which is the forgotten one. With the other it passes, on the same trace |
| `zones` 410135215 | Steps were lost with two copies | The zone was crashed 1 ms after a new copy was recorded, and before its task had said that it held it. The status counts such a copy as missing, but the simulator asks only the ledger |
| `slow-steps` 410057080 | An inexact loss had no cause | The machine with the only copy had crashed. The simulator told the new leader that the masters had resumed, for two followers' crash 58 s before, which is further back than the judge looks |
| `reshards` 410245681, `slices` 410046521, `uploads` 410002117, 410109167 and 410311142 | An `Unavailable` had no cause | Each call was refused for want of a machine, while a machine was down, frozen or cut off. The judge does not count a machine that a call could only have been placed on |

## The rest of the 500,000

The next 125,000 seeds ran on the same code, and 17 failed.

- In `backups` 410481193 a backup came back while a [mark](bug-late_manifest_passes_for_a_backup.md) was being written, and its only manifest was then deleted. A real master looks for its own manifest again before
  that deletion, and the simulator's leaves that out. With that look added, the deletion is spared, the workspace goes back to the backup, and the seed passes. The simulator still lacks it.
- Ten are the slow store's: `flaky-stores` 410421966, 410428816, 410432816, 410442741, 410453366, 410455391, 410480016 and 410492741, and `uploads` 410452267 and 410480817.
- Six were not traced. In `relapses` 410395049, 410436399 and 410488174 a step ended after 42 to 111 s. In `copies` 410453151 and `reshards` 410475431 a call was refused for want of a machine, and the judge
  saw no cause. Nor did it for a reported rollback in `failovers` 410494472, just after a partition had healed.

## An earlier sweep

100,000 seeds from 400000000 ran a few fixes earlier, and six failed. Four are the slow store's: `flaky-stores` 400015716, 400019566, 400076941 and 400088491. In `relapses` 400021749 other sessions' failing and
cancelled steps held up a client's slow ones. `reshards` 400089481 is the last of the mistakes above.
