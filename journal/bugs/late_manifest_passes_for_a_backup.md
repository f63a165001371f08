# A manifest that landed late passed for a backup's

**How it showed.** In a scripted case, an older manifest was written again after a save had deleted it and been acknowledged. S3 can do that with a write that was
[sent twice](one_reset_connection_fails_a_save.md), and any store with that of a leader which was frozen. The workspace stayed idle, and later one file of the checkpoint was away during a restart. If that was a part,
the workspace went back to the checkpoint before, and the later one had to be restored by hand. If it was a file of history and the log was lost too, the acknowledged checkpoint was deleted.

**Cause.** [A whole older manifest beside one that lacks files](missing_part_passes_for_a_backup.md) is how a store that has gone back is recognized. Only the next manifest removed the latecomer, and an idle workspace writes none.

**Fix.** Every manifest is [marked](undeleted_manifest_passes_for_a_backup.md) once it has been shown to be whole, and a save waits until that mark counts. The older manifests and their
marks are deleted only after it has been written, so wherever the masters stop, the store has a mark at or after the last acknowledged save. Nothing from before the newest mark is gone back to.
A workspace that lacks a file is then refused, and nothing is deleted, until the file is back.

A backup is still gone back to. A manifest that is written into one lacks files, and so gets no mark, and a mark that lands there without its manifest is ignored. That is why marks stay
beside the manifests: one listing shows both, and they do not go missing with the workspace's own folder. 0.2 wrote no marks, but [its newest manifest stands for one](leftover_manifest_of_an_earlier_release_passes_for_a_backup.md).

Marking a manifest only once a listing had shown an older one was tried first. It missed one that landed just as the masters stopped.

**Test.** In the coordinator's `tests/repairs/late_requests.rs`: `nor_does_one_that_lands_as_the_masters_stop` and the four after it, and `marks_do_not_put_off_the_look_for_a_backup`.

The tests that the fix changed were reviewed by someone who did not write it, and are as strict. The counts of rounds (6 to 7) and of straggling reads (4 to 5) each rose by one, and are still exact.
The counts of files now name both files. Tests that damage a manifest skip its mark so as to hit the manifest, and the two that were reordered hold the same calls in their new order.
Four were tightened: the sweep over a save's calls covers the new ones, `writes_manifest` no longer takes a mark for one, a reordered test shows that it met its case, and a manifest
also goes missing without its mark. The review found [one new bug](backup_loses_its_manifest_while_a_mark_is_written.md), whose fix costs a further request.

**Cost.** One more write, read and deletion for each manifest, and twice the names in a listing of them. A save waits for seven rounds of requests, where [it waited for six](small_saves_crawl_on_a_slow_store.md).
In 9,500 seeds of `flaky-stores`, a save ended unconfirmed with no fault in 9, where about 6 of 10,000 did before. In one more, 77303840, a step [gave up](step_gives_up_on_a_store_that_answers.md) on a manifest whose own write took 12.7 s.
A mark that lands after its workspace has been dropped stays, as an empty file that nothing reads.
