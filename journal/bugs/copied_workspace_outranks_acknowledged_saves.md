# A copied workspace outranked acknowledged saves

**How it showed.** A workspace was copied into a running cluster's store. Opening its name gave a new and empty one, whose saves the next election
threw away, along with every other workspace's unsaved steps.

**Cause.** The store was compared with the log only once in a term, and any higher serial number there was taken to show that the log was old.

**Fix.** The store is asked about a name before a workspace is created (`durability/new_names.rs`). If it has a manifest, the leader starts its term
again, which takes the workspace in. A log that is known to be whole is no longer distrusted for a workspace that it never had. No save is
acknowledged under a manifest that outranks its own.

**Test.** In the coordinator's `tests/repairs/copied_in.rs`: `a_workspace_that_was_copied_into_the_store_is_taken_in_when_it_is_opened` and
`no_save_is_acknowledged_under_a_manifest_that_outranks_it`.

**Cost.** Creating a workspace takes up to two more listings. Taking a copy in costs every client a new connection, as an election does.
