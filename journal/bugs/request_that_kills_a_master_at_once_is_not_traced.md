# A request that kills a master at once is not traced to its user

**How it showed.** By reading. [A leader names whom it is working for](one_request_can_stop_each_leader_in_turn.md) once a turn has taken a second, or has panicked. A process that
dies sooner, as of a stack overflow or one vast allocation, named nobody. Nor did one that died in the planner or in decoding. No request is known that does either.

**Cause.** To the other masters, such a death is the same as a kill.

**Fix.** A stack overflow and a refused allocation both end in an abort. On the coordinator's thread or a planner's, a handler for its signal waits while Raft's thread names that thread's payer, and the keepalives
carry the name to the others. That puts off such a death by about 0.4 s. The name is also left in the master's data folder, and taken up when it starts again. Without that a lone master, which has nobody
to tell, died of the same request at every start. In two runs of three masters that were restarted a second after each abort, the user was barred after two deaths and after three, since a note
can be lost while there is no quorum.

**Still open.** The kernel's kill for memory runs no handler, so it blames nobody unless it comes in a turn that has already taken a second. Decoding has no payer. A leader could name each user before it handles their
request, and wait for the others to hear. That would cost a round trip for each request, and any kill would blame whoever was being served.

Three more ways were weighed, and none was built. A thread was timed to fill 1 GiB in 0.5 s, so a master with under 2 GiB to spare dies before it names anyone.

- Naming a turn or a plan once it has touched much memory narrows that, to about 300 MB between a check and a keepalive. But an honest large plan would then be blamed for any kill while it runs.
- A limit on the process's own memory would turn the kill into an abort. But it counts stacks and pages that are never touched, and so would end masters that have room.
- A master that starts again could see that the kernel has killed something, and blame its last payer. But one whose histories have outgrown its memory would blame whoever was training.

Naming the user whose request is being decoded would not be enough either, since a bar keeps only sessions out, and a request is decoded before it needs one.

**Test.** `a_leader_that_aborts_names_whom_it_was_working_for` and the test after it, in `crates/master/src/tests.rs`. `a_turn_for_which_the_kernel_kills_the_process_within_a_second_has_been_blamed`, in `crates/master/src/strikes.rs`, is expected to fail.
