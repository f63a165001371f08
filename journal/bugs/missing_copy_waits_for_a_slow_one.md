# A missing copy waits for a slow one

**Found by** following a lead: a repair beside a link of 1 Mbit/s had left two shards on one copy for over 70 s.

**How it showed.** One of four parameter machines had such a link, and another was killed. Two shards of 10 MB were copied between fast machines, and still had one copy after 150 s.

**Cause.** Shards in the same danger finish their copies together, so that steps pause once. They waited for the shards whose homes were behind the thin link.

**Fix.** A missing copy that has been ready for 10 s is finished without the others. Those two shards then had their copies after 16 s.

**Test.** `a_missing_copy_does_not_wait_long_for_a_slow_one`, in the coordinator's `tests/notices.rs`.

**Cost.** A long repair may pause the steps every 10 s, where it paused them once.
