# A copy that is made while the log is in doubt has no witness

**How it showed.** In `zones` 521001478 a loss was reported that undid no step. A scripted case then lost three unsaved steps, and reported that, though `stepwise status` had shown no missing copy for 30 s and only
one machine and the leader went.

**Cause.** While a zone is away, both witnesses move to the other. Most masters then restarted, so the log was in doubt until the store answered. The zone came back and got its copies, but no witness could change in doubt.
When the leader was lost with the witnesses' zone, the next had every shard, and nobody to vouch for its log.

**Fix.** Witnesses are chosen in doubt too, once one that the log names has vouched for it, and if one of those chosen has spoken. That hides no step. None commits in doubt, and every later one is told to the new witness.
One that commits on another copy of the disks needs a manifest first, and doubt still never ends before the store has been read.

**Test.** In the coordinator's `tests/copies.rs`, `a_copy_that_is_made_while_the_log_is_in_doubt_has_a_witness_beside_it` fails without the fix. The three tests after it try to get a silent loss out of it.
The seed passes, and no judge has changed for it.

**Cost.** None is known.
