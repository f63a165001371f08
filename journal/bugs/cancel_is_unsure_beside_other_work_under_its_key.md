# A cancel is unsure beside other work under its key

**Found by** the thirteenth check of the promises, as a lead.

**How it showed.** With no fault, a cancelled step got `OutcomeUnknown` because another call waited under its key with other feeds.

**Cause.** The answer went by the count of attempts at the key, though the cancel had taken back every attempt at its own work.

**Fix.** It gets `Cancelled`, unless the key has committed.

**Test.** The coordinator's `a_cancel_is_sure_of_its_own_work_whatever_else_waits_under_its_key`.

**Cost.** None.
