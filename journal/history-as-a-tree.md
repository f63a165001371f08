# History and keys are a tree that only grows

**Problem.** A night is 500,000 steps. Their keys must be replicated, saved with each checkpoint, rolled back with
it, and listed for good in each loss. Copying the table into each checkpoint would write all of it every 30 s.

**Choice** (by reasoning; no alternative was built). Step numbers are never reused, so a rollback need erase
nothing: the next step just names an earlier one as its predecessor. One step number then stands for a whole table
of keys. A checkpoint is one number, a loss is two, and each step's key is written to the store once. Restoring a
*later* checkpoint after an earlier one works with no further code, so a restore deletes nothing that was saved.
Only the leader keeps a hash index, rebuilt at the start of a term and after a rollback.

**What it costs.** Nothing is ever forgotten, even for a run that has ended, because `history()` lists keys. By
arithmetic, a step with a 40-byte key takes about 90 bytes on each master and 50 more on the leader: fine for a
night, but gigabytes an hour at 10,000 steps a second.

**Session order is in the log too.** Working through lost replies showed three ways for a step sent again to
commit behind later ones: its failure went unheard, its streak's did, or a connection that the client had given up
came alive at a later leader. So each session leaves a small trace: its newest connection, the last call that had
its turn, its last broken streak and its last few failures.
