# The fixes after release 0.2

Every change between `6402de0` and `1ba85748` that a user could see. [The changelog](../CHANGELOG.md) has the upgrade steps.

## Changed

The fixes [showed no cost in the main job's speed](cost-of-the-fixes.md). What they cost in availability is among these changes.

- Making or dropping a variable is confirmed only once the store has it, so either needs the store, and so does compiling a step with a variable that the store does not list yet.
  A lost log could undo both in silence.
- A save whose manifest or history the store refuses waits 12 s for it to be tried again, where it raised `SaveUnfinished` at once.
- A step that has made a dropped variable again takes it along if it is refused, unless another call has seen it. So its retry makes the variable afresh.
- A `compile` whose check of a padding row or of a dataset's position is refused now succeeds, and each of its steps raises that error until the check passes.
- `compile` raises `OutcomeUnknown`, not `Unavailable`, if it may have made variables, and so do a `read` and a `write` that make theirs. So does `connect`, if it may have made a workspace or a run.
  A `read` or a `write` that has made its variable raises it in place of any other error. A `write` whose values do not convert, or that is told of an earlier loss, makes none.
- A step of fixed sizes that runs out of memory by itself is planned again, and raises `PlacementError`, not `StepFailed`, if it fits nowhere.
- A failed or cancelled step that writes nothing no longer restarts a step that has run for a second. If it is still running, or has failed and has a loop, it does so up to a second later than before. No session may have the id 2^64 - 1.
  A step that has been restarted twice is also protected from failed and cancelled steps that were launched before it, unless it must follow them.
- A step that is refused memory is tried again alone, so its owner's other steps wait for it. Workers tell the leader where it ran short.
- A machine that has left and holds no shard [is forgotten in the end](../docs/runbook.md#a-compute-machine-dies-or-freezes), which the masters' log records.
- The routing of ids, the buffers of uploads, the copies that pinned versions take of a write, and Parquet footers and pages count against `task_memory`.
  A step that used to take its task past the limit with them raises `StepFailed` or `PlacementError`.
- Warm starts on one task take turns when memory is short, whoever's they are, and load their source a window at a time, in buffers that shrink with the task's memory.
- Two workspaces whose files or parts are silent no longer fail a third's warm start, restore or recovery on their task. Silent parts still slow it.
  Nor do any number of workspaces whose parts are silent from their first or last byte: a read that waits behind overdue ones asks for those two bytes first, unless few workspaces are reading and it fits in their memory.
- Warm starts whose files are silent fail in time even while they wait for their turns, and a tiny one no longer fails for the time that large headers take.
- One user's warm starts from files with large headers wait for each other, where some failed, and no longer hold up other users' loads.
- The large parts that a task is writing take a quarter of its memory at most, or 64 MiB, and each user's small ones half as much. Those of a save or a warm start that is given up no longer pile up. Nor do its reads of a file.
- `sw.torch.load` [compares its translation with PyTorch](../docs/pytorch.md#the-comparison-with-pytorch) on the example, and refuses one that differs.
- A PyTorch model's `train()` reaches every part, as in PyTorch. `train(None)` follows the module's own modes.
- [More PyTorch idioms are refused](../docs/pytorch.md#what-is-refused) that used to train wrongly. A step fails for a negative label, for NaN in a buffer, and for a
  length of 0 or 1 that takes another branch.
- A PyTorch buffer that is not persistent has a variable `NAME/has_changed`. A step that takes the buffer for a constant fails once another graph has changed it.
- A PyTorch module is refused if its results depend on plain Python state that it changes, or on Python's or NumPy's random numbers.
  So is one that changes in training what only evaluation reads, sets PyTorch's seed and draws, freezes a parameter after using it, or hides an error of tracing. `torch.save` in a forward pass does nothing.
  On the meta device, a module that asks `torch.compiler.is_compiling()` trains on PyTorch's branch, or is refused.
- A PyTorch module is refused if a `try` hides a branch on values, if a later call falls back after its own failed check, or does what has no translation, such as assigning to `.data`. What it logs in a call
  with made-up values is dropped or skipped, and it is refused if that call uses a database, a connection or a queue outside a function that logs.
  Tracing no longer silences other threads' logs, nor a handler that the forward pass makes. A thread that such a call starts for one job does not run.
- A step fails if PyTorch would take a branch that a module leaves out when it is compiled, and would compute something else. A module on the meta device is run on made-up values, and is refused if it differs from its trace.
  A step whose values would take such a branch computes the forward pass twice.
- A parametrized PyTorch layer, as from `parametrizations.spectral_norm`, loads from the meta device, given `init=` for its weights.
- A PyTorch weight on the meta device needs `init=` if its `reset_parameters` replaces it or writes to it last through a plain list, or if it is large and that ends with what shards cannot draw, such as `trunc_normal_`. It used to start from an earlier draw.
- A part from `torch.jit.trace` gets the right gradients however often it has run. A TorchScript part is refused if it assigns to an attribute, keeps a list or dict, or squeezes a selection. So is a `torch.ops.aten.squeeze` of a selection.
- A PyTorch module may use `torch.distributions` with its checks on, and `take_along_dim` with lengths that vary.
- A PyTorch module that sets the seed is refused if it has dropout inside attention or a recurrent layer, as it is for other draws.
- A step fails for a varying length of 0 or 1, or a selection of one row, at which PyTorch itself, as in a bare `squeeze()`, would compute something else.
- An ONNX file from PyTorch has PyTorch's gradients at bounds and ties, and its `logsigmoid`, cross entropy and `std` stay finite. Training is refused if the exporter dropped `label_smoothing` or a scattered mean.
- An ONNX input is held to a fixed batch size. Training a file from which the exporter's optimizer has removed calls needs `without_detach=True`.
- An ONNX model that may have had a `no_grad` block needs `without_detach=True` too. A PyTorch module that calls `backward` is refused, and one that squeezes a varying axis by number fails a step in which it is 1.
- A random initializer can leave one row at zero, which the store records in a new field.
- [A call's stalls add up](../docs/promises.md#how-long-a-call-waits) across lulls, connections and leaders, so a long step now fails on a machine that is frozen for about half of the time or more. Answers to pings and heartbeats have new fields for that.
  An agent also reports each time for which it has heard nothing from the leader, and that counts as a stall too.
  A long message shows that its sender is alive at each 16 KiB, not each 256 KiB, if it is slow to arrive.
- Large feeds, fetches and writes no longer fail on a thin link that keeps carrying them. What a machine takes of a backlog excuses its silence for up to 8 s, and keeps it connected for up to 30.
  The leader answers pings unasked while a client's request is slow to arrive, and a step is stalled even then by a shard of its variables that is out of reach, and a save or a read behind it by any. Those answers have a field for that.
  A `read` waits for as long as its chunks are arriving, and a piece of a large write for as long as its agent is taking it.
  A link between machines that brings nothing, while its peer takes what it is sent, is cut after 8 s and not 3.
  The leader keeps only about 32 KiB of a client's answers unsent in its kernel, and does not drop a client that is still acknowledging them.
- A save or a read that is waiting behind its session's steps fails within 30 s if a shard is out of reach.
- A `move` or a `reshard` waits for a step that the last one has restarted, so that a series of them no longer fails a long step.
- Draining one machine after another no longer fails a long step, even if the drains are undone early, or come beside silences that it would outlast without them.
  Their restarts count again once the step has had eight for each machine.
- The crash of a task that holds no shard no longer restarts the steps that use only other tasks of its machine.
- A drop or a reshard that waits for another session's stalled step ends in time.
- The stages of one call, such as a large write's upload and its step, or a read's chunks, share one account of stalls.
- A save is acknowledged only once its parts have been seen in the store after its manifest, and nothing is deleted before that. Each save waits for one more round of requests.
- The drop of a variable no longer waits for a long step, unless a running step uses it. It can then wait for 12 s, or twice that step's longest attempt, where it waited for 10 s at most. Saves pass the drop. Its memory may be freed only after that step.
- `restore` lists the store first. It raises `CheckpointError` if a part is missing and `Unavailable` if the store is away, and then changes nothing.
- A machine is waited for beyond `shard-grace` if its shards could only be replaced from a damaged checkpoint. If it never returns, its workspace is unavailable until an operator acts.
- The store is asked about a name before a workspace is created, so that needs the store. A workspace that was copied there is taken in, and one whose manifest is missing is refused.
- `sw.fit` first saves any unsaved steps from before it, unless `save_every` is None, and raises `StepsLost` if a rollback undoes them.
- A manifest records each named run's last loop. If the masters' log is lost between two programs of a run, a new loop raises `StepsLost`, since the first program's last steps may be gone.
- The key that is made up for a step which updates nothing, or only datasets' positions and `StreamingAUC` counts, has `evaluation` in it. A new loop accepts the loss of an earlier program's evaluations,
  and a later one that uses their datasets or metrics raises `StepsLost`. If only evaluations have run since a save, the answer to the next write waits for a manifest, for five seconds at most.
- `sw.fit` refuses, once, to resume a run on variables that the session has since written, assigned or dropped. It also refuses to resume in files whose contents have changed.
- Compiling a step that reads a dataset reads `NAME/order`, and the step fails on new files that have the old ones' footers until `data.restart(session)`. Its first run after a rollback or a restart reads that again.
- In a named run, moving a dataset takes one more step, `RUN/claim-...`. Another session of the run that was reading it gets `InvalidRequest`, where it took the wrong rows.
- In a named run, a step with a key gets `OutcomeUnknown`, and not `Unavailable`, if it feeds a new intermediate tensor and cannot be compiled.
- The answer to opening a workspace names its store, which tells its losses from those of another cluster.
- If a rollback undoes a step that `on_result` or an iterator of batches submitted, `sw.fit` runs it again or raises `StepsLost`, unless it only evaluated or its batch runs again. It used to train on without that step.
  For that, the session keeps up to 1 GiB of such steps' feeds and constants, and the loop as much of the batches that a function of the index made with changes.
  It raises `StepsLost` if a later restore brings back a step that it has left the callback to make again. A retry does not ask a function of the index again for a batch whose changes stand.
  A loop in a callback first waits for the outer loop's batches in flight, and raises their error if the cluster has failed them.
- `sw.fit` raises `RuntimeError` if `on_result` or an iterator changes one of the loop's variables ahead of a batch whose failure it has caught, or by a step that fails when it has looked at no failure. So it does if a function of the index adds to one ahead of such a batch. It used to train on.
- `sw.fit` no longer reports a skipped batch of a dataset as trained on, after the masters' log is lost.
- `sw.fit` gives `on_result` the results that had come before a fault, though the cluster no longer has them. If one never came, and the callback has made changes, it raises `ResultExpired`.
- `sw.fit` raises `KeyConflict` if the batches that it would resume after are another run's, as when the run `a` with a loop `b/c` follows the run `a/b` with a loop `c`. It used to skip them.
- A new loop raises `StepsLost` if another run's steps were undone just before it began. It also does if the masters' log was lost before it began, even between two loops of one session.
- With `skip_nonfinite=True`, a step that is fed, or that reads no dataset, runs one at a time. An interrupted loop could train on a bad batch after later ones. Skipping a dataset's batch takes two steps of the history.
- A `Loss` names its `workspace`, and `session.acknowledge` raises `InvalidRequest` for another workspace's.
- `sw.data.parquet` reads all of the files once, to hash them, where it read only their footers, and raises `GraphError` if one is written meanwhile. With `compare_data=False` it reads footers and a sample. `NAME/order` holds the hash.
- If `sw.fit` fails on a column of a file, it takes one more step and saves, so that the file [can be mended](../docs/data.md#the-next-night). Mending a file on which it has not failed makes the files new, with a warning, where 0.2 read on.
- A NaN probability fails the step that gives it to `StreamingAUC.update`, or has its batch skipped under `skip_nonfinite=True`. It was counted as 0.
  So does a label that is not finite, and a NaN label makes `sw.metrics.auc` NaN. It was counted as a negative.
- A large write always tries again after its first failed piece, so on a silent store its error can take 25 s.
- `sw.nn.layer_norm` gives NaN for a row whose variance overflows, so training fails there. It gave zeroes. So it is with PyTorch's `LayerNorm` and `GroupNorm`, and ONNX's `BatchNormalization` in training.
- Futures' callbacks run on a thread of their own.
- The leader drops a client whose large request has stopped arriving for 3 s.
- An empty `.whole` file now marks each manifest, so that no older one passes for a backup's, if it could not be deleted or lands late. A save waits for two more requests to the store.
  After a mark has failed, the leader lists the workspace's whole folder and writes one more manifest. If marks keep failing, it deletes its own unmarked manifests, all but the newest.
- A call that waits for a manifest goes on while the leader writes a long history before it. It used to be given up after 24 s.
- An update that was made outside a branch or a `sw.when` block is refused by `sw.cond`, by `sw.group` in the block, and by `g.after` in the branch. It used to apply whatever the condition was.
- A gradient or a feed for a tensor from inside a branch or a loop is refused. It used to miss the uses in there.
- A step in which two optimizers would assign the same state is refused, or fails if that depends on conditions. Add the losses instead.
- A variable's `gather`, `scatter_assign` and `scatter_add` refuse booleans for row ids, and `sw.einsum` refuses summed axes that differ in length.
- `sw.log2` and `sw.log10` are operations of their own, which are exact at whole powers, so their last bits have changed.
- A workspace that an operator has made is open only to operators and to the users that it is shared with, in existing stores too. An operator who gives `owner=`, or
  opens a reserved name, makes it for that user.
- If the store's only copy of the allowances is damaged, users are refused until an operator [has acted](../docs/sharing.md#revoking-a-user).
- A workspace's list of users counts towards `record_bytes`. A node's log escapes control characters, so each event is one line.
- A step is charged to `compiled_bytes` for its plan, often two to four times as much as before, and raises `PlacementError` if that has no room.
- The leader sends lost steps packed, and `record_bytes` counts lost keys that do not count upwards for each loss.
- A user or a workspace whose work has stopped two leaders [is kept out](../docs/sharing.md#when-a-users-work-stops-the-leader) for a time, or while those masters are stuck. The masters' log and keepalives have changed for that.
- A leader that is busy keeps the lead. One whose coordinator is stuck passes it on after 10 s, where it was deposed after 2 s.
- A rollback that a fault forces undoes only the drops that came after a step which it undoes. `Loss.undone_drops` names them, and `sw.fit` raises `StepsLost` if one is of its own variables.
- A rollback also undoes the drop of an unsaved variable that an undone step had used, by removing any later variable of its name. One whose first value may have no other copy stays as `NAME.replaced-1`.
- A workspace's unsaved variables make way for a saved one that a rollback has brought back, and give `Unavailable` until there is room for both. So do its full saves.
- While deletions fail, a save waits only for the mark.
- Leftover manifests are deleted before the one that tells them from a backup's, which takes a few more requests when there are any.
- Files are deleted from a folder by way of `RANDOM.deleting` at its root, so that no deletion lands in a backup that comes back meanwhile.
- Compiling a step writes a variable's first value again, if the store and the shards have lost it and the step carries the same array. Until then, or until that variable is dropped,
  its workspace's saves raise `CheckpointError`.
- A restore is refused with `PlacementError` or `LimitExceeded` if the dropped variables that it would bring back do not fit in the quota, the tasks or the limit on shards.
- Shards that have lost their homes are placed all together or not at all, for each workspace, and the error says when there is no room.
- A save is refused with `CheckpointError` if its manifest would be over about 512 MiB.
- `stepwise up` and `sw.local` remember a data folder's `--store` and `--tls`, and `stepwise export --data` reads that store.
- They do not remember a `--store` that turns out not to be the cluster's. A master that cannot decode its log stops at once, and says what to do.
- `session.export` and `stepwise export` keep the mode and group of a file that they replace.
- `/readyz` gives 200 only while the master votes. The metric `stepwise_is_voter` and the alert `StepwiseMasterNotVoting` show one that does not.
- `/healthz` and `/readyz` give 503 while a master's coordinator is stuck, which `stepwise_is_stuck` and the alert `StepwiseMasterStuck` show too.
- A new master with no `--peers` waits for its store, and then to be added to any cluster at another address that was the last to use it. It takes the store over only if it is given its own address as `--peers`.
- An agent that was replaced, or that ran beside another of its name, gets that name only once the other has been away for the `shard-grace`, or for ten seconds if it holds no shard. The masters' log records this, so its format has changed.
- Steps go on without a copy whose machine has hardly run for 5 s, even if no other can take its place. The shard then has one copy, which the status shows.
- Removing a user who has steps running restarts the workspace's other steps. The user's calls that are under way end with `OutcomeUnknown` or `Denied`.
- While one read of a data folder is stuck, other reads there that take over half a second fail too, with `Unavailable`.
- The audit log has `unknown` for the outcomes of two calls to which a client gave one number.
- `missing_copies` counts a copy from the moment that its task cannot be reached, until the task has said that it holds it.

## Fixed

- Gradients whose squares overflow are clipped like any others, where they made a step of zero, and `global_norm` measures them. That takes a second pass over the gradients.
- An infinite `clip_norm` clips nothing, where it gave NaN, and gradients that are given as integers are no longer clipped to 0. Nor do the squares of tiny gradients underflow there, or those of integers wrap around.
- The gradients of `layer_norm` and of imported norms are right for float32 values over 1e13. PyTorch's `var`, `std` and `hypot` no longer overflow or underflow where its own do not, for which the first two take about 2.5 times as long.
- The gradient of `huber` keeps differences that are far smaller than `delta`. Its second derivative at 0, and that of `prod` at zeroes, are right.
- The status, the metrics and the example alerts show a store that fails only the tasks, steps that went with the masters' log, and workspaces that cannot be recovered.
  `stepwise checkpoints` fails if there is such a workspace.
- A write to a folder store that has just gone leaves nothing in its mount point.
- `stepwise bench` prints no `np.float64(...)` among its figures.
- A write to S3 is not given up while its last bytes are still leaving the socket.
- After the masters' log is lost, each workspace is served as soon as its own history has been read, and the status names those that are still being read.
  Opening one of over about 50 million steps can still raise `Unavailable` meanwhile.
- A workspace whose manifest is missing counts as unrecoverable in the status and the metrics, before anyone opens it.
- After the masters' log is lost, shards move to make room for a workspace that was left without any because a task joined late.
  New variables wait, for 6 s at most, until room has been set aside for the recovered workspaces, and a warm start waits for its source's history.
- The leader makes a small read or listing of the store again if it is 2 s late, so that a straggler does not hold up a save.
- A step that waits for a manifest fails after 24 s, and not 12 s, as long as the store keeps answering.
- A manifest is sent to S3 again if its connection is reset, where that used to fail the save.
- The steps of many sessions whose data files are silent no longer fail in turn, 12 s apart.
- A reshard, a save, a scrub or a move is given up if its user is removed or revoked, and a warm start if its source is no longer shared. A client can no longer falsify an outcome in the audit log by reusing a call's number.
- The status no longer shows users the names of other workspaces' files, which tell of their steps.
- A backup's allowances can take the place of a damaged file, and a file that cannot be read back is written again.
- A second agent that is started during an election no longer takes the name of a machine that has shards.
- Steps that each fit a task no longer fail for memory when they are submitted together. No step is refused on a guess at its batch.
- The planner no longer fails on a new variable that a step names and does not read.
- A standby on a very slow machine is made afresh on another, and no longer holds up every commit. That holds too if the other is a machine whose links keep failing.
- A new copy that has just been made is no longer thrown away, and made again, because another shard changes its home at that moment.
- After most masters have restarted, a copy that is made before the store has answered now protects unsaved steps, also if the leader is lost with the other copy.
- A task whose main thread is stuck, as on a hung disk, counts as frozen. A machine that keeps restarting no longer puts off recovery, new copies and moves.
- A machine that keeps losing its connection no longer wears out a long step that does not use it, and nor do repeated drops of that step's variables, or another session that keeps reconnecting.
- A part that the store refused to open failed other users' reads.
- PyTorch modules train as in PyTorch with assigned buffers, parameters in lists and closures, weights outside the `state_dict`, reentrant checkpoints,
  `inference_mode` and `requires_grad_`, and at the bounds of `clamp`.
- A step no longer runs the updates of a PyTorch call that it does not use, nor drops a call's checks under a condition. A warm start keeps a padding row at zero.
- A request to S3 fails after 15 s without progress of its own, whatever else the server answers. A folder store that is mounted afresh is used again.
- A folder that takes the store's place for only a moment is neither believed nor changed. The `.unpublished` drafts of manifests and history are swept.
- A store that refuses marks has its garbage collected. If it refuses deletions too, an idle workspace tries new manifests ever more rarely.
- `sw.data.parquet` on a hung file system gives an error, and stops at Ctrl-C. Parquet pages with no values are read.
- A crafted Parquet schema or safetensors header could kill a task. Schemas deeper than 64, and headers of over 32 MiB, are refused. Many large headers are read in turn.
- Steps, reads, exports and moves end in time on a machine that keeps freezing, or over a connection that keeps breaking, and so does a step whose shard is gone while it waits behind a long one.
- A long step is no longer failed or starved by another session's lost shard, failing dataset or drops, nor held up for long by another workspace's step that keeps crashing its task.
- A store that is put back from a backup loses nothing more. If the shards are gone too, each workspace goes back to the backup's checkpoint, and reports the loss.
- A repair is tried until it is whole, covers first values, and no longer hides dropped variables behind an empty checkpoint. A scrub reads first values that no checkpoint has yet.
- `sw.fit` replays a rollback that a callback or another thread has acknowledged, and makes no pass twice when its program is run again.
- `sw.fit` no longer takes other steps for its own because their keys begin with its name, as those of a loop `train/warm-up` do for a loop `train`.
- `session.move` raises `OutcomeUnknown`, and not `KeyError`, if its variable is dropped just as the move ends.
- `sw.fit` begins new files at their first batch even if they have the old ones' footers. Skipping no longer spins, nor fails beside a second session of the run.
- A run whose name begins with `unnamed-` is told of losses. `StepsLost` leaves out steps that a later restore brought back, and `history()` is of one timeline.
- The retry of a committed step is not told that it was not applied, and no step overtakes one whose variant could not be compiled.
- Ctrl-C no longer makes `sw.serial()` apply a step twice.
- `session.compile` raises `StepsLost` if it would make a variable under a name whose drop an unacknowledged loss has undone.
- A restore in `sw.serial()` keeps a variable that the checkpoint lacks, at its first value, and names the same `undone_drops` as a cluster.
- Calls in a future's callback or a signal's handler no longer hang. `close()` waits for other threads' steps, and a forked child no longer keeps a session open.
- Gradients and feeds reach every use of a tensor that was made from constants, and such a tensor or an input no longer carries an update out of `g.after`.
- `sw.replicate` and sparse gradients run only in the branch of `sw.cond` that is taken.
- So they do in a loop whose carry decides the branch. Such a loop is first run as far as that branch, so it can take twice as long, or more with several.
- What `g.after` waits for in a branch is computed only if that is taken, with replicas too.
- A check without a value is made only if its branch of `sw.cond` is taken. An optimizer may not assign what another has added to in the same step.
- A PyTorch module's gradients stop at a write through `.data`, and at the results of `torch.autograd.grad`.
- Optimizers and `global_norm` add up the rows that hand-made `SparseRows` list twice.
- A forked child gets `InvalidRequest` from its parent's serial sessions, as from those on a cluster. Its steps used to hang, as did a program whose forks read S3.
- Adagrad and Adam write no NaN from a state of 0, and every optimizer checks that its change is finite.
- `sw.unique` has a gradient, and an operation with no gradient rule is an error and not a zero.
- `sw.nn.embedding_bag` pools tables whose rows have any number of axes. `sw.var` with too large a `ddof` and `sw.einsum` of booleans agree with NumPy.
- A cluster agrees with `sw.serial()` on the bits of a transposed NaN, on a sum of rows of the wrong shape, and on empty ids with a very long axis.
- A user who was taken off a workspace could still run the steps that she had queued, and the dashboard went on serving a certificate that had expired.
- A fault that came during a commit, or long before the client went on, was blamed on no slow step.
- A restarted step's short attempt counts as a stall if the loss of its client's connection undoes it, however old that connection was.
- A call now ends in time on a machine that keeps freezing for under half a second, and on a link that keeps stalling briefly or in one direction.
- Steps whose data files are silent fail in time even when more than 32 of them wait at once.
- A long history, thousands of variables, a scrub, a missing part or a large first value no longer stalls the leader or causes elections.
- One `compile`, or one call of `losses()`, can no longer take the masters' memory or freeze them.
- A panic while a request is decoded, or anywhere in the search for a plan, no longer ends the leader's term.
- A listing or a deletion in the store may take over two minutes, as long as it gets further.
- A workspace with many kept checkpoints or parts could not be recovered from the store, and then no other was served.
- One manifest or file of history that the store could not give kept every workspace from being recovered.
- A saved workspace could find no room on the very tasks that it was saved from.
- A dropped variable came back if the connection broke before the drop was answered.
- `session.export` onto a full disk could succeed, and replace the last file with one that was cut short.
- A user could understate the size of an uploaded part, and so keep more in the store than `store_bytes` allows.
- Agents and open sessions learn of masters that are added, and a master that was removed sends callers on to the leader. Masters no longer wait for peers that were replaced.
- `stepwise masters add` and `replace` refuse a master that belongs to another cluster.
- An agent that has joined never exits because a handshake is refused, as it is when a certificate has expired.
- A batch that is too large for the task that its step was planned on runs on a larger one, with a plan of its own.
- All that decoding a Parquet file takes counts against `task_memory` first, so a crafted file can no longer take a task's memory.
- The marks of changed rows take at most about an eighth of a shard. For that, rows narrower than 8 bytes are saved along with their neighbours.
- Reads that begin while a large write waits behind slow steps no longer take a task past its memory limit.
- Many large reads at once wait for each other, and no longer take a task past its memory limit, even if their clients hang up.
- A move that meets a change of leader is no longer refused because its machine has yet to find the new one.
- A drain waits for shards that are on their way to the machine, and no variable is made on a drained machine.
- A second declaration of a variable, such as an optimizer's of state that was warm-started, can raise its `copies`.
- A credentials folder that hangs no longer stops masters, agents or clients, and one that could not be read is read again.
- `stepwise credentials` refuses a node's or a user's folder in place of the authority's.
- A first `stepwise up --tls` or launch that is killed while it makes credentials no longer blocks later ones.
- A later launch works with another number of masters, and with a master's folder damaged or empty.
- The first calls of `sw.local` may come from several threads at once.
