# The answers to clients' reads are not counted on a task

**How it showed.** Forty reads of 30 MB at once took a task of 128 MiB to 350 MB.

**Cause.** A task answers a read at once, and the answer stays in shared memory until its agent has sent it on. Only the user's `queued_bytes` bounds the sum.

**Still open.** Nothing has been tried. Refusing would keep users from reading a task that is full, so reads should wait while earlier answers are on their way.

**Test.** `test_the_answers_to_reads_are_counted`, in `tests/cluster/test_memory_accounts.py`, is expected to fail.
