# A step that faults keep restarting gets its error late

**How it showed.** In seeds 881000244, 990001483 and 993000801 of the simulator's `relapses`, a fault restarted a slow step every 5 to 15 s. The error came 29 to 38 s after the step was submitted, or after the last
commit ahead of it, which is more than the judge of time allows. In none was a shard out of reach for 20 s of 30.

In 972003574 connections broke every 4 s, and the error came after 40 s. In 972003005 and 310007845, [other sessions](cancels_restart_another_sessions_slow_step.md) restarted the step as well.

**Cause.** The leader cannot see how far a step has come. It takes the time in which the step's machines answer for work, and [does not count](../one-account-of-stalls.md) an attempt of 12 s or more as a stall. The judge
allows only for the time in which it has seen tasks compute. Nor can a client that loses its connection see that an attempt was short, [unless it followed a stall or a commit](lost_link_undoes_a_short_attempt_for_free.md).

**Why it stayed open.** The step did end, at its tenth long attempt at the latest. No rule can both end it within 30 s of its best attempt and keep the other promises. Let a fault undo each attempt after `L` seconds,
so that the first is the best. The leader must decide by `L + 30`, from the faults that it has seen by then.

| `L` | Faults seen by then | What has the same past, and must not fail |
|---|---|---|
| Over 30 s | One | A step of more than `L` that meets one election. Its second attempt gets no further than its first for `L` seconds |
| 15 to 30 s | Two | A step that meets two faults. 0.2 promised that one lasts until the tenth that undoes 12 s of its work, which `a_step_that_outlasts_every_lull_between_faults_fails_in_the_end` checks at 20 s |
| 12 to 15 s | Three | The same promise. The client's `a_long_step_whose_link_keeps_being_reset_ends` checks three resets at 13 s |

Reports of progress from the tasks would change none of this, since the two steps have made the same progress too.

The mildest rule was built and tried. If a fault struck a restarted step within 30 s of the last, the first 12 s of that attempt, which only repeat earlier work, counted as a stall. Two faults then failed no step,
and the test below passed. But the third fault failed the step of the second row, so the rule was taken out. Nor did it mend the seeds. 993000801 and 972003574 failed as before, and 881000244 and 410060624 failed at a later step.
Each of those two steps had met only one new fault in its first 30 s, and had its shards within reach for over 20 of them.

In 410060624 the tasks were busy between the faults, mostly with other sessions' steps, which the judge does not allow for if they were submitted later.

**Narrowed.** The promise of ten attempts was withdrawn for faults within 30 s of each other, which settles the table's last two rows. A step that has waited 24 s now fails at a fault if the work that it has repeated since an earlier one, and one more such attempt,
would come to over 30 s (`Stalls::repeats_in_vain`). With a fault every 12 to 29 s, the error comes within 30 s of the first, where it took nine more. Restarts for other sessions' cancels, moves and drains do not count.

| Rule | Of five old seeds, still late | What it costs |
|---|---|---|
| This one | 881000244, 993000801, 972003574 | A long step fails at two faults that are 15 to 30 s apart |
| Any step of over 24 s that faults have restarted twice | 881000244 | A long step fails at any two faults within five minutes, or at one that ends two epochs |

So the first row is left, and so are the steps whose tasks spend the lulls on other steps. The second need the tasks to report their progress.

**Fix.** A step that has waited 24 s fails at the fault with which faults have undone over 15 s of its work within five minutes, not counting the first attempt. That includes every case of the rule above, and needs no guess at the next attempt.
So the first row now fails at its second fault, which is the first moment at which it differs from a step that meets one election. A fault that ends two epochs adds next to nothing. The error costs no work, since the fault has just undone it all, and `sw.fit` submits the step again.
An attempt of over 30 s that ends in its task's crash is not counted, or a step that slowly kills its task would never get the six attempts that blame it.

**Test.** In the coordinator's `tests/stalls/restarts.rs`, `a_step_whose_faults_are_further_apart_outlasts_the_first_and_fails_at_the_second`. It replaces `so_does_one_whose_faults_are_further_apart`, which wanted the error before the second fault, as the first table shows to be impossible.
The client's `a_long_step_whose_link_keeps_being_reset_ends` now wants the error at the second reset 35 s apart, where it wanted it between the fourth and the tenth. `a_step_that_outlasts_every_lull_between_faults_fails_in_the_end` wants it at the second fault 31 s apart, and at the tenth 301 s apart.
