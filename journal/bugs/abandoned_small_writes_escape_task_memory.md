# The small writes of abandoned warm starts, and their ids, took any amount of a task's memory

**How it showed.** On a store that took 8 s for each part, a user began a warm start of four sparse masks and dropped its workspace half a second later, again and again.
A task of 128 MiB went to 366 MiB, and to 890 MiB with small dense variables at a quicker pace. Only the store's answers stopped it there. Now it stays at 182 and 239 MiB.

**Cause.** [The bound on writes](abandoned_writes_escape_task_memory.md) counted a part's values alone, though its ids may take sixteen times as much. And parts with under 1 MiB of
values went at once, however many were on their way.

**Fix.** Ids count. A user's small parts go at once only while they take an eighth of the task's memory, or 32 MiB. Any more wait among the large ones, and leave when their chore does.

**Test.** `a_users_small_writes_and_their_ids_take_only_so_much_memory`, in `crates/node/src/store.rs`.

**Cost.** A small task writes fewer parts at once if they list many narrow rows.
