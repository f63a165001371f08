# A plan without the slow machines can lose more than their share

**Still open.** (other) Once a quarter of the compute machines have been left out as slow, a job can settle a little under three quarters of its pace. Mend or replace them.

**Found by** the simulator's test of pace, on seed 35 of its 40. It passed at `ce959970`, and failed at `3729d014`. Which change between them moved the seed's course was not traced.

**How it shows.** All three slow machines are found and left out within the 3 s. The plan on the other nine then commits 97, 100 and 95 steps in successive 2 s, where twelve committed 132. The test wants 99.

**Cause.** Not found. That plan is forecast at 12.1 ms a step and takes 19.3, where the first was forecast at 10.3 and took 14.4. No fix was tried, for lack of time.

**Test.** `with_a_quarter_of_the_compute_machines_very_slow_the_job_has_its_pace_back_within_3_s`. Its seeds and limits are as they were, and a failure of any other seed still counts.
