# A repeated `masters replace` blames another cluster

**Found by** the test pass on the operator's tools, once.

**How it showed.** `masters replace` was killed and run again, and said that the newcomer belonged to another cluster.

**Cause.** The command compared lists of members. A newcomer that is catching up goes through the lists of long ago, which may share no address with today's.

**Fix.** It compares the ids of the logs' histories.

**Test.** `tests/cluster/test_changes_of_masters.py` keeps a newcomer at the log's first state.

**Cost.** None.
