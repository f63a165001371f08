# A master never trusts its own disk

**Problem.** Raft is safe only if a member remembers its votes and its log. We promise safety when a disk comes back
old or empty, and a master cannot tell an old disk from a current one. With three masters: B misses some commits, A
forgets them, C is down; A and B are a majority, and elect a leader that lacks them. openraft has no switch for "do
not vote until caught up", and calls its own `allow_log_reversion` unsafe.

**Options** (chosen by reasoning; only the last was built).

1. *Keep the id, and drop vote requests until caught up.* The leader still believes that the member holds what it
   acknowledged before, and the member may vote twice in a term that it has forgotten. Each hole needs its own patch
   around the library.
2. *Stamp the disk, and compare the stamp with the peers.* That catches an earlier life's disk, but not a copy taken
   earlier in the same life.
3. *Never come back.* Every start is a new *life* under a random id, so to Raft members only ever crash for good and
   get replaced, which it is proved to handle. One path serves good, old, empty and damaged disks, so every restart
   tests it.

**Choice: 3.** What lasts is the *seat*, an address in the membership. A leader admits a new life as a learner by a
committed entry, sends it a snapshot, and swaps it for the seat's old voter in one joint change. The price is a
snapshot for each restart, and that one restarted master plus one dead one is an outage, where plain Raft goes on.

## When no quorum of lives is left

The design says that the masters resume once all have compared logs. We make that a *founding* of a new Raft group:

- A running life that sees too many of its voters' addresses answer under other ids ends itself. That is a crash, so
  it is safe whenever it happens. Silence is never taken as proof.
- When every voter named by the best log is waiting, that log's holder applies all of it and hands the state to the
  rest. A life starts once, so of two racing foundings at most one gets a quorum.
- The founding snapshot keeps the *position* of the log that it came from. The first sketch gave it a higher term;
  on paper, a founding that reached one disk and failed could then outrank real commits made by another.
- If the empty disks alone could have been a quorum, the best log may lack commits and is not used: a new *lineage*
  starts, and the coordinator recovers from the store and reports the loss. The operator's word does the same.
- A life keeps its predecessor's folder until it has caught up, since that may hold the only copy of a commit.

Since a life never reads its own disk, the log is a deque in memory and an append-only file; we did not need redb.
Votes are not stored at all, only terms.

**What Raft cannot see.** If a majority of disks are *old* rather than empty (or a lone master's is), the logs may agree
and still be behind. Only outside evidence shows it: a manifest in the store, an agent that has seen a later term,
epoch or commit, or a session that was told of a later step. Any of them leads to a rollback that is reported. If every
agent and client restarted too and nothing was saved since, no evidence is left, and the history just seems shorter.

## Numbers

`cargo run --example commit_latency`, at opt-level 1 on a shared 32-core box, all members on one disk, 100-byte records:

| Members | In flight | Records a second | Median | p99 |
|---|---|---|---|---|
| 1 | 1 | 4,278 | 0.22 ms | 0.38 ms |
| 1 | 16 | 64,800 | 0.23 ms | 0.42 ms |
| 3 | 1 | 1,788 | 0.55 ms | 0.80 ms |
| 3 | 16 | 25,264 | 0.62 ms | 1.06 ms |

Through a whole local cluster (release build, one counter, a Python client, the box at a load average near 90), three
masters did 17,400 steps a second with 128 submitted at once, and their leader took 0.08 cores at 150 a second. The next
step after the leader was killed took 1.7 to 2.2 s (four kills), and 2.2 to 2.4 s after it was frozen (two).

Four seeds of `restarts_in_the_middle_of_recovery` with `STEPWISE_ROUNDS=80` lost no acknowledged entry.

One entry is under way at a time, holding whatever was proposed meanwhile. The reason is not speed: openraft refuses
writes while its lease has lapsed, and with several entries in flight a later one could pass a refused one.

## What went wrong

- With only the store as a witness, rewinding every master to after the last save hung the next step for good: the
  agents were in a later epoch, and ignored the leader's. Agents and sessions now say what they have seen.
- `replace` first refused a new master that was still starting. It now waits for it.
- `remove` first counted any voter heard from in the last 1.2 s as alive. Removing a live master just after another
  died would have begun a joint change that could never commit. Found by rereading a test that passed; the voters that
  stay must now answer after the request.
