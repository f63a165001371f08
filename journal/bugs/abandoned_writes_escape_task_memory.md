# The writes of abandoned warm starts took any amount of a task's memory

**How it showed.** On a store that was slower than the files, a user began a warm start and dropped its workspace a second later, sixteen times. A task of 128 MiB grew by
64 MiB each time, to 1,039 MiB.

**Cause.** [Warm starts take turns](warm_starts_at_once_escape_task_memory.md), and so do saves. One that is given up frees its turn at once, but its pieces went on waiting for the store,
and nothing counted them. Those that were on their way were bounded only by their number.

**Fix.** Before a large piece joins the queue, those of chores that are gone leave it. The large pieces that are on their way take a quarter of the task's memory at most, or 64 MiB.

**Test.** `the_writes_of_chores_that_were_given_up_take_only_so_much_memory`, in `crates/node/src/store.rs`.

**Cost.** A small task writes fewer parts at once when several users save or start there together.
