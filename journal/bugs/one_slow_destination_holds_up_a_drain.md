# One slow destination holds up a drain

**Found by** following a lead of the test pass on operating.

**How it showed.** A machine with two shards of 20 MB was drained, while steps wrote every row. One destination had 100 Mbit/s and the other 3. The drain took 178 s, and one step waited 57 s. Under SIGTERM the same case took 9 s, since a notice has its own rule.

**Cause.** A workspace's streams end together, and only a luxury or a shard with a deadline ever gave up a slow destination.

**Fix.** A stream is given up once its first pass has taken 5 s, and ten times as long for each byte as those to another machine from the same source, if a third task has room. The drain now takes 42 s, and the longest step 3.8 s.
A stream that is opened to a machine already found slow is never given up for that, so this cannot repeat.

**What remains.** A machine that sends to only one other cannot tell whose link is slow, or whether the shard is just large. To start again on a guess would double every large drain, so it goes on.

**Test.** `a_drain_leaves_a_destination_only_if_another_shows_it_to_be_slow`, in the coordinator's `tests/notices.rs`.

**Cost.** Levelling leaves that destination out for five minutes.
