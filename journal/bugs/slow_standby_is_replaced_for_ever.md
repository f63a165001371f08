# A slow standby's replacement is made and dropped for ever

**How it showed.** In [the third check](../promise-check-3.md), a workspace with two copies committed nothing for 31 s beside a machine that ran for 10 ms in every 0.4 s. It began 85 epochs in that time,
making new copies of two shards and changing their holders by turns. The links of another parameter machine had kept failing just before, so the leader was moving shards off that one.

**Cause.** [A very slow standby is replaced](slow_standby_holds_up_every_step.md), and the new copy went to the evacuated machine. In choosing which of the three copies to drop, the leader
ranked a very slow machine and an evacuated one alike, and so dropped the newer. Then it made that copy again. Each change began an epoch that waited for the slow machine's inventory, so no step ran.
Nor was the slow copy left behind, since it had just answered whenever the holders were reviewed, and no running step used it.

**Fix.** The copy on the very slow machine is dropped first. No copy is made on such a machine merely to replace another, so the choice stands.

**Test.** `a_very_slow_standby_is_not_copied_to_an_evacuated_machine_again_and_again`, in the coordinator's `tests/remedies.rs`. Without the fix its holders change at every freeze, as in the check's log, and a step
is held up. The check's own episode [has been run again](../promise-check-3.md), and passed. Of 500 fresh seeds each of `copies`, `links` and `relapses`, two of `relapses` fail, with the same traces as without the fix: in 7310090 a step
waits 75 s, and in 7310343 the judge finds no cause for an error. In the first, [other sessions' failing steps restart it](cancels_restart_another_sessions_slow_step.md). The second is [fixed](idle_task_restarts_its_neighbours_steps.md).

**Cost.** The standby stays on the machine whose links keep failing until there is a better place for it.
