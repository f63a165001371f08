# Tracing a step

**Problem.** The first full-size run was six times slower than the planner predicted, and nothing said why. A profile
shows where processors are busy, but a step is a chain, and can be slow with all of them idle.

**Choice.** The leader marks a few launches. Each process that runs a marked step notes every instruction's start and
end, and its *cause*: the last of the things that it waited for, be that a slot, a transfer, or an earlier step's write.
The critical path is then a walk back along causes, with no plan needed. Other steps pay one branch an instruction.

**Not chosen** (by reasoning).

- *Always record, into a ring.* It would explain a slow step after the fact, but two clock reads on each of 45,000
  instructions a step are a cost that every step pays.
- *Send timelines up the launch tree with "staged".* Megabytes would then ride with the steps being measured. They are
  asked for afterwards instead.

**Clocks.** Machines' clocks differ by more than a step takes. Estimating offsets from round trips adds error where
there was none, as on one box. So clocks are moved only as far as is needed for nothing to arrive before it was sent.
Between machines whose clocks really differ, a single transfer's time can therefore be wrong by the link's latency,
though every round trip is right.

**A wrong guess.** We expected the path to run through the towers' arithmetic. Of a step's 25 ms, under 4 were
instructions. The rest was transit: frames waiting to be sent, or for their receiver to get a core.
