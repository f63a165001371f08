# A save of a long history was not confirmed

**How it showed.** In `long_history`, with real processes and no fault, the first save after 2.7 million steps with keys of 1 kB raised `OutcomeUnknown` after 25 s, saying that the store had made no headway.
On a less busy machine the same save wrote 2.7 GB of history in 23 s, and succeeded.

**Cause.** The leader writes the history that a manifest needs one file after another, each of up to 65,536 steps, and took that time for a store that is silent. Only variables counted as work for the store,
a finished file was no progress, and the gate refused any reply that had waited 24 s for its manifest. A step that needed that manifest, as after a rollback, was given up too.

**Fix.** A file of history of a megabyte or more is work, as a large part is. Each reply that waits for the manifest keeps the time at which such a file last got anywhere, and both the gate's 24 s and the client's
patience run from then. A file that is on its way counts as having shown life 10 s ago, since its driver fails it after 15 s of silence, and that refuses all who wait. A step that needs the manifest is not stalled meanwhile.

Nothing else gets that time: not a save whose parts are still being written, nor one whose manifest has counted and whose mark hangs. Smaller files count for nothing. A session that has to open still has only its `timeout`.

**Test.** In the coordinator's `tests/long_turns.rs`: `a_save_goes_on_while_its_history_is_being_written` and `so_does_a_step_that_needs_the_manifest_after_it_unless_a_write_fails`. The four after them show that a step or a save still ends in time.
The test that was expected to fail passes unchanged too, and `long_history` passes. With real processes and a throttled S3 server, a save of 26 MB of history succeeded after 57 s, and failed 15 or 16 s after the server fell silent.

**Cost.** A call behind a long history waits for as long as the store keeps taking it.
