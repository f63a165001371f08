# An open session misses the loss when the disks and the store go back

**How it showed.** [The thirteenth check](../promise-check-13.md) saw step numbers used twice in a record with old disks and put-backs, at `dd8ab6c7`. In the reduced case a session had saved 15, another ran 20 steps after the restart, and the first then read 5 with no error, in 3 runs of 3. It was told if it came first, if the agents had stayed up, or if the disks were empty.

**Cause.** A resting workspace asks no witness, and the backup's manifest agrees with the old log. Only `roll_back_if_session_is_ahead` is left, which compares step numbers, and other sessions' steps soon pass those.

**Fix.** A log that resumes with no rollback records how far it went. A session that connects again is held to that, and is refused if it knows more. A blind rollback at every new life would also have reported a loss where a stopped store was only moved. A run with no open session is still told nothing, as after any put-back without the log.

**Test.** `tests/open_bugs/test_open_copies_and_resends.py`.

**Cost.** A record for each workspace when the masters resume, from log version 12.
