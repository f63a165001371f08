# Lookups and scatters took memory that nothing counted

**How it showed.** A lookup of 200 million ids took an agent of 1 GiB past 3 GB. A scatter did the like to a task, and so did one huge batch of
booleans. A neighbour lost unsaved steps when the process was killed.

**Cause.** Only tensors were charged. These kernels kept 16 to 25 bytes for each id or row in plain vectors.

**Fix.** Memory whose size a user chooses is a tensor, or else is reserved before it is allocated (`Reservation::for_scratch`). This table lists all
such allocations that a reading of `tensor`, `graph::ops`, `worker`, `shard` and `data` found.

| Allocation | Now |
|---|---|
| `exchange::route`, `reroute`, `find`, `classify`, `collect` | Reserved |
| `exchange::deal`, `window::gather` | Written straight into tensors |
| Positions along a divided axis (`sharded::pick`) | Tensors, or reserved as they grow |
| A step's read of rows, and the tables that rewind it (`Shard::read_rows`) | Reserved |
| The rows that a write lists on a stand-in (`large_rows::new_value`) | Reserved |
| The rows that a write lists on a shard | Measured between its slices, as before |
| [An upload's buffers](upload_writes_escape_task_memory.md) | Charged when they are made |
| [Snapshots, and each one's copy of a write](waiting_saves_escape_task_memory.md) | Counted, and reserved by the write. [Later pins](pins_behind_a_staged_write_escape_task_memory.md) are open |
| [A warm start's source and drafts](warm_starts_at_once_escape_task_memory.md) | Bounded, and they take turns |
| Parts that are being read or saved | Bounded beside the limit, as before. A load or an upload may also hold a few that came out of order |
| The header of a safetensors file | At most 32 MiB of text, and [a user has room for only a few of that size](headers_of_many_files_escape_task_memory.md) |
| [Parquet footers and pages](parquet_pages_escape_task_memory.md) | Reserved by their stated sizes. The rest is open |
| [A shard's marks of changed rows](marks_of_changed_rows_escape_task_memory.md) | Open |
| [The answers to clients' reads](reads_escape_task_memory.md) | Open |

**Test.** `test_routing_a_lookups_ids_is_counted`, `test_dealing_out_a_scatter_takes_no_more_than_its_tensors` and
`test_a_batch_of_narrow_rows_takes_no_more_than_its_tensors`, in `tests/cluster/test_memory_accounts.py`. The other reservations have no test of their own.

**Cost.** A scatter finds each id's target twice. A lookup whose routing took a process past its limit is now refused.
