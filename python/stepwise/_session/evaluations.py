"""Tells by their keys the steps that only evaluated a model, on which no later training depends.

Such a step updates nothing but the position of one dataset, if that. The key that is made up for it says so,
since the history has nothing else from which a later program could tell.
"""

from __future__ import annotations

import re
from collections.abc import Iterable

_EVALUATION = re.compile(r"[0-9a-f]{10}-evaluation-(?:([0-9a-f]{12})-)?\d+")
_RESTART = re.compile(r"/restart-([0-9a-f]{12})-\d+-\w+-\w+$")


def kind_of(label: str | None) -> str:
    """The part of the key between the session's token and the count. `label` is the dataset's."""
    return "evaluation-" if label is None else f"evaluation-{label}-"


def among(keys: Iterable[str], spared: set[str]) -> set[str]:
    """The keys of evaluations and of their datasets' restarts, but for the datasets with `spared` labels."""
    evaluations: dict[str, str | None] = {}
    restarts: dict[str, str] = {}
    for key in keys:
        if "-evaluation-" in key and (found := _EVALUATION.fullmatch(key)):
            evaluations[key] = found[1]
        elif "/restart-" in key and (found := _RESTART.search(key)):
            restarts[key] = found[1]
    labels = set(evaluations.values()) - spared
    return {key for key, label in (evaluations | restarts).items() if label in labels}
