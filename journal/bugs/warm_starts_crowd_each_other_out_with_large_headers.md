# One user's warm starts crowd each other out with large headers

**How it showed.** With no fault, sixteen workspaces of one user each started twelve tiny variables, all on one task and each from another file of 250,000 tensors. Three ended with
`Unavailable`: "too many of your files' headers are being read". They changed nothing. With 64 workspaces of 32 variables, another user's warm start of 16 MiB took 7 s.

**Cause.** [A user has room for one such header at a time](headers_of_many_files_escape_task_memory.md), and reads get it in no order. The leader took a read that is given back for
trouble, and failed a warm start that had had only trouble for 12 s. Each read also waited on a thread of the pool in which the task verifies every user's parts.

**Fix.** The wait cannot simply be excused, since a read that hangs keeps its room. So a read is given back as crowded, which counts as progress, only if the room has changed hands
in the last 4 s: another read found it empty, and then gave its rows. Otherwise it is trouble, as before. At most 64 of a user's reads wait on a task, and the others are given back at once.
A copy that holds a half-filled or unwritten part keeps its turn meanwhile, since nothing else counts that memory.

**Test.** `a_warm_start_outwaits_the_headers_of_its_users_others`, in the coordinator's `tests/first_values.rs`. `a_wait_for_room_is_excused_only_while_the_room_changes_hands` and
`only_so_many_of_a_users_reads_hold_threads_while_they_wait_for_room`, in `crates/data/src/tensor_file.rs`. The worker's
`a_copy_that_finds_no_room_for_its_header_gives_up_its_turn_and_fails_no_other`, `a_copy_that_holds_a_draft_keeps_its_turn_while_it_waits_for_room_for_its_header` and
`a_copy_whose_part_is_being_written_keeps_its_turn_while_it_waits_for_room_for_its_header`.

**Cost.** A warm start behind a header that hangs fails up to 4 s later. An import can now end with an outcome that only reads had.
