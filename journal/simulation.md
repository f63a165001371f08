# The simulator, what it found, and whether it has teeth

## The problem

The design's exhaustive model of the protocol has no rows, clients, clocks or liveness. The coordinator's
own tests are scripts, which meet only the interleavings that their author thought of.

## What it is

`stepwise simulate` runs the production coordinator, ledger, planner, agents, tasks and client sessions on one
thread. Sockets, processes, the store and Raft are imitated. `--trace SEED` prints everything in one seed.

- **Swarm seeds.** Each draws its own cluster, graphs, placers, clients, speeds and a subset of the faults.
- **Faults wait for a cue**, such as a launch, a load or an election. Clients work in bursts, to keep a seed
  cheap, so a fault at a random time would mostly strike an idle cluster (reasoning, not measured).
- **The checks see only what clients saw.** From the loss reports and the final history they rebuild the tree of
  all steps that ever committed, replay it on the serial interpreter, and compare every fetch, read, save and
  error. It has to be a tree, since a restore can go to a checkpoint that an earlier restore undid. We first
  planned a list for each generation, which would have been wrong for that reason.
- We considered making each step fetch a hash of its predecessor, which orders steps with no report at all.
  But then every step writes one variable, and none can go on while a shard is away.

## Bugs that it found

The first 10,000 seeds had 575 violations, mostly the first bug here and a client of the simulator's own that
overslept. Seed numbers are of the day: any change to the code or the scenario changes what a seed means.

| Seed | Check | Bug | Fix |
|---|---|---|---|
| 126 | order | Seeing a step fail *by its own fault* counted as having seen a later `Overloaded`, so new steps overtook the retries. | Only the failure that broke the streak, or a later one, mends it. |
| 1480 | bounded | The client's 25 s and the leader's 12 s each began again with every leader. A save waited 51 s. | One clock for each call, renewed only when a leader vouches for 10 calm seconds. |
| 4862, 8796 | bounded | That fix took a hanging manifest, and a request stalled in the network, for honest work. | Both count as trouble. |
| 1155 | progress | An agent went on reporting a restarted peer as unreachable for ten minutes, so no plan crossed the "cut", so it never learned the new address. | Only peers in current plans are reported. |
| 7184 | order | A step that met a damaged part failed alone, and later steps went ahead. | It breaks the streak. |
| 748 | losses | The log was lost before any manifest named a run. Its restarted client was taken for a new run, and not told of the loss. | A named run's first step waits for a manifest. |
| 17087 | progress | The same for a new workspace: its session was refused for ever. | It opens only after a manifest. |
| 23796 | not applied | A step committed and was saved, the log was lost, and the resent call was told `StepsLost` though the step stood. | `OutcomeUnknown`. Our first fix gave the outcome, and seed 27868 showed that this can hide a loss. |
| 12350 | not applied | A resent step that a restore had undone was answered with an older use of its key, from the restored branch. | It is told of the loss. |
| 1932 | saved | If a machine with only compute tasks joined first, shards went there for good, and a compute task's death rolled the workspace back. | New shards wait for parameter tasks. |
| 47250 | progress | The same after a partition. One lethal step then caused over 300 rollbacks. | Shards wait for a parameter task. |
| 9897 | bounded | Failed saves left their chores queued on tasks without bound. The next save waited 58 s behind them. | A new save abandons the older ones. |
| 67949 | bounded | A task saved its shards one at a time however small, so each save took 5 s on a slow store. | Small shards go together. |
| 4088 | leftovers | An agent's join did not name a workspace entered since its last heartbeat, so its stale shards stayed. | The join is updated on entry. |
| 29565 | leftovers | A frozen task kept a shard that had moved with no rollback. | A move ends the epoch. |
| 989 | leftovers | A machine that missed the last watermark kept old versions until the next step. | It is sent again on entry. |
| 1000000774 | saved | A deposed leader held every agent for 4 s. When the first found the new leader, that gave up the copies on all the others, 70 ms too soon, and then one crash was enough to roll back. | The grace runs from the last machine's arrival. |
| 2000005314 | losses | The log was lost with a new workspace's first manifest on its way, and the next cluster made the workspace again. A later recovery found both, and opened the empty one, hiding acknowledged saves. | A name means the one that has been used. |
| 1000019995 | order | A step found no room while machines were still joining, and failed alone. The next found room and went ahead. | It breaks the streak. |
| 10000101912 | saved | A cancel and a later save were answered before the cancelled step was, and then the leader died. The client sent only the step again, and it committed. | Their answers queue behind the step's. |
| 1001023972 | progress | Both copies of a shard failed to load, and then its home was destroyed. The standby was never tried again, and kept the shard from being rehomed. | It is, while the home is away. |
| 30001029785 | order | A client crashed with a step running. Its successor retried the step and cancelled the retry, and its next step overtook the old attempt, which then committed. | A closed session's running steps are taken back. A cancel takes every other attempt at its step along, since a crash is not always noticed at once. Our first fix shared failures too, and in seed 1007006448 a step was told of one before its session's previous step had run. |
| 20001006938 | bounded | A drop waited until no save was under way, and two sessions' saves overlapped for 36 s. | It waits only for saves that have the variable, and later saves wait for it. By reading, and then a test: a busy session could starve the drop of its workspace too, so that now holds launches. |
| 4003064118 | order | The crashed client's attempt was still in the network when its successor cancelled the step. | Older sessions of the run are refused that key once. |
| 10007010398 | bounded | Each time that its connection broke, a reshard was queued again behind its own abandoned attempt, which was still written in full. It waited 44 s. | A save that is sent again takes over its earlier attempt, unless an earlier call of its session is run again too. |
| 4001008659, 4002014259 | order | A checkpoint passed a reader, and the store was full, so its client was told `OutcomeUnknown`. It did hear of its next steps. The log was then lost, and the reader with it, below the restored step where no loss covers it. We first blamed the judge, but to any client those steps had overtaken one that never committed. | The run's later answers wait for the same manifest. |
| 4003028925 | bounded | A session waited 7 s to open, for the store, and its client counted those among the 10 calm seconds. A step waited 39 s. | They count from the opening. |
| 30000011851 | order | A step was refused as overloaded, and the masters came back on disks that lacked the break in its streak. The client sent the next step again, and it went ahead. | The client knows of the break, and says so with each step that it sends again. Not sending them was tried first, and turned a plain refusal into `OutcomeUnknown`. |
| 1012006442 | saved | A record that gave up a frozen copy committed after the other copy's machine was destroyed. | [A new leader takes the copy back](second-copies.md), if no step has committed since. |

