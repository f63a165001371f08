"""What a dataset's model has been trained on apart from its own ledger, by what `origins` has recorded."""

from __future__ import annotations

import re
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from stepwise.data.ledger import Ledger
from stepwise.data.origins import Held, Origin, Record, datasets_in, folder_of, pending, tag_of
from stepwise.data.state import State, mark_of
from stepwise.errors import CheckpointError, Denied, InvalidRequest

if TYPE_CHECKING:
    from stepwise._session.base import Session


class Model(NamedTuple):
    """The weights of the steps that read a dataset."""

    used: set[str]
    trained: set[str]


class Heritage(NamedTuple):
    token: int = 0
    """That of the origin which the next ledger follows, or 0 if there is none to follow."""
    state: State | None = None
    """The record that takes the place of the dataset's own."""
    rival: State | None = None
    """The record of some of the weights, where the others have the dataset's own."""
    is_cold: bool = False
    """Whether some of the weights have read nothing, whatever the dataset's own record says."""
    is_unknown: bool = False
    renamed: tuple[State, ...] = ()
    """The records of the source's datasets, if none of them has this one's name."""
    is_partial: bool = False
    """Whether the dataset's own record began after the weights had been trained on unknown files."""

    def is_plain(self) -> bool:
        """Whether the dataset's own record is all there is to it."""
        return not any(self[1:])


def review(session: Session, name: str, own: State, model: Model) -> Heritage:
    held: Held = {it.name: it.provenance for it in session.variables()}
    has_untagged = f"{name}/inherited/position" in held
    origin = pending(session, name, own, held, has_untagged)
    if origin is None or not (brought := _brought(origin, name, model, held)):
        # Release 0.3 brought a source's record only if it had this name.
        is_settled = mark_of(own) and (has_untagged or not Ledger.is_old(own.pages["files0"]))
        found = Heritage() if is_settled else _without_origin(session, name, model, held)
        if mark_of(own) and found.is_unknown:
            found = Heritage(is_partial=True)
        return found._replace(token=origin.token if origin and model.trained else 0)
    copy = _read(session, folder_of(name, origin.copy), held) if origin.record == Record.COPIED else None
    if origin.record == Record.EMPTY:
        renamed = _copies(session, origin.tag, held)
        return Heritage(origin.token, is_cold=bool(origin.mark), renamed=renamed)
    if copy is None:
        return Heritage(origin.token, is_unknown=True)
    if origin.is_whole and mark_of(own) in (0, origin.mark):
        # Any other weight may be new, or may have been trained by the dataset's own record.
        others = {tag_of(held.get(it)) for it in model.trained - brought}
        marks = {mark_of(State.read(session, folder_of(name, it), held)) for it in others}
        is_mixed = (origin.mark and others) or marks - {0, mark_of(copy)}
        # If it trains only new weights, they may be a head that goes on or a student that needs every file.
        is_apart = is_mixed or (model.trained and brought.isdisjoint(model.trained))
        return Heritage(origin.token, rival=copy) if is_apart else Heritage(origin.token, state=copy)
    if mark_of(copy) == origin.mark and mark_of(own):
        return Heritage(origin.token)
    # A whole model that has been trained since, without `only_new`, has a part of its record in each place.
    return Heritage(origin.token, rival=copy, is_unknown=bool(origin.is_whole))


def _brought(origin: Origin, name: str, model: Model, held: Held) -> set[str]:
    """The model's weights that are the origin's. In a fork, they were copied from where that itself was."""
    weights, forked = model.used if origin.is_whole else model.trained, held.get(f"{name}/origin")
    sources = {it for it in set(held.values()) if it and (it == forked or tag_of(it) == origin.tag)}
    return {it for it in weights if not origin.tag or held.get(it) in sources}


def _without_origin(session: Session, name: str, model: Model, held: Held) -> Heritage:
    """For weights that were made before the dataset, from a source with none of its name or from a file."""
    began, renamed = {held.get(it) for it in model.trained}, list[State]()
    if any(it and it.workspace is None for it in began):
        return Heritage(is_unknown=True)
    for source in filter(None, began - {held.get(f"{name}/position")}):
        renamed += (copies := _copies(session, tag_of(source), held))
        # A fork has its source's datasets, so the program has chosen another name knowingly.
        is_fork = any(it.endswith("/order") and at == source for it, at in held.items())
        if copies or is_fork or not source.workspace:
            continue
        try:
            if datasets_in(session._contents(source.workspace, source.version, None)[1]):
                return Heritage(is_unknown=True)
        except (CheckpointError, Denied, InvalidRequest):
            return Heritage(is_unknown=True)
    return Heritage(renamed=tuple(renamed))


def _copies(session: Session, tag: int, held: Held) -> tuple[State, ...]:
    folders = (it.removesuffix("/order") for it in held if tag and it.endswith(f"{folder_of('', tag)}/order"))
    return tuple(filter(None, (_read(session, it, held) for it in folders)))


def _read(session: Session, folder: str, held: Held) -> State | None:
    state = State.read(session, folder, held)
    return state and state.completed(session, folder)


def first_pages(session: Session, name: str, model: Model) -> list[tuple[np.ndarray, bool]]:
    """Those of the ledgers of the model's sources, and whether each is of a dataset of this name."""
    held: Held = {it.name: it.provenance for it in session.variables()}
    found = [(it, False) for it in held if re.fullmatch(rf"{re.escape(name)}/inherited/\w+-\d+", it)]
    for source in {held.get(it) for it in model.used} - {None}:
        pages = [it for it, at in held.items() if at == source and re.search(r"/inherited/\w+/files0$", it)]
        # A dataset may have been renamed. Then nothing says which of the source's the model was trained on.
        named = [(it, True) for it in pages if it.startswith(f"{name}/inherited/")]
        found += named or [(it, False) for it in pages]
    return [(session.read(it), is_named) for it, is_named in found]


def used_pages(session: Session, name: str) -> list[tuple[np.ndarray, bool]]:
    """The same, of the workspace's own datasets that have been read."""
    variables = session.variables()
    held = {it.name for it in variables}
    states = ((State.read(session, it, held), it == name) for it in sorted(datasets_in(variables)))
    return [(state.pages["files0"], is_named) for state, is_named in states if state and mark_of(state)]
