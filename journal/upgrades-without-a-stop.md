# Upgrades without a stop

**Problem.** Every message was postcard, which has values and no names. One number covered the wire and the log, and had to be equal. So every release
needed the whole cluster stopped, and the masters' logs thrown away.

## The encodings

Bytes / instructions to write / instructions to read, counted by callgrind with the codecs at opt-level 3. The plans are those of the planner's model of the main job on 480 tasks, and the
launch, outcome and commit are made by hand for its 15 variables. The graph is the planner's `irregular` one. The program is in `d965c3eb`.

| | A launch | An outcome | A commit | All 60 machines' plans | A graph of 27,000 operations |
|---|---|---|---|---|---|
| postcard | 84 / 5.7k / 3.1k | 12 / 1.1k / 1.3k | 75 / 4.8k / 3.6k | 529,808 / 44M / 41M | 1,671,392 / 73M / 127M |
| cbor4ii | 500 / 7.7k / 17.0k | 52 / 2.2k / 2.8k | 215 / 5.7k / 9.6k | 2,623,739 / 33M / 128M | 8,616,284 / 93M / 383M |
| minicbor-serde | 500 / 17.3k / 16.8k | 52 / 3.2k / 2.7k | 215 / 10.3k / 9.7k | 2,623,739 / 92M / 128M | 8,616,284 / 266M / 422M |
| rmp-serde named | 500 / 16.3k / 14.3k | 53 / 3.3k / 2.5k | 218 / 10.6k / 9.0k | 2,554,071 / 91M / 111M | 8,553,256 / 259M / 340M |
| postbag slim | 124 / 27.5k / 41.4k | 16 / 3.0k / fails | 85 / 15.4k / fails | 651,544 / 137M / fails | 2,139,945 / 411M / fails |
| postbag full | 515 / 63.5k / 115k | 55 / 7.4k / fails | 229 / 32.4k / fails | 2,651,327 / 321M / fails | 9,048,345 / 1136M / fails |

- Every form with names takes 3 to 6 times the bytes, and about twice the instructions or more to read. None could replace postcard and leave the main job as it was.
- postbag's slim form, which only frames structs, looked like the cheap way out. It allocates for each struct, and is the slower for it. Nor can it lend bytes, so tensors fail as they are, and would be copied once more.
- Numbered fields (prost, or minicbor's derive) would be smaller than names. They need a second definition or an attribute on every field of over 200 types, so they were not measured.
- rmp-serde was the first choice. It reads a byte string as a list of numbers if the type asks for one, so a user's message could swell eightfold past the bound on its structure.
- minicbor-serde has no hook by which to bound a read, and its licence is not among those in `deny.toml`. cbor4ii reads through a trait that we implement, which counts reads and depth in the one pass. It also writes fastest.

**Choice: both.** Two processes of one version have the same types and go on using postcard, so a cluster that is not being upgraded sends the bytes that it did. Two of different versions use CBOR
with names. The hello's layout is unchanged: the version's high byte, which was always 0, now says how far back it goes. Tensors' bytes between agents are outside either encoding. Only a frame's head
is tagged, which a bit in its length says, since frames are queued before the peer's version is known.

The danger of two paths is that one is seldom run. So the log is always tagged, the first frames of a link between agents are, the simulator passes its records through it, and a test passes a sample of every
variant and field through both. That test found at once that `Catalog` was written as a struct and read as a map, which postcard cannot tell apart.

## The log

A skipped field is harmless in a message, and would make one master's ledger differ from another's. So the ledger has a version, and the leader raises it by a record once every address in the
membership has said that it reads it. One that is silent blocks that, since it may come back as it was. A master that meets a later version stops before the next record, and is not let in again.
The cost of always tagging is in the table: 140 bytes and 7,000 instructions a commit.

**The log of 0.2** is postcard of types that have since changed. Keeping copies of those 72 types, with conversions, would have meant code that each later change must touch. Instead their
layout was traced from the code of `1ba85748` into `master/src/log-10.json` (the tracer is in `d965c3eb`; two lists that it did not reach were filled in by hand). It turns the old bytes into tagged ones, and the ordinary rules do the rest.

## Golden files

Samples written by hand miss what is added later. `encoding::samples` invents values from a type's `Deserialize`, until each variant and each optional part has been seen. It leaves out what a type's own checks
refuse, such as a packed history. So there is also a real stopped cluster of each release, log and store, which must start in place with the same values, history, losses and kept fetches.

## The rehearsal

`scripts/rehearse-upgrade` with no argument builds a next release whose launch and ledger have a new first field, and whose agents send a new first kind of report. Three masters and four machines
under TLS were upgraded in 9 s while an old client trained. None of 8,776 steps was lost, the longest pause was 0.4 s, and the rate was 89% of that before. That is one run of a small job on a box at a load
average of 80, so the rate says little. The main job has not been upgraded. From a build of `1ba85748`, three masters upgraded with a stop, on their own folders, lost none of 2,748 steps.

## What is left

- A variant that is new inside a command, a report, a reply or a message between agents drops the connection to an older peer. The order of an upgrade keeps new features unused until nobody is older, but nothing enforces that order.
- The leader does not know an agent's version, so it cannot hold a new command back from just the old ones.

## A second look

Three masters of `1ba85748` were killed in the middle of saves and with unsaved steps, and started under this release. They were also upgraded in wrong orders (agents first, one master, two), and taken back to 0.2 and forward again.
No acknowledged save was lost, and each store was then trained on, put back and cleaned. Deep, endless and oversized CBOR from a client costs only its request (`tests/launch/test_versions.py`).

The runbook's two drills are stricter than before, since they now allow no rollback. Giving up the log is still tested in `test_masters.py`. The rehearsal no longer has the route from 0.1.