None gave wrong bits.

For the crashed client and the starved drop, other cures were weighed but not built. Holding a session's later steps until the old attempt ends can
deadlock two sessions, and waits for ever on a loop. Moving the later saves to after the drop would hold up no training, but
a checkpoint would then include steps that its session submitted after it, with no fault to excuse that.

Three times the judge was wrong. In seed 4000009540 a step queued for 10 s behind its own session's, which kept committing, and
failed 23 s after the first fault: 31 s in all. To answer it sooner, long steps would have to give up on every change of
leader. A call may now take over 30 s only if it ends within 25 s of both the run's first fault and its session's last
commit ahead of it. With the client's patience made 6 s longer, the old rule and the new both fail 42 of 3,000 seeds.

That excuse held only until a seed's first fault. In seeds 4001016318 and 4002022338 a dozen steps of 2 s each were submitted after
one, and the last committed after 30 to 36 s. The promise bounds waiting for what is unreachable, and the design lets honest work
take minutes, so the system could have passed only by failing steps in a healthy cluster. A later calm now counts too, if the call
spent 10 s in it, and its session never went 10 s without a commit. Seeds 4003035621 and 4003082047 then showed that a slow or a new
machine must not end a calm. Nine broken systems ran 6,000 seeds each, half with slow steps, and the old rule and the new fail the
very same seeds:

| Broken how | Seeds that fail the bound |
|---|---|
| The client waits 6 s longer; for ever | 98; 98 |
| Its patience is renewed by each new leader | 18 |
| By each commit; and the leader never gives up either | 8; 11 |
| By a leader that says it is troubled; and never gives up | 18; 117 |
| A step commits before every shard has staged it | 74 |
| A sleeping shard learns only of the last epoch | 385 |

Our first try asked for no commits during the calm, and so missed one of the last row's: a hang of 24 s that ended in a commit.

Five later seeds still failed this check, though each kept the promise as worded. Faults that their backlogs
never felt, such as another client's crash or a slow store, leave the judge no calm of 10 s. A leader cannot see all of those, so to
pass it would have to fail steps that are making progress. A judge that counts only the faults that touch a call has
[since replaced this one](judging-the-time-bound.md).

In seed 20000000445 a client acknowledged a loss, crashed and opened a new session, all in one instant. The judge compared
times, and so missed the acknowledgement. It now goes by the order of the calls. With leaders made to start a new session
at the newest generation, one too late, or at the first, the old rule and the new fail the very same seeds: 127, 76 and 96 of 6,000.

