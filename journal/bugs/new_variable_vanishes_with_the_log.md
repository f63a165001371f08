# A new variable vanished with the log

**How it showed.** The check of the promises warm-started a variable, deleted its source, and emptied the masters' disks within a second. The variable
was gone, and so was its only other copy.

**Cause.** A compile was answered at once unless it named an upload. The manifest that lists a new variable followed up to a second later.

**Fix.** The ledger lists the variables that no manifest has yet, and a compile that names one is answered when a manifest does. That replaces the
rule for uploads.

**Test.** `a_confirmed_variable_and_its_confirmed_drop_outlast_the_log_however_soon_that_is_lost`, in the coordinator's `tests/drops.rs`.

This change of timing took the simulator's test of hot shards from over 150 cuts in its 250 seeds to 141, with no violation. That count only shows that the
test met its case, and it was within its own noise: six runs of 250 seeds gave 139 to 198 at `6402de0`, and 123 to 189 here. The test now runs those
seeds and 250 more, and requires 250 cuts.

**Cost.** Making a variable takes one manifest's write longer, and needs the store. Steps on existing variables compile without it.
