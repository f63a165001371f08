# An independent check of the promises

`tools/independent/` was written from the design, the API and the docstrings, before reading the engine or its
other tests. Clients in separate processes record every call and answer. A checker then needs only the record.

```
PYTHONPATH=tests python -m independent run FOLDER --seconds 300 --seed 2      # a local cluster, its faults, and the check
PYTHONPATH=tests python -m independent record FOLDER --connect ADDRESSES --credentials DIR     # faults from outside
PYTHONPATH=tests python -m independent check FOLDER
```

Each step writes its ticket into a sharded log and fetches it, so an answer shows which steps came before it
without trusting the cluster's numbers. The states seen form a tree, with a branch for each rollback. Every branch is
replayed, lost ones too: integers by a NumPy model, floats by `sw.serial()`.

## What is promised, and the rule that holds it

| Promise | Rule |
|---|---|
| A step commits on every shard or none; no read mixes two states | `atomic` |
| Fetches equal a serial run bit for bit, whatever the placer; reads see the value before the step; updates apply as declared | `serial` |
| No stale reads; reads and saves are ordered with steps | `real time` |
| A session's steps commit in order; a cluster failure takes the later ones with it, a bad step does not | `session order`, `errors` |
| An acknowledged checkpoint survives all but a deliberate restore, even with every master's disk gone | `saved` |
| Lost steps are reported to every run, also one that was away or reconnected; a stale generation gets nothing else | `told` |
| A report is true, is complete if it says `exact`, and is kept for good | `losses` |
| A key applies once; a retry gets the first outcome or `ResultExpired` with its step; keys roll back with the state | `once`, `numbers` |
| Other work under a used key is not applied | `once`, `not applied` |
| `Unavailable`, `Overloaded`, `StepFailed`, `KeyConflict` and `StepsLost` mean not applied, now or later | `not applied` |
| Step numbers rise, and are never reused | `numbers` |
| `history()` is the committed order | `history` |
| Every call is answered within 30 s | `bounded` |
| Errors are typed; bad steps fail, and innocent ones are not blamed | `errors` |
| A workspace is open only to those its owner names, through every recovery | `access` |
| Work resumes once faults heal | `progress` |

Twenty doctored records show that each rule can fail. `test_corners.py` adds what random faults seldom reach: a run
younger than the last save, a revoked user after a restore or a lost log, an ended run, and retries during outages.

Promised but **not checked here**: partitions, power loss and clock jumps (only through `record`), S3, damaged parts,
full disks, bounded memory, malformed frames, replacing masters, dropping variables, long honest steps, `sw.fit`, and
that a calm run has no false alarm. Nor does the checker ask whether a rollback was *needed*.

## Findings

**One violation, since mended: a full stop, with the masters back on slightly old disks.** Save; copy the master's
folder; commit five steps; kill every process; put the copy back; start again, and connect under the same run.

- If the copy was taken at the checkpoint, the run gets **no `StepsLost` at all**. Five acknowledged steps are dropped in
  silence, against promise 3.
- If it was taken a step later, the report says `exact` and names one step of the six.
- Either way, step numbers that the client has seen are used again.

Nothing saved was lost, but the design allows no such exception: a log that "may be behind" must give "everything after
step N". The `test_an_old_disk_*` cases now pass. `when-the-log-is-gone-or-old.md` has the remedy, and what it leaves.

**Fetches were not kept "for a documented time".** They are kept by size (64 KiB a step, 16 MiB a workspace), and not
at all through a recovery from the store. `ResultExpired` is then the right answer, and its docstring now gives the limits.

**Under random faults, none.** Seeds 2 to 12 ran for 130 to 200 s each, with three masters, TLS and six clients, on a
heavily loaded box: ten with 4 shards and 6 replicas, and one with 12 and 36. In all: 371 faults, 364,736 calls,
284,426 steps, 2,671 saves and 135 rollbacks (62 deliberate, 28 inexact). The longest wait was 25.1 s.
`Unavailable` is rare unless faults are held: `--hold 28 --shard-grace 60` gave 72. `record` was tried without faults,
with 80 shards and 400 replicas on 12 tasks. Nothing here has run on 480 tasks.

## Where the checker was wrong

Its first versions raised false alarms. Each was traced in the record and mended in the checker, and the same records
were checked again.

- Tracing a state's past stopped at the first state already placed, which left holes unless the shallowest went first.
- A lost step that is replayed first after the rollback gives the very same state. It is now another node of the tree.
  The history check used to stop there, which also made two checkpoints look lost.
- A retry of an old key may be answered just before a rollback that fails a step sent ahead of it. A loss now counts
  from the end of the burst, which is when the client accepts it.
- Two doctored records (a client never told of a rollback, and a reversed history) broke the tree itself, and so were
  refused under the wrong rule.
- That came back with a record that had two losses of the masters' log between two restores. Once it was doctored so
  that no one was told, the tree broke, and `told` was never tried. That rule's first half needs no tree, and now runs
  without one.

## With a store that fails

```
PYTHONPATH=tests python -m independent.stored run FOLDER                # storms and ambushes, under load
PYTHONPATH=tests python -m independent.stored run FOLDER --clients 0    # ambushes alone, with nothing to give old disks away
```

No check had failed the store together with the nodes, and none did much but step, read and save. This one runs the clients and
the checker above on a real S3 server, which is frozen, cut off, or made to act on requests without answering, along with one or two
of the other faults. Beside them, *clerks* each make one kind of change and later look for it. In an *ambush* the masters' disks are
copied, one change is confirmed, and at once all the masters return on those copies or on empty disks, with or without the workers.

| Promise | Rule |
|---|---|
| A confirmed restore stays, and stays on record | `restores_stand` |
| Saved steps stay, and others until a loss is told | `steps_stand` |
| Lookups in a scan and a branch train to the serial bits | `serial` |
| A confirmed quota holds | `quotas_stand` |
| A named run that was only opened is told of later losses | `idle_runs_are_told` |
| A variable stays made or dropped, unless a loss is told | `variables_stand` |
| A dropped workspace does not come back, even as its namesake | `drops_stand` |
| A guest who was shut out stays out | `guests_stay_out` |
| Every call ends within 30 s, with an error that fits | `bounded`, `errors` |

Each rule has a doctored record. A build that neither read quotas from the store nor waited to store a new run broke both of
those rules within a minute. The same build did not tally variables, but stuck on its quota before that could show.

It found four faults, all mended:

- **Queued saves failed one by one.** A frozen store takes 15 s to fail a save, and the next then had its own try, so the third
  waited 41 s. A wait of 29 s in a record gave it away, and random storms seldom reach it, so each run now begins with a plain outage.
  Saves that have waited 4 s fail with the one ahead. Those behind a reshard that fails while *loading* still have their own try.
- **A loss went off the record.** A shard's loss was told on its witnesses' word while the store was mute. The masters then came back
  on old disks, and `losses()` had only the recovery, which covered the same steps. Now a loss is told only once the store has it.
  No step could have run before that anyway, but a call now waits and fails where it used to get `StepsLost` at once.
- **A drop that worked raised `InvalidRequest`,** which means that nothing ran. Its answer had gone with the leader, and the session
  could not be opened again. It now succeeds.
- **A restore that worked raised `Unavailable`,** after 25 s of a frozen store, and undid another client's acknowledged checkpoint.
  A restore that may have run now says `OutcomeUnknown`. The simulator's judge had excused a lost save by any restore at all, and now
  only by one that was not refused.
