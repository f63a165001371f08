# Suspecting early, and making that cheap

**Problem.** Each fault of the bad night paused training for 3.0 to 3.5 s, nearly all of it the wait for a silent machine or leader. That wait
could not simply be cut. Healthy machines stall for 0.4 s, and giving one up was dear: its agent dropped its plans and its saves, and with two
copies its shards were thrown away and streamed again, which takes a minute at 15 GB.

## Machines

We separated two decisions. *Suspecting* a machine only means that steps go on without it. *Giving it up* is as it was, after 3 s.

| Way to notice | Why, or why not |
|---|---|
| Heartbeats ten times a second | The leader's load would grow with the cluster. They also come from the agent's loop, so a busy agent looks dead |
| Peers report whom they wait for | Every machine waits for someone in a stalled step, so the leader would have to trace the chain back |
| **The leader pings,** at most 800 a second, and all machines at once when a step is overdue | Bounded load at any size. The thread that holds the connection answers, so work does not look like failure. The same round trips show stragglers |

Only the last was built. A machine is suspected only if that would help: steps wait for it, every shard on it has another copy, and the running steps
have not had more than three times as long as it has been silent. So a step of a minute is not started again for a stall of a second.

## Copies

The ledger already remembered the copies that were given up with no step committed since. It now remembers them, with their versions, until the shard
has enough copies again, and tells their tasks to set them aside. A shard already knows which rows have changed since each save, so a stream can
start from the old copy and send only those. Nothing new has to be trusted: the stream's last pass must end at the committed version, as before.

The simulator found one mistake in its first 1,000 seeds. A copy that was dropped because its task had restarted empty was taken for a lagging copy
that had not answered yet, and a rollback waited for it for ever.

## The leader

Shorter Raft timeouts would make an election of every long turn of the leader's one thread, and of every busy test machine. We kept them, and added
evidence: a follower that has missed heartbeats for 0.2 s dials the leader's port. A kernel accepts a connection however busy its processes are. If the
dial is refused or unanswered, the follower ends its lease and stands, with a pre-vote. A frozen process still took the old 2 s.

**The dial was later replaced,** because it asked the kernel about a process. Each follower now holds a connection on which a thread of the leader's, with no
other work, writes every 50 ms. Silence there for half a second means frozen or cut off, a refusal means dead, and a busy main thread means neither. We also
thought of moving Raft to a thread of its own, which would add two changes of thread to every commit, and of answering over UDP, which would need another hole
in every firewall. Neither was built. With 144 tasks on a busy box, a frozen leader then cost 0.65 s.

That alone would have gained nothing, because agents waited 2.5 s and clients 1.5 s before they looked for another leader. Both now ask the other
masters after about 0.6 s, and keep the old connection until one answers, so a wrong guess costs a few handshakes.

## Zones

Copies go to different zones before any other preference. The simulator's new family, in which whole zones fail, found that this was not enough: both of a
workspace's witnesses could be in the lost zone, and a restart of the masters then rolled it back. Witnesses are now chosen apart too.

## The first run on real machines

On 18 machines of 4 cores and two spares (24 + 120 tasks, two copies, at `37a302c`), the pauses were 0.71 s for a compute machine, 0.87 s for a parameter
machine and 1.35 s for the leader. The logs showed two things that we had not guessed:

- The new leader was elected after 0.6 s and had every agent 0.14 s later, and then kept the session waiting for 0.45 s while it checked the store. That wait
  is for old disks, and was already cut off after a second. A session that was open before an ordinary election no longer has it.
- The slow machine was found after 0.7 s, but the rate stayed low for 3 s. It had taken a milder straggler's place, which counted as growth, and after growth no
  search starts for a second. Then the 16 steps in flight finished at the slow pace. A clear straggler is now left by a repair, and those steps start again.

Traces named a machine slow four times in those 110 s with no fault on it, for lags of 11 to 19 ms. We do not know whether those machines were really slow.

## Start-up

A machine that is loading shards may be silent for 8 s, and the thread that holds an agent's connection speaks for a busy loop for 4 s. That is by reasoning:
the run that gave up such machines, 4,800 tasks on 150, could not be repeated. With 4,800 tasks starting on one box, some were still reported down just after they had
come up, before any load, in one start of three (and two of three at `eaaa410`). [A later entry](starting-from-a-fresh-file.md) has the likely cause.

## A late finding about zones

One seed of the zones family in thousands (8063) still rolled back. While a zone is away, both witnesses move to the other. The only master crashed after new copies had been
made in the zone that had returned, but before the witnesses were chosen again, and then the other zone crashed. They are now chosen in the same record as the copies. That seed
passes, though a change of timing alone could explain that. A scripted test in `tests/copies.rs` now has the case, and fails without the fix.
