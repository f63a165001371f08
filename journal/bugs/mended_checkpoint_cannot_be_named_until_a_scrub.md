# A mended checkpoint cannot be named until a scrub

**How it shows.** `./run simulate --family names --trace 1600145516`. The store gives damaged parts from 49.4 s to 53.1 s, and a check at 51.9 s meets one.
At 61.8 s, when the part is sound again, a request to name its checkpoint is refused because the checkpoint "is damaged". The refusal changes nothing.

**Cause.** The leader remembers the damage until the part is checked again, and it answers from that memory without reading the part.
The judge allows this for a restore (`may_remember_damage`), but not for a name. In a scratch copy whose judge allowed it for both, the seed passed every check.

**Still open.** Either a request for a name should read a damaged part again before it is refused, or the judge should treat it as it treats a restore. The second makes the judge more lenient, so it needs a second reader.

**Test.** `naming_a_checkpoint_whose_part_was_mended_fails_only_for_a_cause` in `tools/simulator/tests/seeds.rs`, which is expected to fail.
