# Whole tables in slices

**Problem.** Each operation on a whole table made a tensor as large as the shard. A task that was two thirds full could take neither a norm nor a decay.

| Design | Why not |
|---|---|
| An instruction for each slice of each operation | A shard of 15 GB has 100,000 slices that fit in a cache |
| Changing the shard in place, and undoing that by the inverse | Rounding has no inverse |
| **One instruction that runs a list of operations on a few rows at a time** | Chosen |

Only the last was built. A tensor that several such formulas need is made again for each, as when a table is divided by its own norm. A reduction walks its usual tree, and makes the rows of each small subtree as it comes to them, so no bit changes.

A step can be undone, so a decay must keep the old value somewhere. Where the planner finds no room, the formula writes the new value to a file, and the shard swaps its rows with that, as it does for a large upload.
The planner decides, and not the worker, because 16 steps in flight would otherwise all spill where one at a time would fit.

**What failed first.** A finite check passes its tensor on, but was charged for a copy. A control edge on the change counted as a second reader, and kept it in memory.

**Left.** A variable of one shard is not sliced, since the placer gives its operations tasks by their whole sizes. Nor are products and scatters, so a penalty on a table that is also looked up still makes a whole gradient.
