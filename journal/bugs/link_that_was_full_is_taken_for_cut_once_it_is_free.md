# A link that was full is taken for cut once it is free

**Found by** `test_a_link_that_other_traffic_fills_is_not_taken_for_cut`, which failed twice under load.

**How it showed.** An epoch ended about 2 s after the link's queue had emptied.

**Cause.** TCP doubles its wait at each loss, so its next try came after the 8 s for which a full link is excused. Load made the test's 5 s longer. Of eight runs with the link full for 4 to 5.9 s, the longest failed.

**Fix.** Links between agents wait at most 1.5 s between tries. The same eight runs then passed. This needs Linux 6.15. On an older one such a link may still cost a restart of the running steps.

**Test.** That test, which is unchanged.

**Cost.** A link whose round trip is over 1.5 s sends some packets twice.
