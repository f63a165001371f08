# Our own gap

**The questions for 60 machines.** Where it may choose its machines, the engine takes 21 to 24 ms a step, and its design's bare frames 10 to 12. One box has no links, and no stalled hosts to choose among.

1. Did planning again make the planner's choice slower?
2. How many owners, and how many machines?
3. Where does the time beyond the bare frames go?
4. Does `dlrm` need its exchange picked by hand, and do pacing and order gain?
