# What the fixes cost

Each bug's own entry has its cost, and [the changelog](../CHANGELOG.md) has the changes of format, protocol and behaviour.

## The main job

`stepwise bench larkspur --seconds 20 --save-every 10`, at full size on one box of 32 cores, with the two commits in turn:

| | First run | Second run | Third run |
|---|---|---|---|
| `6402de0`, steps a minute | 1,875 | 2,172 | 2,245 |
| `105dd48` | 2,428 | 2,267 | 2,305 |

The box's host was busy, and most of all in the first run, so both are well below their usual rate. These runs show no cost, and are too noisy to show a
gain. They were repeated on a quieter host, after most of the later fixes:

| | First run | Second run | Third run |
|---|---|---|---|
| `6402de0`, steps a minute | 2,719 | 2,665 | 3,071 |
| `afa4efa` | 3,089 | 2,994 | 3,096 |

Again no cost shows. The next timing has the manifests' marks and the changes to links:

| | First run | Second run | Third run |
|---|---|---|---|
| `6402de0`, steps a minute | 2,473 | 2,855 | 2,939 |
| `88b63b81` | 2,650 | 2,658 | 3,034 |

Its median is 7% lower and its mean 1% higher, and both lie within the range of `6402de0`'s own runs. So a cost of a few percent could hide there. The last timing has every fix:

| | First run | Second run | Third run |
|---|---|---|---|
| `6402de0`, steps a minute | 2,728 | 2,850 | 2,833 |
| `59d4c828` | 2,856 | 2,581 | 2,941 |

Its median is 1% higher and its mean the same. Large saves, recovery and real machines were not timed again.

## The programs that first showed the bugs

At `27d575aa`, on a heavily loaded machine, 126 of the 130 passed, though one of those missed its case. Adapted copies of that one and of the other four passed on the same commit.
[`slow_standby_holds_up_every_step`](bugs/slow_standby_holds_up_every_step.md), which still showed at `a79d5ef`, now passes.

| Program | Result | Why |
|---|---|---|
| [`hung_spill_disk_hangs_steps_for_ever`](bugs/hung_spill_disk_hangs_steps_for_ever.md) | Shows | It looks at the write after 6 s, and the error comes after 18.5. It passes if it waits for that |
| [`new_variable_lands_on_a_drained_machine`](bugs/new_variable_lands_on_a_drained_machine.md) | Misses its case | It drains the only parameter machine, so the compile now fails. It passes with two, whichever is drained |
| [`one_graph_freezes_the_masters`](bugs/one_graph_freezes_the_masters.md), [`user_forges_audit_lines`](bugs/user_forges_audit_lines.md) | Miss their cases | They write the old protocol by hand. Both pass with the new byte of `Open` added |
| [`workspace_without_its_manifest_opens_empty`](bugs/workspace_without_its_manifest_opens_empty.md) | Passes, but misses its case | It removes the last file by name, which is now the manifest's `.whole` mark. With the manifest removed instead, or both, the run gets `CheckpointError`, and so it passes |
