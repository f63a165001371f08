# What real machines wait for

**Problem.** [The last runs](the-new-path-on-real-machines.md) missed their targets on 60 and on 300 machines. Their traces say "transit", which is the link, a wait for a core at either end, or a stalled host.
No trace of `dlrm` on real links has been kept.

## Questions for 60 machines

One box cannot answer these, since its links cost nothing and its machines share their cores. Both jobs wait for the slowest of 50 machines, and for links that 50 share, so fewer would not do.

1. Does an agent wait for a core behind its own towers? Does the main job gain if tasks give way to it?
2. How many of the main job's packets are acknowledgements or needless repeats, and what do they cost?
3. Where does a step of `dlrm` go on links of 1 Gbit/s, and do 8 steps in flight beat 3 there?

## Questions for a second sitting

4. Stalled machines set the main job's pace. Do fewer owners, which give those machines fewer frames, shorten a step?
5. Why did `dlrm` end three epochs in 28 steps, with nothing in the log? What does it gain when long routes leave the shards' tasks?

## A question for a third

6. The slowest towers hid whatever the routes' move gains. With the dense layers taken out, so that compute machines need only one core, is the tables' chain shorter? Two parameter machines must still serve 50, or rows would cross in place of sums.

## The last question

7. On 60 machines with saves, where does the main job now stand against `1ba85748` and the hand-wired code, in turns, and what does `dlrm` make?

## The sittings

They took 145 core-hours in all. The hosts stole a median of 51%, 37%, 7% and 9% of the time that our machines wanted, and up to 77%, 79%, 44% and 39%. So only figures from one sitting can be compared.
The store's S3 gateways ran on its own machines, where they had run on every machine before.

## The main job

**The chain is two hops, and each waits for one or two machines.** In four traced steps of about 70 ms, the median machine had its gradient summed some 5 ms after the first had its weights, nine in ten had by 30 ms, and the last took 40 to 80.
Ids were eleven steps ahead, so the window is not the limit. A compute machine was busy for 0.59 of a core, of which its agent took 0.11 and its towers 0.02. The rest was outside our processes.

Each setting below was switched on all machines at once, by the clock, in seven or eight blocks of 1.5 s. Blocks of one setting differed by a quarter either way.

| Setting | Steps a minute | A compute agent's wait for a core, ms a second | Its machine's packets a second |
|---|---|---|---|
| As it is | 887 | 29 | 2,097 |
| Tasks at nice 10; under `SCHED_BATCH`; under `SCHED_IDLE` | 894; 918; 947 | 28; 27; 29 | |
| Agent and tasks on two of the four cores | 887 | 53 | |
| A least TCP timeout of 200 ms | 901 | 28 | 1,824 |

**None gains.** We had guessed that agents wait behind their towers, and they hardly do. A third of the packets are delayed acknowledgements. The longer timeout removes most of those, but then 150 frames a second are sent twice, as probes for a loss.

In the second sitting, designs took turns in five blocks of 42 steps each, with shards of 20 MB:

| Design | Frames | ms a step | Forecast |
|---|---|---|---|
| Flat, with 28 owners, as the planner has it | 6,812 | 50.6 ± 2.5 | 58 |
| With 16; with 8 | 4,965; 3,733 | 63.6 ± 7.1; 51.3 ± 2.4 | 59; 62 |
| With 28, and 24 steps in flight | | 61.3 ± 7.9 | 61 |
| Nested | 4,806 | 64.8 ± 3.8 | 57 |
| Striped | 885 | 73.8 ± 4.3 | 52 |
| **Flat, on the 24 machines that the planner chose** | 1,263 | **35.6 ± 2.2** | 37 |

**The wrong guess** was that a stalled machine would be quicker with fewer frames. Only leaving it out helps. The forecast is a third too kind to stripes, which are not offered on such links.

We did not build twins for the stalled machines' towers. [In the model](fewer-and-steadier-machines.md) they gain what leaving machines out does, and the planner does that already unless it is told to use every task.
[The last sitting's figures](../docs/real-machines.md) are of the engine of `d6e66596` and the routes below, with the client of `20dac9c3`. The sitting at `77ade63e` had given 1.03 to 1.30 times `1ba85748`, and this one gives 0.92 to 1.61.

## The ranker

In bfloat16, a traced step of about 3.2 s spent 1.7 s in the slowest machines' towers, where the quickest took 0.56. Gradients then took 0.25 s to return, the update and the sums 0.55, and the sums' way out 0.7.
Stolen time did not say which machines were slow: of the four slowest, one lost an eighth of its time and one two thirds. Two links of one parameter machine had sent a fifth of their bytes twice.

**Routes blocked the chain.** The busiest parts have 2.6 million ids a step. Their routes took 0.15 to 0.6 s, on the main thread of a task that also had a shard, because the executor took them for 12 ms.
On such tasks, and on no others, the trace has gaps of that length in the middle of an earlier step's ready work. We infer that later steps' routes filled them.

| Option | Verdict |
|---|---|
| Only a truer estimate, so that the route leaves the main thread | A user has one such thread in a task, and the sums of gradients need it |
| A second thread for an earlier step | Not built. It loosens a limit for every user |
| **The truer estimate, and the route on the machine's agent** | Kept. The ids come there anyway, and its thread for long work was idle |

In the third sitting, with only the tables' chain, a step took **0.94, 0.98 and 1.00 s against 1.09, 1.02 and 1.03,** in turns. That is 7%, and all six last losses were equal.
In the whole job it does not show: one pair of runs took 3.0 s a step either way, from the fifth step on.

**Eight steps in flight do not beat three** on real links: 3.0 s a step with both, in one run each. A trace that was asked for after step 4 began at step 8, so the leader seems to run only about four at once.

**The three epochs are not explained.** They came about 30 s apart, with `20dac9c3` on the busiest hosts, and not in five later runs. A refusal of memory was one cause that left no line in the log, and now leaves one.

The last sitting made 12.4 and 14.5 steps a minute, where [others](the-new-path-on-real-machines.md) had made 20.2 and 26.2. Some of its machines lacked AVX-512. The same two machines come first in all twenty of the slowest steps, and neither was marked as slow.
The old build did not run there, so these runs cannot rule out that the new one is slower.

## What is left

- **Towers by each machine's measured speed.** A machine that only computes slowly is found by two reviews, after windows of 16 steps, which is minutes for this job. Tasks already report their busy time in every heartbeat.
  When a machine was marked in the first sitting, the plan without it had the worse forecast. Its towers go singly to other machines, each of which then sends a second dense gradient. Giving all eight to one quick machine would not.
- **300 machines were not run again.** Nothing that we changed bears on that job. Its saves may have cost 13% because each parameter machine's two cores also ran a gateway, which is untested.
