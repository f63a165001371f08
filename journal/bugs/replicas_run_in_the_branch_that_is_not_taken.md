# Replicas ran in the branch that was not taken

**How it showed.** A replicated loss inside `sw.cond` ran whatever the condition was. Padding failed the step, and an optimizer with momentum or decay
changed its rows. The sum of a sparse gradient in a branch ran in the same way.

**Cause.** A body cannot cross between replicas. So splits, joins and sums stayed outside the branch, with all that led to them.

**Fix.** `emit_cond` treats a crossing as it does a lookup. A branch of its own works out each operand, or gives a blank if it is not taken. The
crossing is made again on those, and the body uses that. Guarding inside `sw.replicate` itself would have been simpler, but an update in the branch
would then have met the blanks.

**Test.** `tests/client/test_untaken_branches.py` has seven replicated towers and a sparse gradient, serially and on a cluster. The random programs of
`tests/graph/test_against_numpy.py` meet it too.

**Cost.** A replicated function in a branch is now one operation in each replica, and what both it and the rest of the branch use is computed in each.
