# One comparison with the store

`durability` had its four folders, but saves, inspections, restores and sweeps each compared a listing with a workspace in a way of their own, and each had one path for small workspaces and another for large ones.
What might be deleted was spread over four fields of the publisher, a list in every manifest under way, and three fields of the inspector, which deleted too.

## What changed

| Before | Now |
|---|---|
| Two jobs, a `Listing`, and three tests of a workspace's size | `needs`: one pure comparison, always on the driver's threads. So every small test runs the code that 12 TB does |
| An inspection and its head start each gathered a set of calls | Each awaits one call |
| Garbage travelled with manifests, and was merged whenever one stood for another | A `Collector` settles one batch at a time. It goes when that manifest or a later one is proven |
| Sweeps of large workspaces also looked for missing parts | Gone. It dated from when their saves did not |
| Tombstones were deleted a thousand to a call | One call. The driver no longer limits a deletion's time |
| `delete` could be called from all of `durability` | It is private to `garbage` |
| The fence imported the audit, and the audit's folder imported recovery | The folders import one way |

The folder went from 4,618 lines to 4,507, with the search for [late parts](bugs/late_part_outlives_its_dropped_workspace.md) added. About 100 of those only moved, with the check before a restore, to `snapshots`. The estimate of 3,300 was far off.

## What did not

Three machines still decide when to compare: the audit lists the manifests every few seconds, an inspection follows each manifest, and `strays` looks up names and folders. One listing for all was weighed, and not built.
Each one's rule is an order between its listing and some other event. An inspection lists files after its manifest is written, and manifests after those files. A name is looked up after it was asked for.
A shared listing would need that order kept for each customer, and would make every save's inspection list every workspace's manifests.

## How it was checked

The fixes, the new comparison and its tuning each passed 10,000 fresh seeds of `backups`, `stores`, `flaky-stores` and `names`, from 1700000000, 1700010000 and 1700020000.
The moves in `durability` and the ledger left all 320 hashes of traces as they were.

Three scripted tests failed at first, in their harness. It counted a job and the job's calls against the calls that a store has left, and went below zero. It now counts, and can hold, the calls that a job makes.
