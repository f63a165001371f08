"""What a loop shows of itself: a progress bar, and scalars for TensorBoard."""

from __future__ import annotations

import itertools
import math
import os
import sys

from tqdm.auto import tqdm

from stepwise._fit.curves import Curves
from stepwise._session.records import Result

SCALARS_ON_THE_BAR = 4


class Display:
    """Either part may be off. By default the bar shows on a terminal."""

    def __init__(self, progress: bool | None, logdir: str | os.PathLike[str] | None, loop: str) -> None:
        """`loop` tells this one from any other that has the same `logdir`."""
        self._curves, self._loop = None if logdir is None else Curves.of(logdir), loop
        self._bar = tqdm(
            unit="step",
            dynamic_ncols=True,
            disable=None if progress is None else not progress,
            # A log keeps every frame.
            mininterval=0.1 if not progress or sys.stderr.isatty() or "ipykernel" in sys.modules else 5,
        )

    @property
    def has_bar(self) -> bool:
        return not self._bar.disable

    def restart(self, index: int, total: float) -> None:
        """The next batch is this one."""
        self._bar.total = None if total == math.inf else total
        self._bar.n = self._bar.last_print_n = index

    def advance(self, index: int, result: Result | None) -> None:
        """A batch has committed. Its result is None if it was skipped, or that has expired."""
        if self._curves is not None and result is not None:
            self._curves.add(self._loop, index, _scalars(result))
        if self._bar.update() and result is not None:
            self._bar.set_postfix(dict(itertools.islice(_scalars(result).items(), SCALARS_ON_THE_BAR)))

    def say(self, message: str) -> None:
        if self.has_bar:
            self._bar.write(message, file=self._bar.fp)

    def close(self) -> None:
        self._bar.close()
        if self._curves is not None:
            self._curves.flush()


def _scalars(result: Result) -> dict[str, float]:
    return {str(key): value.item() for key, value in result.items() if value.ndim == 0}
