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
| Never forget a stall | A step of hours would fail on any machine that stalls now and then. Stalls are forgotten after five minutes, and [silences after 40 s](bugs/brief_silences_fail_a_long_step.md) |
| Let any commit clear the session's account | A save needs the store and steps do not. In `flaky-stores`, with this and with waits for the store forgiven, 5 seeds of 4,000 were late |
| Have tasks report how far each step has come | A step may be one long kernel, or an endless loop. Pings and beats show whether its machines run, which is all that the promise is about |

## What it does not see

A machine that answers every ping within half a second is slow and not silent, however little it gets done, unless it [finds itself halted](bugs/very_short_freezes_go_unseen.md) for most of the time.
A machine that has no step is not pinged, so it is otherwise silent only after 1.5 s.
A long report is [a sign of life as it arrives](bugs/long_message_on_a_thin_link_passes_for_silence.md), unless it only trickles.

Two silences are left out on purpose. A machine that is loading a megabyte or more can stall for seconds, and is judged by how far its loads get. A save or a read is stalled only while
all the tasks that it still waits for are silent, since among hundreds some always are.

## The simulator

The family `relapses` has one fault strike one place for ten minutes, among several sessions whose steps take seconds.

`World::is_responsive` used to call a task unreachable if it was cut from any machine, even one on the far side of a partition that the workspace had left. It now counts only the machines that reach the leader.

About 3,800 seeds of it were run as the account was finished, and seven failed. One was the family's own mistake, and four led to fixes. The other two were these:

- In 9002199 there is no fault, but [drops keep restarting a long step](bugs/drops_of_its_own_variable_wear_a_long_step_out.md), which commits after 47 s. That has since been fixed.
- In 21037 the simulated loop was wrong. A step was blamed for its task's crashes, its caller was told so, and four later steps committed. The loop had started over after a failed save, and 18 s after that
  error it submitted the step again, as a new call. So the cluster kept the order of submission. The loop now leaves out such a step, as it does one that it has cancelled, and the judge is unchanged.

Later seeds showed four mistakes in the simulator's other judges.

- In 880001952 a step's own plan ran on the faulty machine. The judge of causes missed that, because a peer had relayed the launch.
- In 880000391 a workspace's first compile failed because the only parameter machine kept crashing. The judge took it to need only machines that already held a shard.
- In 880001927 a read that had started again ran out. The judge looked for a fault only during its last pin.
- In 880001406 a client read `scratch.replaced-1`, which a rollback had kept. No judge models the scratch variable, so clients now skip it under that name too.

The last two of those changes to the judge of causes were too generous. A first compile is now excused only if faults struck all the parameter machines that could have taken its variables, and a restarted read
only once it has had its 25 s.

### What further seeds showed

Of about 22,000 further seeds of `relapses`, about one in 1,000 failed a judge. Commonest first:

| Cause | Seeds | What was done |
|---|---|---|
| The judge of time took a shard for out of reach if any link of its machine was cut. But a save or a pin crosses no link between machines, and a step may have gone round it | 77001649, 880000430, 881000993, 881001410, 882000175, 882002249, 882003497, 882005688, 884001754 | A cut between machines no longer counts for a save or a pin, nor for a running step if no installed plan crosses it |
| Other sessions' failed or cancelled steps restarted a slow one | 880002975, 881001830, 882000134, 884001170 | [Open](bugs/cancels_restart_another_sessions_slow_step.md) |
| Faults kept restarting a slow step | 881000244 | [Open](bugs/step_that_faults_keep_restarting_fails_late.md) |
| The judge of causes missed a fault that had broken an idle session's link, so that its next call was sent twice | 882001152, 882001942, 882006778 | It looks back to the session's last answer, for a true refusal that is told as `Unconfirmed` |
| It missed that a failed step takes later ones along until its caller has looked | 882005151, 882005918 | It knows when that was |
| It missed that restarted masters wait for their witnesses, and that a recovered shard needs a parameter machine | `slow-steps` 885009123, 885015453 | It counts those machines as needed |
| The judge of time gave no credit for a step that was submitted later, but was ahead in the order | 882002993 | It does, for the one attempt that was ahead at the call's first launch |
| A commit cleared the stalls of a step that was stuck | `backups` 913026887, `uploads` 33002108 | [Fixed](bugs/commit_clears_the_stalls_of_a_step_that_is_stuck.md) |
| A machine heard the leader only now and then | 75003674 | [Fixed](bugs/machine_that_hears_late_passes_for_well.md) |

Some 10,000 seeds after those changes had nine failures. One was [a wait for a plan](bugs/step_waits_for_a_freezing_machine_to_take_up_its_plan.md), which is fixed, and 994002993 passes with that fix too. Seven came from the two open causes of
restarts, alone or together: 990001483, 993000801, 993001832, 993002037, 993002474, 993002714 and 993003493. So the family is not yet clean.

In 999001028 a read ran out after many fresh starts. The judge of causes looked back to the first attempt only if the pin ran out, and now does so for the read too.
`late-writes` 997001386 still fails the judge of order. Old disks forgot two readers that no client had seen commit, and the judge allows for one. Every history that a client saw is in order.

No judge's limit was raised. In 884010896 the judge of progress runs out while four clients, all still committing slow steps, share a queue of six. That seed still fails, though nothing is wrong with the cluster.

In `flaky-stores` 33009865 a step failed because an earlier one of its streak had, 23 s before. Its caller had been waiting for a save, and had yet to look at that error, so the refusal was right.
The judge of errors allowed 3 s from the first failure. It now allows them from the later step's submission, if that came before the caller had looked.

At `c0296ff9`, and with the narrower judge of causes for most of them, 13,600 more seeds of `relapses` from 310000000 had six failures. All came from the two open causes of restarts, whose entries list them. 55001149 passes there.
Someone else traced 884010896 and 997001386 again, and agreed that the judges are wrong in both.

27,500 seeds of the other families from 311000000 had one failure. In `slices` 311014125 a reshard was refused while the only parameter machine was down, which is right. The judge of causes misses that fault, since
after a rollback no shard had a holder. None of these three judges was loosened then. [The last sweep](last-sweep-of-seeds.md) says what became of the three seeds.

### A review of the changes to the judges

Someone who had written none of them ran the judges of before and after on the same seeds, with faults put into the product.

- With every stall counted at 70%, the judge of time used to fail 4 of 250 seeds of `relapses`, and now passed one of those (5000153). It had excused every attempt of a later step that had once been ahead,
  so under an election each second it let a step wait for 35.7 s. It now excuses only the attempt that was ahead. That seed fails again, and 882002993 still passes.
- With six more rules of the account weakened or removed as well, the old judge failed 51 of 1,200 seeds, and the present one fails all of those. None of them had a cut between two machines, so that change was checked by
  reading alone. It excuses only time in which a step ahead of the call is seen to compute or to commit, and in which the call needs no link that is cut.
- With a leader that gives calls up after 9 s, the old judges failed 7 of 320 seeds, and the new ones fail the same.

## One table

The account had four lists and six ways to add to them, and the leader and the client each had a verdict of their own. It is now one list of entries, each with a scope, a cause and a time (`protocol::deadline`).
With [the second fault's rule](bugs/step_that_faults_keep_restarting_fails_late.md), 2,400 fresh seeds of `relapses` from 661000000 had no violation. The rate before was about one in 2,000, so that alone shows little.
