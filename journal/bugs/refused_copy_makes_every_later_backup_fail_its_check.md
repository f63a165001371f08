# A refused copy makes every later backup fail its check

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** After the refusal, `check` said that the copied folder "has no manifest", the name could not be opened, and `clean` deleted nothing.

**Cause.** `Backup::add_to` found the damage only as it copied, and `check` took the files that it had left for a workspace without a manifest. A copy that was killed did the same.

**Fix.** The command checks the source before it writes. To delete what it had written was not safe, since a late deletion could reach a second run's files.
`check` and `put-back` leave out a folder whose files are all older than a `.copying` mark that has no manifest, and say so.

**Test.** `test_a_refused_copy_leaves_nothing` and `test_a_copy_that_was_cut_short_spoils_no_backup`, in `tests/cluster/test_copies_and_namesakes.py`.

**Cost.** A copy reads its source twice.
