"""Keeps a model's warm start to one checkpoint or file, however many compiles make its variables."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import json
from typing import TYPE_CHECKING, Any

import numpy as np

from stepwise._graph.origin import graph_error
from stepwise._graph.tables import KEYS
from stepwise._session.built import BuiltStep
from stepwise._session.records import NamedSource, Provenance
from stepwise.errors import CheckpointError, Denied, Error, InvalidRequest

if TYPE_CHECKING:
    from stepwise._graph.graph import Graph
    from stepwise._session.base import Session
    from stepwise._session.records import VariableInfo


class Begun:
    """The checkpoints that a graph's variables have already started from, in a session's workspace."""

    def __init__(self, session: Session, graph: Graph) -> None:
        self._workspace, self.held = session.workspace, {info.name: info for info in session.variables()}
        self.provenance = {name: info.provenance for name, info in self.held.items()}
        self._meant: dict[tuple[str, str | None], str] = {}
        for name, began in self.provenance.items():
            saved = graph._warm_starts.own_checkpoint(name) if began else None
            if began and saved and saved["workspace"] == began.workspace:
                self._meant.setdefault((saved["workspace"], saved["checkpoint"]), began.version)

    def checkpoint_for(self, saved: dict[str, Any], leader: str | None = None) -> str | None:
        """Which checkpoint a native source stands for. State takes that of its `leader`."""
        if (began := self.provenance.get(leader or "")) and began.workspace == saved["workspace"]:
            return began.version
        # A workspace's own variables have gone on since, so its last checkpoint suits them best.
        if saved["workspace"] == self._workspace:
            return saved["checkpoint"]
        return self._meant.get((saved["workspace"], saved["checkpoint"]), saved["checkpoint"])


def named_sources(built: BuiltStep) -> dict[str, dict[str, Any]]:
    """The checkpoints and files that a step's variables were declared with, which their state follows."""
    if built.graph is None:
        return {}
    starts = built.graph._warm_starts
    sources = {name: starts.source_of(name) for name, _, _ in built.native.imports() if name in starts}
    return {name: it for name, it in sources.items() if "Upload" not in it}


def refuse_changed(session: Session, built: BuiltStep) -> None:
    """Refuses a warm start that would be ignored, because its variable has begun from another source.

    A source is the same if the program calls it the same, whatever has become of it since, so that a job can
    be run again. Under another name it is the same only if that stands for the very checkpoint.
    """
    if built.graph is None or not (sources := named_sources(built)):
        return
    starts, held = built.graph._warm_starts, {it.name: it for it in session._catalog() if it.provenance}
    may_be_fork, optional = functools.cache(session._may_be_fork), set(built.native.optional_imports())

    @functools.cache
    def id_of(*address: Any) -> str | None:
        with contextlib.suppress(CheckpointError, Denied, InvalidRequest):
            return session._contents(*address)[0].id
        return None

    def is_checkpoint(began: Provenance, saved: dict[str, Any]) -> bool:
        asked = saved["checkpoint"]
        return began.version in (asked, id_of(began.workspace, asked, saved["owner"]))

    def began_from(began: Provenance, recorded: NamedSource | None, source: dict[str, Any]) -> bool:
        saved, named = source.get("Checkpoint", {}), NamedSource.of(source)
        # An earlier release recorded no names.
        if began.workspace != saved.get("workspace") or recorded in (None, named):
            return began.workspace == saved.get("workspace")
        return bool(saved and recorded and recorded.name == named.name and is_checkpoint(began, saved))

    def is_same(info: VariableInfo, source: dict[str, Any]) -> bool:
        (first, *forks), saved = (*info._before_fork, info.provenance), source.get("Checkpoint", {})
        if forks and forks[0] and saved.get("workspace") == session.workspace and not saved["checkpoint"]:
            # Where the variable began, the program's own workspace was that one.
            source = {"Checkpoint": saved | {"workspace": forks[0].workspace}}
        if began_from(first, info._named_source, source) if first else info.name in optional:
            return True
        if not forks:
            # Nor did it record what a fork's variables had begun from.
            return info._named_source is None and may_be_fork()
        # A fork runs its source's program, which may go on from its own last save, or names the fork itself.
        return saved.get("variable") == info.name and any(
            it
            and it.workspace == saved["workspace"]
            and (not saved["checkpoint"] or is_checkpoint(it, saved))
            for it in forks
        )

    changed = [it for it in sources if it in held and not is_same(held[it], sources[it])]
    if changed := [it for it in changed if not starts.goes_on(it, session.workspace)]:
        first = held[changed[0]]
        raise graph_error(
            "compile",
            f"the warm start of {changed!r:.400} cannot be made: the workspace has them already, and "
            f"{first.name!r} began from another source, {_source_of(first)}. Use another workspace or "
            "session.drop(name); or to go on from their present values, remove the warm start",
        )


