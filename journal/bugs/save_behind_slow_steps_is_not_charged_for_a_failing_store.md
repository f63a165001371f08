# A save behind slow steps is not charged for a failing store

**Still open.** Seed 29 of the simulator's `pacing` found it, and pacing has no part in it.

A save waited 25.5 s behind its own session's steps, which kept committing on slowed machines. The store was away for the last 20 s of that, and for 2 s more. The save then succeeded, 30.5 s after it was asked for.
The promise lets a call wait behind steps only while all that it needs is within reach, so it should have ended by 30 s.

`workspace/store_waits` charges only the saves that have reached the queue of saves. One that is still behind steps in the order is charged nothing, though an earlier save of its session had already been told that the store was failing.
The likely fix is to charge it too while any save of its workspace has been waiting long. That must not fail the steps that are queued around it, which need no store.
