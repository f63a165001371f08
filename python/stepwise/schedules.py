"""Learning rates that change with `step`, an integer scalar. Each gives a float64 scalar for an optimizer.

Count steps in a variable, so that the rate commits, saves and rolls back with the weights:

    step = g.variable("step", (), "int64")
    rate = sw.schedules.warmup(step, 100) * sw.schedules.cosine(step, 0.01, 10_000)
    updates = [sw.optim.Adam(rate).minimize(loss), step.add(1)]
"""

from __future__ import annotations

import math
from collections.abc import Sequence

import stepwise as sw

__all__ = ["cosine", "exponential", "inverse_sqrt", "linear", "piecewise", "warmup"]


def _progress(step: sw.Tensor, steps: int) -> sw.Tensor:
    return sw.minimum(step / max(steps, 1), 1)


def warmup(step: sw.Tensor, steps: int) -> sw.Tensor:
    """A factor that rises evenly from `1 / steps` to 1, and stays there."""
    return _progress(step + 1, steps)


def linear(step: sw.Tensor, start: float, steps: int, end: float = 0.0) -> sw.Tensor:
    """From `start` to `end` in a straight line, and then `end`."""
    return start + (end - start) * _progress(step, steps)


def cosine(step: sw.Tensor, start: float, steps: int, end: float = 0.0) -> sw.Tensor:
    """From `start` to `end` along half a cosine wave, and then `end`."""
    return end + (start - end) * (1 + sw.cos(math.pi * _progress(step, steps))) / 2


def exponential(
    step: sw.Tensor, start: float, factor: float, every: int = 1, staircase: bool = False
) -> sw.Tensor:
    """Multiplied by `factor` once in `every` steps: smoothly, or with `staircase` all at once."""
    return start * float(factor) ** (step // every if staircase else step / every)


def inverse_sqrt(step: sw.Tensor, peak: float, warmup_steps: int) -> sw.Tensor:
    """Rises evenly to `peak`, and then falls as the inverse square root of the step."""
    elapsed = (step + 1) / max(warmup_steps, 1)
    return peak * sw.minimum(elapsed, sw.rsqrt(elapsed))


def piecewise(step: sw.Tensor, boundaries: Sequence[int], rates: Sequence[float]) -> sw.Tensor:
    """`rates[0]` at first, and the next from each of the ascending `boundaries` on."""
    if len(rates) != len(boundaries) + 1:
        raise sw.GraphError.of("piecewise", "it needs one more rate than boundaries")
    return sw.asarray([float(rate) for rate in rates])[(step >= list(boundaries)).sum()]
