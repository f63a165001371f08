# One graph froze the masters

**How it showed.** A request of 33 MB, with 200,000 scatters to a scalar whose list of tasks had a name of 30 MB, kept the leader busy for minutes.
Sent twice, it froze two masters of three. A branch of 1.6 million operations deposed eight leaders in 30 s.

**Cause.** Checking each scatter to a scalar copied the variable's whole declaration. Hashing a step checked each branch and loop a second time. Both
ran on the thread that kept Raft alive.

**Fix.** A scatter is checked against a type and a shape, and a body is hashed without being checked again. What is left follows the size of the
request, which `message_bytes` bounds. It is [not on Raft's thread](long_history_leaves_no_leader.md), and a master whose coordinator is stuck
goes on voting.

**Test.** In `crates/coordinator/src/tests/large_requests.rs`, `checking_a_step_does_not_copy_a_declaration_for_each_operation` takes a fraction of a
second. Before, it had not ended after a minute. The program that first showed the bug writes `Open` by hand, and reaches its case only once that has
the new field `is_named`. The request is then refused in 0.75 s.
