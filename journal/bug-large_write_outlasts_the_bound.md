# A large write can get its error after more than 30 seconds

**How it showed.** In the scenario `calls_under_repeated_faults`, a `session.write` of 24 MB raised `Unavailable` after 36 s, and once after 40 s, while its shard's machine
kept freezing. Nothing was lost, and the error was true.

**Cause.** A large write is an upload, a compile and a step, and each has a clock of its own. The upload waits 4 s for each connection to a frozen agent and 12 s for each piece that
it sent there. The step then begins a fresh 25 s.

**Still open.** It was found late, and no fix has been tried. The time for which the upload was stalled should be carried into the step's account, as it is for a read that starts again.

**Test.** `tests/cluster/test_bound_of_writes.py` freezes the shard's machine as the upload begins, and the masters as it ends. The error comes after about 37 s.
