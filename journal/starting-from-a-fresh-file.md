# Why healthy tasks were given up at the start

**Problem.** In three of six starts of 1,000 machines on 12 cores, 4 to 14 tasks were down just after the cluster had been ready. [No logs were kept](owners-at-scale.md#start-up).

**It would not happen again.** We started that cluster six times and smaller, more starved ones three times, on a busy box. No task was down and no machine was lost. The one difference that we could find was
that the failing runs had each begun on a fresh machine, with an executable that had just been built. So we gave each start a new copy of the file, and sampled the processes that were waiting inside the kernel.

| 1,000 machines on 12 cores of a very busy box | Ready, s | Longest wait in the kernel, s | The leader lost its term |
|---|---|---|---|
| A file that had run before | 12, 13, 4, 8, 12, and 9 on 6 cores | Not sampled | Never |
| A fresh file | 13, 65, 95 | 9, 21, 24 | 0, 3 and 8 times |
| Fresh, and one process enlarges its pages, with retries for 100 s | 41, 14, 25 | 4, 4, 8 | 1, 0 and 0 times |
| **Fresh, and one process does so before it starts any other** | 11, 15, 21 | 7, 4, 5 | Never |

The rows were not run in turns, and the box's other load varied widely.

**The cause.** Every agent asked the kernel to [keep the executable in huge pages](waking-cold.md), up to ten times. For a file that is not in them yet, the kernel locks its pages and unmaps them from every process.
A thousand agents did that at the lowest priority, while 4,800 tasks needed the same pages to start. A task has 8 s for its first beat, and was excused only if it was waiting for a core. One that was
waiting for a lock was called frozen, at about the time that the cluster became ready. We saw waits of that length, but never caught the tasks down at that very moment, so this is the likely cause and not a proven one.

**What changed.**

- Only the process that holds a lock on the executable asks, and it does so before it starts anything. In a local cluster that is the supervisor. A fresh file's pages are dirty, so it is synced first. The
  agents still end up with 16 MB of code in huge pages.
- A task that is blocked in the kernel before its first beat has 64 s, since a new one would only join the same queue. Steps may go on without it meanwhile. One is called stopped only after five looks running,
  because a single look could fall just after its first beat.
- A machine that hangs up before it has been welcomed has not had an outage. In the last run above, 75 did so, all within 0.1 s of the leader's reading their requests, which had waited past their timeout. In other
  runs, three of those made a healthy machine count as flapping for five minutes.

**Not shown.** We had no quiet box for the whole rehearsal. On the busy one its masters got too little of a core to keep a term, and it never took a step.
One later run had all 32 cores. It was ready in 4.1 s with no task down, took its first step in 2.3 s, and lost no step to its faults, whose longest pause was 2.9 s.
