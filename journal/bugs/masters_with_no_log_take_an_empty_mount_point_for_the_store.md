# Masters with no log take an empty mount point for the store

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** All masters lost their disks while the store was not mounted. The saved workspace opened empty, and a save was confirmed into the bare folder.

**Cause.** Any store with no identity was given one at once, and the agents were not asked.

**Fix.** Such masters first wait for an agent, for up to 4 s. While one that is present remembers another store, they write nothing and say why. If such an agent joins later, they make no first workspace. Agents already brought the store's id in their memos.

**Test.** `masters_with_no_log_take_no_other_store_while_an_agent_knows_of_the_real_one`, in the coordinator's `tests/backups.rs`.

**Cost.** A new cluster with no agent serves 4 s later. To move running agents to a new store, restart them.
