"""Progress bars for work that is measured in bytes or files."""

from __future__ import annotations

from typing import Any

from tqdm.auto import tqdm

QUIET_SECONDS = 0.3


def bytes_bar(title: str, total: int | None, progress: bool | None) -> tqdm:
    return _bar(title, progress, total=total, unit="B", unit_scale=True)


def files_bar(title: str, progress: bool | None) -> tqdm:
    return _bar(title, progress, unit="file")


def _bar(title: str, progress: bool | None, **measure: Any) -> tqdm:
    """By default it shows only on a terminal, and only once the work has taken a moment."""
    shown = {"disable": None, "delay": QUIET_SECONDS} if progress is None else {"disable": not progress}
    return tqdm(desc=title, dynamic_ncols=True, leave=False, **measure, **shown)
