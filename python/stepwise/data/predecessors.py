"""What the source of a warm start knew of its datasets.

It is copied with the model, into variables under `NAME/inherited/`, since the source may be gone by the time
that a loop begins.
"""

from __future__ import annotations

import contextlib
import contextvars
import re
from typing import TYPE_CHECKING, Any

import numpy as np

from stepwise._graph.graph import Graph
from stepwise._session.sources import Begun
from stepwise.data.ledger import PAGE, Ledger, hash_of
from stepwise.data.passes import Pass, State
from stepwise.errors import CheckpointError, Denied
from stepwise.init import from_checkpoint

if TYPE_CHECKING:
    from stepwise._session.base import Session
    from stepwise._session.records import SavedVariable


def copy(session: Session, graph: Graph, name: str, saved: dict[str, Any], goes_on: bool) -> None:
    """Copies what the columns meant in a checkpoint; and if the dataset `goes_on`, which files were read."""
    workspace, owner, begun = saved["workspace"], saved["owner"], Begun(session, graph)
    own = f"{name}/inherited/{hash_of([workspace]) % 2**32:08x}"
    if workspace == session.workspace or any(it.startswith(own) for it in begun.provenance):
        return
    contents: list[SavedVariable] = []
    # A model that was made long ago may have outlived its source.
    with contextlib.suppress(CheckpointError, Denied):
        checkpoint, contents = session._contents(workspace, begun.checkpoint_for(saved), owner)
    pages = [it for it in contents if it.name.endswith("/files0") and it.shape == (PAGE,)]
    # A dataset may have been renamed. Then nothing says which of the source's the model was trained on.
    pages = [it for it in pages if it.name == f"{name}/files0"] or pages
    wanted = {f"{own}-{number}": it for number, it in enumerate(pages)}
    if goes_on and f"{name}/inherited/position" not in begun.provenance:
        parts = (
            (it, re.fullmatch(rf"{re.escape(name)}/(position|order|files\d+)", it.name)) for it in contents
        )
        wanted |= {f"{name}/inherited/{part[1]}": it for it, part in parts if part}

    def declare() -> list[Any]:
        copies = Graph(copies=graph.copies)
        for target, it in wanted.items():
            first = from_checkpoint(workspace, it.name, checkpoint, state=False, owner=owner)
            copies.variable(target, it.shape, it.dtype, first)._used_as("State")
        return list(copies.variables.values())

    if wanted:
        session.compile(contextvars.Context().run(declare))


def first_pages(session: Session, name: str) -> list[np.ndarray]:
    """Those of the sources' ledgers."""
    pattern = rf"{re.escape(name)}/inherited/\w+-\d+"
    return [session.read(it.name) for it in session.variables() if re.fullmatch(pattern, it.name)]


def state(session: Session, name: str) -> State | None:
    """The dataset of that name as the source of a whole model's warm start had it."""
    prefix = f"{name}/inherited/"
    parts = {it.name.removeprefix(prefix) for it in session.variables() if it.name.startswith(prefix)}
    if not parts.issuperset(["position", "order"]):
        return None
    pages = [session.read(f"{prefix}files0") if "files0" in parts else np.zeros(PAGE, np.int64)]
    pages += [session.read(f"{prefix}files{number}") for number in range(1, Ledger.pages_in(pages[0]))]
    last = Pass(*session.read(f"{prefix}order").tolist())
    return State(int(session.read(f"{prefix}position")), last, np.stack(pages))
