# Three workspaces' silent parts failed a fourth's recovery

**How it showed.** Five workspaces had shards on a task that was killed. The parts of four did not answer, while the rest of the store did. The fifth's reads ended with `Unavailable` after
17 to 23 s, each time, until those parts answered again. Nothing was lost.

**Cause.** [Only three workspaces](two_users_silent_files_hold_up_a_third.md) could have reads under way once those were overdue, since each takes a part's memory. The task then took
the whole store for silent, and failed those that had had no turn for 10 s.

**Fix.** A workspace that waits behind overdue reads *tries* its part: it asks for the first byte and the last, which takes no memory. All of them try at once. Only one that is answered may pass, so silent ones
take neither of the two places beyond the allowance. One that meets silence fails on that evidence, and not with another's read. In a folder, the threads that tries leave behind are counted apart from those of other calls.

Cancelling an overdue read was no option. A folder's thread keeps its buffer, and a store that is only slow would never finish one.

A part that answers at both ends and [is silent in between](parts_silent_in_their_middles_fail_another_workspace.md) still takes a place.

**Test.** `a_part_is_read_beside_those_of_four_workspaces_that_are_silent`, in `crates/node/src/store.rs`, with files that hang. `workspaces_whose_parts_are_silent_do_not_fail_another_and_are_told_in_time` and
`a_store_that_answers_only_tries_fails_every_workspace_in_time`, in `intake.rs`. With real processes and S3, a sixth workspace beside five silent ones was read after 3.2 s, where it had failed after 22.
The silent ones had their errors within 26.2 s, as all six did when the whole store was silent.

**Cost.** A read that passes overdue ones makes two more small requests first, and its workspace reads one part at a time meanwhile. A workspace that waits at a silent store may hear of that 4 s later.
On a store that takes many seconds over every request, such a part takes twice as long, and so [a call that waits for it can fail](tries_slow_a_recovery_on_a_slow_store.md). That entry has a later fix, which spares the first few reads their tries.

**Later.** [One rule](../workspaces-apart-at-the-store.md) has replaced these for parts, with tests of its own.
