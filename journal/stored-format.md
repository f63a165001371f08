# The stored format

A manifest used to be the ledger's own structs in postcard. Postcard has no field names, so adding a field to `Variable`, or a variant to
`Initializer`, in another crate, would have made every saved workspace unreadable, and no test would have noticed.

`ledger/format` now has structs of its own, which contain only numbers, strings and each other. Conversions take the engine's structs apart
by pattern where they can, so a new field does not compile until someone decides whether it is stored. `golden/` holds one file of each kind, and
the names, and the tests both write and read them.

| Option | For | Against |
|---|---|---|
| Postcard over those structs | Smallest | A golden file cannot be reviewed, and an operator cannot read a manifest |
| Protocol buffers or FlatBuffers | Made for evolving | A code generator in the build, for five small records |
| JSON behind a line of header | Readable with `tail` and `jq`; changes show in a diff | Larger, and its numbers are not exact |

JSON was chosen, without measuring the others: the bulk of a store is parts, which stay safetensors. An initializer's real numbers are strings,
since its output is part of the format and the JSON library rounds by default. Unknown fields are refused, so an older release cannot drop a newer one's
data in silence by reading and rewriting it.

Two things were left out or shared while it was free to. Shards' versions and standbys are not stored, since a recovery makes them anew. And
a declaration, which can hold 64 KB of first value, is stored once, where it used to be repeated in the catalog and in each of five checkpoints.

Versions 1 and 2 were never released. Their workspaces are reported as damaged, by name, and are neither read nor overwritten.
