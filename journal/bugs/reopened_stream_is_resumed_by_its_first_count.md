# A reopened stream is resumed by its first count

**Found by** following a failure of the property test of [resumed copies](../resuming-a-copy.md), whose fix caused it. No release has it, and it was not shown on real processes.

**How it showed.** A stream was refused between two passes, as when a side link fails. The leader changed before the next pass had brought a piece. The finished copy then had old values in rows that steps had changed.

**Cause.** Such a stream is opened again under its id, and the sender counts its pieces afresh. The receiver still gave the count from before, so pieces that never arrived passed for sent.

**Fix.** The receiver keeps only the last count for each id.

**Test.** `a_stream_that_was_opened_again_is_not_resumed_by_its_first_count`, in the worker's `task/resume_tests.rs`. The property test there now has such refusals, and closes a stream whose pass has failed, as the leader does. It passed a million cases, and has a fixed seed.

**Cost.** None.
