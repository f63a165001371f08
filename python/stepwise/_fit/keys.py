"""The keys that a loop makes, which are its prefix, `RUN/NAME/`, and an index or a word."""

from __future__ import annotations

import re

from stepwise._session.outline import Numbers, Outline

SKIPPED = "/skipped"
STOP = "stop-"
TAKE = "take-"
_INDEX = re.compile(r"0|[1-9][0-9]*")
_DRAIN = re.compile(r"pending-(\d+)-\d+")
_OWN = re.compile(
    rf"({_INDEX.pattern})({SKIPPED})?|{_DRAIN.pattern}|{STOP}\d+|{TAKE}[0-9a-f]{{12}}-\d+"
    rf"|begin-[0-9a-f]{{8}}|restart-[0-9a-f]{{12}}-\d+-\w+-\w+"
)
"""What follows the prefix in the key of a batch, a skip, a drain, a stop, or a step that moves a dataset."""


def index_in(key: str, prefix: str) -> int | None:
    """The index of the batch that a key is for, if it is of the loop with this prefix."""
    tail = key.removeprefix(prefix).removesuffix(SKIPPED)
    return int(tail) if key.startswith(prefix) and _INDEX.fullmatch(tail) else None


def indices_in(history: Outline, prefix: str) -> Numbers:
    """Those of the loop's batches that stand, whether trained on or skipped."""
    return history.counted(prefix) | history.counted(prefix, SKIPPED)


def last_batch_in(history: Outline, prefix: str) -> int:
    """The step of the loop's last batch, or 0."""
    return next((step for step, key in reversed(history.ends) if index_in(key, prefix) is not None), 0)


def last_step_in(history: Outline, prefix: str) -> int:
    """The loop's last step of any kind, or 0."""
    return next((step for step, key in reversed(history.ends) if is_own(key, prefix)), 0)


def is_own(key: str, prefix: str) -> bool:
    """Whether the loop with this prefix makes such a key. Other steps' keys may begin with that too."""
    return key.startswith(prefix) and _OWN.fullmatch(key, len(prefix)) is not None


def drain_key(prefix: str, done: int, number: int) -> str:
    """That of one of the steps that apply pending gradients, after so many batches."""
    return f"{prefix}pending-{done}-{number}"


def drained_at(key: str, prefix: str) -> int | None:
    """How many batches came before a step, if it has such a key."""
    found = _DRAIN.fullmatch(key, len(prefix)) if key.startswith(prefix) else None
    return int(found[1]) if found else None
