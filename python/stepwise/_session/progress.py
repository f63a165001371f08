"""Progress bars for work that is measured in bytes."""

from __future__ import annotations

from tqdm.auto import tqdm

QUIET_SECONDS = 0.3


def bytes_bar(title: str, total: int | None, progress: bool | None) -> tqdm:
    """By default it shows only on a terminal, and only once the work has taken a moment."""
    shown = {"disable": None, "delay": QUIET_SECONDS} if progress is None else {"disable": not progress}
    return tqdm(desc=title, total=total, unit="B", unit_scale=True, dynamic_ncols=True, leave=False, **shown)
