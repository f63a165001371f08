# A newcomer with a slow link stops every step

**How it showed.** Found by the independent test pass on shards and commits. Levelling to a machine with 4 Mbit/s held all steps back for 50 s.

**Cause.** The last pass began once rounds stopped shrinking, however long they were, and had no limit.

**Fix.** A copy that nothing requires is given up if its last round took over 3 s, or its last pass has taken 5 s. Levelling then leaves the machine out for five minutes.

**Test.** `levelling_is_given_up_rather_than_hold_steps_back_for_a_slow_newcomer` in the coordinator's `tests/notices.rs`.

**Cost.** A shard whose changed rows always take over 3 s to send is not levelled while the job trains.
