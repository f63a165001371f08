"""Keeps a model's warm start to one checkpoint or file, however many compiles make its variables."""

from __future__ import annotations

import dataclasses
import json
from typing import TYPE_CHECKING, Any

from stepwise._graph.origin import graph_error
from stepwise._session.built import BuiltStep
from stepwise.errors import CheckpointError

if TYPE_CHECKING:
    from stepwise._graph.graph import Graph
    from stepwise._session.base import Session


class Begun:
    """The checkpoints that a graph's variables have already started from, in a session's workspace."""

    def __init__(self, session: Session, graph: Graph) -> None:
        self._starts, self._workspace = graph._warm_starts, session.workspace
        self.provenance = {info.name: info.provenance for info in session.variables()}
        self._unnamed: dict[str, str] = {}
        for name, began in self.provenance.items():
            is_weight = began and name in self._starts and graph.variables[name].trainable
            saved = self._starts.source_of(name).get("Checkpoint") if is_weight else None
            if began and saved and saved["checkpoint"] is None and saved["workspace"] == began.workspace:
                self._unnamed.setdefault(saved["workspace"], began.version)

    def checkpoint_for(self, saved: dict[str, Any], leader: str | None = None) -> str | None:
        """Which checkpoint a native source stands for. State takes that of its `leader`."""
        if (began := self.provenance.get(leader or "")) and began.workspace == saved["workspace"]:
            return began.version
        # A workspace's own variables have gone on since, so its last checkpoint suits them best.
        is_foreign = saved["workspace"] != self._workspace
        return saved["checkpoint"] or (self._unnamed.get(saved["workspace"]) if is_foreign else None)


def pinned(session: Session, built: BuiltStep) -> BuiltStep:
    """The step, with each variable that is still to be made taken from the rest of its model's checkpoint."""
    sources = {name: json.loads(source).get("Checkpoint") for name, _, source in built.native.imports()}
    if built.graph is None or not any(sources.values()):
        return built
    begun, changed, checked = Begun(session, built.graph), {}, set()
    for name, saved in sources.items():
        if not saved or name in begun.provenance:
            continue
        checkpoint = begun.checkpoint_for(saved, built.graph._warm_starts.leader_of(name))
        if checkpoint == saved["checkpoint"]:
            continue
        changed[name] = json.dumps({"Checkpoint": saved | {"checkpoint": checkpoint}})
        if (address := (saved["workspace"], checkpoint, saved["owner"])) not in checked:
            checked.add(address)
            try:
                session._contents(*address)
            except CheckpointError as error:
                raise graph_error(
                    f"variable {name!r}",
                    f"it must start from the same checkpoint as the rest of its model, but {error}. Start "
                    "again from one that is kept under a name, or pass state=False if it is optimizer state",
                ) from None
    return dataclasses.replace(built, native=built.native.with_sources(changed)) if changed else built


def refuse_mixed(session: Session, built: BuiltStep) -> None:
    """Refuses state that is of another checkpoint than its variable, or of a file that has been replaced."""
    if built.graph is None:
        return
    leaders = {name: built.graph._warm_starts.leader_of(name) for name, _, _ in built.native.imports()}
    if not any(leaders.values()):
        return
    began = {info.name: info.provenance for info in session.variables()}
    for name, leader in leaders.items():
        own, leaders_own = began.get(name), began.get(leader or "")
        if own and leaders_own and own.workspace == leaders_own.workspace and own != leaders_own:
            raise graph_error(
                f"variable {name!r}",
                f"it does not belong with {leader!r}, since their source changed between their warm starts. "
                "Drop both to start them again, or drop it and pass state=False",
            )
