# A reshard that is sent again undoes a later one

**Found by** the thirteenth check of the promises, by reading.

**How it showed.** A reshard's answer was lost, and another session then divided the variable otherwise. Sent again, the first brought its own count back, so the other's graphs were refused.

**Cause.** A repeat was taken to change nothing, so the log did not remember it.

**Fix.** The log records a finished reshard among its session's last 64 saves, and a repeat gets the first answer.

It was first recorded as a drop is, of which the log keeps only a session's last. The test pass on fixes read that a later call could then pass it, and it did run again. After a rollback the repeat also raised, though it had taken effect.

**Test.** The coordinator's `a_reshard_that_is_sent_again_does_not_undo_a_later_one` and `a_reshard_that_is_sent_again_gets_its_first_answer_whatever_has_followed_it`.

**Cost.** It needs log version 12.
