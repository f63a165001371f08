# Whoever could read a prediction's marker could add files to it

The marker had the token that a graph must show the workers.

**Cause.** One value was both the lock and the key.

**Fix.** The marker has the token's SHA-256. The token is the name of the prediction's checkpoint, which only the workspace's users can list.

**Test.** In `tests/cluster/test_predict.py`.
