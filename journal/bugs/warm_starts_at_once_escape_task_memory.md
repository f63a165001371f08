# Warm starts at the same time took several times a task's memory

**How it showed.** Forty warm starts from a checkpoint of 60 MiB took a task of 256 MiB past a gigabyte.

**Cause.** A task began every copy that it was given at once, and each loaded its whole range of the source, outside any account. A draft also kept
eight bytes of id for each row, however narrow the rows.

**Fix.** A source is loaded in windows of an eighth of the range, or 32 MiB. Copies begin only while their buffers fit in an eighth of the task's memory,
though [two users](many_users_warm_starts_escape_task_memory.md) may always have one each. Those that wait share the progress and the failures of their user's others, so no call waits in silence. A dense
draft keeps no ids. Reserving room at the leader would have left out copies from files, and refused sweeps that fit one after another.

**Test.** `test_warm_starts_take_turns_on_a_task` and `test_a_source_that_is_loaded_in_windows_is_copied_exactly`, in `tests/cluster/test_memory_accounts.py`.

**Cost.** A small task copies fewer ranges at once. A part of changed rows that spans a large shard is read up to eight times.

**Later.** One copy alone could still take 112 MiB by its own count, whatever the task's size, and more in truth, since a draft grew by doubling and was then copied.
The forty starts took the task to 391 MiB, of which three shards were 180. Our first guess was that the allocator kept freed memory, but purging at once gave 389.
Parts and windows now shrink with the allowance, and a draft is written where its part is sent from. That gave 314.
Another 60 MiB were idle blocks of the pool, which no limit counted. Since [they give way to shards](../flat-programs.md), the peak is 261 MiB, of which 27 are the executable's shared pages.
The buffers of loads and saves still have their allowances beside the limit, so a task that is full of shards passes it by those.
