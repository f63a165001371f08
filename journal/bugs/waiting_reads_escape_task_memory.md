# Reads that waited took any amount of a task's memory

**How it showed.** A user asked for wide rows and hung up, again and again, and then did the same with long lists of ids. A task of 128 MiB went to 686 MiB,
and would have gone further. The workspace's next read then waited for 30 s.

**Cause.** Since [reads wait for earlier answers](reads_escape_task_memory.md), a task holds each one's ids until its turn. Only `queued_bytes` bounded those, and
the leader gives that back when a client hangs up, while the task goes on holding its reads.

**Fix.** The reads that wait on a task have an allowance, as its answers do. Each weighs as much as its ids, and at least a 32nd of its answer, which bounds the
work that a client can leave behind. Beyond the allowance the task gives a read back, and the leader gives it again a little later if its client is still there,
one read at a time. Each user may always have a mebibyte waiting, so nobody is crowded out.

**Test.** `only_so_many_reads_wait_on_a_task_and_another_user_is_not_crowded_out` in `crates/worker/src/task/tests.rs`, and the coordinator's
`a_read_that_a_crowded_task_gives_back_is_tried_again_after_a_pause_and_does_not_fail` and `reads_that_were_given_back_go_again_one_at_a_time_and_give_their_own_rows`.

**Cost.** A read that is given back waits 250 ms, and its ids are sent again. The protocol has a new outcome of a chore.
