# `g.after` ran the work of a branch that was not taken

**How it showed.** A branch of `sw.cond` had replicas under `g.after(table[ids])`, or anything under `g.after` of replicas' results. In a step that took the other branch,
an id out of range failed the step. Random nests of branches, loops and replicas showed it, when they were compared with NumPy.

**Cause.** Crossings between replicas and `sw.replica_index()` stay outside a branch's body. Their operands were [guarded](replicas_run_in_the_branch_that_is_not_taken.md), but their
control edges still led to the nodes as they were traced.

**Fix.** What a crossing waits for in its branch is guarded like an operand. In a branch, `g.after` waits for a copy of each tensor, and the index is copied behind the wait, so both are part of the body.

**Test.** The towers named `after_...` and `index_after_a_lookup`, in `tests/client/test_untaken_branches.py`.

**Cost.** A step with `g.after` of a tensor in a branch is different work from release 0.2's, so a run of it that 0.2 began cannot be resumed under the same keys.
