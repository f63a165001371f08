# The promises, checked from outside: the second check

Someone who wrote none of the engine repeated [the first check](promise-check-1.md), against the same 89 promises at their full strength. Every node was a process of its own, under TLS and in a network
namespace of its own. In the end 80 rows held, 2 were broken in these runs, and 7 more are broken by the README's other known issues. No run recorded a lost save, a silent loss or a wrong value.
"Held" speaks only for the cases that were recorded, and for no commit after the last one below.

## What ran

"Everything" is the 30 scenarios of `tools/independent/scenarios`, and six runs of the recorder. Those share out its 31 kinds of episode on S3, and the 28 that need no S3 on a folder. The load was between 70 and 250 on 32 cores.

| Commit | Seeds from | What | Episodes | Recorded steps | Violations |
|---|---|---|--:|--:|---|
| `7a1150c2` | 291000 | Everything | 197 | 649,393 | Rows 11, 37 and 61, and two false alarms |
| `e6ba4074` | 292000 | `catalog` eight times, `repeated_faults`, and the 130 programs that first showed the bugs | | | Rows 11 and 88 |
| `18ea42d7` | 293000 | Four scenarios, and a slow store | 13 | 85,187 | Rows 11 and 37 |
| `e76ffe5d` | 294000 | Everything | 156 | 737,390 | Rows 18 and 37 |

Of the 130 programs, 126 pass. Two of those needed a second run, for files that the checker had not supplied. Three no longer reach their case (`new_variable_lands_on_a_drained_machine`, `one_graph_freezes_the_masters`,
`user_forges_audit_lines`), and `hung_spill_disk_hangs_steps_for_ever` gives its verdict after 7 s, before the bound. The journal entry of each says why.

## What was found

- **A compile that raised `Unavailable` had made its variable** (row 18). [That is open](bug-compile_that_is_told_unavailable_has_made_its_variables.md).
- **Small saves and reshards took 31 to 38 s, and then succeeded,** on an S3 server that took 0.5 to 2.5 s over each request (row 37). Most also met a killed master. Each ended within 3 s of the store's recovery,
  so the store and not the load was the cause. [That is open](bug-small_saves_crawl_on_a_slow_store.md).
- **A move to a healthy machine was refused for a minute after its freezes had ended** (row 11). `5ebb7323` caused it, and `e0462e6f` fixed it.
- **A manifest of an unknown version was called "missing or damaged"** (row 61). `2b02be26` caused it, and `e76ffe5d` fixed it.
- **A variable found no room for good, though there was some** (rows 11 and 88). [`59cf0a77` fixed it](bug-second_copy_takes_the_room_of_a_variable_that_made_way.md), and its seed now passes.

Two alarms were false. The recorder blamed the store for a save that failed 14 s after the store had healed, when the next episode had frozen the save's shard (row 45). And `repeated_faults` killed both
holders of a shard within 7 ms, since earlier freezes had driven its second copy onto a compute machine, where it stayed (row 32). That phase now comes before the freezes.

## The judges

Every change to a judge or a fault test from `3d470bd` to `92216eb5` was read. They are as strict as before or stricter, apart from two, and a new allowance was too wide. All three are mended in `5addcade`.

- `9687589d` let a long run of elections excuse a workspace's return to a backup. That again needs a fault that can take a shard.
- `b22d04e9` excused "no room" in `catalog` for ever after one undone drop. It now does so only just after one, which is how the bug of rows 11 and 88 showed.
- The simulator took any unconfirmed save for the known issue of slow stores. It now does so only where the store is slow.

Two tests of open bugs became tests of a refusal, and give no wrong answer: the paused program's, and that of a buffer which another graph changes. The four seeds that were pinned for open bugs were removed, and pass at `7a1150c2`.

