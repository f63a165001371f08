# Every batch reaches its callback

A batch commits before `on_result` is called, so a kill between the two left the call out, with [whatever it would have done](bugs/resumed_fit_leaves_out_a_write_that_its_callback_handed_on.md).

No design calls it exactly once. A kill just before a callback's last instruction and one just after it leave the same record everywhere. So the choice is between at most once and at least once.
Only the second lets a program be exact, since a key makes a repeated write harmless and nothing makes up for one that was never begun.

Only the last option was built.

| Option | Why not |
|---|---|
| Refuse a write from any thread while a callback runs | It refuses independent threads at random, and misses a process |
| Call it again for the last `in_flight` batches | It needs no record. But it repeats up to 16 calls at every resumption, and cannot tell a result that is owed and gone from one that was reported |
| Submit no batch until the last callback has returned | The last batch still commits first |
| **Record the count in the leader, without waiting** | Chosen. Only the calls of the last round trip are repeated |

A callback that raises an ordinary exception counts as called. The program has heard of it, and one that stops early in that way can call `fit` again with the same callback. One that Ctrl-C or `SystemExit` ends is called again.

The first build left the store to learn the count from whatever manifest came next. But a callback that saves is behind its own checkpoint, so every resumption without the log would have raised for results that it had been given.
A count that follows a saved batch now has a manifest written, within about a second.

The count was first kept in the loop's entry, and went when [the masters forgot the loop](fit-owns-its-session.md). It now stays until the loop or its run ends, or the workspace has 1,024 forgotten loops. Masters of `dd8ab6c7` keep none, so the fix begins once all have been upgraded.