def _source_of(info: VariableInfo) -> str:
    began, named = info.provenance, None if info._before_fork else info._named_source
    assert began is not None, "it began warm"
    file = f"the file {named.location!r}" if named else "a file"
    place = file if began.workspace is None else f"the checkpoint {began.version!r} of {began.workspace!r}"
    return f"{named.name!r} in {place}" if named else place


def pinned(session: Session, built: BuiltStep) -> BuiltStep:
    """The step, with each variable that is still to be made taken from the rest of its model's checkpoint."""
    built = _with_own_counts(session, built)
    sources = {name: json.loads(source).get("Checkpoint") for name, _, source in built.native.imports()}
    if built.graph is None or not any(sources.values()):
        return built
    begun, starts, changed = Begun(session, built.graph), built.graph._warm_starts, {}

    @functools.cache
    def id_of(*address: Any) -> str | Error:
        try:
            return session._contents(*address)[0].id
        except (CheckpointError, Denied, InvalidRequest) as error:
            return error

    for name, saved in sources.items():
        if name in begun.held:
            _refuse_successor(session, built.graph, begun.held[name])
        if not saved or name in begun.held:
            continue
        (workspace, asked), leader = (saved["workspace"], saved["checkpoint"]), starts.leader_of(name)
        checkpoint, now = begun.checkpoint_for(saved, leader), id_of(workspace, asked, saved["owner"])
        seen = starts.meanings.setdefault((workspace, asked), set())
        seen.update([now] if isinstance(now, str) else [])
        head = leader if leader and leader not in begun.held else name
        is_other = asked and head in starts and (checkpoint not in seen or head in session._notes.drops)
        if checkpoint == asked or (is_other and (checkpoint == now or not starts.is_of_whole_model(head))):
            continue
        if is_other:
            # The name may have moved, or the program may have been given another.
            problem = f"that is {checkpoint!r}, and {asked!r} is not. Give that id, or use another workspace"
        elif isinstance(error := id_of(workspace, checkpoint, saved["owner"]), CheckpointError):
            problem = (
                f"{error}. Start again from one that is kept under a name, or pass state=False for state"
            )
        else:
            changed[name] = json.dumps({"Checkpoint": saved | {"checkpoint": checkpoint}})
            continue
        raise graph_error(
            f"variable {name!r}",
            f"it must start from the same checkpoint as the rest of its model, but {problem}",
        )
    return dataclasses.replace(built, native=built.native.with_sources(changed)) if changed else built


def _with_own_counts(session: Session, built: BuiltStep) -> BuiltStep:
    """A count of resets begins afresh if its variable exists without it, or has been dropped without it."""
    if built.graph is None or not (names := built.graph._warm_starts.counts_for.keys() & built.declared):
        return built
    starts, held = built.graph._warm_starts, {info.name for info in session.variables()}
    for name in sorted(it for it in names & held if starts.counts_for[it] not in held):
        if name.removesuffix("/taken") not in built.graph._upkeeps:
            session._drop(name)
    late: dict[str, Any] = {
        name: np.full(2, starts.own[name]) if "File" in json.loads(source) else None
        for name, _, source in built.native.imports()
        if name in names - held and starts.counts_for[name] in held
    }
    return dataclasses.replace(built, native=built.native.with_values(late)) if late else built


