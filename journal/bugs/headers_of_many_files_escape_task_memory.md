# The headers of many safetensors files took any amount of a task's memory

**How it showed.** One compile of 64 variables of four bytes, each from another link to a file with a header of 28 MiB, took a task of 128 MiB to 3.4 GB.

**Cause.** [One header is bounded](crafted_files_kill_a_task.md), but nothing bounded their sum. Warm starts take turns by the size of their rows, so tiny ones all ran at
once, and each header was then kept for 5 s.

**Fix.** On each task a user has 64 MiB for the headers that are being read, or one header if that takes more, and 64 MiB for those that are kept. A read that finds no
room in 2 s is given back, and the leader asks for it again a second later. A header that there is no room to keep is read again for each tensor. The room is each user's own, so nobody can use
up another's.

**Test.** `test_the_large_headers_of_many_files_are_not_all_held_at_once` in `tests/cluster/test_memory_accounts.py`.

**Cost.** Files whose headers have tens of thousands of tensors are opened only one or two at a time on each task. That [counts as work](tiny_warm_start_fails_for_its_large_headers.md).
