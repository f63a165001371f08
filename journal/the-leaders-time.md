# The leader's time and memory, with many workspaces

**Problem.** Ordinary work of sixty users [wedged the leader](bugs/sixty_sharded_models_wedge_the_leader.md), [kept it busy when idle](bugs/idle_workspaces_take_all_of_the_leader.md) and [filled the masters' memory](bugs/finished_evaluations_exhaust_the_masters_for_good.md). All figures are single runs on a loaded machine of 32 cores.

## Time

| Build | Compiles answered, of 60 | The profile of the coordinator's thread |
|---|---|---|
| `dd8ab6c7` | Nearly none, and no step afterwards | 73% in `CopyStates::forget` |
| Loads indexed, naps, and a thread for agents' links | 12, and no step afterwards | 38% in `review_copies`, 10% in `load_shards` |
| Scans also rest by the shards that are awake | 60, in 16 s | No scan above 12% |

The wrong guess was that the quadratic scan and the lost machines were the whole loop. A third loop remained: a scan with a fixed period is due in every turn once turns are longer than the period.

Options that were not taken:

- **Review only after a change.** The review depends on health, stutters, suspicions and graces, many of which change with the clock alone. One missed trigger would leave a shard without its copy for good. A nap only delays.
- **Charge reviews to `Upkeep`.** Its budget is 100 ms of work in a tick of 50 ms, and it serves workspaces in turn, so a small busy job would wait behind large idle ones.
- **Let agents wait for as long as TCP acknowledges.** A proxy or a frozen process acknowledges too, so a cut link would be found late.

Naps under 100 ms are not taken, so a cluster with under 5,000 idle copies behaves as before.

## Memory

A master holds each kept byte many times: in the log's state, the leader's copy, the log's entries and two snapshots, which write a byte as nearly two. With bounds of 64 and 32 MiB the largest master peaked at 885 MiB over 24 evaluations, so they are 32 and 16. To write the fetches as byte strings would save more, but `dd8ab6c7` could not read such a snapshot during an upgrade.

A log that had taken a master of `dd8ab6c7` to 1,045 MiB first opened at 1,095 MiB, since the leader's trim comes only after the resumed state has been encoded and sent. With the trim made at the resumption it opens at 746 MiB, and at 301 the next time. Over 100 further workspaces the leader held 315 to 515 MiB, still rising slowly.

The soak (`tests/cluster/test_soak.py`, 60 users and 1,020 workspaces on four cores, with two changes of leader) then took a master to 1,025 MiB. The guess was a leak for each workspace. But the peak was 914 MiB after only 300, with a snapshot of 164 MB,
and the part of that which was examined was 98% kept fetches. From log version 12 those are byte strings, which no master of `dd8ab6c7` reads, and a snapshot's buffer begins large enough not to move. The two together gave a peak of 842 MiB, in one run of 269 s.

100 names of one workspace took 510 MB, since each lists its parts. That had a bound for each workspace, and now has the same one for each user. To count it in `record_bytes` was rejected: it would stop the steps of a large job that has names today.

To forget fetches when a session closes was rejected: a program that is run again is answered from them.
