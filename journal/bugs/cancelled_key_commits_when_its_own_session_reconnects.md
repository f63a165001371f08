# A cancelled key commits when its own session connects again

**Found by** the fourteenth check of the promises. `3f8adbf5` had caused it.

**How it showed.** A session had two calls under one key, cancelled one, and lost the answer. `cancel()` returned True, and the other call committed.

**Cause.** The log's record of a cancel named only the cancelled call. That one was answered from the record when it was sent again, and its twin was let in.

**Fix.** The record names the call that made the cancel, and holds for every earlier call of the session under that key.

**Test.** The coordinator's `a_cancel_holds_for_its_sessions_earlier_calls_that_are_sent_again_and_for_no_later_one`.

**Cost.** None.
