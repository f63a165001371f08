# Steps that overtake each other

**Problem.** A step got its number at launch and committed only when first in line. So one long step, even one that
wrote nothing, stopped every commit in its workspace, and after 32 more launches stopped everything.

**Options** (weighed by reasoning; only the last was built).

- *Keep numbers at launch, and commit out of order.* A checkpoint "at step 6" could then lack step 5, and every user of
  the history would have to know about holes that later fill with writes.
- *Number every step at commit.* That is right for steps that share no written variable. It is wrong for a reader: an
  evaluation that read the weights as of step 100 cannot be step 400.
- *Number at commit, but seat an overtaken reader.* When a writer is ready and only readers of other sessions are in its
  way, they take their numbers at once. Holes then only ever hold reads, so every checkpoint is still a prefix of all writes.

**What it took.** Workers know steps by *tickets*, given at launch. I first meant to describe each pin as a set of
tickets, which would have changed the shards. Letting tickets ascend across epochs avoided that: a pin stays one number,
and a snapshot taken while a writer is overtaken just adds a pin below that writer. The watermark gained a list of open
tickets, so an overtaken write can still be undone while later ones are folded away. Without it a long step would make
shards keep every later write.

**The awkward corner.** A checkpoint may pass a seat that is filled later. If the log were then lost, recovery would
lack a step that a client had seen, below the restored one. Making saves wait for readers would be exact, but a
ten-minute export would stop checkpoints. Instead the set of empty seats is in the manifest, and such a reader is not
answered until a newer manifest is in the store. Nor are its run's later steps, which would seem to have overtaken it.

**What is left.** An epoch is still the whole workspace's, so another session's failed step restarts an evaluation, though
[not for ever](sheltering-long-steps.md). A reader in the trainer's own session holds it back, since a session's order is a promise.

**Evidence.** The simulator's existing seeds passed at the first try, which proved little: with the pins of seated
readers removed, 4,000 of them still passed. Their steps are too quick to read late. So there are now seeds with slow
readers and slow writers (`stepwise simulate --slow-steps`). Seeds that fail when one rule is removed:

| Rule removed | Of 4,000 older seeds | Of 500 with slow steps |
|---|---|---|
| A writer waits for an earlier writer that reads what it writes | 53 | 97 |
| An overtaken reader is seated | 51 | 226 |
| A seated reader's versions are pinned | 0 | 94 |
| An open ticket is not folded | 4 | 8 |
| A snapshot pins the version below an overtaken writer | 1 | 3 |

One of the first 10,000 of these seeds (4000002188) found an older fault. A lethal step's leftover work killed a slow task
while an innocent step was on trial alone, and that step was convicted. Now a death convicts only if the task has run
nothing else since it last restarted.
