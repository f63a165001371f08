# A shard on notice goes back to the holder that has just failed it

**How it showed.** Found by the judge's scenario `notices`. With two copies, one holder had notice and the other was then cut off, or its link turned thin. In both episodes the workspace rolled back, though a third machine had room.

**Cause.** By reading, the copy that had been left behind was preferred as a destination, and even cancelled streams to others. Repairs of other shards also shared the links.

**Fix.** A doomed shard shuns the machines of its lagging copies, and other streams close while it is short of time. Tasks report their backlogs by the clock, and so also when nothing arrives.

**Test.** `a_shard_whose_other_holder_fails_during_the_notice_does_not_go_back_there` in the coordinator's `tests/notices.rs`.

**Cost.** It may send a whole shard where the changed rows would have done.
