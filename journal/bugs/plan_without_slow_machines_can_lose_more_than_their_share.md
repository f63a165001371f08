# A plan without the slow machines can lose more than their share

**Found by** the simulator's test of pace, on seed 35 of its 40. It passed at `ce959970`, and failed at `3729d014`. Which change between them moved the seed's course was not traced.

**How it shows.** All three slow machines are found and left out within the 3 s. The plan on the other nine then commits 97, 100 and 95 steps in successive 2 s, where twelve committed 132. The test wants 99.

**Cause.** The steps in flight were judged from one window: the time that its steps took, over its length. A window that ends just after a stall has all of the stall, but only the first of the steps that waited through it. So it showed 5 where 10 is usual. Owners need more than that, and the new plan did without them for good.

The wrong guess was that the forecasts of the two forms were too close. A bias for the form that had been running changed nothing.

**Fix.** The count is the higher of the last two windows'. Over 200 seeds, the worst share of the pace rose from 0.73 to 0.84.

**Test.** `with_a_quarter_of_the_compute_machines_very_slow_the_job_has_its_pace_back_within_3_s`, with its seeds and limits as they were.

**Cost.** A client that keeps fewer steps in flight is noticed one window later.
