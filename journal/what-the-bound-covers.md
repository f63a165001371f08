# What the bound of 30 s covers

**Problem.** Several calls had succeeded after more than 30 s, and [the judge of time](judging-the-time-bound.md) had been loosened to pass one. Nobody who was apart from those changes had held them to the promise.

The promise is that a step fails within 30 s if a shard that it needs is unreachable, and that it never hangs. It does not bound a call that gets on.

| Case | Verdict |
|---|---|
| A pin took 38.5 s, and `49cc4c70` passes it | Allowed, and the judge stays. Its shard was out of reach for 15.5 s. The judge stops a clock only while all that the call needs is within reach and tasks are seen to compute a step that it must follow. Every second out of reach and every idle second still counts, so neither a late error nor a hang can pass |
| A step took 36.6 s, behind two freezes of 7.8 and 7.0 s | Allowed, but part of the wait was needless. [That is fixed](bugs/step_behind_its_sessions_failing_step_ends_late.md) |
| A long step that faults undo over 30 s apart fails only at the second | Allowed. Its shards are within reach between the faults, and until the second it cannot be told from a step that will end |
| A long step outlasts only one restart in five minutes | Kept. To let it outlast more would put off the error of the row above, and the error costs no work |
| A shard that is within reach for over a third of the time counts as reachable | Allowed. Its steps get on, and an error would fail work that is about to commit |

To restore the stricter judge was rejected. The system could pass it only by failing calls whose shards are within reach.
