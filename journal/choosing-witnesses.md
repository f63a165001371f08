# Where witnesses belong

## The problem

[Witnesses](when-the-log-is-gone-or-old.md) let masters that restart go on without a rollback. Who they are never decides whether an answer is right, only whether a rollback was needless. Two seeds
of one soak showed needless ones, and got three special cases.

| Seed | What happened | The patch |
|---|---|---|
| `zones` 90057375 | Resumed masters took back a copy that had been given up, but no witness was beside it | Count such copies as holders |
| The same | A witness spoke for the log, and died before the store had been checked | Remember that it spoke |
| `slow-steps` 91054978 | Steps ran before every machine had found the leader, and no witness was chosen until then | Do not wait if there are none |

The mistake was the same each time. The leader went by who was connected at that moment. But witnesses are for the *next* leader, which has none of those connections and starts from the ledger.

## Options

These were weighed by reasoning, and only the last was built.

- **Every holder is a witness.** There is nothing to choose, but every reply would wait for the slowest of 80 machines.
- **Choose only when there is something new to witness.** An idle workspace then keeps its witnesses, which covers both seeds. But a step that only reads would dismiss the witness beside a copy
  that has missed nothing, and a new copy in another zone would have none until the next step.
- **Never wait for machines to join.** Each election would then replace the witnesses with whoever came first, and the dismissed ones still count until the next manifest.
- **Choose as the next leader would see things.**

## The rule

Witnesses are where the next leader would look for the workspace's shards.

- It would look on `WorkspaceState::machines_to_resume_on`, which the ledger defines beside the code that takes copies back.
- It would expect a machine that the ledger has as present. So a witness that has yet to find this leader keeps its place, and any other place is filled at once. The wait for
  all machines is gone, and with it the exception for first witnesses.
- A witness's word is about the disks, and not about its connection. That needs no case in the choice: doubt ends on the set of lives that have spoken, which only grows.

Among those machines, one that is away comes last, since replies wait for the store in its place, and two zones are preferred to one.

The three scripted cases are unchanged. The rule also mends a fourth that no seed had met: a witness that had restarted was not replaced while any other machine was still looking for the leader.
6,000 seeds of the families with copies, zones and old disks passed.
