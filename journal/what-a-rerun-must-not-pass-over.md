# What a rerun must not pass over

**Problem.** Four programs went wrong with no fault at all. Three had one shape: something that a rerun takes for settled had changed, and nothing compared it.
The hard part of each was the ordinary program that looks the same, which a refusal must spare.

## A drop

A loop counted its keys, and a drop leaves keys standing. So a finished loop reported success over first values.

| Option | Why not |
|---|---|
| Run the batches again | They would be applied twice to the loop's other variables |
| Bind keys to variables' ids | A growth changes an id too, and every loop of the last release would conflict |
| `replaces_saved`, which a client already gets | It goes with the next save |
| **The ledger's record of drops** | Chosen. Rollbacks already need it, so it is in the store, and no format changed |

The rule is that a variable which the step updates for its own sake was dropped at or after the loop's last batch. Optimizers' state, metrics and positions are exempt: to drop those is how one resets them.

Two ordinary programs do drop such a variable. One does so between two calls of an unfinished loop, in the same session, and goes on. The other pretrains, drops a head, and fine-tunes in a second loop.
Its rerun has to pass over the first loop. It may, if the run began another loop after the drop. The head then has first values for a moment, so the session refuses to read, export or use it until it is dropped or written.
If that program crashes between the drop and its next batch, its rerun is refused, and needs a restore.

The record keeps only the last few thousand drops, so at first a loop whose variable was dropped before those still passed. Each variable now has the step after which it was made, and where drops have been forgotten that stands in for them.
We weighed keeping the drops whose names have successors, but a successor can be made after its drop has gone. The price is that any new variable puts its workspace in store format 9.

## A source

`provenance` has the id that a source *came to*, and that cannot tell a changed program from a changed world. A job that restarts after `"best"` has moved, or after it has exported over its own file, must go on.
So the declaration now also has what the graph *called* the source (store format 9). The same words are the same source. Other words are too if they stand for the very checkpoint.

**What failed.** The first version took the name from the compiled step, and refused every restart after a move: the client puts ids in place of names before it compiles. `Import::pinned_from` keeps the name.
We also weighed recording the names that the checkpoint had at the time. But Monday's is usually the last save as well, so a change from `"monday"` to the last save would have passed on Tuesday.

**What stays.** `warm("prod")` twice is one source, however far `prod` has gone on, since that is a restart.

**A fork** runs its source's program, so at first it was not checked. Its variables now carry how they first began, and the last seven forks that they have been through. A warm start passes if it names any of those.
The nearest fork alone would not do: `sw.evaluate` forks a trial, whose program names the checkpoint that the trial came from. Our first rule refused the example of a week, whose program names *its own* workspace, which in a fork is another. Forks that an earlier release made have no such record, and still pass.

## A compaction

Only `only_new` had [evidence of copied rows](evidence-of-copied-rows.md).

| Option | Why not |
|---|---|
| Refuse new files while a read one is gone, as `only_new` does | To replace a folder's files each night is the plainest use there is |
| Sample every file, and search every night | The client would read a tenth of each night's data. And a sliding window in a new folder repeats rows on purpose |
| **Sample 8 to 256 files of a pass, and search only when one has gone from the dataset's location** | Chosen |

A few files suffice here, where they would not for `only_new`. Without it, any read file that is still named is refused already. So a compaction that gets this far has taken or deleted them all, and the first and the last are always sampled.
A job with a folder for each night pays only for the samples. One that replaces its folder pays for the search too, unless it declares `files_expire`, as the benchmarks do, since their replays have no place for the step that records samples.

**One file that is written over** has always counted as new, and a test holds that for a night that has 99 of the last one's 100 rows. Our first rule refused it. Such a file is now refused only if it has the old one's first rows in order, as after an append.
So a lone file that is shuffled together with new rows, under its old name, is still trained on again.

**When to sample.** The first version did so before the first batch. In a bucket that puts the first pages of every column of eight files or more ahead of the first window, which is the very wait that the reader had just been rid of.
It is now done after 1,024 batches or at the loop's end, so step numbers do not depend on time. If a pass is killed sooner and its files are then replaced, there is no evidence, and the next loop refuses until it is told.

## A quiet input

Saves were begun only between batches, on the loop's thread, which an iterator or a callback can hold for ever.

We did not move the drawing to another thread. Generators hold SQLite connections, `torch.no_grad` and other things of one thread, and Ctrl-C would not reach them.
A second thread saves instead (`_fit/backstop`), and only once the loop has been in the program's code for a whole period. So a busy loop's saves are as they were, and no step waits much over two periods.
Such a save may hold batches that `on_result` has yet to be given. If the masters' log and the program are then both lost, the rerun raises `ResultExpired`, which is better than losing the steps.

## The kind of a step

The ledger took any key with `-evaluation-` in it for an evaluation's. A submit now declares its kind, and the log has that from version 13. The two old rules stay in `ledger::undeclared`, since every master must replay an old record alike.
A later program still reads kinds from keys, because the store's history has nothing else. That is now sound: a step is refused a key whose form is another kind's.
