# The promises, checked from outside: the second check

Someone who wrote none of the engine repeated [the first check](promise-check-1.md), against the same 89 promises at their full strength. Every node was a process of its own, under TLS and in a network
namespace of its own. In the end 79 rows held, 3 were broken in these runs, and 7 more are broken by the README's other known issues. No run recorded a lost save, a silent loss or a wrong value.
"Held" speaks only for the cases that were recorded, and for no commit after the last one below.

## What ran

"Everything" is the 30 scenarios of `tools/independent/scenarios`, and six runs of the recorder. Those share out its 31 kinds of episode on S3, and the 28 that need no S3 on a folder. The load was between 70 and 260 on 32 cores.

| Commit | Seeds from | What | Episodes | Recorded steps | Violations |
|---|---|---|--:|--:|---|
| `7a1150c2` | 291000 | Everything | 197 | 649,393 | Rows 11, 37 and 61, and two false alarms |
| `c7bcdaa8` | 292000 | `catalog` eight times, `repeated_faults`, and the 130 programs that first showed the bugs | | | Rows 11 and 88 |
| `18ea42d7` | 293000 | Four scenarios, and a slow store | 13 | 85,187 | Rows 11 and 37 |
| `e76ffe5d` | 294000 | Everything | 156 | 737,390 | Rows 18 and 37 |
| `92216eb5` | 295000 | Everything, with shorter recordings | 109 | 455,673 | Row 40 |

Of the 130 programs, 126 pass. Two of those needed a second run, for files that the checker had not supplied. Three no longer reach their case (`new_variable_lands_on_a_drained_machine`, `one_graph_freezes_the_masters`,
`user_forges_audit_lines`), and `hung_spill_disk_hangs_steps_for_ever` gives its verdict after 7 s, before the bound. The journal entry of each says why.

## What was found

- **A compile that raised `Unavailable` had made its variable** (row 18). [That has been fixed since](bugs/compile_that_is_told_unavailable_has_made_its_variables.md), but for [a few siblings](bugs/refused_call_keeps_the_variables_that_it_made.md).
- **Small saves and reshards took 31 to 38 s, and then succeeded,** on an S3 server that took 0.5 to 2.5 s over each request (row 37). Most also met a killed master. Each fell in the store's slow spell. On a folder,
  under the same load, no such call took over 26 s. [That is open](bugs/small_saves_crawl_on_a_slow_store.md).
- **A busy workspace committed nothing through an outage of the store,** which began 20 ms after its save (row 40). The documents allow that, and the row does not. [That is open](bugs/training_stops_if_the_store_goes_just_after_a_save.md).
- **A move to a healthy machine was refused for a minute after its freezes had ended** (row 11). `5ebb7323` caused it, and `e0462e6f` fixed it.
- **A manifest of an unknown version was called "missing or damaged"** (row 61). `2b02be26` caused it, and `e76ffe5d` fixed it.
- **A variable found no room for good, though there was some** (rows 11 and 88). [`59cf0a77` fixed it](bugs/second_copy_takes_the_room_of_a_variable_that_made_way.md), and its seed now passes.

Two alarms were false. The recorder blamed the store for a save that failed 14 s after the store had healed, when the next episode had frozen the save's shard (row 45). And `repeated_faults` killed both
holders of a shard within 7 ms, since earlier freezes had driven its second copy onto a compute machine, where it stayed (row 32). That phase now runs before the freezes, and again after them.

A reviewer agreed that the scenario was wrong, since two copies survive one loss at a time. But only moving the phase was less strict: no rollback followed the elections and the freezes any more. The second run
kills a compute machine that shares no shard with the holder, and excuses a loss only if there is none. That a second copy stays on a compute machine breaks no promise, and `docs/failures.md` now says that it does.

## The judges

Every change to an existing judge or fault test from `3d470bd` to `92216eb5` was read. They are as strict as before or stricter, apart from two, and a new allowance was too wide. All three are mended in `5addcade`.

