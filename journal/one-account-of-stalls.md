# One account of stalls

The leader used to take a wait for honest work unless its workspace had met trouble in the last 10 s, and any such word renewed the client's whole patience. So the bound of 30 s
did not hold under faults that kept coming, while one session's trouble failed another's work.

## The design

Time counts against a call unless a leader vouches for it. With its word, the leader sends the spans for which each call was stalled. The client adds these up across links, and gives up
at 20 s. The other 10 s are for a fault that has not yet been noticed. [The promises](../docs/promises.md#how-long-a-call-waits) list what counts.

It replaces the workspace's flag of trouble, the leader's count of interruptions, the client's 10 s of calm on each link, and the wait of a drop.

| Option | Why not |
|---|---|
| Count from the last progress | A machine that is frozen 97% of the time makes progress in every lull |
| Stop the clock only for work beyond the best so far | One election would fail every step of over 25 s, since all of its second attempt would count. Attempts of 12 s or more are counted instead, to ten |
| Never forget a stall | A step of hours would fail on any machine that stalls now and then. Stalls are forgotten after five minutes, and [silences after 40 s](bug-brief_silences_fail_a_long_step.md) |
| Let any commit clear the session's account | A save needs the store and steps do not. In `flaky-stores`, with this and with waits for the store forgiven, 5 seeds of 4,000 were late |
| Have tasks report how far each step has come | A step may be one long kernel, or an endless loop. Pings and beats show whether its machines run, which is all that the promise is about |

## What it does not see

A machine that answers every ping within half a second is slow and not silent, however little it gets done, unless it [finds itself halted](bug-very_short_freezes_go_unseen.md) for most of the time.
A machine that has no step is not pinged, so it is otherwise silent only after 1.5 s.

Two silences are left out on purpose. A machine that is loading a megabyte or more can stall for seconds, and is judged by how far its loads get. A save or a read is stalled only while
all the tasks that it still waits for are silent, since among hundreds some always are.

## The simulator

The family `relapses` has one fault strike one place for ten minutes, among several sessions whose steps take seconds.

`World::is_responsive` used to call a task unreachable if it was cut from any machine, even one on the far side of a partition that the workspace had left. It now counts only the machines that reach the leader.

About 3,800 seeds of it were run as the account was finished, and seven failed. One was the family's own mistake, and four led to fixes. The other two were these:

- In 9002199 there is no fault, but [drops keep restarting a long step](bug-drops_of_its_own_variable_wear_a_long_step_out.md), which commits after 47 s. That has since been fixed.
- In 21037 the simulated loop was wrong. A step was blamed for its task's crashes, its caller was told so, and four later steps committed. The loop had started over after a failed save, and 18 s after that
  error it submitted the step again, as a new call. So the cluster kept the order of submission. The loop now leaves out such a step, as it does one that it has cancelled, and the judge is unchanged.

Later seeds showed four mistakes in the simulator's other judges. The judge of time is as it was in 0.2.

- In 880001952 a step's own plan ran on the faulty machine. The judge of causes missed that, because a peer had relayed the launch.
- In 880000391 a workspace's first compile failed because the only parameter machine kept crashing. The judge took it to need only machines that already held a shard.
- In 880001927 a read that had started again ran out. The judge looked for a fault only during its last pin.
- In 880001406 a client read `scratch.replaced-1`, which a rollback had kept. No judge models the scratch variable, so clients now skip it under that name too.

### Seeds that still fail a judge

Of about 20,000 further seeds of `relapses`, about one in 1,400 fails the judge of time. Each was traced, and in none did a call wait for 30 s on a shard that was unreachable. The judge asks
for more than the promise does, in four ways. It has not been loosened, and to end these calls sooner would fail work that is getting on.

| The judge | Seeds |
|---|---|
| Takes a shard for out of reach if any link of its machine is cut, although the steps ahead of the call go on committing, or the call's own step has gone round that link | 880000430, 881000993, 884001754 |
| Excuses one attempt for each fault, and none that another session's failed or cancelled step undoes | 880002975, 882000134 |
| Gives no credit for an attempt that a fault ends before it has sent anything, or for ten setbacks. The error came 3 s and 9 s after the last fault in the first two | 881000244, 881001830, 884001170 |
| Lets no commit start a clock again while a shard is out of reach. A step that had no leader for 18 s, and then lost its shard as the step before it committed, failed 12 s later, after 31.3 s in all | `backups` 913026887 |

The judge of causes still refuses a few true errors: steps that join a broken streak over 3 s late (882005151), calls on a link that broke while its client was idle (882001942), and calls that wait for
a machine after the masters have lost their log (`slow-steps` 885009123 and 885015453).
In 884010896 the judge of progress ran out while four clients, all still committing slow steps, shared a queue of six.

In `flaky-stores` 33009865 a step failed because an earlier one of its streak had, 23 s before. Its caller had been waiting for a save, and had yet to look at that error, so the refusal was right.
The judge of errors allowed 3 s from the first failure. It now allows them from the later step's submission, if that came before the caller had looked.
