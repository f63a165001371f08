# A flapping machine restarts steps that do not use it

**How it showed.** In a scripted test, a machine that held only another session's variable lost its connection every 15 s. A step that needed a minute, and nothing
on that machine, was restarted each time, and then got `Unavailable`. Freezes of 3 s in place of the lost connections did it no harm.

**Cause.** The loss of a machine that holds any of a workspace's shards ends its epoch, and that restarts all its running steps. Each restart is charged to them in
[the account of stalls](one-account-of-stalls.md).

**Still open.** Nothing has been tried. Not charging those restarts would leave the step running for ever. The end of the epoch could wait for a protected step, as it does
after a drop, but the machine learns which of its writes stand only from a new epoch. It would have to be kept out until then, and the steps that need it would wait.

**Test.** `a_long_step_finishes_beside_a_flapping_machine_that_it_does_not_use`, in the coordinator's `tests/stalls.rs`, is expected to fail.
