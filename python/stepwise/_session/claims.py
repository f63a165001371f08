"""Keeps one session of a run from taking a dataset's rows while another has moved its position.

A session *claims* a dataset before it moves it, with a step whose key has a higher number than any claim
before. Each step that advances or moves the dataset names the claim that would follow the one that its
session goes by, and the leader refuses it if the run has made that claim or a later one.
"""

from __future__ import annotations

import hashlib
import math
import re
from typing import NamedTuple

from stepwise._session.records import Commit

_KEY = re.compile(r"/claim-[0-9a-f]{12}-\d{10}$")


class Claim(NamedTuple):
    """The default comes before any."""

    step: int = 0
    number: int = 0
    """It is odd if a move is to follow, and even if the claim only stops the move of the one before."""

    def next_number(self, moves: bool) -> int:
        return self.number + 1 + (self.number % 2 == moves)


def key_of(run: str, dataset: str, number: int) -> str:
    return f"{_stem(run, dataset)}{number:010}"


def is_claim(key: str) -> bool:
    """Such a step changes nothing, so nothing is lost with it."""
    return "/claim-" in key and _KEY.search(key) is not None


def last_in(history: list[Commit], run: str, dataset: str) -> Claim:
    stem = _stem(run, dataset)
    claims = (Claim(step, int(key[-10:])) for step, key in reversed(history) if key.startswith(stem))
    return next(claims, Claim())


def first_step_in(history: list[Commit], run: str, dataset: str) -> float:
    """The step of the first claim, or infinity."""
    stem = _stem(run, dataset)
    return next((step for step, key in history if key.startswith(stem)), math.inf)


def _stem(run: str, dataset: str) -> str:
    return f"{run}/claim-{hashlib.sha256(dataset.encode()).hexdigest()[:12]}-"
