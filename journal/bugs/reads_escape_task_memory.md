# The answers to clients' reads are not counted on a task

**How it showed.** Forty reads of 30 MB at once took a task of 128 MiB to 350 MB.

**Cause.** A task answers a read at once, and the answer stays in memory until its agent has sent it on. Only the user's `queued_bytes` bounds the sum.
It was also copied into the pipe, and again by the agent.

**Fix.** An answer is lent to the agent, and counted until that has sent it on. No read begins while answers take a sixteenth of the task's limit, or
16 MiB if that is more. Reads wait, with workspaces taking turns, and none is refused. A read of many ids goes in slices, since finding old versions of
them took 88 bytes an id.

**Test.** `test_the_answers_to_reads_are_counted` in `tests/cluster/test_memory_accounts.py`. `reads_wait_while_earlier_answers_are_on_their_way` and
`a_read_of_very_many_rows_goes_in_slices` in `crates/worker/src/task/tests.rs`.

**Cost.** Reads that have waited get a quarter of the task's time. The task may take 100 ms to hear that an answer has gone.