- `9687589d` let a long run of elections excuse a workspace's return to a backup. That again needs a fault that can take a shard.
- `b22d04e9` excused "no room" in `catalog` for ever after one undone drop. It now does so only just after one, which is how the bug of rows 11 and 88 showed.
- The simulator took any unconfirmed save for the known issue of slow stores. It now does so only where the store is slow.

Two tests of open bugs became tests of a refusal, and give no wrong answer: the paused program's, and that of a buffer which another graph changes. The four seeds that were pinned for open bugs were removed, and pass at `7a1150c2`.

Someone else read every such change from `92216eb5` to `c0296ff9`. Two were wider than their reasons, and have been narrowed.

| Change | Was the test wrong? | Is the new one as strict? |
|---|---|---|
| `8676c05b`: a failed step takes later ones along until its caller has looked | Yes | It is now. It ignored that looking at a later failure, or acknowledging a loss, also ends the streak |
| `8676c05b`: a loss dates from the log's | Yes | Yes. It still needs a fault of the log, and applies only on a slow store |
| `146c809f`: a read's fault may lie in its first attempt | Yes | It is now. It excused any error of a read that had lasted 25 s, and now only the client's giving up |
| `10a5c925`: idle links, witnesses and first compiles | Yes | Yes. Each needs a fault of a node that the call needed, and first compiles need more than before |
| `b480e8cc`, `c0296ff9`: which calls a cut concerns, and which steps are ahead | Yes | Yes, but for honest work. With every error 15 s late, on 500 seeds that all cut two machines apart, the old rule failed three and the new one two. In the third, steps ahead computed for over 10 s on plans that avoided the cut |
| `8c1f07a7`: `OutcomeUnknown` from a compile or an opening | Yes. It demanded an untrue `Unavailable` | Yes. The new error needs the same cause |
| `d38ce3b1`, `9b1b6503`, `bf29f1f1`, `2e459876` and the changes to `tests/repairs.rs` | They only add cases or lower limits | Stricter |
| `96a47d55`: two users copy at once, and not three | Yes. Three broke the limit on memory | Yes. The test is again as it was at `92216eb5`, and another covers silent files |
| `e1a97818` | It only renames a helper | The same |
| `2888f010`: another test for the open bug of slow saves | Yes. What the old one asked for broke the bound of 30 s | It fails for what is left of the bug |
| `86427f50`, `3c3079e3`: two open bugs of the loaders | The cases were fixed | They are now compared with PyTorch, and a harder case is expected to fail |

The narrowing rests on reading. A client that ended a streak only at its first failure passed both the old judge and the new, on 300 seeds.

The check began with five additions to make. Backups with freezes and crashes, a family whose fault repeats, and causes are done. Random programs are compared with NumPy, but only fixed ones with PyTorch. The runbook's procedures
are done, the ceiling on memory is missing from independent, stored and turnover, and only the recorder and single tests stall one kind of request to S3. These allowances remain:

- In the simulator, each fault earns a step another attempt, and progress is due only once all faults have healed. Only the scenarios ask for an end, or for progress, under endless faults.
- On real processes, an error that names no machine is excused by any fault of the last 15 s. Turnover asks no cause of a rollback.
- Mixed saves after damage, and turnover waits 12 s, before any shard is lost. The simulator's `stores` also saves first. Its `backups` and the scenario of that name do not.
- The simulator spares first values that no shard has loaded when machines crash too, and leaves out a deletion that lands in a backup. Its hung store always gives up after 15 s, and it takes Raft as given.
- On real processes, results that an inexact loss undid are not compared with the replay.

## Each row

The counts are of cases in the runs from `e76ffe5d` on. The known issues that these runs did not meet are put in their rows from reading the README.

