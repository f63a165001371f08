# Refused marks brought endless manifests, and kept all garbage

**How it showed.** A scripted store refused both [marks](manifests_pile_up_when_marks_are_refused.md) and deletions, and after 300 s an idle workspace had 302 manifests there. One that refused only marks never lost a part that nothing needed.

**Cause.** Each mark that failed was followed by a manifest within a second. Its inspection missed the last one's mark, as it would in a backup, so it gave up its garbage and asked for yet another manifest.

**Fix.** The leader remembers that the mark has failed, and lists the whole folder from the start, as for its first manifest. Each time that it also fails to delete the unmarked manifests, the pause before the next doubles, up to ten minutes.
A change or a waiting save is not held up. A store that takes no deletions still keeps every manifest that is written.

**Test.** In the coordinator's `tests/repairs`: `manifests_come_ever_more_rarely_to_a_store_that_refuses_deletions_too` and the two after it.

**Cost.** Once such a store is mended, an idle workspace's leftovers can stay for ten minutes more.
