# A look at a later step's own failure lets new steps overtake a retry

**Found by** the thirteenth check of the promises, by reading.

**How it showed.** One step got `Unavailable`, and a later one had been cancelled. A program that had looked only at the second could submit a third, which would commit ahead of the first one's retry.

**Cause.** A look at any later error ended the streak, though such an error says nothing of the break.

**Fix.** Only a look at a step that failed for the cluster's reasons ends it, or an acknowledgement. The simulator's judge of errors has the same rule.

**Test.** The client's `a_look_at_a_later_steps_own_failure_lets_nothing_overtake_an_earlier_one`.

**Cost.** The client keeps the id of each failed step until the program looks at one.
