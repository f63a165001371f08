# Replacing masters cut every agent and session off

**How it showed.** After a lone master was replaced, or two of three and then the third died, every machine stayed `DOWN` and
every call of an open session failed. Only restarting the agents helped, which lost every unsaved step.

**Cause.** Agents and sessions learned the masters' addresses only when they connected. The leader's list also replaced the one
that an agent was started with, and a master that had been removed named no leader.

**Fix.** The leader sends the list to every connected agent and client whenever it changes. A master is in that list before it can
vote. For those that were not connected, a removed master sends callers on to the leader that it has found, and an agent keeps any
address from `join` that no leader has named. It tries those only every three seconds, since one may be a second name for a
master, and two joins at one leader displace each other. An agent or an idle session that is away for the whole of a change, until
every master that it knows has been stopped, still has to be given a new address. The runbook says when to stop the old one.

**Test.** The first four tests of `tests/cluster/test_replacing_masters.py`. Every section of the runbook now also runs beside a
job that trains, and is followed by an election.

**Cost.** The protocol has two more messages, `Command::Masters` and `Reply::Masters`.
