# Hosts that stall, and links that are full

**Problem.** [On 300 real machines](the-new-path-on-real-machines.md), lags of 18 to 33 ms ended three epochs in 72 s, plans went round a sound link, and 64 shards moved during a save.
On 60, a job with steps of 3 s had 130 machines marked slow for 16 to 59 ms, and three of its links were called cut during saves. All that follows comes from the leaders' logs of those runs. None of it has been timed there.

## A lag must pay for its remedy

A machine was a straggler from the first tick in which it stood out, whatever the step and the cluster. Each mark costs two changes of plan, one to leave the machine and one to take it back, and a change took 2 s on 300 machines.

| Option | Verdict |
|---|---|
| A higher least lag, such as 60 ms | A machine that is always 50 ms late would halve a job of 50 ms for good |
| Mark only once the measured pace has dropped | A window is 16 steps, so a slow machine would take over 3 s to find. And a save lowers the pace by itself |
| Wait until the lag has cost what the remedy would | Chosen. A lag costs its share of the step for as long as it lasts, and a change costs 5 ms a machine |

The slow link was between two parameter machines, and was found twice. Each end names its latest peer, so the two hosts that stall most name each other. Their stolen time now excuses a link that is sometimes prompt.

## The 64 shards

We first blamed the way round the link. But the log has a round of levelling, of 16 units of four variables each, 15 s after the job began. It ended 55 s later, since the save held it up.
Sixteen units are one machine's share. We infer that the new variables had avoided one machine, for a mark or for its stolen time, and that levelling undid this as soon as the reason had passed. The same avoidance put 21 tables behind three of ten links.

New shards now avoid only a machine that lags by 200 ms or more, and a milder lag only breaks ties. An earlier try (`5fb758bf`) compared the lag with the tables' transfers, which would not have helped a job of short steps.
A step that fits nowhere without the slow machines is planned again with them.

## A full link

Pings to the machines concerned came back 40 to 50 ms late, so their queues were full and short packets got through. We infer that a long one was dropped again and again. Linux tries such a packet twice a second if its own queue refuses it, and ever more rarely otherwise, so six drops make 3 s of silence.
A link now counts as alive while any packet comes over it and its round trips show a queue, for up to 8 s. Without the queue, a link that drops all long packets would take 8 s to find each time, and calls would fail before plans went round it.

## The first packet to a peer

In large clusters there, it can take seconds. The runs on 300 machines had no suspicion, loss or cut from that. Beyond 800, a machine already had 6 s and a link 9 s, but a ping had only 0.5 s, and three that were as late made a machine flap for five minutes. Pings now share in the slack, and one that is late in a congested cluster is no outage.
