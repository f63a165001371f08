# A restarted home reloads a damaged part beside its standby

**Found by** the test pass that checked every promise.

**How it showed.** A table had two copies, and no step had written it since a restore. Its part was damaged, and its home's task restarted. For a moment steps, reads and saves raised `CheckpointError`, though the standby was sound.

**Cause.** A shard that no step has written is loaded again. The failed load was taken as final before the next review had made the standby the home.

**Fix.** A home's failed load is no error while another copy is sound. Such a home is still loaded first, so that a restore keeps both copies. If the store is away, steps wait until that load has failed, which takes about 10 s.

**Test.** `a_home_that_cannot_be_loaded_again_fails_no_step_beside_a_sound_standby`, in the coordinator's `tests/reloads.rs`.

**Cost.** None.
