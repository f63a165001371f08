# Aborting one attempt

**Problem.** Only the end of an epoch could stop a step or undo its writes, so [one session's failures restarted another's slow steps](bugs/cancels_restart_another_sessions_slow_step.md).
[Protection](sheltering-long-steps.md) and [setting readers aside](bugs/failing_reader_restarts_a_long_step.md) only chose when.

**Design.** The leader takes the aborted slots out of the order, with every later step that uses their writes and the rest of those steps' sessions. It sends `Abort` to their machines, which drop the runs and rewind
each shard to the version before its first aborted write. Nothing goes in the log: such an attempt can never commit, and a new leader begins an epoch anyway. If no attempt would be spared, the epoch ends as before.

The hard part is order. An abort comes straight from the leader, and launches come down a tree. These options were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Launch at once, and keep the aborted tickets open in the watermark | Two writes could start from one version. A large one is checked when it begins and staged later, so it could land on top of the other |
| Carry the aborted tickets in every launch | It costs every step a field, and an older agent would skip that and fold an aborted write |
| **Send a machine no launch or watermark until it has answered** | It is the rule for entering an epoch, so waits, suspicion and deadlines need nothing new. It costs those machines' next launches one round trip |

A worker must ignore late launches and transfers of aborted attempts. A set of them would grow for as long as an endless step held the watermark down. So an abort also lists the attempts that go on, and only the latest is kept.
A holder that is lost before it has answered ends the epoch, and no new copy is sealed from it. An agent of protocol 11 would skip the command, so each says in its join whether it can abort.

**What it broke.** In `relapses` 773002982 a step waited 44.5 s. The failure of the step ahead no longer restarted it, so its attempt seemed long, and a fault that undid it was no stall. An attempt now counts from that failure.

**What went.** Setting aside, with its four constants, its session of nobody and seven tests of when it had to end. The test of failing readers now covers writers and loops too, and requires each attempt to be aborted at once.

**What is left.** A drop and a shortage of memory still end the epoch. A step that has read an aborted write must start again, whatever is built.
