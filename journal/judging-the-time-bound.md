# Judging the time bound

**Problem.** About one simulator seed in 50,000 failed the check of the fifth promise. In all five that we had (1007008473, 4012008514,
4009029732, 4011005830 and 4007011616), a call had queued behind its own session's slow steps or saves, which kept succeeding, and ended
30 to 37 s after it was made. Those that failed did so 15 to 20 s after the fault that stopped them.

**The system or the judge?** The promise bounds the wait for something unreachable, and the design says that honest work may take minutes.
The old judge excused a backlog only during 10 s with no fault anywhere, even a fault of another client's. To pass it, the client would
have had to fail steps that were making progress, because of faults that no part of the system can see. In 4007011616 it would have had to
fail a step that went on to commit. So the judge asked for what was never promised, and we replaced it.

**The new judge** asks what the promise asks. A call has 30 s. Its clock starts again, with 25 s, only when an earlier step or save of the same
session succeeds at a moment when everything that the call needs is within reach. The simulator knows that for a fact: each copy of each
variable that the call uses is on a running task, whose machine is cut off from nobody, and the store is there if the call is not a step.

A review found a hole in the first version, which the comparison below was made with: a commit could restart a clock that had already run out. It no longer can,
and a store that hangs now counts as out of reach.

A simpler judge would start the clock again at every commit ahead of the call. We rejected it, because it would let a step wait without
end for an unreachable shard, as long as the steps ahead of it used other variables.

**Is it as strict?** We broke the system in six ways, and had both judges rule on the same 3,000 seeds of each, half of them with slow steps.

| Broken how | Both fail | Only the old | Only the new |
|---|---|---|---|
| The client waits 6 s longer | 47 | 2 | 0 |
| Its patience is renewed by each commit | 3 | 1 | 0 |
| The same, and the leader never gives up | 4 | 1 | 0 |
| Its patience is renewed by each new leader | 11 | 3 | 0 |
| It is renewed by a leader that says it is troubled | 16 | 3 | 0 |
| The same, and the leader never gives up | 69 | 2 | 0 |

The new judge catches every one of the six. The twelve runs that only the old one fails are calls that took 30.1 to 33.9 s, and ended within 25 s
of a moment when their session's backlog had moved and all that they needed was within reach. So they kept the promise.

## A save behind other sessions' saves

One seed in the next 24,000 failed (`--family listings --trace 50016620`). A save took 30.2 s. For its first 8 s it waited behind other sessions' saves
of the same workspace, which were succeeding on a slow store. Then the store filled and the masters died, and the save ended 17.6 s after that. So no promise was
broken: the judge knew of a session's own backlog, but not that a workspace writes one save at a time.

An earlier save of the workspace that succeeds now restarts a later save's clock, on the same conditions as before. That is a little more lenient than the old
judge, and a second reader accepted it as such. It excuses no step and no other kind of call. Letting one save answer all that wait behind it would shorten
such queues, and [was done later](rare-failures.md).
