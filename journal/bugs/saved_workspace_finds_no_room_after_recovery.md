# A saved workspace found no room after recovery

**How it showed.** A model of 220 MiB on tasks of 200 and 60 MiB could not be loaded on those very tasks once the masters' log was lost. The error
said only that a shard had no task yet.

**Cause.** Homeless variables were placed one at a time, each workspace by itself, on the emptiest task. Small ones took the room of large ones, and
no choice was ever taken back.

**Fix.** `HomeFinder` places the homeless shards of all workspaces together. If spreading them fails, `shards/packing` gives each former task's shards
to one present task, the fullest first, which always works on tasks like the former ones. Then it tries the largest shards first. If all that fails,
and no machine has joined for 6 s, each workspace is placed whole or not at all. The error then says that there is no room. It is still `Unavailable`,
since the leader cannot tell a missing task from a late one.

**Test.** The coordinator's `tests/room.rs`, which counts the loads from the store, and
`test_a_model_is_recovered_onto_unequal_tasks_beside_one_that_was_dropped`.

**Cost.** On tasks that are too small for a workspace, none of its homeless variables is loaded, where some were before. Dropping others, or `stepwise
export`, still gets at them.
