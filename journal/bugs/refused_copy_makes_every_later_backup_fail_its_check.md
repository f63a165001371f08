# A refused copy makes every later backup fail its check

**Still open.** (other) A `stepwise store copy` that finds a damaged part says that nothing has changed, but leaves files for which `check` and `put-back` refuse the target store and its backups. Run `stepwise store check` on the source first.

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** After the refusal, `check` said that the copied folder "has no manifest", the name could not be opened, and `clean` deleted nothing.

**Likely cause.** `Backup::add_to` undoes nothing when it fails, and `open_stems` does not excuse a folder that has a `.copying` mark. No fix has been tried.

**Test.** `test_a_refused_copy_leaves_the_store_whole` in `tests/open_bugs/test_operators_tools.py`.
