# Keeping workspaces apart at a slow or silent store

## The problem

A task's workspaces shared one window of requests, and the memory for their parts. A request that never ends keeps both. So others had to be let past it, which takes more memory, or be failed with it, lest each wait 15 s in turn.
Three fixes had added tries of a part's first and last byte, three kinds of turn, a wary minute and four rules for who fails with whom. Three known issues were left, and each variant that was tried only moved the failures.

## Options

| Option | Verdict |
|---|---|
| Stream each part in ranges into its shard, through a small buffer for each workspace | Not built. The checksum comes last, a part's ids come before its values, layers must be laid in order, and five kinds of reader want a whole piece. It does nothing for writes |
| Take memory only once the store answers, and take it back from a read that stalls | Not built. A folder's thread cannot be made to let go, and on a store that is only slow no read might end |
| A window for each workspace, with no wait | Not built. Fifty workspaces on a sound store would all need the disk at once |
| A workspace that has waited goes on by itself, and what does not fit in memory is a spilled tensor | Chosen |

Spilled tensors were there already, for large writes and old rows. No reader knows the difference. With memory no longer a reason to wait, nothing needs to guess whether a request is slow or silent.

- **Reads and large writes** go outside the window after 2 s, one for each workspace. A write's piece is in memory already, so it waits only while abandoned writes take twice the allowance.
- **Saves** had the same flaw one level up, which no test had shown: a user's large saves go one at a time, and a failure was passed to all that had not begun. A workspace's first save now begins after 4 s, with spilled buffers.
- **A folder's stuck threads** failed every call once there were 128. Now they fail only those of the workspaces that left them.

## Figures

Eleven workspaces of 4 MiB shared a task of 256 MiB, behind a relay to S3 (`tests/cluster/test_silent_parts.py`). With 11 s over each part, all had recovered within 14 s. Beside ten whose writes were silent, the last one's save used to fail, and no longer does.
Our first two tests of reads passed on the old code too, if slowly, so one that counts the requests took their place.
`intake.rs` went from 262 lines to 158, without its tests.

## What it costs

- A task can have one request under way for each workspace, where it had five at most beyond its window. A store that is short of bandwidth then serves them all slowly, where it served a few first.
  The leader's turns still bound the tasks that each workspace has at the store.
- Spilled pages count in a process's resident size while the system has room for them. If `TMPDIR` is full, a read or a save [goes on waiting for memory](bugs/recovery_on_a_slow_store_fails_without_a_temporary_folder.md).
- Copies of first values [take turns by user](bugs/many_users_warm_starts_escape_task_memory.md), and [go ahead on disk](bugs/silent_first_values_fail_another_workspaces_warm_start.md) only while those ahead get no further.

## Why it was removed, and came back

**It was removed on a miscount.** The judge's `slow_saves` got `OutcomeUnknown` from a store that was only slow, and we took that to happen in two runs of four with this design, and in none without.
We had searched the records for one message, in any phase. By the judge's own rule, one run of four failed with it, and one of four without (`0c7d7a77`, seed 121), all on an overloaded machine.
So that failure had another cause, most likely that [a queued save was charged for those ahead of it](headway-at-the-store.md).

A reader found two flaws, and the design came back with both mended.

- With a full `TMPDIR`, a scrub called a sound part damaged. Want of room now says nothing of the part.
- Spilled reads counted against no user. Each read and each save's buffers now count against their user's share of the task's disk, like any other spill. A user beyond that share fails only their own reads.

`a_spilled_part_counts_against_its_reader_and_is_not_called_damaged_for_want_of_room`, in `crates/checkpoint/tests/store.rs`, shows both.
