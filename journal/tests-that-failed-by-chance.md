# Tests that failed by chance

`./check` passed on our machine and failed in CI, on one test of 2,425. Two other tests had each failed once on a busy machine, and
[nobody knew why](checking-the-round.md). A check that fails by chance teaches people to run it again, so we looked for every such test.

## How we looked

- **We ran the whole suite again and again** on 32 cores with a load of 100 to 1,300, and kept the nodes' logs of each test that failed.
- **We made the disk stall.** A preloaded library held every `fsync` of every process for 1.5 s in each 7, and then for 4 s in each 17. The real disk had stalled for
  9 s while we watched, and that was a better source of failures than any load on the cores.
- **We ran single tests in loops,** and the Rust tests that have sockets, threads or random cases 8 to 60 times each.
- **We read every test that starts a process,** and measured the margin of each assertion that depends on timing.

## Faults of the engine

| Seen as | Cause | Change |
|---|---|---|
| A machine that was paused for 1.5 s was blamed for only 0.45 s, in 2 runs of 40 | The pause began just after a commit, whose answer then waited 1.05 s for that machine as a witness. A step's time ended when its commit was durable, so no step was charged | A step is timed until its answer can be sent, and the wait is charged to the machines that stalled |
| Suspected, and then shown by a scripted test | A step that waited for a paused agent to install its plan was blamed on the leader's queue | The same rule charges that wait to the machine |
| A frozen task was not named once steps went on without it | A suspicion was told to the workspace, and not to the record of faults | It is recorded |
| A launcher never replaced a frozen agent while the disk kept stalling | One status call that took over 2 s began the agent's absence afresh, and an absence must last 20 s | It counts as the masters do: time with no answer is left out |

The second row was our guess at why `test_a_paused_task_and_a_paused_machine_are_named_everywhere` had failed. It was a real fault, but none of the five failures
that we caught in 40 runs came from it. Two were the first row, and three were the stalled disk, below.

## Faults of the tests

| Test | Cause | Change |
|---|---|---|
| The one that failed in CI, and some 25 places like it | `Path.rglob`, `stat` and `copytree` raise if the engine deletes a folder while they look | `harness.folders` leaves out what has vanished |
| `both_ends_notice_a_receiver_that_stops_reading` **hung for ever in 7 runs of 60** | A mesh reads a socket only so often in a turn, and its owner must then call `read_on`. The test's loop did not | It does, as the agent does |
| The tests of slow steps | With a commit waiting 5 s for the masters' disks, no step needed the paused process, or the disk was rightly the first cause | The test submits the step itself, and that very step must be blamed |
| `test_a_call_fails_in_time_if_s3_freezes_during_a_restore` | Most likely SIGSTOP, as below | `tests/signals.py` waits until a process has stopped, in every test |
| `test_a_restore_shows_its_progress` | The load took 170 ms, and the test could look only after the restore's `fsync` | It restores until it has seen a countdown, and checks each one |
| Ports that were found free, released and then used | Another process could take them | `reserved_port` holds the port, without listening on it |
| Property tests, and the proxy that fails S3 requests | They drew new cases in each run | `./check` fixes the seed. `cargo test` alone still draws new cases |

**SIGSTOP is not immediate.** The kernel marks one thread, which stops the others when it next runs. The S3 server was still running after 285 of 4,764 stops, for up to
22 ms, and a killed shard is loaded again in 31 to 67 ms. So a slightly longer delay lets the restore finish, and the call then has no reason to fail. We found no other
way for that shard to be loaded, but **we did not reproduce this failure,** in 60 tries.

**A port that is bound and not yet served.** `test_a_master_with_no_peers_takes_no_store_from_a_silent_cluster_unless_told_to` hung once. It asked for `/healthz` with no timeout, between the master's
binding its port and its saying that it waits for the store. Such a master serves nothing until the store answers, and the test had yet to bring the store back. That one probe now gives up after a second, and is
repeated. With the probe forced into that gap, the old test hangs and the new one passes.

**A client that hung up before the first fault.** The independent check's clients at times close their sessions with steps in flight, which rightly end with `OutcomeUnknown`. Its judge of causes
wanted a fault for those too, and nearly always found one nearby. Once a client hung up 0.1 s before the first. The judge now accepts that error from a call during which its own client hung up.

## What is left

A disk that stalls for longer than the engine's patience, which is 12 s, fails whichever tests are running, and rightly so. We saw that once, with a load of 1,100.
Running the tests in memory would hide it, but then nothing would test direct I/O or spills on a real disk, so we did not.

## The length of the run

Each file of tests runs in one process, and the file of chaos runs took 451 s of the suite's 470. It is now four files, and the slow files start in order of their length.
All the tests together take 3,400 s, so ten processes cannot do better than 340 s. On the busy machine they took 407 and 412 s, and the 470 s was with eight processes.

## A full link that timed out

`test_a_link_that_other_traffic_fills_is_not_taken_for_cut` failed once at `0c7d7a77`, at a load of about 80 on 32 cores. The link timed out about 2 s after its queue had emptied, and an epoch ended.
[TCP had backed off past the timeout](bugs/link_that_was_full_is_taken_for_cut_once_it_is_free.md).

`a_thread_that_is_late_was_halted_unless_it_was_runnable` took a spinning thread never to be halted, and its two clocks to be read at one moment. A busy host need keep neither. Which of them failed is not known. It now gives the verdict its figures, and a second test holds the system's counts to bounds that load cannot break.

`no_step_is_lost_with_a_whole_zone` once reached `CopyReinstated` in none of its 150 seeds. That probe is rare: 2 hits in those seeds at `bd9afcac`, and 19 in 600. So any change of timing could miss it. The test now runs 450 seeds, which include the first 150.

`test_a_task_killed_during_a_message_longer_than_its_ring_wedges_nobody` found its step done before it had killed the frozen task. Under load its 200 other steps had taken over 3 s, after which the leader has such a task killed itself. A pause of 9 s repeats that. The step may now be done only if the task has been replaced.

## Processes that stall at random

We ran the newest 1,100 cluster, client and launch tests while a tracer held their processes, or single threads, for 20 ms to 2 s, three at a time. Unlike SIGSTOP, that does not disturb the tests' own pauses.

| Test | Cause | Change |
|---|---|---|
| Two cases of the launcher's signals | [A bug](bugs/launcher_ends_a_filter_that_is_behind.md) | It is fixed |
| The generated test on tight tasks, in 2 seeds of 5 | It asked for every second copy at one moment. A machine that is suspected is no standby until it has caught up | It waits for them |
| Small saves that straggle, in 3 runs of 10 | The first save's delays take 21.5 s of its 25, and every stall was added to those | Its delays end 21.5 s after it began |
| A long step beside new copies, in 2 runs of 10 | Each suspicion restarts the step too, and those faults add up | If it fails and the leader has logged such a fault, it starts afresh, at most three times |
| A signal that reached a program twice | [A bug](bugs/launcher_repeats_a_signal_if_its_witness_is_slow.md) | It is fixed |
| A dense step that loses a machine | It too looked for every second copy at one moment | It waits for them |
| Seed 92 on tight tasks | [A bug](bugs/delayed_dense_step_that_only_just_fits_is_refused_when_planned_again.md), in a second form | It is fixed |
| An interrupted command that never ended | While its main thread was held the signal went to another, which ends no `time.sleep` | The program sleeps 10 ms at a time |
