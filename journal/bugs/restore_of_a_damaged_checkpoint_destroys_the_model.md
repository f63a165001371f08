# A restore of a damaged checkpoint destroys the live model

**How it showed.** One bit of a part had flipped, and no scrub had come to it. `restore` succeeded and gave up the live shards, which were the only sound copy. Every later read and save raised `CheckpointError`.

**Cause.** The check before a restore listed the store, and read only the parts that were known to be damaged.

| Option | Why not |
|---|---|
| Load beside the live shards, as a reshard does | It needs room for both, which a restore must not |
| Save first | The save builds on the same parts, and a full one writes the whole model |
| Read only what the shards cannot undo in memory | The leader learns that only once they have tried |
| **Read every part back first** | Chosen |

**Fix.** Tasks verify each part that the checkpoint needs before anything changes. The scrub and this check share `snapshots/read_back.rs`. A reshard and a growth already kept the old shards until the new ones had loaded.

**Cost.** A restore reads the checkpoint twice, or once where it read nothing. A rollback after a fault is not affected. A part that is damaged between the two readings still costs the model.

**Test.** `test_a_restore_keeps_the_live_model_if_any_part_has_decayed_unnoticed`, and `a_restore_changes_nothing_until_every_part_has_been_read_back` in the coordinator's `tests/repairs/rewrites.rs`.
