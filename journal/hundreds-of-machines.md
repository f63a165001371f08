# Hundreds of machines

**The questions for 250 machines.** One box cannot hold 4,000 tasks on links of their own, and with hundreds of hosts some are always stalled.

1. With this round's design, what does a step of eight times the towers wait for, and how far is it from `3369f216` and from the bare frames?
2. Do backups gain there, and with which owners and levels?
3. Once the default has been changed for that: does it meet its targets, with saves and faults, and equal its replay?
