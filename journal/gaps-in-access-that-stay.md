# Gaps in access that stay

The project's records listed several gaps in access and limits. Three are fixed: [parcels](bugs/parcel_goes_to_any_user_who_names_it.md), [safetensors headers](bugs/safetensors_header_takes_a_task_past_its_memory.md) and [a store under a read root](bugs/store_under_a_read_root_shows_a_user_anothers_weights.md).
[The account of a task's memory](one-account-of-a-tasks-memory.md) covers its margins and pauses. The rest were judged by reading, and no fix was tried. `SECURITY.md` states each.

| Gap | What a fix would take | Why it is no serious hole |
|---|---|---|
| A machine's tasks share memory and an address layout | A process and a heap for each user, and a copy of every tensor between tasks | A user runs only the engine's own operations, so it first takes a flaw of memory safety |
| A store that is smaller than `store_bytes` can be filled | The store's size, which a bucket does not have | The limit now covers every way to write. Saves fail, and none that was confirmed is lost |
| Handshakes that succeed are not paced | A user's name, which is known only once the work has been done | It takes a member's credentials, and `stepwise revoke` is the remedy |
| The agents' port for tensors has no pacing | A limit that the bursts of a thousand agents would pass | It admits only nodes, so what remains is a flood, which a firewall stops |
| A revocation is lost with the log, every agent and the store's newer files | A record somewhere else | No record of it is left anywhere |
| Whoever can write to the store can undo a revocation | Signed files, and a key that outlasts the masters' disks | They can already change every weight |
| Without TLS everyone is an operator | TLS | A node refuses to listen beyond loopback without TLS or `--insecure` |
