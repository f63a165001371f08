# A preload outlived its use

**How it showed.** Seed 1955 of the simulator's `rows-on-disk` ended with a chore on a task, after a cut and a rollback.

**Cause.** The leader kept a preload for a minute once its task was the shard's home, in case the load had yet to come. A task can become a home with no load.

**Fix.** It is kept only while the leader may yet ask that task to load the shard.

**Test.** `a_shard_is_read_during_its_grace_where_it_would_go_and_nothing_is_undone_until_that_ends`, in `coordinator`, requires a cancellation, and that it comes after the load.
