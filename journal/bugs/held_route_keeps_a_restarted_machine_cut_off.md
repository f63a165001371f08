# A machine that restarted could be taken for cut off for 45 s

**How it showed.** In the simulator's `amnesia` 620154284 and `lanes` 620161120, a parameter machine crashed under a running step and was back at once. After the rollback, steps gave `Unavailable` for 45 s with no fault.

**Cause.** Since `c31c0058`, the account of a step that a silence had held up kept that step's route for 40 s, and a plan stays installed for as long as its route is held. So the machine's peer went on wanting their link.
The restarted machine had no such plan and did not dial, and the peer reported it unreachable. If the leader heard that before it had installed a new plan, it took the two for cut off, and made no plan that used both.

**Fix.** The account keeps a copy of the route, so the plan is uninstalled as soon as it was before.

**Test.** `a_plan_that_held_up_a_step_is_uninstalled_soon_after_its_machine_is_lost`, in the coordinator's `tests/health.rs`.

**Cost.** One copy of a route for each session that a silence holds up on it.
