# Rescuing shards

## The problem

SIGTERM lost steps in five ways at `dd8ab6c7`, each shown by a program on real processes. In four, a preference stood in the way: the throttle, a past stutter, a cut to a third machine,
or a neighbour's reservation. In the fifth, the stream went on to a machine that was leaving too. The leader had no notion that a drain can have a deadline.

## The rule

A shard whose every copy is on a machine with notice is *doomed*, the gravest `Danger`. Preferences choose among its destinations, and never delay it. It is placed among the preferred
tasks first, and then among all that have room and that its home reaches. Lesser dangers get that second choice too, but still respect reservations and fresh stutters, since they can wait.

## Holding steps back

Taking the throttle off is enough for sparse steps: a shard that needs 12 s then took 14.1 s. It is not for steps that change every row, because a stream then makes three whole passes.

| Option | Outcome |
|---|---|
| Hold steps from the signal | Not built. Every drain would pause the job for as long as it takes |
| Hold them after a fixed share of the notice | Not built. It pauses sparse jobs for nothing, and loses dense shards that need more than the rest |
| Hold them once the backlog needs 70% of the time left | Built. In the judge, a shard of 6.5 s took about 20 s of its 25, which leaves no slack for a late fault |
| Also hold them once they have undone 70% of what was sent | Kept. The pause would be as long in the end, so it may as well come first |

The tasks report, and the leader decides, because a machine's tasks share one link and only their sum tells. At first they reported as pieces arrived, which says nothing when none does.

A stream that will be late is sent elsewhere only once in a notice. The leader cannot tell a slow destination from a slow source, and starting again and again would lose the small shards too.

## What the judge found

The scenario `notices` lost nothing with one copy, under each of six second faults. With two copies it [lost steps twice](bugs/doomed_shard_goes_back_to_the_holder_that_failed_it.md), which was not expected.

## What is left as it is

- An agent that has no leader for 3 s stops without waiting out its notice, so that a whole cluster stops promptly.
- A machine with a shard's only sound copy is waited for without end. Any limit would lose a saved model.
- A minority in a remote zone counts as slow, and large clusters suspect later. Both are the stated policy in `docs/failures.md`, and cost only time.
- A link that timed out after its queue had emptied, and three unexplained epochs on real machines, were each seen once. Neither was looked into again.
