# A step behind its session's failing step ends late

**How it showed.** `./run simulate --family relapses --trace 773002982`, on the commit "Merge saves of the same rows instead of compacting for them", applied to `683f970e`. It changed the seed's timing, and [was removed](../deltas-for-serving.md). The step `run-3/31` committed after 36.6 s, and waited for no save.

It waited 3 s for a restore, and 7.8 and 7.0 s for two freezes of a task. Between the freezes the step ahead of it in its session took 13 s to fail, on slow tasks that also ran some thirty later steps.

**What is not known.** It looks like the case in which [the judge asks for more than is promised](../judging-the-time-bound.md), since work for later steps stops no clock. Of those 13 s, 10.6 were two stretches of work on one slow task. No fix was tried, so the cause is still there.
