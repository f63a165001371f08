# A second copy: a hot standby, or only the changed rows

*Failover is now quicker, and keeps the copy that it leaves behind: see [suspecting early](suspecting-early.md). Its cost was [measured again](the-night-in-full.md#the-second-copy), with owners.*

**Problem.** With one copy, losing a parameter machine costs every step since the last checkpoint, after a 45 s
grace. A second copy has to have each step's writes before the step commits, and has to be affordable at 15 GB a shard.

**Options.** Both were built, and share everything but what the second task keeps.

1. *Hot standby.* A whole copy on another machine, with a `Write` of its own in the plan. Because it has the rows
   and the accumulators, it can repeat the optimizer's arithmetic, and is sent only the ids and the summed gradient.
2. *Thin standby.* It keeps the latest value of each row changed since the last checkpoint, and drops rows as
   checkpoints come. On failover its task loads the checkpoint and lays those rows over it. It has nothing to
   compute from, so it is sent the new values of the table and of the accumulators. It is commit `9d84269`
   (`--thin-standbys`), removed by the next. It was measured and tested (`tests/cluster/test_copies.py`) just before
   that commit was rebased over a change to tickets; in its final form it was only compiled.

**Figures**, from `scripts/measure_failover.py`: larkspur's model with five towers a shard, under TLS; a save, 15 s of
calm, and then a parameter machine is killed. The box's 32 cores were shared, with a load average of 50 to 290, so
**steps a minute say almost nothing**: one configuration gave 6,483 and then 1,699. Processor time and bytes do repeat.

24 shards of 50 MB (and as much again in accumulators), 144 tasks on 18 machines. Two runs of each, alternately:

| | One copy | Hot | Thin |
|---|---|---|---|
| Steps a minute | 4,657; 2,030 | 6,483; 1,699 | 3,785; 1,923 |
| Processor time a step, all processes (ms) | 89; 96 | 94; 105 | 121; 127 |
| Memory (GiB) | 2.6; 2.6 | 4.9; 4.9 | 4.0; 3.5 |
| Busiest machine's bytes a step, both ways (MB) | 3.4; 3.5 | 5.8; 5.7 | 8.0; 8.1 |
| All bytes a step (MB) | 15.5; 15.6 | 19.2; 18.8 | 22.1; 22.1 |
| Pause at the failover (s) | | 1.1; 1.1 | 1.8; 1.7 |
| Until there are two copies again (s) | | 3.4; 10.0 | 3.3; 3.1 |

One shard of 15 GB, really filled, with one accumulator a row; 7 machines. One run of each. There was no room on the
disk for a checkpoint, so the store was in memory (tmpfs), which flatters the thin standby's recovery:

| | One copy | Hot | Thin |
|---|---|---|---|
| Steps a minute | 10,878 | 18,320 | 8,971 |
| Processor time a step (ms) | 8.0 | 9.1 | 11.5 |
| Memory (GiB) | 14.5 | 29.0 | 15.1 |
| All bytes a step (MB) | 2.80 | 3.18 | 3.22 |
| Pause at the failover (s) | | 1.0 | 15.3 |
| Until there are two copies again (s) | | 57.2 | 17.2 |
| Steps committed meanwhile | | 6,089 | 216 |

**Choice: the hot standby.** The thin one halves the memory at 15 GB, but its pause is a whole restore: three times
the 5 s allowed even from memory, and it needs the store just when things are going wrong. At 50 MB it does not even
save much, since so many rows change: 15 s after a save it held 40 to 60% as much as the hot one. It also costs more on every calm step. What
the hot one pays is twice the memory, and a longer time with one copy while the next is streamed.

**At full size, on a box with nothing else on it,** `stepwise bench larkspur --seconds 15 --save-every 0` with one copy and
then two made 2,205 and 2,241 steps a minute (on a busy host), 3,825 and 3,113, and 3,544 and 3,337. So the hot standby cost
-2%, 19% and 6%, where 15% is allowed. It adds 16% to the bytes between machines, and a profile showed no one large cost.
On six cores of a busy box it cost 20%, 46% and 41% of runs of 25 s, which include loading twice as much, and 26%, 21% and 14%
of their last 5 s. **The target has no margin.**

**Keeping it off the chain.** The planner adds the standby's work after all other transfers (`partition/mirror.rs`),
so no read waits for it. A machine's standbys are all on the next machine, so its writes are one frame a step. A
parameter machine's bytes still rise by two thirds, which only idle time on its link can absorb. So its agent holds
that frame until the next step's rows have gone, or for 5 ms (`worker/src/agent/layby.rs`); the link is then idle while the
towers compute. **That is reasoning, not measured**: loopback has no link to contend for. The standby's own agent
then [holds it once more](pauses-and-lulls.md#lulls).

**Failover.** A log record names a shard's holders, and a copy is given up only when another has answered the
current epoch's roll call. The grace is 1 s after a broken connection, and none after the 3 s that it takes to notice
silence. The standby's
machine then does two machines' work, so a rebuilt copy that lands on an idle task becomes the home.

Pauses in four runs of `tests/chaos/lost_holder.py`, whose plan is tiny: killed, 1.0 to 1.1 s; frozen, 3.1 to 3.2 s; cut
off, 3.1 to 3.2 s; cut off from the other machines but not from the masters, 2.9 to 3.3 s. At full size, on the loaded
box, a killed parameter machine cost 2.3 s.

**A wrong guess.** Of two holders that could not reach each other, the first rule kept the one with fewer cuts, after
half a second for reports to come in. But the first report ends the plan, and with it the reports: each end had one
cut, the isolated home was kept, and steps failed until the cut healed. Now the leader asks which end has gone on
hearing echoes from other peers. If both have, both copies stay and the plan goes round the cut.

**A record that came 35 s late.** In the simulator's seed 1012006442, on `8e3a3b5`, a leader gave up a frozen copy just after it
had lost its quorum. The task woke, the other copy's machine was destroyed, and then the masters came back and the record committed.
The next leader told the task to drop the only copy left, and the workspace rolled back. Asking for a quorum before proposing
would only narrow that window, since any record can commit late (reasoning; not built). So the ledger remembers the copies that
were given up with no step committed since, and each new term makes them standbys again. The roll call then shows which are
whole. The price is that a new leader may wait out the grace once more, for a copy that is still away. Other changes have
since taken the late record out of that seed, so the coordinator's tests script it. On `8e3a3b5` with this change alone, the
record still commits late and nothing is lost.
