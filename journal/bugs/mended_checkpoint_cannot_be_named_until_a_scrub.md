# A mended checkpoint cannot be named until a scrub

**How it shows.** `./run simulate --family names --trace 1600145516`. The store gives damaged parts from 49.4 s to 53.1 s, and a check at 51.9 s meets one.
At 61.8 s, when the part is sound again, a request to name its checkpoint is refused because the checkpoint "is damaged". The refusal changes nothing.

**Cause.** The leader remembers the damage until the part is checked again, and it answers from that memory without reading the part.
The judge allows this for a restore (`may_remember_damage`), but not for a name. In a scratch copy whose judge allowed it for both, the seed passed every check.

**Fix.** No request is refused from memory. A restore already waited for a listing. That check now goes on to read the checkpoint's damaged parts again, 16 at a time and until one is still damaged,
and a name waits for the same check if any damage is remembered (`snapshots/checkpoint_check`). A part that cannot be read within the leader's patience goes on counting as damaged. The judge's allowance for restores has gone, with its own test.

**Test.** The last two of the coordinator's `tests/names.rs`. They replace the pinned seed, which any change of timing would have turned into another case.
