# A compile that was sent again undid its session's later drop

**How it showed.** One thread of a scripted session compiled a step, and another dropped the variable that this had made. The leader changed before either answer arrived. The drop
was confirmed, and the variable existed.

**Cause.** Only a compile that has been answered [becomes a `Recompile`](dropped_variable_comes_back.md). This one ran again, and the drop was answered from the record of calls.

**Fix.** A compile that is older than its session's last drop or restore makes no variable. If one is missing, it raises `Unavailable`. Another session's drop is not ordered with a
compile that has yet to return, which may therefore make the variable again, as any later one would.

**Test.** `a_compile_that_is_sent_again_does_not_undo_its_sessions_later_drop`, in the coordinator's `tests/drops.rs`.
