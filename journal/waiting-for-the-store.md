# Waiting for the store

**Problem.** Eight of 511,200 simulator seeds [overran the 30 s bound](checking-the-round.md), by up to 9 s. A client gives a call 25 s,
and starts counting again whenever its leader says that the workspace has met no fault for 10 s. Followed to their ends, all eight traces
had a leader say so while the call waited for the store:

| Seed | What passed for honest work |
|---|---|
| 70003134, 70453294 | Loads from a hung store, for the 15 s before they failed |
| 70115438 | A first value that was being written to a hung store |
| 70136478 | A save, while requests to a store that had hung were still failing one by one |
| 70073566, 70590462, 70536293 | Saves that failed one after another, with a few requests succeeding in between |
| 70053260 | Another session's save, which had ended 2.5 s before |

The common cause is the burden of proof. A wait counted as work unless some rule called it trouble, and the store had four such
rules, for saves, scrubs, manifests and loads. That suits machines, which are pinged. Nothing pings the store.

**A harsher family.** `flaky-stores` keeps a slow store hanging or failing on and off for a minute or so. The old code overran in 30 of
its first 8,000 seeds, where `stores` had one in 5,000.

## Options

In each, a ping tells a client that waits for the store how long ago its work last got anywhere, and the client counts from then. They
differ in what counts as getting somewhere, besides moving rows in bulk. The judge was not changed.

| What else renews a call | Overruns in `flaky-stores` | Why they remained |
|---|---|---|
| Any save of the workspace that is confirmed | 9 of 8,000 | The judge excuses a wait only behind a call that was made earlier. A later one can get ahead in the queue |
| Only the session's own confirmed calls | 5 of 24,000 | Three were held behind a variable's drop, which waited for saves. In two, a save succeeded while a machine had frozen unnoticed |
| Nothing, but a wait of under 3 s is ordinary work (chosen) | 0 of 24,000, and no call took over 25.0 s | |

The last is also the least code. It replaces the rules for saves, scrubs and manifests, and lives in `workspace/store_waits.rs`.

- A workspace of under a mebibyte has no long work to do with the store, so nothing renews its waits. The price is that such a
  workspace's save fails as unconfirmed if the store needs 25 s for it, or for the saves ahead of it. Saves whose clients have hung
  up are now skipped, or those who ask again would make such a queue longer for ever. [A later entry](rare-failures.md) counts shards towards the mebibyte, and shortens long queues.
- In a larger workspace, each report of rows moved is progress. One large request reports nothing until it ends, but its driver fails it after
  15 s without a sign of life. So while nothing fails, the work counts as having moved 15 s ago, which leaves the client 10 s.
- The answer is now for one session. Before, a save that had outlived its caller made the whole workspace troubled for as long as the store was away,
  so no step of over 25 s could finish meanwhile.

The simulator's workspaces are all small, so the rules for large ones rest on scripted tests and on the tests with real stores.

## Writes

The simulator had no client that uploads. Its new `uploads` family has one that writes by upload, judged as the step that assigns the same values from
feeds, and one that starts variables from uploads and from another workspace's checkpoints, judged against the serial replay. Its first 6,000 seeds
found no wrong value, and two other things. A running step that reads its upload from a hung store passed for a step that computes, and took 31.7 s.
And an upload failed at once if no machine had yet joined, as just after an election, where every other call waits. Both are mended. So is what a later run found: a write
whose variable and upload had gone with the log was told that its graph was wrong, and is now told `Unavailable`.
Pieces go by way of the leader there, so only the tests on real processes cover the agents' upload port.

## Wrong guesses

- Counting bytes up to a threshold looked necessary. It would have needed a size for every report, and still a rule for one long request.
  The size of the workspace answers both.
- The first version took a background scrub's reads for progress, so a store that could be read but not written would have renewed a save for ever.
  A scripted test found that, because its clock was 0.7 s off.
