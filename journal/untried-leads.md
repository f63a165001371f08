# Untried leads

A test pass saw each of these once or twice, or only read it in the code. None has a test. [Earlier leads have been settled](settled-leads.md).

| Area | Seen | Only read |
|---|---|---|
| Put-backs | The cluster was not whole 60 s after put-backs and full stops. A `write` that is under way fails after 12 s, though the store is back. `clean` refuses after a late write to an old life. `store check` of the store fails for as long as an erased end of a loop is kept. With no log, an erased workspace's name is refused until `store clean`, and the error does not say so. Masters of `dd8ab6c7` that start after a put-back give `CheckpointError` for a copy of another cluster's namesake | A put-back during a full save's rewriting of history may be slow to be mended |
| Checkpoints | To restore one with damage that no scrub has found gives up the live shards | An export whose workspace is dropped meanwhile calls a part damaged. On a slow store, a full save's rewriting of history holds up steps |
| Reruns | A finished loop whose weights are then dropped or written still counts as done when it is run again, since its keys have committed. With more `steps` it goes on from the new values | |
| Tables | Three sessions that compile one warm variable at once each claim a copy's room. A file that is published again with the same bytes between two first compiles is refused. Two programs that alternate a table's offsets add a variable at each compile. `moved=` says that nothing matches a frozen variable that the first step does not use | `grow` or `reshard` of a table of 16,384 rows may take offsets that came from a file for its state |
| PyTorch | A module cannot be loaded again after a forward pass has rebound a buffer. `moved={"*": "append"}` fails on an int64 buffer of unchanged shape. A float8 buffer that is not persistent gives `TypeError` | `sw.evaluate` beside training may refuse a loader with more batches than its length |
| Files | With `only_new`, a night is refused after one whose loop began to train another warm weight part of the way through | |
| Calls | A step got `OutcomeUnknown` with no fault, when its twin got `GraphError`. A warm start with no `TMPDIR` failed with another workspace's error. An interrupt at the start of a loop left tqdm's lock held. With two copies and no store, the restart of a task that holds a table that was never written stops steps for 10 s. The error for a tensor that is larger than its task does not name `task_memory` | A long read across two failovers may fail |
| Drains and masters | `--ready-file` was there just after another shard's only holder had frozen. A read that is open on a machine with notice keeps its agent for the whole notice. With two copies, dense steps and thin links, an agent stays for its whole notice. Two `move`s raised `Unavailable` in 48 runs with random faults. A trainer behind `& wait` did not save when Ctrl-C came 0.3 s after its start | On tight tasks a hot shard may be cut and never moved. The slack for a step that has run may be missing under a new leader. A holder may come back after a recovery has shrunk its shard's size. Beside many machines, one user can take all the connections that are left, and 768 machines leave none under a hard limit of 1,024 files |
