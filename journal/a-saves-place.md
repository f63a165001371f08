# A save has one place in the order

**Problem.** Four programs showed saves that were confirmed with later steps, or without a variable. Each time the leader had forgotten what was asked for: a save's name, caller and variables were only in its memory, and only until the save left the queue.

**Options.** None was measured, since the choice was about what can be shown to be right.

| Option | Verdict |
|---|---|
| Refuse every save that is sent again | Safe, but every failover would fail a save. It is what a named save gets until every master reads log version 12 |
| Log each waiting save with its cut, and rebuild the queue | A cut grows with the variables, and a new leader would hold up to 64 pins for clients that may be gone |
| Log a place of four numbers, the checkpoint in the end, and whose the save under way is | Chosen |

Ids only grow, so the number of variables below the place's next id shows whether any has been dropped. A save that was still waiting at a failover is made again if the place can be had, and otherwise raises.

**What followed from it.**

- A place is final, so no earlier call of the session may take effect behind it. Before, a cancelled step could commit when it was sent again, and the save had to be made anew.
- A drop that waits stops new saves, so that they cannot starve it. Behind a full save that would have stopped training for hours. So ordinary saves pass such a drop, and full ones do not.
- A save that nobody waits for used to lose a dropped variable from its older cut. It now moves on to the drop.

**A wrong guess.** It seemed simplest always to give a name to the checkpoint that its save has just checked. But after a full save at the same step, a rerun would then retire an id that its user knows. So the named checkpoint is listed, and stays if it is whole.
