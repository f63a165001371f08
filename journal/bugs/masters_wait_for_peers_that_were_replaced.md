# Masters waited for peers that had been replaced

**How it showed.** After two of three masters had been replaced, a restart of those two left all three `waiting` for ever.

**Cause.** A bootstrap waits while most of its starter's `peers` are absent, so that a disk from a smaller cluster founds no
second one. The master that was never restarted had the best log, and still had the `peers` that it read at its start.

**Fix.** While a master votes, its peers are the members in its last committed membership. The configured ones serve only until
then.

**Test.** `members_that_have_seen_two_replacements_do_not_wait_for_those_who_were_replaced`, in `crates/consensus/tests/faults`.
