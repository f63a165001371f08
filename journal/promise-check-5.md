# The promises, checked from outside: the fifth check

Someone who wrote none of the engine repeated [the fourth check](promise-check-4.md) at `f6f4d1d8`, against the same 89 promises at their full strength, with every node a process of its own.
70 rows held, 7 were broken in the runs, and 12 more are broken by the README's other known issues. No save was lost, and the cluster gave no wrong value. Two new bugs showed. Both are needless errors that 0.2 has too, and both are open.
"Held" speaks only for the cases that were recorded, and for no later commit.

## What ran

| Commit | Seeds from | The recorder's steps | Its forced rollbacks | Its violations | The 48 scenarios' steps | Their violations |
|---|--:|--:|--:|--:|--:|---|
| `b9e0fccc` | 302000 | 484,256 | 91 | 0 | 117,994 | 5, all known issues |
| `f6f4d1d8` | 303000 | 347,773 | 65 | 0 | 119,212 | The same 5 |

Each time the recorder had all 31 kinds of episode on S3 and all 28 on a folder. It could not replay 12 steps the first time, and 6 the second. The load reached about 170 on 32 cores.
Of the 130 programs that first showed the bugs, 126 pass at `f6f4d1d8`, and [the same four](cost-of-the-fixes.md) end as before.

Five new scenarios, which are not in the repository, try the fixes between those commits:

| Requests | Fault | Result |
|---|---|---|
| Three workspaces write, save and restore, through kills and elections | An empty folder, or another cluster's, stands in for the store for up to 3 ms, 5,135 times | No read went back behind any of the 109 acknowledged saves, and the last were recovered from the store alone. The stand-ins were unchanged |
| Twelve saves | The same, with an empty folder | All were kept, but [eleven calls gave up within 2.1 s](bug-one_failed_record_ends_a_saves_wait.md). **New** |
| Two to six workspaces recover on one task | Each read of a part takes 2 or 11 s, or two parts are silent | Right values, and the silent ones' errors within 25 s. [The fourth of four at 11 s failed](bug-tries_slow_a_recovery_on_a_slow_store.md), as is known |
| Fetches and reads of 8 MB at 600 kbit/s | The masters freeze or die, or the leader alone freezes | Each call ended within 22 s of the fault, and each step applied once |
| 140 loops whose callbacks, functions and iterators write | Lost shards, lost logs, full stops, elections and freezes | 127 equalled an undisturbed run, 69 of them after a loss. [Thirteen ended because their iterator met the fault](bug-fit_ends_if_its_iterator_meets_a_fault.md). **New** |

Their first runs had four faults of their own, which were corrected: a wrong user, a race to issue credentials, more workspaces than a user's limit, and a bucket that ignored `Range`.
The recorder's bucket ignores it too, so a task's try of a slow part fails there where S3 would answer it.

## The rows that are broken

| Rows | In the runs |
|---|---|
| 18, 22 | [`refused_call_keeps_the_variables_that_it_made`](bug-refused_call_keeps_the_variables_that_it_made.md) |
| 40 | [`training_stops_if_the_store_goes_just_after_a_save`](bug-training_stops_if_the_store_goes_just_after_a_save.md) |
| 42 | [`large_call_unseats_a_leader_on_a_thin_link`](bug-large_call_unseats_a_leader_on_a_thin_link.md), [`tries_slow_a_recovery_on_a_slow_store`](bug-tries_slow_a_recovery_on_a_slow_store.md) |
| 45 | [`one_failed_record_ends_a_saves_wait`](bug-one_failed_record_ends_a_saves_wait.md). The save outlives the fault, but its call does not |
| 62, 63 | [`fit_resumes_without_its_callbacks_step`](bug-fit_resumes_without_its_callbacks_step.md), and for row 62 [`fit_ends_if_its_iterator_meets_a_fault`](bug-fit_ends_if_its_iterator_meets_a_fault.md) |

Known issues that these runs did not meet break rows 6, 8, 13, 26, 37, 39, 41, 48, 71, 76 and 82, as in [the fourth check](promise-check-4.md#each-row), and row 50, by [a bucket that has just been replaced](bug-write_lands_in_a_bucket_that_has_just_been_replaced.md).
