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

## Tests that failed on an overloaded machine

Each failed once, with a load of 80 to 190 on 32 cores, and is unchanged.

- Two unnamed cases of `test_late_requests.py` with `STEPWISE_EVERY_REQUEST=1`, in a run that was stopped. The test has since been made to allow for an export's varying count of requests, which is only a guess at the cause.
