# A slow machine kept its heavy towers

**How it showed.** In `dlrm` on 60 machines, one at a third of full speed was last in five steps of six, and nothing moved.

**Cause.** A forecast of one step cannot see that weights and gradients overlap, so it found every plan with other shares slower. [Three other things](../overlap.md#why-it-kept-its-share) would each have done the same.

**Fix.** Where weights fill the links, a recast is judged by its last machine.

**Test.** `a_slow_machine_hands_towers_to_the_quickest_which_then_sends_no_more_than_an_owner`, in `planner`.
