# A bound for the streaming AUC

**Problem.** `StreamingAUC` promises to be within 0.001, or NaN. It estimated the order within a bin from the scores' moments, and gave NaN if the estimate was large. Three fixes in a row each met another distribution: ties, a narrow cluster with outliers, and skewed scores. Moments do not determine ranks, so no fourth would have been the last.

| Option | Verdict |
|---|---|
| Higher moments | Tried before. They mended ties, and were off by 0.008 for a narrow cluster |
| NaN whenever the pairs that share a bin could matter | Sound, but by our arithmetic logits with a deviation under 0.02 would be NaN, and so would any large tie among other scores |
| Each bin's commonest score | Mends ties alone, and is no sum, so replicas cannot add it up |
| A count for every distinct score | Exact, and unbounded in memory |
| Finer histograms that distant bins share | **Chosen** |

**How it works.** A score's rank is its bin and two digits in base 128. Each digit has a histogram of 4,096 groups, and a score's group is all that comes before the digit, modulo 4,096. A pair in one bin is ordered by the first digit in which it differs. Pairs from other bins fall in a group too, but their number is known: the group's pairs, less those that the level above left tied. Each is off by at most a half, which gives the bound. For a wide distribution it is about 0.0004, and for one that spans under 4,096 cells it is 0.

Two heavy ties can fall in one group, about once in 2,000 pairs of them. If the bins hold nothing else, their moments show that each is one score, and the bins alone are exact. The result takes whichever bound is smaller. That also covers counts from an earlier release, which have no digits.

**Result.** Six distributions with twelve seeds each, the three above among them, are all within 0.0003 and none is NaN.

**Left.** Logits that agree to about seven digits count as tied. That is finer than float32 for probabilities over 1e-12.
