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

- The command writes a mark with that number, looks for a leader's manifest, and then writes its own. Afterwards it lists the fences, and begins again if a term has begun. So every later leader lists the copy, and their range tombstones can drop it.
- The leader lists the stem after a tombstone, or a workspace's first manifest of this life, has landed. If a higher mark is there, it confirms nothing and hands over. The next leader takes the copy in, or outranks it if its manifest has not come.
- So of the two, at least one sees the other, and nothing that has counted is ever outranked.

## What we got wrong

- At first the leader looked for the copy's manifest, and not its mark. A killed command's manifest then [outranked confirmed saves](bugs/late_manifest_of_a_killed_copy_outranks_confirmed_saves.md). We had taken that to fail only later saves.
- Masters of `dd8ab6c7` [took the number for a sign of an old log](bugs/new_copy_makes_released_masters_give_up_their_log.md). The command then used it only under a fence in format 8, and now [refuses any other](bugs/copy_opens_empty_beside_masters_of_an_earlier_release.md).
  To keep the low number and rank a marked manifest higher would have changed every reader of a listing.

## What it costs

One more listing for each drop and each new workspace, beside a read that was there already, and a change of leader when the two do race.
