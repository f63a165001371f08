# Untried leads

The test passes on the clients, the operator's tools and the fixes since `dd8ab6c7` saw each of these once, or only read it in the code. None has a test. [The thirteenth check](promise-check-13.md) has its own.

| Area | Seen | Only read |
|---|---|---|
| Files | Two empty partitions that are linked to one file are refused. | |
| Tables | | A client that is killed just after a restore leaves an empty index |
| Loops | | A finished loop that is run again returns its earlier final save with no check of its parts. Slices of one large PyTorch tensor may fill an evaluation's replay buffer at once |
| Stores | On a wholly full store a drop frees nothing. A tombstone that is cut short keeps `store check` failing. | A mirrored `.copying` mark may undo a drop. The `apply` of two releases take different locks. |
| Masters | A leader whose standard error blocks is replaced after 12 s. | Vacant slots from `masters add` may keep the log's version from rising. To reserve a name that another user has does nothing |
| Drains | In the judge's `notices` scenario, copies were once still missing after 100 s. [Steps that write every row make that slow](bugs/notices_scenario_waits_for_a_layout_that_never_comes.md) | A fork forgets a raise of copies if its source has since dropped the variable |

## From the passes on the fixes of memory, stores and calls

| Area | Seen | Only read |
|---|---|---|
| Values | `squared_error` broadcasts a varying length of 1. A finite change takes a weight of 3e38 to infinity under `check_finite`. With fewer rows than replicas a tower's mean is NaN | |
| Tables | The record of hashes does not see `sw.hash(x) & mask`, a changed offset or `one_hot(ids) @ t`. `1 + sw.hash(x) % n` cannot grow | |
| Files | A partition is not found through a link to it, so an optional column takes its default | `sw.evaluate(checkpoint=)` compares columns with the live workspace's records |
| Loops | A resumed `fit(steps=8)` reports later batches that had committed. A rerun that calls `grow` before `fit` gets `StepsLost` from it | |
| Stores | One of two `store clean`s at once can fail with a bare 412. After `put-back --incomplete` in place, `store check` fails, and a later session got `StepsLost` in one run of six. A repair reports `bytes=0`. `checkpoints()` lists one before the store does | `store copy` does not heed `store_bytes`. Two exports at once to a folder with no locks |
| Memory | A standby stayed on a compute task for 25 s after a restart. Forks at once took a task to 1.4 times its limit | A save after an eviction may write a whole shard. One user's steps evict into another's share of the disk. A recovery is placed by the pending gradients at the crash |
| Masters | A repeated `masters replace` said that the newcomer was another cluster's. Making a workspace is five times slower beside 3,000 than beside 500 | `masters add` and `remove` have no guard against a late copy |
| Launchers | After Ctrl-C a background job keeps the cluster up until a second signal. `train \| tee log` loses its output after SIGTERM. `up` just after a SIGKILL of another finds its address in use | |
