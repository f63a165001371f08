"""What the other checks lack: hostile users, zones, a second cluster, long work and the runbook.

Each scenario has a cluster of its own, with a ceiling on every process's memory. In most, an honest user
trains all the while. The checker imports nothing of Stepwise. `./check` runs none, since they take minutes.
"""
