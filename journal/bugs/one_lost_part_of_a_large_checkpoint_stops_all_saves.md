# One lost part of a large checkpoint stopped all saves

**How it showed.** After the store lost one part of a workspace with 170,000 parts and 100 kept checkpoints, each save deposed the leader. No save
succeeded, so the damage was never mended.

**Cause.** For each record of damage, and each later checkpoint, every master composed every kept checkpoint from nothing. The leader did so on Raft's
thread, on top of the work of the save itself.

**Fix.** `Saving::find_needed_damage` goes through the checkpoints in order, and looks only at the layers that each adds. It then asks whether a
checkpoint still needs a damaged part by composing that part's span alone. The work of a save still follows the number of parts, but is [no longer on
Raft's thread](long_history_leaves_no_leader.md).

**Test.** In `crates/coordinator/src/tests/long_turns.rs`, `a_missing_part_does_not_have_every_checkpoint_composed` counted 800,000 before and counts
60,000 now. It also compares the damaged checkpoints with a full composition of each.
