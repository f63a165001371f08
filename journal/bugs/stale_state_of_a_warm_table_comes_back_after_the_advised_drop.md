# A warm table's stale state comes back after the advised drop

**Found by** the last test pass on the clients, at `4fbad071`.

**How it showed.** A step failed for stale optimizer state, and said what to drop. In a workspace that began warm, it failed again after those drops.

**Cause.** The advice was incomplete. Missing state is made from its table's checkpoint, and that copy is stale too.

**Fix.** The message also says to name the state in `new=`. A drop alone cannot mean a cold start: that is also how a program asks for a warm one again. The pass's program makes only the drops, so it still fails.

**Test.** `test_the_advice_on_stale_state_helps_after_a_warm_start`, in `tests/cluster/test_table_kinds.py`.
