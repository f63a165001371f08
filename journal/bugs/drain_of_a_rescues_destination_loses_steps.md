# A drain of a rescue's destination loses steps

**Found by** the test pass on the operator's tools. An earlier fix caused it, and `dd8ab6c7` loses nothing.

**How it showed.** A shard needed 15 s of its machine's 25. After 12 s an operator drained the machine that it was going to. It set out again for a third, and the notice ran out.

**Cause.** A stream to any machine that was being drained was given up, however little time its sender had left.

**Fix.** A rescue leaves its destination only if that has been given notice too, and there is time to send everything again. Otherwise it arrives, and moves on from there. Of two copies on machines that are leaving, the one without a deadline is kept. If both have one, both are kept until there is a third.

**Test.** `a_shard_arrives_and_then_moves_on_if_its_destination_is_drained_or_has_a_late_notice`, in the coordinator's `tests/notices.rs`.

**Cost.** Such a shard is copied twice, and the drain waits for that.
