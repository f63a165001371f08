"""Tells by their keys the steps that only evaluated a model, on which no later training depends.

Such a step updates nothing but datasets' positions and metrics' counts, if those. The key that is made up for
it has a label for each, since the history has nothing else from which a later program could tell. The leader
is told each step's kind instead, and no step may have a key that says otherwise.

The key of a step that writes a few other variables has labels too, for a loop that does not use those.
"""

from __future__ import annotations

import re
from collections.abc import Iterable

from stepwise._session import claims
from stepwise.data import _label_of

EVALUATION = "evaluation-"
_MADE_UP = re.compile(r"[0-9a-f]{10}-((?:evaluation-|write-[0-9a-f]{12}-)(?:[0-9a-f]{12}-)*)\d+")
_EVALUATION = re.compile(r"[0-9a-f]{10}-evaluation-((?:[0-9a-f]{12}-)*)\d+")
_WRITE = re.compile(r"[0-9a-f]{10}-write-((?:[0-9a-f]{12}-)+)\d+")
_RESTART = re.compile(r"/restart-([0-9a-f]{12})-\d+-\w+-\w+$")
_MOST_LABELS = 64
"""More would make too long a key."""
_MOST_WRITTEN = 4
"""A step that writes more is taken to train, and every one of its keys would cost more."""


def kind_of(names: list[str]) -> str:
    """The part of the key between the session's token and the count, given the datasets and metrics."""
    labels = "".join(f"{_label_of(name)}-" for name in names)
    return f"{EVALUATION}{labels}" if len(names) <= _MOST_LABELS else ""


def kind_of_write(variables: list[str]) -> str:
    """Like `kind_of`, for a step that is no evaluation."""
    labels = "".join(f"{_label_of(name)}-" for name in variables)
    return f"write-{labels}" if 0 < len(variables) <= _MOST_WRITTEN else ""


def kind_in(key: str) -> str | None:
    """What `kind_of` or `kind_of_write` gave, if a key has such a form."""
    found = _MADE_UP.fullmatch(key)
    return found[1] if found else None


def misleads(key: str, kind: str) -> bool:
    """Whether a key would say that a step of this kind is of another."""
    return kind_in(key) not in (None, kind) or _RESTART.search(key) is not None or claims.is_claim(key)


def labels_in(key: str, of_writes: bool) -> set[str] | None:
    """Those of all that a step changed, if its key says."""
    found = _EVALUATION.fullmatch(key) or _RESTART.search(key) or (of_writes and _WRITE.fullmatch(key))
    return set(found[1].split("-")) - {""} if found else None


def only_reads(key: str) -> bool:
    """Whether its key shows that a step changed nothing."""
    found = _EVALUATION.fullmatch(key)
    return found is not None and not found[1]


def labels_of(variable: str) -> set[str]:
    """Those that may stand for a variable. A dataset's are `NAME/position` and `NAME/order`."""
    return {_label_of(variable), _label_of(variable.rpartition("/")[0])}


def changed_by(keys: Iterable[str]) -> set[str]:
    """The labels of all that the evaluations and restarts among these steps changed."""
    matches = (_EVALUATION.fullmatch(key) or _RESTART.search(key) for key in keys)
    return {label for labels in {it[1] for it in matches if it} for label in labels.split("-") if label}


def among(keys: Iterable[str], spared: Iterable[str]) -> set[str]:
    """The keys of evaluations and of their datasets' restarts, unless they change a `spared` variable."""
    used = {label for variable in spared for label in labels_of(variable)}
    evaluations: dict[str, str] = {}
    restarts: dict[str, str] = {}
    for key in keys:
        if "-evaluation-" in key and (found := _EVALUATION.fullmatch(key)):
            evaluations[key] = found[1]
        elif "/restart-" in key and (found := _RESTART.search(key)):
            restarts[key] = found[1]
    idle = {labels for labels in set(evaluations.values()) if used.isdisjoint(labels.split("-"))}
    idle.update([label for labels in idle for label in labels.split("-")])
    return {key for key, labels in (evaluations | restarts).items() if labels in idle}
