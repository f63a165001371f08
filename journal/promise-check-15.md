# The promises, checked from outside: the fifteenth check

A model that wrote none of the product recorded what clients sent and got back at `4fbad071`. It used [the fourteenth check](promise-check-14.md)'s recorder and checker, and added a second workload,
rules for about 70 more promises, and new faults. It also read the code behind order, readers that go ahead and pinned versions, with `f79e1a62` and `0e44431b`, and found no bug there.
Every node and client of a record was a process of its own, under TLS. Two or three runs shared four cores of a very busy machine. "Held" speaks only for the cases that were recorded.

**No confirmed step or save was lost unannounced, and no answer was wrong,** in 34 records with 445,187 calls and 990 faults. Two new bugs were found, both from records. Neither showed without its trigger.

| Bug | Kind | Promises | Runs | In `dd8ab6c7` |
|---|---|---|---|---|
| [One change of leader fails a step that waits for its turn](bugs/one_change_of_leader_fails_a_step_that_waits_its_turn.md) | Other | 42, 43 | 3 of 3 | Yes |
| A lost store is refused by `put-back` if saves were waiting, since their parts have landed in the empty one. `--incomplete` works | Other | 141 | 4 of 4 | Not in 6 runs |

## The workloads

*Core* is that of the earlier checks, and is replayed in NumPy. *Features* is new:

| Client | What it does | Held to |
|---|---|---|
| Tables | Trains two tables by key, delayed gradients and a 16-bit table, among NaN batches, growths, reshards, moves and restores | A model of keys and delay in plain Python, written from the guides, and the bits of `sw.serial()` |
| Serving | Exports those checkpoints, makes deltas, kills `apply` midway, forks, warm-starts and evaluates | The same replay, full exports byte for byte, and an AUC in NumPy |
| Nights | Trains on each night's Parquet files with `only_new`, a callback and skipped batches. Every fourth night is undone and trained again | A count for each row, and `sw.serial()` |
| Access | Passes a quota, revokes users, and tries what a user may not | The error that is due |
| Neighbours | Reads and saves beside an endless writer, so that readers give way and go ahead | The steps' numbers, values and history |

## The records

Each ends by recovering from the store alone, which counts as a fault. S3 is a stand-in, which heeds `If-Match` and refuses a signature that is 15 minutes out.

| Core: faults | Seed | Calls | Struck | Result |
|---|--:|--:|--:|---|
| Nodes' wall clocks jump by 20 minutes to 11 years, both ways, on S3 | 1633 | 17,372 | 60 | Held. No call failed for it |
| Smaller jumps, among kills and freezes | 1601 | 15,026 | 47 | Held |
| Large packets are dropped, and ports shut, some for over 26 s | 1603 | 11,419 | 16 | Held |
| The store's disk or a master's hangs, crawls, fails or is full, among kills | 1604 | 16,271 | 43 | Held |
| The store's folder hangs, is unmounted or is another's, among kills | 1634 | 18,221 | 34 | Held |
| Bits of parts are flipped and put right, among kills | 1622 | 20,833 | 37 | Held |
| One zone at a time, with its master, on S3 | 1628 | 18,642 | 18 | Held |
| Single faults, among endless steps and many readers | 1608, 1629 | 31,975 | 50 | Held. Only 1608 had those |
| Such readers, and masters that restart together or on old disks | 1621 | 17,116 | 22 | Held |
| Such readers, with tables ten times as large and tasks of 64 and 36 MiB | 1611, 1630 | 27,977 | 34 | Held. Pinned versions went to disk at least 94 times |
| The authority is replaced, masters resume without one, and the quorum is lost | 1626 | 7,070 | 9 | Held |
| Older backups put back on S3, and leaders lost | 1602 | 22,375 | 11 | No step was lost. Erased checkpoints could not be loaded |
| The same while machines die | 1615 | 16,572 | 29 | Two forks lost first values, and loops raised for lost earlier batches, so their later values were not judged |
| The store is lost for good, or a backup is mounted in its place | 1627, 1632 | 44,856 | 17 | **141 broke three times.** In 1627 the store was not mended in time, so its end was not judged |
| Lost answers, reset connections and lost leaders, among long steps | 1605 | 6,283 | 45 | Steps failed 25 s after the last fault, which led to the first bug. See below |
| The same steps, with no fault | 1606 | 8,753 | 1 | See below |

