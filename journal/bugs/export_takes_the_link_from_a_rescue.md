# An export takes the link from a rescue

**Found by** the test pass on the operator's tools.

**How it showed.** A shard needed 15 s of its machine's 25. An export had begun just before the notice. The two shared the link, the notice ran out, and steps were lost.

**Cause.** Steps and other copies give way to a rescue that is short of time. Large reads go straight from the agent to the client, and gave way to nothing.

**Fix.** Once its shards need over 70% of the rest of the notice, an agent serves each reader's connection 32 times slower than they go. No pause is over a second, so clients keep their connections. The shard then arrived after 19 s, and the export ended without an error.
The leader also holds new reads back. That alone would not do, since a session has up to 32 MB of them waiting at the agent already.
The first fix left it out, and the test pass on fixes lost steps to one thread that read 51 KB at a time, through the leader.
The second held reads whenever steps were held, for 38 s of a notice of 600. They now go on while the shards need under a tenth of the rest.

**Test.** `a_reader_gives_way_to_shards_that_are_short_of_time`, in the node's `depot_server.rs`, and `reads_wait_while_a_machine_needs_its_link_and_no_longer`, in the coordinator's `tests/notices.rs`.

**Cost.** Reads of that machine's variables wait, and large fetches from it nearly stop, until its shards have left.
