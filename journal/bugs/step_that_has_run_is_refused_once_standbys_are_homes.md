# A step that has run is refused once standbys are homes

**Found by** seed 126 of the generated test on tight tasks.

**How it showed.** After a machine was killed, a step that had run raised `PlacementError`. It needed 0.6 MB on a task that had 0.5 MB free.

**Cause.** Copies leave a step the room of its present plan. A standby that becomes a home also answers reads, so the next plan needs a little more. The planner refused that, though a task lets steps pass its limit by a sixteenth.

**Fix.** Before a step that has run is refused, it is planned once more with that sixteenth. A new leader does not know that a step has run, and a step that grows by more is still refused.

**Test.** Seed 126 of `tests/cluster/test_generated_tight_tasks.py`, which failed 6 runs in 6.

**Cost.** One more search before such a step is refused.
