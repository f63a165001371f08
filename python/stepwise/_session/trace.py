"""What every process did in a few steps."""

from __future__ import annotations

import os
from dataclasses import dataclass, field
from pathlib import Path


@dataclass(frozen=True)
class Trace:
    """Print it to see where the steps' time went. Make one with `session.trace`."""

    summary: str
    perfetto: str = field(repr=False)
    """The whole timeline, as JSON that Perfetto opens."""

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes the timeline to a file."""
        Path(path).write_text(self.perfetto)

    def __str__(self) -> str:
        return self.summary
