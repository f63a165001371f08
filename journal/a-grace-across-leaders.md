# A shard's grace outlasts the leader

**Problem.** In the bad night with one copy, the leader died while it waited for a lost shard. Its successor began the
45 s again, and commits paused for 82 s.

**Options** (weighed by reasoning). Masters share no clock, so the log cannot hold the moment of a loss. Giving every
machine that is already marked away a short grace would roll back after a few seconds, if the leader died just after the
machine was cut off. So the leader records how long each holder has been out of reach, once a second until the grace is
over, and its successor counts on from there.

Every error is on the side of waiting, since a rollback loses steps. Time with no leader is not counted. A return is
recorded at once. Masters that resume from their disks forget all absences. And a machine always has 6 s to find a new
leader, as it may have been only the old one that it could not reach.

**Evidence.** In a scripted run under three leaders, the rollback comes between 44 and 48 s after the loss. The bad night
has not been run again.
