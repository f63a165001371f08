# A reshard that is sent again undoes a later one

**Found by** the thirteenth check of the promises, by reading.

**How it showed.** A reshard's answer was lost, and another session then divided the variable otherwise. Sent again, the first brought its own count back, so the other's graphs were refused.

**Cause.** A repeat was taken to change nothing, so the log did not remember it.

**Fix.** The log records a finished reshard as it does a drop, and a repeat gets the first answer.

**Test.** The coordinator's `a_reshard_that_is_sent_again_does_not_undo_a_later_one`.

**Cost.** None.
