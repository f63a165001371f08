# An attack on a shared cluster

[The limits for users](limits-for-users.md) were written at the same time as uploads and warm starts, and nobody but their author had tried
them. So someone who wrote neither read the code and attacked it at `14e23dd`: two machines under TLS, tasks of 256 MiB, and a neighbour who ran
one step every 20 ms. The box was very busy, so the pauses are rough. `tests/cluster/test_attacks.py` repeats the attacks that were fixed.

## What got through

| Attack | Before | The fix |
|---|---|---|
| Share a workspace with a tempting name, wait for a visitor to compile a warm start of a variable that exists, and drop that variable | Her next step made it again from her private checkpoint, and the attacker read it | The rule about strangers is checked where variables are created, and no longer as a step arrives |
| A 3 MB graph whose import's `rest` is an import, a million deep | The master overflowed its stack and died | Bodies' guard on depth now serves every type that contains itself |
| A loop of 2,000 operations in 4,000 replicas | Both agents took 1.9 GB and fell silent, and the neighbour's step failed | A machine's part of a plan is limited by `operations` and `message_bytes` |
| Go on uploading after being revoked | It worked after 2 s, and after 70 s under a new leader, which knew of no grant | Grants are leases of 30 s, and end at once with their session |
| Declare an upload of 2^60 bytes, or send pieces by way of the leader | 160 MiB stored under a quota of 1 MiB, and 80 MiB for an upload of one byte | The size is checked against the quota and kept in the log, and asking again does not renew the budget |
| Ask for 1,280 grants; or have two users hold 16 idle links | Another user's upload failed | Agents evict nobody, and have limits for each user and none in common |
| Name parts with paths of 10 MB | The master took 1.2 GB and paused for 2.9 s | Paths are bounded, and the list counts in `record_bytes` |
| Name a part of 200 MiB for a tiny variable | Every task read it whole | A part has 16 MiB or one row |
| Queue restores with names of 50 MB behind an endless step | The master took 1.6 GB for 30, and 17,000 were allowed | Waiting requests have 8 MiB a workspace |
| Share with 60 million empty names | The master took 3.2 GB and paused for 3.2 s | The decoder counts the bytes that are outside arrays and text |

On the fixed build each of these was refused or harmless, no node died, and the neighbour got no error and never waited over 1 s. The master's peak was
698 MiB, under eight messages of empty tensors at once. The largest plans that were tried under the limits paused the neighbour for 0.6 s.

## What held

Reading another's checkpoint directly, naming another's parts (also by `..`, `%2E%2E` and `//`), `from_file` outside the read roots, watching
another's workspace, operators' requests from a user, other requests with extreme arguments, snapshots held over dense writes, graphs of
240,000 operations and 880 workspaces made and dropped in 20 s.

## Choices

- **Leases, and not a broadcast of each revocation.** A broadcast misses an agent that is cut off, and a new leader would need the list of grants.
  A client already asks again after any failure, so leases needed no change there. They cost a long upload a quarter of a second twice a minute.
- **One count in the decoder, and not a bound on each vector.** Postcard takes tags, lengths and integers a byte at a time, and arrays and text in one
  piece. Counting the former bounds every vector in every request, including those that are added later.
- **A limit on each machine's part, and not on the whole step.** The harm is done to one agent, and an honest recurrent model in 4,000 towers has
  over a million operations in its bodies. Decoding plans on another thread would shorten the pause, but would not bound the memory.

## A wrong guess

`compiled_bytes` was expected to refuse the main job. The leader's own estimate for it is 13 MB with 80 shards of 15 GB and 400 towers, and 130 MB with
800 shards and 4,000 towers. With towers of 100 layers it is 179 MB and 1.78 GB. The limit is 2.15 GB, so the default stays.

## What is left

Fourteen steps with constants of 50 MB took a task of 256 MiB to 800 MiB, and paused the neighbour for 5.6 s. A write to 4,000 shards took two tasks
to 570 MiB, and paused it for 2.9 s. Neither is fixed. Programs and parts in flight should be charged to their user's account on the task.
[Both have since been fixed](bulk-data-and-neighbours.md), and the cause of the first pause was another.

[A second attack](a-second-attack.md) found more.
