# Versions that are pinned behind a staged write take memory that nothing reserved

**How it showed.** Six slow steps with tiny writes were followed by a write of 30 MB, and a read pinned each as it committed. A task of 128 MiB grew to 297 MiB.

**Cause.** A write [reserves room](waiting_saves_escape_task_memory.md) in the snapshots that exist when it is staged. The steps that are in flight ahead of it can be pinned
later. Each of those then takes its own copy of the rows, in a fold that cannot be refused. The copies are counted afterwards, and spilled as far as the disk's limit allows.

**Fix.** A fold reserves what the later snapshots need. If there is no room, the write stays unfolded, where all the pinned versions share it, and is
tried again at each watermark. The room that a fold has used stays taken until the shards are measured, so the next shard cannot have it too.

**Test.** `a_write_has_room_for_the_versions_that_are_pinned_after_it_is_staged` in `crates/shard/src/tests.rs`, and
`the_room_that_one_fold_has_used_is_not_given_to_the_next_before_it_is_measured` in `crates/worker/src/executor/memory.rs`.

**Cost.** While a write waits, so do the shard's later ones. They count against their owner and cannot be spilled, so the owner's steps may be refused
memory until the reads end. That takes three pinned versions of one shard, on a task that is full.
