# Patching and inheriting plans

*Since then, machines that hold shards and steps that name tasks are [patched too](patching-holders.md), and `report_growth` has replaced `report_repair_times`.*

**Problem.** After any fault a large plan was [repaired](repairing-plans.md): lowered, cut and installed again in full. At 4,800 tasks that is 268,000 operations and
26,000 frames. It took 0.7 s on a real leader that had planned before, and 1.3 s on a new one, before the programs were even sent. The time followed the
cluster and not the loss. A profile was flat: no pass had a fifth of the time.

## A lost compute machine

| Option | Why, or why not |
|---|---|
| Lower again, and send only the parts that differ | Lowering is most of the time. And six lost machines change the sends of all parameter machines and of most groups, so most parts would differ |
| Lower one replica, and copy it for its like tasks | Towers are about two thirds of the instructions, so at best this is three times quicker, and still grows. Not built |
| Let each agent lower its own part | Each would do the whole cluster's work, unless every pass were made local |
| Rename the lost machine to a spare | We had rejected this, because it needs a spare |
| **Append the lost machine's programs to a like machine's** | The same, but any like machine will do |

A program is a list of instructions over numbered slots, and a transfer is named by the position of its receive. So two programs become one by renumbering the second's slots, and
a peer only has to change the address and add an offset in its sends to the lost machine. Each machine can do that for itself. The *heir* is sent its new part whole, and every
other machine a list of takeovers, of a few bytes each. The leader runs the same function on its own copy, and a test requires that both come out equal. The heir must be a leaf of the
launch tree, and takes the lost machine's place in it, which also covers the loss of the root. Receives have to stay at the front of the joined program, or it would not be fused.

Without a spare, the heir has the work of two machines. Such a plan is *provisional*: a repair runs in the background, and takes over between two steps.

That repair used to deal replicas out singly, and each then sent a partial sum of its own. It now deals a machine's replicas to at most eight others, in aligned blocks. A search does
the same when only a few tasks are missing; it used to give all the extra replicas to the first machines. With six of 125 machines gone, the plan's estimate of its bytes is 503 MB a step
against 494 MB before the loss, once [another flaw](owners-at-scale.md#the-run) had been mended.

## A new leader

| Option | Why, or why not |
|---|---|
| Have followers plan ahead | The step's graph is not in the log, and every master would hold every plan |
| Have machines send their programs back | The new leader would decode the whole plan on its one thread |
| **Have machines keep their parts, and report only outlines** | The leader needs only tasks and peers to run steps |

A large plan is installed with a stamp, which hashes the step and where every shard and standby is. A new leader goes on with a kept plan if that hash is the present one and all of its
machines report it. It has no programs and no model for that plan, so it installs it only once, drops it at the first fault, and replaces it by a repair in the background. It does not wait for
the outlines before it starts that repair, so a machine that never reports costs nothing. With the shards' places left out of the hash (`kept-plans` in `scripts/remove-rules`), 19 of 600 seeds of
`zones` fail.

## Searches

A search drafts each form of the exchange, and had become three times as long. A large step's drafts now run on threads of their own. That gives back the wait on a leader with three cores or more,
and none of the processor time. We did not find a bound that is cheap and would rule a form out: the busiest link of the direct exchange (26 ms) is below the owners' whole forecast (28 ms).

## Figures

On 150 real machines with 4,800 tasks, one run:

| | |
|---|---|
| From suspecting six machines to the last takeover | 23 ms, of which the takeovers took about 0.5 ms each. The rest is two passes over the cluster's tasks |
| The pause for them, with 0.55 s to suspect | 0.91 s |
| The pause for the leader, with 0.36 s from its election to the inherited plan | 0.97 s |
| The repairs that followed in the background | 0.66 s and 1.27 s |
| The first search, on 4 cores | 1.69 s |

The planner alone, in three runs of `report_repair_times` on a busy box:

| Towers | A search on one core | On four | A repair | A patch |
|---|---|---|---|---|
| 400 | 313 to 321 ms | 160 to 221 ms | 22 to 37 ms | 0.3 to 0.6 ms |
| 4,000 | 1.6 to 2.1 s | 1.0 to 1.1 s | 0.34 to 0.58 s | 1.6 to 2.5 ms |

## What the tests found

Streams of random trainers on patched plans equalled the serial run at once. The simulator's families patched a plan in only 2% of their seeds, since their machines are unlike and most hold
shards. We noticed when a test that required one such seed stopped finding it. The family `takeovers` now does about 2.4 in each seed, and 3,000 seeds pass.

## Left undone

- A search and a repair still take time in proportion to the plan. They are only no longer in the pause for a compute machine or the leader. Planning by classes of like machines was not built.
- The loss of a machine that holds copies is still repaired. A patch would have to remove the writes to its standbys from other machines' programs.
- The leader still sends each machine one small message, as it does for the epoch, and each task takes its program again.
