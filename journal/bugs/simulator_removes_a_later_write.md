# The simulator removed a part that a later write had made

**How it showed.** Seed 102212662 of `stores` could not read a part of an acknowledged checkpoint.

**Cause.** The simulator acted out a write to a private copy of the store by removing the path from the shared one. A hung write landed after the same
part's next try, and removed that. No real store does so.

**Fix.** A write to a private copy leaves the shared store as it was.

**Test.** `a_late_write_to_a_private_copy_leaves_the_shared_part_alone`, in the simulator's `world/store.rs`. The seed itself no longer meets the
case, since timing has changed.
