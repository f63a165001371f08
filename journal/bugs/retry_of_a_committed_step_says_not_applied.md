# The retry of a committed step could be told "not applied"

**How it showed.** A step got `OutcomeUnknown` and had committed. Another step then failed, and nobody had looked at it yet. The retry
raised that step's `Unavailable`.

**Cause.** The client failed a new step of a broken streak by itself, so its key was never looked up.

**Fix.** Such a step goes to the leader marked as doomed, and the leader answers from the key first. If it has not committed, the caller
gets the error that broke the streak, as before.

**Test.** `a_retry_in_a_broken_streak_is_answered_from_its_key`, in `crates/client/tests/session/streaks.rs`.

**Cost.** A doomed step takes a round trip, and with no leader it waits like any other call.
