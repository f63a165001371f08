# Each restore lists every earlier loss

**How it showed.** A workspace went back and forth between two checkpoints, 30,000 steps apart with keys of 1,000 characters. The first restore took 0.35 s and the twelfth 8.7 s. A program that did it 120 times no longer ended in 480 s.

**Cause.** It was thought to be in the leader, but a profile had the time in the client. After each restore, it asked for every loss to see whether a dropped plain table had come back beside the index of a table by key.

**Fix.** It looks at the variables first, and lists the losses only if a table has an index that its checkpoint lacks. The twelfth restore takes 0.05 s, and those that undo the 30,000 steps 0.15 s.

**Test.** `test_a_restore_lists_no_earlier_loss`.
