# Warm starts, and arrays that are too large for the leader

> A write no longer needs memory for both old and new rows. See [the true size](the-true-size.md#a-write-with-no-room).

## The problem

A variable could start only from a formula, or from an array inside the step's graph. The graph is one message to the leader, so 1.3 GB
could not be sent at all, and last night's 1.2 TB had no way into tonight's workspace.

## One form for every first value

Whatever its source, a first value becomes an initializer and some parts in the workspace's own folder, *before* the variable is created.
Loading, saving, rolling back, scrubbing and exporting then need to know nothing of sources, and an error leaves nothing behind but
garbage. Three designs were weighed for a checkpoint. Only the last was built, so there are no figures for the others.

| Design | For | Against |
|---|---|---|
| Refer to the source's parts | No copy | Deletion would cross workspaces, and so owners and fences. Each night would refer to the one before, without end |
| Copy parts inside the store | No task reads them | A wider variable still needs the old shape at every load, so the chain of nights remains. A folder's hard links share their damage |
| Tasks read, widen and write | Flat, and the same for files | The rows cross the network three times: to the task, to the store, and to the shard |

The cost is cut by the rule that saves use. A task compares each row with what the new variable's initializer gives, and writes only those
that differ. That needs no knowledge of which rows were ever trained, and holds for files too. When the shape is unchanged the source's own
initializer is kept, so a table of which a night touches a tenth copies a tenth.

A task builds its whole range before it writes. Pieces of fixed size would have bounded that memory, but a save's sparse parts each span
much of a shard, so every piece would have read them again. The step is planned first, so the task is one that has room for that shard.
That room is not reserved meanwhile.

One run on a box of 32 cores at a load average of about 100, with the store in memory. The source is 4.1 GB in four shards, with a tenth of
its rows trained over four saves. The times say little; the bytes are exact.

| The new variable | Written | Copy | Load |
|---|---|---|---|
| The same shape | 0.40 GB | 8.1 s | 4.3 s |
| An eighth more rows | 0.40 GB | 6.3 s | 7.7 s |
| An eighth more columns | 4.61 GB | 15.7 s | 10.4 s |

Nothing larger has been run, and nothing on real machines.

## Around the leader

Clients need not have the store's credentials, and tasks have no sockets. So an agent takes a client's pieces on a port and a thread of its
own, and writes them as parts. The log records each upload, which keeps its parts from sweeps across leaders. A client behind a firewall
falls back to the leader, since its initial values of up to a gigabyte went that way before.

`session.write` could have been a temporary variable and an assignment, with no new operation. But a crashed client would have left that
variable behind, in every later checkpoint. It could also have been a checkpoint with one more layer, loaded as a reshard is; that reads
whole shards for a small write, and fails if another session writes meanwhile. It is instead an ordinary step, whose update has no inputs. Each
shard, and each second copy, reads its own rows from the store and stages them. The price is that old and new rows are both held until it commits.

In the same run, writing all 4.1 GB took 13.8 s. The leader's memory peaked at 109 MB, an agent's at 83 MB, and a task's at 2.2 times its shard.

## What went wrong

- Two passes assumed that every update has an input. One was the planner's, and failed the step. The other, which finds the shards that a sparse
  step touches, runs on the leader's own thread. A placeholder input would have avoided both panics, but that pass would have taken it for the
  ids, and written one shard in silence. Its match now names every kind.
- The test of a damaged source overwrote each part's last byte with `?`, and nothing was noticed. That is the top byte of most floats near 1.

The simulator has no workload for any of this. Scripted tests of the coordinator cover what is kept and deleted, and tests on real processes
kill tasks, agents and leaders in the middle of copies and writes.
