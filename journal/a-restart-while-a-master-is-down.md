# A restart while another master is down

**Problem.** Of three masters, A is down and C restarts on its own sound disk. B never stopped. Plain Raft goes on in a second. We stopped until A was back, said only "there is no leader", and the
one command that helped gave up the log, and with it every unsaved step.

**Why B cannot vouch for C.** B sees the same in these two stories.

1. A died, and then C was restarted.
2. B was cut off. A and C elected A, and committed steps that clients were told of. A was cut off in turn, and C came back on an image of its disk from before.

In both, A is silent and C shows a log that agrees with B's. In the second, B and C would go on without steps that only A has. Nothing on C's disk can tell them apart, and nor can B's memory.
Timing could, since the second takes longer, but no decision about safety depends on time.

**Why witnesses cannot vouch before the vote.** A workspace's witnesses hear of each step before a client does, so they can tell the two stories apart, but only together with the store. A could have named
other witnesses, or let a manifest stand in for them, and the log has to be compared with both, for every workspace. That is the leader's work on a doubted log (`durability`), and it writes to the log and claims
the store's fence as it goes. It would have to be built again as a read-only procedure for masters with no leader, with agents answering those. Even then it proves too little for a *vote*: nobody witnesses a change of
the masters. In story 2, A and C could have added D and E, and A, D and E would still be a working cluster beside B and C.

**Going on at once, and asking the witnesses afterwards,** gives no wrong answer. But in story 2 it turns a wait that would have lost nothing into a rollback, by the vote of an old disk, and it can make two clusters.
That is an operator's decision.

**Choice.** They wait, and `stepwise masters` and `stepwise status` say for whom, name the command, and say what it would cost. The command now keeps the best log if most masters are there with logs of its history.
The operator's word rules out the second cluster. The witnesses then judge the log as after any start from disks: in story 1 nothing is lost, and in story 2 the loss is reported. `tests/cluster/test_masters.py` has both.

The kept log gets a new and higher history. Otherwise A's log, with its later terms, would outrank it the next time that all compared logs, and steps committed since would go.

Five masters need no operator for this.

## A second look

The operator's word was given falsely, with the absent master only cut off, in network namespaces, while a client on each master saved without a pause. The cases were current disks, old disks, old disks with half the agents cut off too,
a second resumption from an old disk, and one master resuming against two that still ran. No acknowledged save was missing from the store afterwards, of 5,942. In the last case there were two leaders, and only the resumed one acknowledged saves.

One thing was wrong. With one master upgraded from 0.2 and two still training, the new one called them unreachable and advised the command, though both had answered with their version. It now shows them, and refuses the word.
