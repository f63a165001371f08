# A tied weight that is renamed leaves its old variable for servers to load

**Found by** the test pass on the last fixes of the clients.

**Cause.** [Our fix](tied_table_starts_afresh_when_it_gains_an_earlier_name.md). Its advice left the old variable in the workspace.

**Fix.** A step that trains a tied weight is refused while the workspace has a variable under another of its names. That also covers two weights that were apart before they were tied.

**Test.** `tests/torch_programs/test_namesakes.py`.
