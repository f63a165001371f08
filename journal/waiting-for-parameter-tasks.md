# Waiting for parameter tasks

**Problem.** If no parameter task had ever joined, and no machine had joined for a second, the leader took the cluster to have none,
and put new variables on compute tasks. They stayed there, so with one copy the death of a compute task was a rollback. One simulator
seed showed it. A workspace that was recovered from the store had the same flaw, with 45 s in place of the second.

A leader cannot tell "none" from "late" by waiting, so a longer wait only makes the mistake rarer. We weighed two cures:

| Option | For | Against |
|---|---|---|
| Place them, and move them when a parameter task joins | Needs no setting | A compute task holds the only copy until the move ends, and a large table is made twice. The catalog would have to say which placements the user had asked for |
| Wait, unless the operator says that there are none | Variables never land there by accident | A cluster without parameter tasks needs a flag |

We chose the second. `sw.local`, `stepwise up` and `stepwise launch` know the cluster's size, so they pass `--no-parameter-tasks`
themselves. Someone who starts the nodes by hand gets an error that names the flag. One function, `await_parameter_tasks`, now guards new
variables, reshards and rehoming, and the separate timed rule for rehoming is gone. While reading we found a third way in: to get
round cut links, the planner could leave out the last parameter machine. It no longer may when it has variables to place.