The round began with five additions to make. Backups with freezes and crashes, a family whose fault repeats, and causes are done. Random programs are compared with NumPy, but only fixed ones with PyTorch. The runbook's procedures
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
| 1 | A step commits on every shard or none | 1,315,161 | 86,677 | Held |
| 2 | No read mixes two states | 1,315,149 | 86,677 | Held |
| 3 | Committed steps have one order | 2,264,389 | 86,677 | Held |
| 4 | Results equal a serial run, bit for bit | 971,905 | 86,677 | Held |
| 5 | Recovery restores the last acknowledged save | 990 | 1,248 | Held |
| 6 | Undone steps are reported | 1,327,362 | 1,644 | Held |
| 7 | A retried step applies once | 1,349,931 | 86,641 | Held |
| 8 | An unreachable shard fails a step within 30 s | 786,984 | 89,815 | **Broken** by a known issue that these runs did not meet: [`commit_clears_the_stalls_of_a_step_that_is_stuck`](bug-commit_clears_the_stalls_of_a_step_that_is_stuck.md) |
| 9 | No partial results | 757,827 | | Held |
| 10 | Every call ends | 821,867 | 90,016 | Held |
| 11 | Work goes on after faults | 168 | 201 | Held. Broken at `7a1150c2` and `e6ba4074`; see above |
| 12 | A master on an old disk catches up first | 54 | | Held |
| 13 | Kept checkpoints load, and are exact | 5,289 | 18 | **Broken** by a known issue that these runs did not meet: [`deletion_lands_in_a_backup`](bug-deletion_lands_in_a_backup.md) |
| 14 | First values outlast their sources | 4,497 | 8 | Held |
| 15 | A variable crosses to each machine once | 6 | | Held |
| 16 | A session's steps commit in order | 1,434,202 | 49 | Held |
| 17 | Reads, writes and saves follow earlier steps | 11,848 | | Held |
| 18 | An error means that nothing changed | 13,096 | 78 | **Broken:** [`compile_that_is_told_unavailable_has_made_its_variables`](bug-compile_that_is_told_unavailable_has_made_its_variables.md) |
| 19 | A retry settles `OutcomeUnknown` | 56,705 | | Held |
| 20 | `ResultExpired` means applied | 532 | | Held |
| 21 | `KeyConflict` is for different work alone | 783,488 | | Held |
| 22 | A bad step harms nothing else | 777,320 | | Held |
| 23 | A cancelled step is not applied | 2,239 | | Held |
| 24 | Later pending steps fail together | 1,438 | | Held |
| 25 | A session's end stops its steps | 6 | | Held |
| 26 | A reader holds nobody back | 6 | | Held |
| 27 | `history()` lists what stands | 665,818 | 282 | Held |
| 28 | No step number is used twice | 1,545,529 | | Held |
| 29 | No step commits before a loss is acknowledged | 663,631 | | Held |
| 30 | An exact loss is exact | 138 | | Held |
| 31 | `StepsLost.keys` are the run's own | 777 | | Held |
| 32 | Two copies survive a machine or a zone | 40 | 1,484 | Held |
| 33 | Moves, drains and resharding lose nothing | 44 | 2,292 | Held. No hot shard |
| 34 | Other single faults lose no step | 288 | 89,708 | Held |
| 35 | A restart of all masters loses nothing | 16 | | Held |
| 36 | What is confirmed outlasts the masters' disks | 1,506 | 282 | Held. The recorder also books row 18's case here, though nothing was lost |
| 37 | A silent store fails calls within 30 s | 4,424 | | **Broken,** if a slow store counts as silent: [`small_saves_crawl_on_a_slow_store`](bug-small_saves_crawl_on_a_slow_store.md) |
| 38 | A silent data file fails its step within 30 s | 657 | 1,643 | Held |
| 39 | With no quorum, calls fail within 30 s | 765 | | Held |
| 40 | Training goes on without the store | 8 | | Held |
| 41 | Steps that need no unreachable shard go on | 4 | 7 | Held |
| 42 | Long work gets no error | | 5 | **Broken** by a known issue that these runs did not meet: [`small_saves_crawl_on_a_slow_store`](bug-small_saves_crawl_on_a_slow_store.md) |
| 43 | A long step finishes, or fails | 6 | 4 | Held |
| 44 | Two copies go on past a slow machine | 16 | 1 | Held |
| 45 | A save outlives the store's faults | 42 | 1 | Held. Outages of up to four minutes |
| 46 | A confirmed save is whole in the store | 4,311 | | Held |
| 47 | A restore brings back exactly its checkpoint | 4,436 | 282 | Held |
| 48 | Five checkpoints are kept whole | 4,311 | 3 | **Broken** by a known issue that these runs did not meet: [`deletion_lands_in_a_backup`](bug-deletion_lands_in_a_backup.md) |
| 49 | A damaged part is never loaded | 6 | | Held |
| 50 | A wrong store counts as away | 6 | | Held |
| 51 | A store that is put back is mended | 14 | 8 | Held |
| 52 | A backup undoes no revocation or drop | 298 | | Held |
| 53 | No late write or second cluster undoes a save | 978 | 22 | Held |
| 54 | The store alone recovers every workspace | 24 | 111 | Held |
| 55 | A full save stands alone | 6 | | Held |
| 56 | `reshard` keeps every value | 144 | | Held |
| 57 | An export is one whole state | 6,611 | | Held |
| 58 | What is dropped stays gone | 960 | 282 | Held |
| 59 | `session.write` is one step | 1,280 | | Held |
| 60 | A warm start copies exactly | 781 | | Held |
| 61 | An unknown version is refused, and nothing deleted | | 4 | Held. Broken at `7a1150c2`; see above. The store only, and no peer |
| 62 | `fit` runs each batch once, in order | 214,285 | 25 | Held |
| 63 | A crashed program carries on | 171 | | Held |
| 64 | Each Parquet row is used once in a pass | 6,772 | 24 | Held |
| 65 | A bad data file fails its step | 6 | | Held |
| 66 | New files begin at their first batch | 6 | | Held |
| 67 | No NaN reaches a variable | 6 | | Held |
| 68 | A step reads the values from before it | 757,827 | | Held |
| 69 | No choice of the planner changes a bit | 214,078 | | Held. Placers only, on one processor |
| 70 | A retried step repeats its random numbers | 6 | | Held |
| 71 | PyTorch and ONNX models are right, or refused | | 97 | **Broken** by a known issue that these runs did not meet: [`torch_meta_module_that_can_tell_it_is_traced`](bug-torch_meta_module_that_can_tell_it_is_traced.md), [`onnx_exporter_hides_a_call`](bug-onnx_exporter_hides_a_call.md) |
| 72 | A workspace is open only to its users | 703 | 6 | Held |
| 73 | Revoked and expired users stay out | 392 | 4 | Held |
| 74 | Only operators operate | 537 | | Held |
| 75 | Users read only under a read root | 6 | | Held |
| 76 | One user fails no other's step | 12,228 | 6,163 | **Broken** by a known issue that these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bug-request_that_kills_a_master_at_once_is_not_traced.md) |
| 77 | Quotas and limits hold | 589 | 5 | Held |
| 78 | `owner=` is checked | 501 | | Held |
| 79 | The audit log is complete | 24 | | Held |
| 80 | A node's files are private | 6 | | Held |
| 81 | Certificates are replaced during training | 12,062 | | Held |
| 82 | No node panics or ends by itself | 162 | 31 | **Broken** by a known issue that these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bug-request_that_kills_a_master_at_once_is_not_traced.md) |
| 83 | A frozen node that wakes changes nothing | 47,101 | 2,870 | Held |
| 84 | No transfer is taken for another's | 757,827 | | Held |
| 85 | Masters are replaced and nodes upgraded without loss | | 12 | Held. With one release only |
| 86 | Safety depends on no clock | | 1,205 | Held. Only the time of day was moved |
| 87 | Operations, gradients and optimizers are right | | 145 | Held. A fixed list of formulas and optimizers |
| 88 | A step that fits runs | | 52 | Held. Broken at `e6ba4074`; see above |
| 89 | The status shows what is wrong | | 17 | Held |