| Features: faults | Seed | Calls | Struck | Result |
|---|--:|--:|--:|---|
| Single faults, on S3; and lost leaders | 1607, 1636 | 15,923 | 43 | Held |
| Overlapping kills, freezes and cuts of nodes, clients and the store | 1609, 1620, 1635 | 26,068 | 198 | Held |
| Those, with zones, clocks, large packets and put-backs onto itself, on S3 | 1617 | 10,422 | 51 | Held |
| All masters restart, on their own, old or empty disks, on S3 | 1612 | 8,220 | 16 | Held |
| One zone at a time; and SIGTERM and drains | 1613, 1618 | 28,662 | 40 | Held |
| Flipped bits in parts; and failing disks | 1610, 1619 | 19,046 | 76 | Held |
| Large packets are dropped, and nodes cut from S3 | 1623 | 8,294 | 20 | Held |
| The store put back onto itself on S3; and older backups put back while machines die | 1616, 1625 | 15,557 | 46 | Held, but for erased checkpoints |
| Masters and agents of `dd8ab6c7` beside new ones, which change release | 1624 | 12,234 | 27 | **26 and 92 broke twice,** both times under a leader of `dd8ab6c7`, whose known bug that is |

The program with rarely written tables ran twice, with 42 faults. One run had put-backs, and the other four readers for each workspace on tasks of 32 MiB. All 2,210 views of the tables added up, and no step or read missed an earlier write.

**The recorder's mistakes.** It first asked for the health checks over TLS with no certificate, and expected a master to exit with 0 after SIGTERM. The checker took a name that had moved to a repair for a lost one,
and takes a true lack of memory for a needless error. The features workload has no rule on which faults may lose steps.

## The answers after 35 to 38 s

They are work, and do not break the bound. The exact settings of seeds 1504 and 1505 were not kept, so these runs used steps of up to three million rounds, which take 15 s or more on such a machine.

| Run | Longest call |
|---|--:|
| With a fault every few seconds (1605) | 75 s |
| With no fault (1606) | 124 s. One burst was told `StepsLost` after 39 s, for another client's restore |
| 23 endless steps, whose shard is frozen after 3 or 40 s | The last failed 12 and 15 s after the freeze |
| The same after 8 or 35 s, and the leader is killed 9 s later | 18 and 20 s after the freeze |

No other record had a call of over 30 s.

## The promises

| Verdict | Promises | By what |
|---|---|---|
| Broken | 42, 43, 141 | The two bugs |
| Broken as the guides admit | 13, 14, 120, 130 | Put-backs of older backups. They held in all other records |
| Held | 1 to 11, 16 to 24, 27 to 37, 39, 40, 44, 47 to 49, 54, 57 to 60, 62, 63, 68, 76, 82, 84, 94 to 97, 103, 121, 122, 129, 131, 144, 148, 172, 199, 229 | Core's replay and rules |
| Held | 46, 50, 79, 80, 118, 125, 173, 176 | New rules on the records, the masters' logs and the store's files |
| Held | 67, 178 to 183, 185 to 190, 197 | The tables' two replays |
| Held | 132, 168, 191, 200 to 202, 204 to 208, 210, 213 | Serving |
| Held | 64, 150, 151, 153, 154, 157 | Nights |
| Held | 72 to 74, 77, 78, 133, 231 | Access |
| Held | 25, 26, 92 | Neighbours, under a leader of this release |
| Held in part | 51, 52, 55, 56, 69, 70, 93, 123, 124, 127, 128, 137, 139, 140, 145, 171, 193, 203, 211 | Some of each promise's cases. Row 70 was judged without PyTorch |
| Held in part | 81, 85, 86, 89, 98, 99, 104, 106, 241, 242, 244, 245, 247, 262, 266 | What an operator saw during faults. Times were judged with seconds of slack |
| Not judged | 12, 15, 38, 41, 45, 53, 61, 65, 66, 71, 75, 83, 87, 88, 90, 91, 100 to 102, 105, 107 to 117, 119, 126, 134 to 136, 138, 142, 143, 146, 147, 149, 152, 155, 156, 158 to 167, 169, 170, 174, 175, 177, 184, 192, 194 to 196, 198, 209, 212, 214 to 228, 230, 232 to 240, 243, 246, 248 to 261, 263 to 265, 267 | No rule. Most are of refusals, files, PyTorch, launchers or pace |

## Leads

| Seen | Lead |
|---|---|
| Once | After seed 1615's put-backs and full stops, the cluster did not show as whole within 60 s. Its status was not kept. A fork that had lost its first values may be why |
| Several times | A write that is under way at a put-back waits 12 s for the store's old life, and raises `Unavailable` after the store is back |
| Once | With no fault, a step whose twin got `GraphError` after a reshard got `OutcomeUnknown` |
| Several times | `checkpoints()` still lists a checkpoint before the store does |
