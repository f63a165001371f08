# A save that faults had worn out blamed the store

**How it showed.** In seed 75003674 of the simulator's `relapses`, a save waited behind its session's steps while a machine kept being cut off. It ran out 3 s after its turn had come, and was told
that the store had made no headway for 25 s. The store was well.

**Cause.** The client named whatever the call was waiting for when it gave up.

**Fix.** It names the store only if that has made no headway for at least 10 s, which is half of what a call may be stalled for.

**Test.** `a_save_that_faults_have_worn_out_does_not_blame_the_store`, in `crates/client/tests/session/leaders.rs`.
