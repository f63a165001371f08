# One user's warm starts crowd each other out with large headers

**How it showed.** With no fault, sixteen workspaces of one user each started twelve tiny variables, all on one task and each from another file of 250,000 tensors. Three ended with
`Unavailable`: "too many of your files' headers are being read". They changed nothing.

**Cause.** [A user has room for one such header at a time](bug-headers_of_many_files_escape_task_memory.md), and reads get it in no order. The leader takes a read that is given back for
trouble, and fails a warm start that has had only trouble for 12 s.

**Still open.** The wait cannot simply be excused, since a read that hangs keeps its room and the others would then wait for ever. A fix must have the task tell the leader that the
room is changing hands. The bound on headers stays, since without it such files took a task of 128 MiB to 3.4 GB.

**Test.** `a_warm_start_outwaits_the_headers_of_its_users_others`, in the coordinator's `tests/first_values.rs`, is expected to fail.
