# An export fails after a shard is reloaded

**Still open.** (other) If a variable is written and saved during a `session.export` or a long read, and then loses its only copy, the call raises `Unavailable` after about 12 s, though no step was lost. Call it again.

**Found by** the test pass on the fixes of memory and shards, at `8bc08f6a`. `dd8ab6c7` rolled back, and raised `StepsLost` at once.

**How it showed.** Another session wrote a variable during an export, saved, and trained a second variable. The first one's machine restarted. The export then raised "the shard is no longer held at that version", in 2 runs of 2. It ended well if the variable had not been written.

**Likely cause.** Since `661df7c2` such a shard is loaded at its present version with no rollback. Snapshots that name an older version stay, so the client does not start again. No fix has been tried.

**Test.** `test_a_read_starts_again_if_its_shard_has_been_reloaded_at_a_later_version` in `tests/open_bugs/test_open_reloads_and_traps.py`.
