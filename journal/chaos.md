# Chaos: the promises on real processes

`stepwise chaos` has three parts that share only a folder of records: clients that write down every call, faults, and
a checker that replays the records through `sw.serial()`.

## Choices

These were reasoned; the alternatives were not built.

**Cuts.** A TCP proxy before each node works anywhere, but it cannot tell who is calling through TLS, it acknowledges
bytes that it will never deliver, and it would be on every step's path. So each node gets a network namespace, and a cut
is a `blackhole` rule on the router between them. That drops packets, one way if asked. Where namespaces are not allowed,
the run says so and cuts nothing.

**Slow and lossy links.** `netem` is the usual tool, but our kernel lacks it, as those of many containers do. So a cable
is slowed by an HTB class with a queue of 200 packets, and loses packets to a u32 filter that matches some values of the
IP checksum's last byte and sends them to a queue of length zero. There is no fixed delay, only the queue's. Rates are 0.1
to 20 Mbit/s and losses 0.4 to 25%, on one machine, on the leader, or everywhere. The first run with only these faults
(`--seed 5 --faults 14 --only slow_link,lossy_link --width 5000 --workspaces 2 --clients 2 --longest-fault 20`) had 2,475
steps, 20 faults, no violation and a longest wait of 10.9 s.

**Lost steps are replayed too.** Checking only the final history would pass a cluster that gave wrong results and then
rolled back. Step numbers only grow, so results and loss reports together give one timeline with every step that ever
committed. The cluster's own history is only a claim, which the replay and the final reads must bear out.

**A retry hides a false "not applied"**, since the key commits once either way. So half of the refused requests are never
retried, and must then appear nowhere.

**Faults are generators** on one thread, so they overlap freely with no locks. They come in storms of 1 to 8. After each,
every workspace must commit again within 60 s; the longest that we saw was 7.9 s, in the runs where we looked (seeds 11 to
23 and 480, part way through).

## The soak

One 32-core box, shared with other work (load average 50 to 230), TLS on. Unless a row says otherwise: 10 tasks on 5
machines, 3 masters, 3 workspaces. Seeds 1 to 23 and 480 ran with `--shard-grace 10`, then the default. A wait of 25.0 s is the
client giving up by itself.

| `stepwise chaos ...` | Steps | Faults | Violations | Longest wait |
|---|---|---|---|---|
| `--seed 1` to `4` `--seconds 120`, odd seeds with `--masters 5` | 363,893 | 152 | 0 | 21.3 s |
| `--seed 11` to `14` `--faults 130 --clients 2`, the same | 1,217,431 | 531 | 0 | 25.0 s |
| `--seed 21 --faults 70 --width 16384 --longest-fault 6` (a) | 24,608 | 73 | 0 | 15.9 s |
| `--seed 22 --faults 70 --longest-fault 3`, mostly masters' disks (a) | 36,480 | 70 | 0 | 6.9 s |
| `--seed 23 --faults 100 --longest-fault 3`, tasks and agents only, 5 tasks on 2 machines (a) | 133,094 | 105 | 0 | 3.5 s |
| `--seed 31 --faults 70 --shard-grace 45`, mostly cuts and freezes (a) | 75,231 | 71 | 0 | 25.0 s |
| `--seed 32 --faults 70 --shard-grace 45 --clients 2` | 131,708 | 73 | 0 | 16.2 s |
| `--seed 33 --faults 80 --longest-fault 8 --workspaces 1 --clients 2`, masters only, disks kept | 25,305 | 80 | 0 | 16.7 s |
| `--seed 480 --faults 60` at full size (b) | 24,120 | 62 | 0 | 20.1 s |
| `--seed 481 --faults 80 --masters 5 --width 256` at full size (b), second run: see below | 29,505 | 86 | 0 | 16.8 s |
| **All** | **2,061,375** | **1,303** | **0** | **25.0 s** |

(a) `--workspaces 2 --clients 2`. (b) `--parameter-tasks 80 --compute-tasks 400 --machines 60`.

## What it found

- **`sw.connect` raised `AttributeError` in the seconds after any fault.** The leader had just learnt to answer a ping
  with `Troubled`, and the Python binding knew only `Done`. Clients that restart after a crash hit it at once. Five runs
  (seeds 11 to 14 and 480) were stopped for this, and started again with the fix.
- **A stalled client could put a gigabyte in the leader** (found by `tests/cluster/test_overload.py`: 1,111 MiB). The
  leader stopped reading its requests, but went on running those it had, and kept their fetches. Now the session's steps
  wait too.
- **A mistake of our own.** The first run of seed 481 reported 6,670 violations. All the masters' disks were wiped in its
  first seconds, and two clients opened their runs only after the recovery. A run is rightly not told of losses from
  before it began, but these recorded "no loss acknowledged", so the checker put the rollback after their steps. With that
  one field corrected by hand, the same records gave no violation. A client now asks for the losses, and records them,
  before its run's first step. No rule changed. The second run did not meet that race, so a test makes it happen.

It found no wrong result in the engine. `tests/chaos/test_checker.py` doctors true records in 17 ways, to show that it could.

## What it cannot see

- When the masters' log is lost, a step that no client heard of may go with it. The lost steps after such a gap cannot be
  replayed, and are counted as `unreplayable_steps`: 528 in this soak. Steps that stand are always replayed.
- Any earlier fault on a machine with shards excuses a rollback, so a needless one shows only in runs without such faults.
- A killed process leaves its page cache behind, so this is not power loss. Nor do clocks jump.
