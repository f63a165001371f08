# Masters that give up a log take an empty mount point for their store

**Found by** the second reading of the checks, in a run of `delayed,bulk` under `storms`. Everything was killed, two masters of three were wiped, and the store was unmounted, within 5 s.

**How it shows.** Old sessions are told that their workspaces no longer exist, and new ones train from their first values. Once the store is mounted again, the cluster refuses it as another's.

**Cause.** The one log may lack commits, so `rejoin::bootstrap::found` starts from an empty state. The store's identity goes with the log, though a lack of commits cannot change it. Only agents are asked for it then, and they had restarted.

**Fix.** The new log starts with the old one's store and lives, and nothing else. So the drivers refuse any other store, as they do after a recovery that a leader has begun.

**Test.** `tests/cluster/test_forgotten_store.py`.

**Cost.** The master that has the old log reads it once. To move to a new store, every master's folder must be emptied, and not only most.
