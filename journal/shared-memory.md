# Lending tensors inside a machine

**Problem.** The yardstick doubles (2,050 to 4,150 steps a minute) when a machine's tasks share an address space.
Ours are separate processes, any of which may be killed at any instruction.

**Choice.** One anonymous segment for each machine, with a region for each process, mapped writable only by its
owner. Every tensor of 512 bytes or more is allocated there, so kernels write results where they will be read. A
message lends a tensor by its offset. The lender keeps a clone until the borrower hands the loan back, on the next
message that it has to send anyway.

**Not chosen** (by reasoning).

- *Reference counts in shared memory.* A task killed between two instructions leaks or frees too early. With loans,
  each count is private, and a dead task's are simply dropped by its agent.
- *An arena for each step, freed when the step ends.* Simpler, but an abort frees memory that a slow neighbour is
  still reading, and a kernel that sees its ids change after checking them can crash. It also walks through cold
  memory, where a free list hands back the block that is still in the cache.
- *Unix sockets for the messages.* A reader's wait queue is shared with the writer's, so draining a socket wakes
  the process that is blocked reading the other direction. Pipes do not do that.

The segment is a `memfd`: it has no name, so nothing is left behind however the processes end. A dead task's region
is kept until nothing borrowed from it is in use, and its successor gets another.
