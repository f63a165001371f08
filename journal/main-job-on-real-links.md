# Where the main job's time goes between real machines

*Rows no longer [wait for the weights](pruning.md). [The later pauses](gap-to-the-frames.md) have been traced, and keeping idle cores spinning did not gain again.*

**Problem.** On one box processors are the limit, and links cost nothing. Between real machines a step is a chain of hops,
and a parameter machine moves 1.6 MB each way. We could seldom get machines, and 60 only at the end, so there were two instruments:

- `scripts/slow-network`: the full-size job in 60 network namespaces, behind a switch with links of 150 Mbit/s and 10 ms. That
  is a real network slowed ten times, so a few cores suffice. It shows bytes and hops, and no jitter. (Its switch cannot keep
  up with the pings of 480 machines.)
- 10 and then 19 virtual machines of 4 cores, with as many bytes at each parameter machine as at full size. Their hosts had
  other tenants, who took up to a third of some machines' processor time, so equal runs differ by half.

## The weights waited behind the rows

Behind slow links a step took 250 ms. The trace showed why. Every tower had its rows by 110 ms and the dense weights only at
150: the machine that holds them had put its 1.6 MB of rows on its link 14 ms before the weights were ready, so they began
their four hops 85 ms late.

| Steps a minute behind slow links, one run each | `larkspur` | `heavy` | `gangs` |
|---|---|---|---|
| Frames leave as they are ready | 241 | 108 | 458 |
| Rows always wait for the weights to leave (`6e5fd3f`) | 308 | 93 | 421 |
| And their gradients for the dense gradient | 291 | | |
| Rows wait if the forecast gains 5% (kept), at first | 295 | 91 | 447 |
| The same, with the shallower trees below | 285 | 98 | |

Runs of 15 to 35 s, start-up included; the calm step of `larkspur` went from 250 ms to about 190. In `heavy` the weights are
ready long after the rows, so waiting is a loss, and that is why the forecast decides. It still seems to decide wrongly there:
the bags' sizes vary, so the first plan only guesses at the rows' bytes, and a later one must promise 12%. On 10 real
machines the wait made no difference that showed through the noise (3,050 and 2,031 without, 1,986 and 1,852 with).

**The forecast was wrong too,** 355 ms against 250. It booked a receiver's link when a frame was *sent*, so a frame at the
back of a long queue kept out others that really arrived first. It now says 213 where 203 is measured.

## Hops cost more than we thought

On real machines one hop took 1 to 4 ms, and once a message from an agent to its own task took 15: a virtual core was not
running. A level of a tree waits for the slowest of its hops, so we tried flatter trees for the dense weights, on 19 machines:

| Stripes, radix | Steps a minute |
|---|---|
| As chosen before | 2,637, 2,761 |
| 1, 4 | 3,224, 2,851 |
| 4, flat | 2,978, 3,057 |
| 8, flat | 3,105, 3,002 |
| 16, flat | 4,044, 2,532 |

So between hosts a level now counts as two hops, the trees' shape follows the real number of machines, and a network that has
not been measured is taken to have round trips of 2 ms. Alternately, after and before: 3,125 and 2,610; 3,305 and 3,565; 2,347
and 2,197; 3,487 and 1,858. Three pairs of four favour it, which is suggestive and no more.

That longer hop would have tipped 4,800 tasks back to an exchange of one level, with 500 peers for a parameter machine.
The test had used dearer frames, and missed it. Above 128 peers there are now relays whatever they cost.

## What else we tried there

| On 10 machines, 3 s each, in turn | Steps a minute |
|---|---|
| As it is | 1,760, 1,740, 1,760, 1,880 |
| Each compute machine's processes on one core, to wake fewer virtual cores | 1,900, 1,800, 1,640, 1,660 |
| Every machine's | 1,980, 1,680, 1,800, 1,720 |
| Idle cores kept spinning | 2,040, 2,060, 2,120, 2,180 |

Spinning gains 17%, by taking from the host what others would have used. That is for whoever owns the machines to choose
(`idle=poll`), and not for the engine.

The machines' default congestion control was BBR, which paces a burst out: 2,307, 2,005 and 2,196 on 19 machines, against
2,329, 2,697 and 2,298 with CUBIC, and 2,328, 2,372 and 2,244 with Reno. So agents ask for CUBIC in its place.

## On 60 machines, a lost packet cost 200 ms

The first run on 60 made **415 steps a minute**, half of what `baseline` did there (879), though the same code had made
1,242 and 1,573 on 30. We suspected CUBIC and the new trees. But a build from before both was as slow (318 to 386), and a trace
showed steps of 33 ms among others in which one frame of 2,500 took 300 or 360 ms.

A frame is usually the last packet on its link for that step. When it is lost, nothing behind it shows the gap, and Linux waits
for at least its least timeout, 200 ms. Neither instrument had shown this, since neither lost many packets. It is probably also
why `baseline`, which sends fewer frames, did better, and it is the hand-wired relay's p99 of 200 ms, whose cause was unknown.

| One run of 7 s each | Steps a minute |
|---|---|
| Least timeout 200 ms (other runs, just before) | 399, 531 |
| 20 ms | 660 |
| 8 ms, with 16 stripes | 1,112; with BBR 1,035 |
| 8 ms, with 8, 4 and 1 stripes | 1,240, 1,267, 1,250 |

So agents ask for 8 ms on their own sockets, and the finest stripes are kept for larger tensors, since every frame is a risk. The
option needs Linux 6.15; from 6.11, `sysctl net.ipv4.tcp_rto_min_us=8000` does the same. Stalls of 400 ms still come now and
then, and we have not traced them.

Keeping to 8 stripes has a price that we did not measure: 16 machines now get a tree of two levels again, though flat ones
did better on 19. The planner's test expected one level there, and was changed to expect two.

**The same setting helps the relay as much:** 1,483 and 1,322, against 724 between them. So our lead over it on 60 machines is
this socket option, and not a better exchange.

## Not built

**Sending cold rows ahead.** We had taken it for the next thing to do. But once the weights go first, the rows arrive about
when they do, so by the traces it would gain under 10%. The longest wait left is for gradients to come *in*: 7 to 9 ms of a
real step of 16. About half of them are for rows that the next step does not read, and could come later. That needs a shard
to serve a version that it has only partly made, and we did not attempt it.
