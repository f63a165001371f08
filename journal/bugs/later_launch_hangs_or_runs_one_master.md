# A later launch hung, or ran with one master

**How it showed.** A second launch on a data folder hung if one master's folder was damaged or it asked for fewer masters. If it
asked for more, the new ones were never let in.

**Cause.** Each launch has new addresses. The members came from the best old log, and only a sound disk let a master at a new
address stand for an old member.

**Fix.** The launcher holds the folder's lock and its nodes end with it, so it gives its masters its word that no others run. If
the best of their logs was written at another address, they wait for each other and all become the voters (`rules::relocation`).
The log is kept by the usual rule, if at least half of its voters' disks are there. Otherwise the workspaces come from the store.
A record of each master's earlier addresses was rejected, since a launch that fails half way, or a `masters replace`, makes it
wrong.

**Test.** `test_every_master_of_the_later_launch_votes`, in `tests/launch/test_later_launches.py`.
