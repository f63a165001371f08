# Saves and reads take a full task past its memory

**Still open.** (other) Reads, saves and loads have allowances beside a task's memory limit, so a full task can pass it by about a quarter, and a small one by more. Leave the margin that `SECURITY.md` gives.

**Found by** the test pass on exhaustion.

**How it showed.** A task of 32 MiB with a table of 28 grew by 46 MiB while it was saved and read.

**Cause.** [Some memory is outside the account](../one-account-of-a-tasks-memory.md#what-stays-outside-the-account): parts in transit, the answers to reads, and the marks of changed rows. Overwritten rows [are undercounted](replaced_values_hide_behind_loaded_shards.md), and the heap keeps small shards' replaced first values until the task is idle.

**Why it stays.** To count the allowances inside the limit would refuse the saves of a full task. To set room aside for them would refuse models that run today.

**Test.** `test_a_full_task_stays_within_its_memory_while_it_is_saved_and_read` in `tests/open_bugs/test_open_margins.py`.
