# One harness for every judge

**The problem.** Five checks ran real processes under faults, and they started and harmed their clusters in two unrelated ways. The chaos
check started each node as an operator would, with a network of its own. The four independent checks used `sw.local`, and signalled whichever
processes its status listed. Killing, freezing, spoiling a disk, replacing the store and flipping a bit were each written twice, and the two
versions differed by accident. One swapped the store in two steps and the other in one. One killed several nodes at the same moment, and the other
killed them one after another.

**The options.**

| Option | For | Against |
|---|---|---|
| One schedule of faults for all judges | The least code | A judge can excuse only what it knows may happen. The lossless judge allows no rollback, and so must lose one holder at a time |
| Everything on `sw.local` | Users run it too | It has no network to cut, and adding one would put test code into the product |
| **One cluster and one injector, with a schedule for each judge** | Each fault is written once, and the judges stay independent of each other | The schedules still look alike in places |

We chose the last. Each function in `tools/harness/inject.py` strikes at once and returns the function that heals, which suits both the storms of
the chaos check, where every fault heals in its own time, and the other schedules, which heal everything together. Where the two versions differed,
the stricter was kept. The schedules, their seeds and the checkers did not change. The independent checks gained one rule, that no node may panic.

**What it found.** The short mixed check failed once on the new harness, for lack of a loss to judge. Its only lost zone came while a neighbour of
high priority held the trainer back, just after a save, so the rollback undid nothing. That could always have happened. The test now goes on with its
faults until a step has been lost.
