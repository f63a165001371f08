# The gap between the engine and its own frames

**Problem.** On real machines `eaaa410` made only 60 to 96% of what a bare replay of its frames made, and every full-size run
paused for 0.4 to 0.9 s. We [recorded the slow steps](slow-steps.md) to find out why.

## The pauses were on the leader's connections

On 24 machines of 4 cores, the one long pause in 800 steps (316 ms) came during a save, while the leader's machine was also taking
the checkpoint. The workers had not stopped: thirteen steps committed in the 35 ms after it.

Agents had asked for a least retransmission timeout of 8 ms, but only on their links to each other. Connections to the leader,
between masters and from clients still had Linux's 200 ms, and BBR. Each of them carries one small message a step, with nothing
behind it to show that it was lost. All connections now have the same options.
