# The dashboard is a client of the leader, in every master

**Problem.** The page must obey the access rules, outlive a leader, and cost the job under 2%. The coordinator has one
thread, does no I/O, and forgets everything but the ledger when its term ends.

**Options** (reasoned, not measured; only the last was built).
- Serve from the coordinator. Rendering JSON would share the thread that launches steps, and the charts would be
  wiped by the very event that one wants to see on them.
- Put samples in the replicated log. They would survive anything, for a disk write every few seconds for ever.
- Every master runs an ordinary client on a thread of its own, and keeps its own history. The coordinator only
  counts, and answers three questions (`Watch`). A restarted master's charts start empty, which we accept.

**One port.** HTTP is told from our own protocol by its first byte, after the TLS handshake if there is one. So there is
no second listener to configure or to secure. Browsers have no client certificate, hence `stepwise dashboard`. Its
secret is in the path because a cookie would go to every port on the loopback address.

**Measured**, at 480 tasks (with 0.5 MB shards) on 60 machines under TLS, on one box with a load average near 200. Processor time of the three
masters together, in ms a second, over 12-second windows, with `bench --watch`'s load:

| | Unwatched | Watched |
|---|---|---|
| Training | 84.5 | 88.5 |
| Idle | 28.2 | 32.9 and 40.1 |

The dashboard threads took 0.2 to 0.4 of that unwatched, and 1.1 to 1.5 watched. Their clients' timers take about 4,
watched or not, which is more than the questions do. The box was too busy to compare rates.

A plan's view was 42 kB and a trace's 165 kB. The page was not run on 4,800 real tasks. With a real cluster's answers
repeated ten times, its longest pause was 174 ms, on the same busy box.

**Slow and hot.** The first design went by busy time alone. That cannot see a machine that is late rather than
overworked, so the leader's own verdict, from its probes, was added. On a real cluster `--hot shard` showed one
machine at 14 times the median, and an agent stopped for 80 ms in every 85 showed as slow within 12 seconds.

**Wrong guesses.**
- A machine with any parameter task counted as a parameter machine. Spares have both kinds, so one that had taken over
  compute work looked idle. It now goes by most of its tasks.
- The browser test expected two masters of three, one of them just restarted, to lead again. They must not: with no
  quorum to learn from, all have to compare logs. The test now restarts both that it killed.