def _refuse_successor(session: Session, graph: Graph, info: VariableInfo) -> None:
    """A variable that is to start from its own last save has not gone on from that if it was made anew."""
    is_copy = info.provenance is not None and info.provenance.workspace == session.workspace
    starts = graph._warm_starts
    if (
        info._replaces_saved
        and not is_copy
        and info.name in starts
        and starts.goes_on(info.name, session.workspace)
    ):
        raise graph_error(
            "compile",
            f"the warm start of {info.name!r} cannot be made: since the last save it was dropped, and "
            "then began cold in another step. Stop that step, and drop the variable again before any save",
        )


def refuse_renamed(session: Session, built: BuiltStep) -> None:
    """Refuses to start a tied weight afresh, if the workspace has it under another of its names."""
    if (graph := built.graph) is None or not (tied := graph._other_names.keys() & built.declared):
        return
    held = {info.name for info in session._catalog()}
    for name in sorted(it for it in tied - held if it not in graph._warm_starts):
        if old := next((it for it in graph._other_names[name] if it in held), None):
            raise graph_error(
                f"variable {name!r}",
                f"it is tied to {old!r}, under which the workspace has it, and would start afresh. Have the "
                f"module make that layer first, or start this weight from sw.init.from_checkpoint("
                f"{session.workspace!r}, {old!r}) and then drop {old!r}, which a server would load. To start "
                f"afresh, only call session.drop({old!r})",
            )


def refuse_stale_twins(session: Session, built: BuiltStep) -> None:
    """Refuses to train a tied weight beside an old variable of another of its names."""
    graph, trained = built.graph, {it.variable.name for it in built.trainings}
    if graph is None or not (tied := graph._other_names.keys() & trained):
        return
    others = {it + part: name for name in tied for it in graph._other_names[name] for part in ("", KEYS)}
    if stale := sorted(it.name for it in session.variables() if it.name in others):
        raise graph_error(
            f"variable {others[stale[0]]!r}",
            f"the workspace also has {stale!s:.300}, from before the tie, which a server could load in its "
            f"place. Call session.drop({stale[0]!r}), and so on for any others",
        )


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


class FromFiles:
    """The variables that a compile is about to make from files. A file's version shows only once it has."""

    def __init__(self, session: Session, built: BuiltStep) -> None:
        self._graph, self._refusal, self._are_unused = built.graph, "", True
        sources = {name: json.loads(source).get("File") for name, _, source in built.native.imports()}
        held = {it.name for it in session._catalog()} if any(sources.values()) else set()
        self._paths = {name: it["path"] for name, it in sources.items() if it and name not in held}

    def refuse_replaced(self, session: Session) -> None:
        """Refuses weights of another version of their file than the rest, and drops them for a rerun."""
        # Only the compile's own check comes before any other step could have trained them.
        are_unused, self._are_unused = self._are_unused, False
        if self._graph is None or not self._paths:
            return
        starts = self._graph._warm_starts
        began = {it.name: it.provenance for it in session.variables() if it.provenance}
        older = {
            (file["path"], began[name]): name
            for name in began.keys() - self._paths.keys()
            if name in starts
            and began[name].workspace is None
            and (file := starts.source_of(name).get("File"))
        }
        for name in sorted(self._paths.keys() & began.keys() - session._notes.drops):
            path = self._paths[name]
            others = [it for (its, _), it in older.items() if its == path]
            if name in starts and others and (path, began[name]) not in older:
                self._refusal = (
                    f"{path!r} has changed since {min(others)!r} began from it, so {name!r} would be of "
                    "another model. Drop the older variables, or remove their init to keep them"
                )
        if self._refusal:
            for name in sorted(self._paths.keys() & began.keys()) if are_unused else ():
                session._drop(name)
            raise graph_error("compile", self._refusal)
