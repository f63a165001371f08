# Priorities act at the leader as well as in the tasks

**Problem.** Sixty users running small steps as fast as they are answered must leave the night's job 80% of its rate,
and none may starve.

**Why the executor is not enough** (reasoning, not measured). Tasks are idle most of the time, since a step is a chain.
What jobs compete for is cores, agents and links, which a task's choice of its next step does not ration. So the leader
lets only four outranked steps run at once. That needs no model of what a step costs, and gives small jobs more when the
cluster answers faster. A limit on number alone would let a second 480-task job take half, so a step is followed by a
rest in proportion to its width.

In the executor a priority is a head start of 50 ms, not a strict order, so nothing starves by construction. Plain round
robin between steps was rejected: sixteen steps of one pipeline would all finish a stage together. Only *plans* take turns.

**Measured** (`stepwise bench crowd --seconds 40`, an idle box, one run, the first constants tried). `larkspur` kept 85%.
The small jobs' p99 went from 10 ms among themselves to 194 ms beside it. There is no run without priorities to compare
with, and no other value of the constants was tried.
