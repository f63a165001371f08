# Versions that are pinned behind a staged write take memory that nothing reserved

**How it showed.** Six slow steps with tiny writes were followed by a write of 30 MB, and a read pinned each as it committed. A task of 128 MiB grew to 297 MiB.

**Cause.** A write [reserves room](bug-waiting_saves_escape_task_memory.md) in the snapshots that exist when it is staged. The steps that are in flight ahead of it can be pinned
later. Each of those then takes its own copy of the rows, in a fold that cannot be refused. The copies are counted afterwards, and spilled as far as the disk's limit allows.

**Still open.** No fix has been tried. Reserving for every step in flight would refuse ordinary training. Snapshots should share the rows that they keep from one write.

**Test.** `a_write_has_room_for_the_versions_that_are_pinned_after_it_is_staged`, in `crates/shard/src/tests.rs`, is expected to fail.
