# A long step among failing ones

**Problem.** Every failed or cancelled step ended the epoch at once, which restarts all running steps. In a scripted run
with one failure a second, an evaluation that needed 100 s was still not done after 600.

**Options** (weighed by reasoning; only the last was built).

- *Run the restarted step alone,* as a suspect is. That stops training for the whole evaluation, even if nothing fails
  again and even if it is another session that fails.
- *Abort one step and its dependents, without an epoch.* It is the best outcome, but workers, shards and transfers all
  rely on "a new epoch drops everything".
- *Put off the end of the epoch.* The failed step is answered at once, and its slot stays as a wreck that never commits.
  The rules for overtaking already say who must wait for such a slot, so workers did not change at all.

**The step may never end,** so its shelter is finite: twice its longest attempt, from the second restart on. A wait is
followed by a rest of the same length, in which wrecks are cleared at once. Faults never wait, so the 30 s bound is
untouched.

**A wrong guess.** The shelter was first twice *all* the time lost. Rests count as lost time too, so it grew fivefold each
round, and beside an endless step a session that failed once a second got 475 answers in 2,000 s. Doubling gives it a
third of the time at worst.

**A wreck ahead of the step cannot wait for it,** as the step may need its writes. So for a second after a restart, other
sessions let a sheltered step be launched first. That was found by reasoning, and has no test of its own.

**Evidence.** `coordinator/tests/starvation.rs`, and `test_sharing.py` with real workers. In 3,000 simulated seeds a
wreck was kept waiting about 300 times. One of the next 8,000 seeds (8000002851) met an older fault: the leader panicked
when a machine was lost while it loaded a variable that had since been dropped.
