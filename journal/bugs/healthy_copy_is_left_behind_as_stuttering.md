# A sound copy is left behind for a stutter that is over, shared, or only a full link

**How it showed.** In scripted tests of [the fix for very slow standbys](slow_standby_with_no_replacement_holds_up_steps.md), a shard with `copies=2` lost a copy for no gain in three
cases. One failure would then have cost its unsaved steps. The machine had recovered before the steps began; or the other copy's machine had begun to stutter a second later; or it answered late
only because the steps filled its link, as a failed trial of its hand-over had already shown. And for up to a minute after a machine had recovered, a `move` to it got `Unavailable`.

**Cause.** The verdict that keeps new copies off a machine, which is slow to come and lasts a minute, also decided which copies to give up. It took no notice of trials.

**Fix.** A copy is left behind only if its machine has shown a sign of stuttering in the last 2 s, and the other copy's has shown none. Late answers are no sign once a hand-over has been tried and undone.
A move goes where its caller says, as it did before.

**Test.** `a_home_that_is_late_only_because_the_steps_fill_its_link_keeps_its_copies` and the four tests after it, in the coordinator's `tests/remedies.rs`.
