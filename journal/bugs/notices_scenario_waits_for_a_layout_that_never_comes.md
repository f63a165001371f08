# The scenario `notices` waits for a layout that never comes

**Found by** the judge's own runs. It had never passed whole.

**How it showed.** An episode with two copies stalled before its notice.

**Cause.** The scenario was wrong. It waits for two machines that have one home each. But all its episodes share a cluster, whose leader keeps homes off the machines that earlier episodes cut off or slowed. The four homes were on two machines, two each.

**Fix.** A job whose homes are not one to a machine moves them before it trains. Its faults, limits and checks are as they were. Seed 1 then passed all 14 episodes.

**What remains.** With two copies, an episode took up to 107 s. A step that writes every row makes a new copy take about four whole passes, on links of 50 Mbit/s. That is close to the 100 s that the judge gives a cluster to settle, and probably why copies were once still missing then.

`test_notices_scenario.py` has since overrun that limit once, on an overloaded host. Copies were whole after 26, 48 and 57 s with `3369f216`, and after 28, 32 and about 85 s with `8104ba09`, so the tail is probably no longer than it was.
In both, machines are called slow while copies fill their links, and the drain outlasts its notice of 25 s. Whether the first prolongs the copying is not known.
