# Whose loss `fit` accepts

**Problem.** `fit` left other loops' batches, and writes to other variables, to their own runs. Three programs showed that a run with no name, whose program has gone, never hears of them.

| Option | Verdict |
|---|---|
| Raise for every other run's write | Two loops could no longer share a workspace through a fault |
| End a loop when its connection closes | A failover closes every connection |
| Ask the leader which runs can still be told: those with a name or an open session | Chosen |

The fault that caused the loss may also have cut the other session off, so `fit` asks again for 5 s before it raises.

A loss that is not exact may list no keys. Any orphaned loop that ran beside this one then counts, even if its batches were saved. One that was orphaned before this loop began does not, or a killed program would stop loops for the next 1,000 saves.

**Left as it is.** `Loss.after_stop` is still found from how the reason begins. The leader writes the reasons of all losses that are not exact, from fixed words, so no user's text can set it.
