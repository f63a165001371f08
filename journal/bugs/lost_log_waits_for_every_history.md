# Recovery from a lost log waits for every history

**How it showed.** With 45 and 90 million steps in one workspace, a leader that had lost its log served nobody for 32 s and 54 s. So from about 35
million steps on, every user's calls raise `Unavailable` before the recovery ends. It does end, and loses nothing more.

**Cause.** `durability/recovery` reads and packs each workspace's whole history, and puts it in the log, before any session may open.

**Fix.** The ledger counts as recovered once every manifest has been read, which is all that the fence's rules need. Histories are awaited for one more second,
and after that `durability/histories` takes each workspace in as soon as its own is whole, the shortest first. Until then the ledger lists it as recovering: its
sessions wait, its name is taken, a range tombstone spares it, and the status shows it. A new leader finds it in the store again, and starts it over. Files of history are
decoded and packed on other threads, 16 at once, and go to the log as they come. Each read waits for the log, so other workspaces' records are not held up for long.

These runs had 85,405 files, a hash of its own for every step, and real masters on empty folders. They shared 32 cores with a load of 150 to 220.

| Steps | Masters | Another workspace opens in | Its longest step | The long one opens in | Largest master |
|---|---|---|---|---|---|
| 45 million | 3 | 3.4 and 3.7 s | 1.9 s | 20 and 23 s | 4.6 GB |
| 180 million | 1 | 2.5 s | 2.2 s | 68 s | 16 GB |

There was no second election, and the first step then took 16 to 19 s to load the parts. So at that load, from about 50 million steps on, the long workspace's own
first `session` raises `Unavailable` after 25 s, which says that its history is being read, and a later one succeeds. No other workspace is held up at any size.
No thread took more than 0.11 s for a million steps, so idle machines should reach about 200 million, but that has not been measured.
[The other entry](long_history_leaves_no_leader.md) has later runs, through every kind of fault.

**Test.** The coordinator's `tests/histories.rs` holds one history back. `recovery_from_a_lost_log_serves_a_session_before_it_has_gone_through_the_history`, in
`tests/long_turns.rs`, counts the work of the coordinator's own thread. `tests/interleavings.rs` interrupts a recovery at each stage.

`other_workspaces_are_served_while_a_history_is_being_read` allows less than 2 s. That check was once deleted, and then put back at 3 s, because its reader also compiled a step. A compile waits until shards are placed,
which is once no machine has joined for 2 s, whether or not any history is being read. So the test was wrong. Its reader now only reads, within the first limit, and a second test requires that the
compile take no longer than it does when no history is held back, and 2 s at most.

In `flaky-stores` 31006579 and 33000021, the judge of causes found no fault for the loss that followed a wipe. Stragglers on a slow store had made the recovery take 20 s and 18 s, and the judge looked back
15 s from its end. On such a store it now dates that loss from when the log lost the workspace. The judge of time still bounds every call meanwhile.

**Cost.** The log's records and the report of vitals have another form. A warm start from a workspace that is still being read [waits for it](warm_start_does_not_wait_for_its_sources_history.md).
