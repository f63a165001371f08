# A rescue keeps a destination that has become slow

**Still open.** (lost data) If a shard's only copy is over half way off a machine with notice and its destination slows to a crawl, it may stay with that destination though another could just have taken it. The steps since the last save are then lost, with `StepsLost`. Keep two copies, or allow three times the shards' crossing time in `--notice`.

**Found by** the test pass on the last fixes to the core.

**How it showed.** The destination's link fell to under 1 Mbit/s when 63% had arrived. Steps were lost in 5 runs of 6. Before [the fix for slow spells](rescue_leaves_its_destination_with_no_time_to_start_again.md) they were lost in 2 of 7, and the other runs had 1 to 2 s to spare.

**Cause.** The leader cannot tell a slow destination from a slow spell of the leaving machine's own link. It gives up a copy that is half done only if a fresh start leaves 30% to spare.

**What was tried.** Both choices. To start again whenever that might just fit lost steps to a slow spell in 3 runs of 3, and to steps that filled the link with no fault at all. So the present rule was kept. To send to a second destination beside the first would serve both cases, but a shard has marks for only one stream, and that was not built.

**Test.** `a_shard_that_is_half_sent_leaves_a_crawling_destination_while_it_could_just_start_again`, in the coordinator's `tests/notices.rs`.
