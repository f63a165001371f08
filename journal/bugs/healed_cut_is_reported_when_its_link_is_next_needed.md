# A healed cut is reported when its link is next needed

**Found by** trying [the fix for interrupted rescues](change_of_leader_starts_a_rescue_again.md) under other faults.

**How it showed.** A machine with notice was cut off for 4 s, late in its rescue. It came back and the rescue went on. A moment later the leader heard that its destination could not be reached, and sent one shard elsewhere from the start. The notice ran out, and 35 steps were lost.

**Cause.** An agent goes on counting the silence of a peer that no plan needs. When a plan needed it again, the agent reported that old silence before its new dial had been answered.

**Fix.** It dials afresh, and gives that half a second. The same cut then lost nothing in 6 runs of 6.

**Test.** `an_old_silence_counts_only_once_a_fresh_dial_has_had_a_moment`, in the fabric's `tests/mesh.rs`.

**Cost.** A plan that tries a link which is still cut learns so half a second later.