In seed 7025912 the audit was wrong. A client had crashed in silence, and its queued steps were still committing after its
successor had finished. The audit read the history, and then a state one step later, which the judge had never heard of. It now
begins only once the leader has no step pending, and a step that stays pending is a violation. No check was changed.

## Teeth

`scripts/remove-rules` removes one rule at a time from a scratch copy of the source, and runs the simulator.

The design's six bold rules, on seeds 0 to 3,999:

| Rule removed | Seeds that fail | First | How |
|---|---|---|---|
| A transfer is matched by epoch | 437 | 11 | A step commits that fails its check when run in order. |
| A read names its version | 2,398 | 2 | A fetch differs from the serial interpreter's. |
| Commit only when every shard has staged | 542 | 11 | A step waits 156 s. In seed 13 one commits that should have failed. |
| A sleeping shard learns where each epoch ended | 2 | 3084 | A step hangs for 120 s. |
| A rollback voids the saves under way | 50 | 13 | Step 47 is acknowledged as saved, and a rollback goes to step 45. |
| A committed request is not run again | 2,433 | 0 | One key is applied as steps 3 and 5. |

The fourth is the weak tooth. It needs a machine cut off with a write staged, and another run that commits
without it meanwhile. At first none of 2,000 seeds caught it. Runs that keep to one program made that 1 in 6,000;
a fault aimed at such machines made no difference; bursts that fall together made it 2 in 4,000. It shows as a
hang and not as wrong bits, since the next write still names its version, and waits for it.

So the seeds from 3,000,000,000 on have only such worlds: four loops that each keep to one program, few shards, and
machines stranded again and again. Without the rule 230 of the first 1,000 fail, and with it none. By then steps could
overtake each other, and the same removal also failed 17 of the ordinary seeds 0 to 1,999.

Lesser rules. Those marked * were measured before those three additions.

| Rule removed | Seeds that fail | First | Check |
|---|---|---|---|
| A report is matched by epoch | 1 of 4,000 | 3679 | serial |
| A pinned version outlives the watermark | 162 of 2,000 | 16 | progress |
| Results wait for the log * | 174 of 2,000 | 1 | saved |
| A save waits for its manifest * | 38 of 2,000 | 15 | saved |
| Step numbers are reserved in the store * | 183 of 2,000 | 7 | progress |
| A new cluster fences the workers' old state * | 197 of 2,000 | 7 | progress |
| A failed step takes its streak with it * | 74 of 2,000 | 24 | order |

On `fce8457`, 4,000 seeds noticed 22 of the 23 removals, and so the script fails. They missed that new shards must outlive
the leader that had them loaded. Of 40,000 seeds, 10 failed without that rule. It takes a leader's death in the moment
between one record and its commands, and then a part that cannot be read again. So in the seeds of `--handovers` every fault
waits for that record, and does both. Without the rule 1,451 of the first 4,000 fail, and with it none.

A change of timing then lost the one seed that noticed a report matched by its ticket alone. `--late-reports` holds back what machines
say while cancels end epochs, and 79 of 4,000 notice. The thinnest now is that a snapshot sees no overtaken write, with 6.

## The long run

Seeds 0 to 99,999: 1,094 simulated hours, 6,488,030 steps, 546,540 faults, 101,216 rollbacks, a longest wait of
25.0 s, and **no violation**. It took 242 s on ten threads of a busy machine.

## What it does not cover

- Raft itself, masters that all return on old disks, and changes of membership.
- The real sockets, shared memory, TLS and the parts' format. `world/machine` imitates the agent's loop and its
  mesh by hand, and has to be changed along with them.
- Damaged manifests, lasting damage to parts, memory limits, dropped workspaces, ended runs, access control,
  cancellation and frozen clients.
- Steps after a gap in an era whose log was lost cannot be replayed, and reads in such an era are not judged.
- The check of the 30 s bound knows no honest work but a session's backlog in a calm. The design allows more, so a slow store, or
  a fault that does not touch the backlog, could make it report a wait that is within the promise.

## An isolated leader that a newcomer could reach

One seed in 200,000 (`copies` 84017721) rolled back though every shard had two copies. The only master was isolated for 17 s, and a machine that was added meanwhile
could reach it, because the fault had cut only the routes that existed when it struck. So the leader saw four machines gone for longer than their grace of 8 s and one
new one, which is just what replacing every machine looks like, and it rightly recovered. That family promises to harm one machine at a time, so the fault was wrong.
It now cuts a node off from later machines too. No judge was changed.