| # | Promise | Recorder | Scenarios | Result |
|--:|---|--:|--:|---|
| 1 | A step commits on every shard or none | 2,128,321 | 172,274 | Held |
| 2 | No read mixes two states | 2,128,297 | 172,274 | Held |
| 3 | Committed steps have one order | 3,677,365 | 172,274 | Held |
| 4 | Results equal a serial run, bit for bit | 1,586,496 | 172,274 | Held |
| 5 | Recovery restores the last acknowledged save | 2,026 | 2,551 | Held |
| 6 | Undone steps are reported | 2,147,559 | 3,542 | Held |
| 7 | A retried step applies once | 2,173,703 | 172,202 | Held |
| 8 | An unreachable shard fails a step within 30 s | 1,273,438 | 178,859 | **Broken** by a known issue that these runs did not meet: [`commit_clears_the_stalls_of_a_step_that_is_stuck`](bugs/commit_clears_the_stalls_of_a_step_that_is_stuck.md) |
| 9 | No partial results | 1,226,146 | | Held |
| 10 | Every call ends | 1,330,200 | 179,261 | Held |
| 11 | Work goes on after faults | 289 | 407 | Held. Broken at `7a1150c2` and `c7bcdaa8`; see above |
| 12 | A master on an old disk catches up first | 86 | | Held |
| 13 | Kept checkpoints load, and are exact | 8,842 | 36 | **Broken** by a known issue that these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md) |
| 14 | First values outlast their sources | 7,437 | 16 | Held |
| 15 | A variable crosses to each machine once | 12 | | Held |
| 16 | A session's steps commit in order | 2,318,537 | 98 | Held |
| 17 | Reads, writes and saves follow earlier steps | 19,222 | | Held |
| 18 | An error means that nothing changed | 21,350 | 153 | **Broken:** [`compile_that_is_told_unavailable_has_made_its_variables`](bugs/compile_that_is_told_unavailable_has_made_its_variables.md) |
| 19 | A retry settles `OutcomeUnknown` | 93,768 | | Held |
| 20 | `ResultExpired` means applied | 878 | | Held |
| 21 | `KeyConflict` is for different work alone | 1,267,702 | | Held |
| 22 | A bad step harms nothing else | 1,257,734 | | Held |
| 23 | A cancelled step is not applied | 3,593 | | Held |
| 24 | Later pending steps fail together | 2,405 | | Held |
| 25 | A session's end stops its steps | 12 | | Held |
| 26 | A reader holds nobody back | 12 | | Held |
| 27 | `history()` lists what stands | 1,077,307 | 563 | Held |
| 28 | No step number is used twice | 2,515,216 | | Held |
| 29 | No step commits before a loss is acknowledged | 1,073,689 | | Held |
| 30 | An exact loss is exact | 230 | | Held |
| 31 | `StepsLost.keys` are the run's own | 1,297 | | Held |
| 32 | Two copies survive a machine or a zone | 72 | 2,853 | Held |
| 33 | Moves, drains and resharding lose nothing | 72 | 4,599 | Held. No hot shard |
| 34 | Other single faults lose no step | 480 | 178,645 | Held |
| 35 | A restart of all masters loses nothing | 28 | | Held |
| 36 | What is confirmed outlasts the masters' disks | 2,988 | 563 | Held. The recorder also books row 18's case here, though nothing was lost |
| 37 | A silent store fails calls within 30 s | 7,057 | | **Broken,** if a slow store counts as silent: [`small_saves_crawl_on_a_slow_store`](bugs/small_saves_crawl_on_a_slow_store.md) |
| 38 | A silent data file fails its step within 30 s | 821 | 3,202 | Held |
| 39 | With no quorum, calls fail within 30 s | 1,766 | | Held |
| 40 | Training goes on without the store | 14 | | **Broken:** [`training_stops_if_the_store_goes_just_after_a_save`](bugs/training_stops_if_the_store_goes_just_after_a_save.md) |
| 41 | Steps that need no unreachable shard go on | 8 | 14 | Held |
| 42 | Long work gets no error | | 10 | **Broken** by a known issue that these runs did not meet: [`small_saves_crawl_on_a_slow_store`](bugs/small_saves_crawl_on_a_slow_store.md) |
| 43 | A long step finishes, or fails | 10 | 8 | Held |
| 44 | Two copies go on past a slow machine | 32 | 2 | Held |
| 45 | A save outlives the store's faults | 59 | 2 | Held. Outages of up to four minutes |
| 46 | A confirmed save is whole in the store | 6,840 | | Held |
| 47 | A restore brings back exactly its checkpoint | 7,041 | 563 | Held |
| 48 | Five checkpoints are kept whole | 6,840 | 6 | **Broken** by a known issue that these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md) |
| 49 | A damaged part is never loaded | 12 | | Held |
| 50 | A wrong store counts as away | 11 | | Held |
| 51 | A store that is put back is mended | 22 | 16 | Held |
| 52 | A backup undoes no revocation or drop | 382 | | Held |
| 53 | No late write or second cluster undoes a save | 2,002 | 43 | Held |
| 54 | The store alone recovers every workspace | 48 | 225 | Held |
| 55 | A full save stands alone | 12 | | Held |
| 56 | `reshard` keeps every value | 226 | | Held |
| 57 | An export is one whole state | 10,598 | | Held |
| 58 | What is dropped stays gone | 1,521 | 563 | Held |
| 59 | `session.write` is one step | 2,059 | | Held |
| 60 | A warm start copies exactly | 1,279 | | Held |
| 61 | An unknown version is refused, and nothing deleted | | 8 | Held. Broken at `7a1150c2`; see above. The store only, and no peer |
| 62 | `fit` runs each batch once, in order | 360,716 | 50 | Held |
| 63 | A crashed program carries on | 294 | | Held |
| 64 | Each Parquet row is used once in a pass | 11,374 | 48 | Held |
| 65 | A bad data file fails its step | 12 | | Held |
| 66 | New files begin at their first batch | 12 | | Held |
| 67 | No NaN reaches a variable | 12 | | Held |
| 68 | A step reads the values from before it | 1,226,146 | | Held |
| 69 | No choice of the planner changes a bit | 360,350 | | Held. Placers only, on one processor |
| 70 | A retried step repeats its random numbers | 12 | | Held |
| 71 | PyTorch and ONNX models are right, or refused | | 194 | **Broken** by a known issue that these runs did not meet: [`torch_meta_module_that_can_tell_it_is_traced`](bugs/torch_meta_module_that_can_tell_it_is_traced.md), [`onnx_exporter_hides_a_call`](bugs/onnx_exporter_hides_a_call.md) |
| 72 | A workspace is open only to its users | 1,171 | 12 | Held |
| 73 | Revoked and expired users stay out | 650 | 8 | Held |
| 74 | Only operators operate | 912 | | Held |
| 75 | Users read only under a read root | 12 | | Held |
| 76 | One user fails no other's step | 15,224 | 12,158 | **Broken** by a known issue that these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bugs/request_that_kills_a_master_at_once_is_not_traced.md) |
| 77 | Quotas and limits hold | 958 | 10 | Held |
| 78 | `owner=` is checked | 846 | | Held |
| 79 | The audit log is complete | 48 | | Held |
| 80 | A node's files are private | 12 | | Held |
| 81 | Certificates are replaced during training | 19,249 | | Held |
| 82 | No node panics or ends by itself | 277 | 62 | **Broken** by a known issue that these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bugs/request_that_kills_a_master_at_once_is_not_traced.md) |
| 83 | A frozen node that wakes changes nothing | 88,885 | 5,629 | Held |
| 84 | No transfer is taken for another's | 1,226,146 | | Held |
| 85 | Masters are replaced and nodes upgraded without loss | | 24 | Held. With one release only |
| 86 | Safety depends on no clock | | 2,363 | Held. Only the time of day was moved |
| 87 | Operations, gradients and optimizers are right | | 290 | Held. A fixed list of formulas and optimizers |
| 88 | A step that fits runs | | 104 | Held. Broken at `c7bcdaa8`; see above |
| 89 | The status shows what is wrong | | 34 | Held |
