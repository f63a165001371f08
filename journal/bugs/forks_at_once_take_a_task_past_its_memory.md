# Forks at once take a task past its memory

**Found by** the test pass on exhaustion.

**How it showed.** 24 forks at once, of which 4 had room, took a task of 512 MiB to between 609 and 688 MiB above its start.

**Cause.** A fork makes its shard ready as it checks the parts, if there is room. Those preloads could fill the whole limit, and the parts that were being read came on top.

**Fix.** Preloads leave a quarter of the task free. The peak is now 545 to 566 MiB, of which about 25 are the program's own pages. A task of 128 MiB still reaches 170 to 190, since [parts may always take 32 MiB](saves_and_reads_take_a_full_task_past_its_memory.md).

**Test.** `a_fork_reads_its_parts_once_if_the_task_has_room` in the worker's `task/tests.rs`.

**Cost.** A fork that fills a task beyond three quarters reads its parts twice.
