# The promises, checked from outside: the thirteenth check

A model that wrote none of the product recorded what clients sent and got back at `dd8ab6c7`, and read the code behind order, keys, losses and copies.
It began from an earlier pass's recorder and its checker, which replays every step in NumPy, and added zones, put-backs and rules for those. Every node and client was a process of its own,
under TLS. Two or three runs shared four cores of a busy machine. The numbers are those of the list of 267 promises. "Held" speaks only for the cases that were recorded.

**Six new bugs were found, one from a record and five by reading.** Each showed in 3 runs of 3, and not without its trigger.

| Bug | Kind | Promises |
|---|---|---|
| [An open session misses the loss when the disks and the store go back](bugs/open_session_misses_the_loss_when_disks_and_store_go_back.md) | Lost data | 6, 27, 28 |
| [A cancelled key commits when its twin reconnects](bugs/cancelled_key_commits_when_its_twin_reconnects.md) | Wrong answer | 18, 23, 94 |
| [A dataset has one copy beside weights with two](bugs/dataset_has_one_copy_beside_weights_with_two.md) | Other | 32, 99 |
| [A restored variable trains on one copy](bugs/restored_variable_trains_on_one_copy.md) | Other | 32 |
| [A saved variable that no step has changed rolls everything back](bugs/saved_variable_that_no_step_has_changed_rolls_everything_back.md) | Other | 90, though 98 describes it |
| [A step that is refused once at a new connection never runs again](bugs/step_refused_once_at_a_new_connection_never_runs_again.md) | Other | 11, 77 |

## The records

Each ends by recovering from the store alone, which counts as a fault.

| Faults | Seed | Calls | Struck | Result |
|---|--:|--:|--:|---|
| Overlapping kills, freezes and cuts of nodes and clients, on S3 | 1301 | 13,306 | 31 | Held |
| Those, with old and empty disks, and an eighth of the faults lasting over 26 s | 1310 | 12,487 | 39 | Held |
| One zone at a time, with its master: killed, wiped, frozen, cut off, given notice or replaced | 1302 | 12,607 | 13 | Held |
| The same, with a grace of 3 s | 1305 | 15,178 | 33 | One rollback with two copies, by the recorder's mistake below |
| The same, with shorter gaps | 1307 | 27,355 | 61 | Held |
| Overlapping faults of zones, tasks and clients, and drains, on S3 | 1308 | 18,975 | 46 | Held |
| The store put back onto itself and cleaned, while masters and tasks fail | 1303 | 6,457 | 31 | **24 and 122 broke once each,** as two known bugs do: a cancelled step got `Unavailable` while later ones committed, and a named save took in later steps |
| Older backups put back, and leaders lost, one at a time | 1304 | 14,062 | 17 | No step was lost. Named checkpoints made since a backup stayed listed and could not be loaded |
| Older backups put back while machines die | 1306 | 15,073 | 19 | The same for names. One first value was lost, and a loop raised for lost earlier batches. Its client did not repeat them, so that loop's later values were not judged |
| Older backups put back, and old disks | 1311 | 28,021 | 19 | **28 broke** once the two fell together, which led to the first bug. The checker needs unique numbers, so its many other complaints there were not traced |
| All ten nodes upgraded in turn to `03faf458`, between single faults of zones, links and leaders. The clients stayed old | 1312 | 24,439 | 27 | Held |

The guides admit that a put-back erases later checkpoints and first values, which breaks 13, 14 and 120 at their full strength.

**The recorder's mistake.** It waits for missing copies between faults by asking for the status as a user who cannot see the other users' workspaces. In seed 1305 it wiped a second zone 1.8 s after the first had rejoined, and the log shows no copy made between.
`Cluster.is_whole` misleads any test that gives its workspaces to other users.

A second program trained a table by key, delayed gradients and a 16-bit table with two copies, among failing steps, moves, saves, restores, freezes and kills.
In seven runs, with 158 faults, every fetch and every final value had the bits of `sw.serial()`, and no fault lost a step. With no faults, no shard was seen in one zone through moves, a reshard, a restore, a hot shard's cut, growth and drains.

## The promises

| Verdict | Promises |
|---|---|
| Broken in a record | 24, 28, 122; and 13, 14 and 120 by put-backs |
| Broken by a program of its own | 6, 11, 18, 23, 27, 32, 77, 90, 94, 99 |
| Held in every record but 1311, where judged | 1 to 5, 7 to 10, 16, 17, 19 to 22, 29 to 31, 33 to 37, 39, 40, 42, 44, 47 to 49, 54, 57 to 60, 62, 63, 68, 72, 76, 82, 84, 95 to 97, 103, 121, 129 to 131, 144, 148, 172, 199, 229. Saves that a put-back had erased were excused |
| Held in part | 51, 137, 138 and 140 in the put-backs; 178, 182, 185 and 193 against the serial run |
| Not judged | All others |

Connections were not reset and large packets not dropped in the records, since those faults need `nft`. Put-backs on S3 and jumps of the clock were not tried.

## Leads

| Seen | Lead |
|---|---|
| Once | A queued step committed after another session's `end_run()` had returned |
| Once | With no fault, cancelling a step gives `OutcomeUnknown` if other work waits under its key |
| Once | After two quick rollbacks, `sw.fit` blamed the first for undoing steps from before the loop. It had undone only the loop's own |
| Read | A twin's step can commit after the other was told `StepFailed`, though the two are said to be one step |
| Read | `share`, `reshard`, `allow` and `drain` are done again when they are sent again, and so may undo another client's later call |
| Read | A reshard may place new homes on a machine that is being drained |
| Read | A workspace that is recovered from the store alone trains on one copy at first |
| Read | Looking at a later step's own failure lets new steps overtake an earlier one that got `Unavailable` |
