# A copy's place in the order

## The problem

`stepwise store copy` writes a manifest with no token, beside a leader. Its serial number was the first of the present term, or its source's. So nothing said whether a record of the leader's was before or after it, and three bugs followed:
[a slow first manifest](bugs/copy_opens_empty_behind_a_slow_first_manifest.md), [a mirrored mark](bugs/mirrored_mark_of_a_copy_undoes_a_drop.md) and [an unfinished drop](bugs/unfinished_drop_takes_a_later_copy.md).

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Ask the leader to make the copy | It must also work with no cluster |
| The leader looks again, and deletes its own manifest | If it dies first, the empty workspace outranks the copy for good |
| A range tombstone lists the copies that were dropped | A new format, and a list with no bound |
| The copy takes the last serial number of the present term | Chosen |

## The rule

- The command takes that number just before it writes the manifest. Afterwards it lists the fences, and writes again if a term has begun. So every later leader lists the copy, and a later range tombstone that does not spare it tells of a drop.
- The leader lists the stem after a tombstone, or a workspace's first manifest of this life, has landed. If a copy outranks that, it confirms nothing and hands over, and the next leader takes the copy in.
- The command lists the stem after its own write, and takes that back if it outranks another's. So of the two, at least one sees the other.
- A copy that has landed beside a manifest which had counted is a late write. The next leader keeps its own workspace.

## What it costs

One more listing for each drop and each new workspace, beside a read that was there already. If a command dies after it has lost such a race and before it takes its manifest back, that workspace's saves fail until the next leader.
