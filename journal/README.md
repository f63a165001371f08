# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, what failed,
and the wrong guesses. Designs that lost are in the history; each entry names their commits.

## Meaning

- [Building graphs](graph-building.md), and what a control edge means
- [The same bits from every kernel](deterministic-kernels.md), and [matrix products](matrix-products.md)
- [Every kernel against NumPy](kernels-against-numpy.md)
- [Packed products and fused layers](packed-products-and-fused-layers.md), and [kernels with AVX2 on shared cores](kernels-on-shared-cores.md)
- [Sums that do not depend on the sharding](whole-sharded-variables.md)
- [Packed products and fused layers](packed-products-and-fused-layers.md)
- [Sums that do not depend on the sharding](whole-sharded-variables.md), and [whole tables in slices](whole-tables-in-slices.md)
- [Control flow and cancelling](control-flow.md)
- [A batch as a function of its position](data-order.md), and [windows from a bucket](windows-from-a-bucket.md)
- [Users' own code in a step](stages.md)
- [Evaluating on fixed weights](evaluating.md)
- [Importing ONNX](onnx-import.md)
- [A warm start is exact unless it is told otherwise](warm-starts-by-default.md)
- [A declared delay, and where its gradients wait](declared-delay.md)
- [Tables by key, out of ordinary variables](tables-by-key.md)
- [Importing ONNX](onnx-import.md), and [the gradients that a file cannot vouch for](onnx-gradients.md)

## Order and commit

- [Versions of a shard: undo, not redo](shard-versions.md)
- [Row kernels: stores stall, and a fused update lost](row-kernels.md)
- [A sparse step on only its own shards](sparse-steps.md)
- [The coordinator runs ahead of its log](coordinator-ahead-of-the-log.md)
- [Checkpoints that stay, and forks](names-and-forks.md), and [deltas for serving](deltas-for-serving.md)
- [History and keys](history-as-a-tree.md), and [the outline that a loop starts from](an-outline-of-the-history.md)
- [Stopping a loop and publishing its saves](stopping-and-publishing.md), [following files as they land](following-files.md), and [writing predictions](predictions.md)
- [Steps that overtake each other](overtaking.md), [reads and scores beside training](reads-beside-training.md), and [priorities](priorities.md)
- [A long step among failing ones](sheltering-long-steps.md)
- [Aborting one attempt](aborting-one-attempt.md)
- [A loop replays only its own batches](fit-owns-its-session.md), and [what a rerun must not pass over](what-a-rerun-must-not-pass-over.md)
- [The stated limits, judged again](limits-judged-again.md)
- [The client's retries](client-retries.md), and [one account of stalls](one-account-of-stalls.md)

## Failures

- [A master never trusts its own disk](masters-rejoin.md), and [a restart while another is down](a-restart-while-a-master-is-down.md)
- [Upgrades without a stop](upgrades-without-a-stop.md), and [what rolling restarts and levelling cost](rolling-restarts.md)
- [A whole night of churn](a-whole-night-of-churn.md)
- [When the masters' log is gone, or old](when-the-log-is-gone-or-old.md)
- [What else old disks could hide](what-old-disks-could-hide.md)
- [One fence in the store](one-fence.md), and [the stored format](stored-format.md)
- [A hot standby, or only the changed rows](second-copies.md)
- [One reconciler for shards](one-reconciler-for-shards.md)
- [A shard's grace outlasts the leader](a-grace-across-leaders.md)
- [Bulk data around the leader](parcels.md)
- [Making a new copy of a shard that is being trained](streaming-a-shard.md)
- [Writing checkpoints past the page cache](checkpoint-writes.md)
- [Saving 8 GB every 30 s without anyone noticing](saving-under-training.md)
- [Restoring from a small store](restoring-from-a-small-store.md), and [keeping workspaces apart at a slow one](workspaces-apart-at-the-store.md)
- [Checkpoints as layers, and a store that has to prove itself](checkpoints-as-layers.md)
- [Saves that follow the changes, and not the model](saves-that-follow-the-changes.md)
- [Warm starts, and arrays that are too large for the leader](warm-starts.md)
- [Saving at the true size: giving way, recovery, and writes with no room](the-true-size.md)
- [Resharding, and export](resharding-and-export.md)
- [Signing S3 requests by the server's time](signing-by-the-servers-time.md)

## Speed

- [The baseline](baseline.md), and [the benchmark's data](benchmark-data.md)
- [Tracing a step](tracing.md)
- [Owners: taking the parameter machines off the chain](owners.md)
- [Fewer frames, and which exchange to take](fewer-frames.md)
- [Late and dead are alike](late-and-dead.md): the leader's side of backups, and [one account of lost time](one-account.md)
- [One exchange: a tree of parts](one-exchange.md), [twins](twins.md), [choosing backups](choosing-backups.md), and [hundreds of machines](hundreds-of-machines.md)
- [Taking far rows, launches and sums off the chain](off-the-chain.md), [pairs, backups and laggards](laggards.md), and [posts and spare owners](posts.md)
- [One frame each way](one-frame-each-way.md)
- [Where the main job's time goes on one box](main-job-on-one-box.md), and [a second look at it and at `solo`](one-box-again.md)
- [What a process pays for waking cold](waking-cold.md)
- [Waking a machine's tasks together](waking-tasks-together.md)
- [What a process pays for waking cold](waking-cold.md), and [flat programs, a dense heap and pages that stay](flat-programs.md)
- [Where it goes between real machines](main-job-on-real-links.md)
- [Where the time goes on 60 machines](where-the-time-goes.md), [our own gap](own-gap.md), and [overlap in a step of `dlrm`](overlap.md)
- [Saying afterwards why a step was slow](slow-steps.md), and [the gap between the engine and its own frames](gap-to-the-frames.md)
- [A hot shard](a-hot-shard.md)
- [Giving old rows' pages back](giving-old-rows-back.md)
- [Small gains together](small-gains-together.md): one core for a machine, prefetches, and restore points that cannot last
- [The idle cores between two steps](between-two-steps.md)
- [Waiting beside idle cores](waiting-beside-idle-cores.md)
- [A pause at step 46, and work that can wait for a lull](pauses-and-lulls.md)
- [Sealing TLS records ourselves](own-tls-records.md), and [removing that and other optimizations](pruning.md)
- [Sixteen bits as a way to store](half-precision.md)
- [The main job on two processors](main-job-on-two-processors.md), and [the agents on a Zen 3](agents-on-a-zen-3.md), and [on real machines](the-new-path-on-real-machines.md)
- [TLS records in one buffer, with a wider cipher](tls-in-one-buffer.md)
- [Agents run programs too](agents-run-programs.md)
- [Lending tensors inside a machine](shared-memory.md)
- [Bundling transfers](bundling-transfers.md)
- [Placing single operations](placing-single-operations.md), and [whether `irregular` has become slower](irregular-again.md)
- [Rehearsing the chain](rehearsing-the-chain.md)
- [Placing a step beside others, and one model that lost](placing-beside-others.md)
- [Three jobs, written from the documents alone](three-jobs-from-the-documents.md)
- [One search, once the costs were right](one-search.md)
- [Why one search lost to the hand, and what mended most of it](linear-clustering.md)
- [Routing on tasks, for the user with one box](routing-on-tasks.md)
- [Bags and many tables](bags-and-many-tables.md), [a production-size ranker on slow links](a-ranker-on-slow-links.md), [sums in waves](sums-in-waves.md), [what real machines wait for](what-real-machines-wait-for.md), and [a fair PyTorch to compare with](a-fair-pytorch.md)
- [The cores that wait for the slowest replica](idle-cores.md), and [where a ranker's step goes on 32 cores](rankers-on-32-cores.md)
- [Measuring costs, and planning again](measuring-costs.md)
- [A thousand machines](a-thousand-machines.md)
- [Suspecting early, and making that cheap](suspecting-early.md)
- [Repairing a plan without a search](repairing-plans.md), and [patching and inheriting one](patching-plans.md)
- [Patching for new holders, and what still grows in planning](patching-holders.md)
- [Relaying heartbeats](relaying-heartbeats.md)
- [4,800 tasks on 150 machines, with owners](owners-at-scale.md)
- [Overlapping delayed steps](overlapping-delayed-steps.md), and [weights that follow their operations, with their state](weights-and-their-state.md)
- [Even relays, and fewer and steadier machines](fewer-and-steadier-machines.md)
- [Relays that stay put, and the shape of a plan for 1,000 machines](relays-that-stay-put.md)
- [One lateness and one speed, and plans that follow them](following-the-machines.md)
- [One policy for stragglers](one-straggler-policy.md)
- [Many stragglers at once](many-stragglers.md), and [hosts that stall, and links that are full](stalling-hosts.md)
- [Remedies on trial: hand-overs, slow links and frozen tasks](remedies-on-trial.md)
- [Why healthy tasks were given up at the start](starting-from-a-fresh-file.md)
- [The bad night with everything in place, and the second copy's price](the-night-in-full.md)
- [Rows on disk](rows-on-disk.md), [rows that were never written](unwritten-rows.md), [one way to disk](one-way-to-disk.md), and [the true size on disk](the-true-size-on-disk.md)

## Running it

- [Four defaults that the guides only warned of](defaults-that-were-warnings.md)
- [Splitting the crates](splitting-the-crates.md), and [dividing the coordinator](dividing-the-coordinator.md)
- [Local clusters](local-clusters.md), and [launchers](launchers.md)
- [Waiting for parameter tasks](waiting-for-parameter-tasks.md)
- [The dashboard](watching.md)
- [An owner, a limit and a share for everything](limits-for-users.md)
- [An attack on a shared cluster](attack-on-a-shared-cluster.md)
- [A second attack on a shared cluster](a-second-attack.md)
- [A third attack on a shared cluster](a-third-attack.md)
- [Keeping bulk data out of the neighbours' way](bulk-data-and-neighbours.md)
- [An owner for the last shared resources](an-owner-for-everything.md)
- [Loading PyTorch models through torch.export](pytorch-front-end.md), and [tracing PyTorch's own path, or refusing](tracing-pytorchs-own-path.md)
- [Training that goes wrong in silence](training-guards.md)
- [A first use, from the README alone](first-use.md), and [a newcomer's walk through the code](a-newcomers-walk.md)

## Checking it

- [The seventeenth check of the promises](promise-check-17.md), [the eighteenth](promise-check-18.md) and [the nineteenth](promise-check-19.md), with the tests that hold less
- [The quick loop](the-quick-loop.md): from an edit to a verdict, and the time of an install
- [The simulator](simulation.md), and [how it judges the time bound](judging-the-time-bound.md)
- [A store that goes back](a-store-that-goes-back.md): backups, and a cluster that was fenced out
- [The lives of a store](the-lives-of-a-store.md): why every file names its life, and putting a backup back is a command
- [One comparison with the store](one-comparison-with-the-store.md), and one collector of garbage
- [The lineage of a fence](lineage-of-a-fence.md): tokens that are given out twice, and what a drop covers
- [Where witnesses belong](choosing-witnesses.md)
- [Reading the known gaps as a sceptic](known-gaps.md)
- [Waiting for the store](waiting-for-the-store.md): what renews a call that needs it
- [Saying maybe, and whose keys were lost](saying-maybe.md)
- [Checking release 0.2](checking-the-round.md), and [the soak's rare failures, hung files and tiny variables](rare-failures.md)
- [Checks that could not fail](checks-that-could-not-fail.md), and [tests that failed by chance](tests-that-failed-by-chance.md)
- [The tests that changed for 0.3](tests-that-changed-for-0.3.md)
- [Replaying a run on 1.2 TB in one process](replaying-terabytes.md)
- [Files and columns from night to night](files-from-night-to-night.md)
- [Chaos](chaos.md), [one harness for every judge](one-harness.md), and then [one judge](one-judge.md) with [one checker](one-checker.md)
- [Rehearsing upgrades, the image and the units](rehearsing-a-release.md)
- [A failure that did not come back](a-failure-unseen.md)
- [The first independent check](independent-check.md), and [the second](lossless-check.md)
- [An independent check of owners, sparse steps, layered saves and warm starts](mixed-check.md)
- [Checking large work under faults](checking-large-work.md), and the promises that no recorder checks
- [Every promise, checked from outside](promise-check-1.md), [a second time](promise-check-2.md), [a third](promise-check-3.md), [a fourth](promise-check-4.md), [a fifth](promise-check-5.md), [a sixth](promise-check-6.md), [a seventh](promise-check-7.md), [an eighth](promise-check-8.md), [a ninth](promise-check-9.md), [a tenth](promise-check-10.md), [an eleventh](promise-check-11.md) and [a twelfth](promise-check-12.md), [the tests that changed late in 0.3](tests-that-changed-late-in-0.3.md), and [what the fixes cost](cost-of-the-fixes.md)
- [The fixes after release 0.2](fixes-after-0.2.md)
- [Releasing 0.3](releasing-0.3.md): the time of `./check`, and the checks of stores, guides and packages
- [The promises, compared with those of 0.2](promises-since-0.2.md)
- [The last sweep of seeds](last-sweep-of-seeds.md), and [the seeds of release 0.3](seeds-of-release-0-3.md)
- [What removing the classes of bugs cost](cost-of-removing-the-classes.md)

## Rules that close classes of bugs

- [A save's place in the order](a-saves-place.md), and [whose loss `fit` accepts](whose-loss-fit-accepts.md)
- [Names that are written once](names-that-are-written-once.md), and [evidence in the store](evidence-in-the-store.md)
- [What a table is](what-a-table-is.md)
- [The record of files goes with the weights](record-goes-with-the-weights.md), [evidence of copied rows](evidence-of-copied-rows.md), and [one parser for CSV](one-parser-for-csv.md)
- [Rescuing shards](rescuing-shards.md), and [knowing a cluster](knowing-a-cluster.md)
- [The leader's time and memory](the-leaders-time.md)
- [One account of a task's memory](one-account-of-a-tasks-memory.md), and [the gaps in access that stay](gaps-in-access-that-stay.md)
- [Calls that wait only for their own](calls-that-wait-only-for-their-own.md), [headway at the store](headway-at-the-store.md), and [what the bound covers](what-the-bound-covers.md)
- [Resuming a copy](resuming-a-copy.md)
- [Every batch reaches its callback](every-batch-reaches-its-callback.md)
- [A bound for the streaming AUC](a-bound-for-the-streaming-auc.md)
- [The checks, read again](the-checks-read-again.md), and [what the rules cost](cost-of-the-rules.md)
- [The thirteenth check of the promises](promise-check-13.md), [the fourteenth](promise-check-14.md), [the fifteenth](promise-check-15.md), [the sixteenth](promise-check-16.md), [failures that no test shows](unshown-failures.md), [the generated tests at length](generated-tests-at-length.md), and leads that are [settled](settled-leads.md) or [untried](untried-leads.md)

## Bugs

[`bugs/`](bugs) has a note on each bug: how it showed, its cause, what was tried, and its test. They are [listed by cause](bugs-by-cause.md). The notes that say
**Still open.** are those of [the known issues](../README.md#known-issues).
