# Taking far rows, launches and sums off the chain

## Questions for 60 machines

One box has no links and no stalled hosts, so it cannot answer these. Choosing 25 steady machines needs 50 to choose from.

1. What do a longer reach, single launches and trailing sums each gain, and what do fewer owners and fewer tasks a machine?
2. Where does the merged engine stand against `3369f216` and the bare frames, in turns, and where does its time go?
