# What real machines wait for

**Problem.** [The last runs](the-new-path-on-real-machines.md) missed their targets on 60 and on 300 machines. Their traces say "transit", which is the link, a wait for a core at either end, or a stalled host.
No trace of `dlrm` on real links has been kept.

## Questions for 60 machines

One box cannot answer these, since its links cost nothing and its machines share their cores. Both jobs wait for the slowest of 50 machines, and for links that 50 share, so fewer would not do.

1. Does an agent wait for a core behind its own towers? Does the main job gain if tasks give way to it?
2. How many of the main job's packets are acknowledgements or needless repeats, and what do they cost?
3. Where does a step of `dlrm` go on links of 1 Gbit/s, and do 8 steps in flight beat 3 there?

## Questions for a second sitting

4. Stalled machines set the main job's pace. Do fewer owners, which give those machines fewer frames, shorten a step?
5. Why did `dlrm` end three epochs in 28 steps, with nothing in the log? What does it gain when long routes leave the shards' tasks?

## A question for a third

6. The slowest towers hid whatever the routes' move gains. With the dense layers taken out, so that compute machines need only one core, is the tables' chain shorter? Two parameter machines must still serve 50, or rows would cross in place of sums.

## The last question

7. On 60 machines with saves, where does the main job now stand against `1ba85748` and the hand-wired code, in turns, and what does `dlrm` make?
