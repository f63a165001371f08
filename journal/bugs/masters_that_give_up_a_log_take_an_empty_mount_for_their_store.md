# Masters that give up a log take an empty mount point for their store

**Still open.** (wrong answer) If every node restarts while the store is not mounted, and most masters have lost their disks, workspaces open empty, though one master's log names the real store. That store is untouched: stop the cluster, empty the masters' folders, mount it and start again.

**Found by** the second reading of the checks, in a run of `delayed,bulk` under `storms`. Everything was killed, two masters of three were wiped, and the store was unmounted, within 5 s.

**How it shows.** Old sessions are told that their workspaces no longer exist, and new ones train from their first values. Once the store is mounted again, the cluster refuses it as another's.

**Cause.** The one log may lack commits, so `rejoin::bootstrap::found` starts from an empty state. The store's identity goes with the log, though a lack of commits cannot change it. Only agents are asked for it then, and they had restarted.

**Fix, untried.** Have a log that is given up vouch for its store as a running agent does.

**Test.** `tests/open_bugs/test_open_forgotten_store.py`. With only one master wiped, the folder is refused.
