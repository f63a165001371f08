# Launchers and the configuration file

Unless it says that something was seen, this is reasoning: only the chosen design was built.

**One slot a node.** A launcher could ask Slurm for one job with a task on each node. But replacing one lost agent then
needs room inside that job, and by default one failed node ends all of it. So each master and agent is its own `srun`,
or its own Ray actor, and replacing one is only asking again. The cost is that from a login node the cluster is not
scheduled as a whole. Inside `sbatch` the same `srun`s become steps, and it is.

**A keeper in each slot.** Masters must know each other's addresses before any starts, and the manager picks the hosts.
So a slot first runs a few lines of Python that say where they are, and then wait for a command. On Slurm that goes by
`srun`'s own pipes, which also ties the node to the launcher: when the pipe closes, the keeper ends the node. Killing
the launcher with SIGKILL was seen to leave no process and no job.

**When to give up on a machine.** A manager does not notice a frozen agent, so the launcher also asks the leader. The
first version replaced any machine that had been missed for 20 seconds, so that its replacement would be ready within
the 45 that shards are given. That was wrong: killing the agent destroys shards that would have come back after a
30-second cut, and it ignored an operator who had raised the grace. A machine with shards now gets the whole grace.

**Keys are flags.** The file has no schema of its own. Each key is looked up among a command's flags, checked by that
flag's parser, and made its default. `--read-root` and `--log-format` were added meanwhile, and became keys with no
change to this code. Python does not read the file either: it asks the executable for the plan.

**Versions between agents.** Their greeting already carried the version, but a mismatch closed the connection with
nothing in any log. It now logs both versions, as masters do.
