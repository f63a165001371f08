# Names that are written once

Six bugs at `dd8ab6c7` had one root. The client hedges and retries every request, and a command can be paused, so any write or deletion may land long after its
successor. The cluster's own files were safe, since no name is used twice. `identity`, the files of an export and those of `store copy` were not.

## `identity`

Every write is a compare-and-swap, through one function. The command reads the file before anything else, and makes its life count only if that is unchanged.

| Question | Chosen | Not chosen |
|---|---|---|
| A swap in a folder | Make a draft, delete all other drafts, compare, rename | A lock. A command that is paused with it would keep out the second run, which the errors ask for |
| An ETag is a hash, so a line that comes back would let an old swap succeed | Each such write has one more empty line | A counter as a third word, which `dd8ab6c7` could not read during an upgrade |
| Two commands that both write `unfinished` | They share that line, and the first to end wins | Naming the new life in it. That adds nothing once no line comes back |
| Undoing a put-back into an empty store | The word `vacant` | Deleting the file, which could land after the next put-back |
| A server with no `If-Match` | An error with the line to write by hand | A plain write, which is the bug |

The same empty line fences a command out. A second run or `clean` adds one, and can then delete an unfinished life whether its command is dead or only paused.

## Exports

A file's name hashes only its layout, so that a delta can change it in place. Two checkpoints therefore want the same names.

| Option | Why not |
|---|---|
| A claim, checked before the index | The loser's requests still land afterwards |
| Replace leftovers with `If-Match` | A run that finds its own bytes keeps them, and so keeps the ETag for which a paused rival's write is waiting |
| Refuse another checkpoint's leftovers | To run `export` again with no `--checkpoint` is ordinary, and training has saved since |
| The digest in every name | A new format, which servers on `dd8ab6c7` could not load, and a delta would rename every file |
| **Create only. If a name has other bytes, use one made from the contents. Delete only after the index** | A write that lands after the end can leave a file that the index does not name, until the next run |

Readers take names from the index, so the format is still 1. `apply` now takes them from the folder's index too, and gives the usual ones back.
A folder is locked instead, since it may have no create-only write, and `apply` changes it in place.

## The generated test

`tests/cluster/test_late_requests.py` strikes the requests of each command in turn. While it was being written it found that an export which lost to a rival could fail early and leave its files behind.
