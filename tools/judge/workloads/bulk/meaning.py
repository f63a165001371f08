"""What the calls mean. It replays every state that a client saw, also those that were undone."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property

import numpy as np

from judge.checks.course import Commit, Course, line
from judge.checks.loops import loops_outlast_faults
from judge.checks.model import Model, Outcomes, freely
from judge.record import is_ok

from . import model

CALLS = ("step", "read", "save", "acknowledge", "compile", "move")
LOSE_NO_FETCH = ("nothing", "cut_holder_from_clients", "cut_worker_from_clients")
"""A client that cannot reach an agent gets the same results by way of the leader."""
FOR_THE_STORE = ("CheckpointError", "LaunchError")
"""The second is that of `stepwise export`."""
FIRST = 1


class Meaning(Model):
    reads_by_end = True

    def waits(self) -> list[dict]:
        return [it for it in self.sent if it["op"] in CALLS]

    def outcomes(self, call: dict) -> Outcomes:
        """`run` judges the loops and the survey."""
        if (op := call["op"]) not in (*CALLS, "stored"):
            return freely(call["outcome"])
        return {
            **freely("ok"),
            **self.passing_errors(op not in ("read", "stored"), op == "save", op in ("step", "read", "save")),
            **({"ResultExpired": self.may_lose_fetches} if op == "step" else {}),
            "StepsLost": self.faults.during,
            **dict.fromkeys(FOR_THE_STORE, self.faults.lacks_the_store),
            "PlacementError": self.faults.has_nowhere_to_go,
        }

    def may_lose_fetches(self, call: dict) -> bool:
        return any(it["kind"] not in LOSE_NO_FETCH for it in self.faults.during(call))

    def rollbacks(self) -> list[dict]:
        return self.of(*CALLS, "stored", outcome="StepsLost")

    @cached_property
    def workspaces(self) -> list["Workspace"]:
        return [Workspace(self, history) for history in self.answered("history")]

    def replay(self) -> Iterator[tuple[dict, object]]:
        for workspace in self.workspaces:
            workspace.replay()
            yield from ((it, it["saw"]) for it in workspace.answered("step", "read", "stored", "last_state"))
            yield from ((it, it["chain"] == workspace.last) for it in workspace.answered("last_state"))

    def courses(self) -> list[Course]:
        return [it.course() for it in self.workspaces]

    def run(self) -> None:
        loops_outlast_faults(self)
        for call in self.of("twin"):
            self.require(
                "loops_are_serial", "states" in call and call["states"][0] == call["states"][1], call
            )
        is_surveyed = len(self.of("twin")) == len(self.answered("history")) == len(model.COPIES)
        self.require("complete", is_surveyed, "a workspace could not be read at the end")
        for workspace in self.workspaces:
            workspace.exports()


class Workspace:
    """Its states make a tree, whose trunk is the history that stands."""

    def __init__(self, meaning: Meaning, history: dict) -> None:
        self.require, self.history = meaning.require, history
        self.calls = [it for it in meaning.calls if it.get("workspace") == history["workspace"]]
        self.parents: dict[int, tuple[int, int]] = {}
        self.trunk, self.last = {FIRST: 0}, FIRST
        """The step that made each state that stands."""
        for step, key in history["commits"]:
            self.last = self.link(self.last, int(key))
            self.trunk[self.last] = step
        for call in self.answered("step", "read", "stored"):
            if call["op"] == "step":
                call["made"] = self.link(call["chain"], call["token"])
            chain = call.get("chain")
            for token in filter(None, call.get("trail", ())):
                self.link(chain := model.before(chain, token), token)
        standing = [[it["end"], it["step"]] for it in self.answered("step") if it["made"] in self.trunk]
        self.standing = np.array(standing).reshape(-1, 2).T.copy()
        self.attempts = defaultdict(list)
        for call in (it for it in self.calls if it["op"] == "step"):
            self.attempts[call["token"]].append(call)
        self.undoings = defaultdict(list)
        """When clients were told that the step with each key was undone."""
        for call in self.calls:
            for key in (key for loss in call.get("losses", ()) for key in loss["keys"]):
                self.undoings[key].append(call["end"])

    def link(self, chain: int, token: int) -> int:
        self.parents[child := model.after(chain, token)] = chain, token
        return child

    def answered(self, *ops: str) -> list[dict]:
        return [it for it in self.calls if it["op"] in ops and is_ok(it)]

    def course(self) -> Course:
        """A writer looks at its answers in order, and is told of no loss in place of a step's commit."""
        made = dict(zip(list(self.trunk)[1:], line(self.history["commits"]), strict=True))
        numbers = {it["made"]: it["step"] for it in self.answered("step")}
        undone = {chain: origin for chain, origin in self.parents.items() if chain not in self.trunk}
        for chain, (_, token) in undone.items():
            made[chain] = Commit(numbers.get(chain), str(token), None, stands=False)
        for chain, (parent, _) in undone.items():
            made[chain].parent = made.get(parent)
        steps, writers = (it for it in self.calls if it["op"] == "step"), defaultdict(list)
        for call in self.answered("step"):
            writers[call["client"]].append(call)
        return Course(
            list(made.values()),
            [it | {"key": str(it["token"]), "commit": made.get(it.get("made"))} for it in steps],
            saves=self.answered("save"),
            sequences=writers.values(),
            told=self.accepted_after,
            rules_out=lambda attempt, _: attempt["outcome"] == "StepsLost",
        )

    def accepted_after(self, call: dict) -> Iterator[dict]:
        return (
            {"restored_step": restored, "steps": steps, "exact": steps is not None}
            for it in self.calls
            if "accepted" in it and it["client"] == call["client"] and it["end"] > call["end"]
            for restored, steps in it["accepted"]
        )

    def replay(self) -> None:
        """Notes in each call the state whose very bytes it gave. A read of rows must not give a stale one."""
        children, named, unnamed = defaultdict(list), defaultdict(list), []
        for child, (parent, _) in self.parents.items():
            children[parent].append(child)
        for call in self.answered("step", "read", "stored", "last_state"):
            call["saw"] = []
            if "chain" in call:
                named[call["chain"]].append(call)
            else:
                unnamed.append((call, model.rows_of(call["seed"])))
        ends = np.array([call["end"] for call, _ in unnamed])
        starts = np.array([call["start"] for call, _ in unnamed])
        least = np.array([self.confirmed_before(call) for call, _ in unnamed])
        table, sums = np.zeros((model.ROWS, model.WIDTH), "int64"), np.zeros(model.ROWS, "int64")
        todo = [(FIRST, 1)]
        while todo:
            chain, sign = todo.pop()
            born = 0.0
            if chain != FIRST:
                parent, token = self.parents[chain]
                feeds, born = (
                    model.feeds_of(token),
                    min((it["start"] for it in self.attempts[token]), default=0),
                )
                change = sign * (feeds["values"] + parent % 1000)
                cells = feeds["ids"][:, None] * model.WIDTH + np.arange(model.WIDTH)
                np.add.at(table.ravel(), cells.ravel(), change.ravel())
                np.add.at(sums, feeds["ids"], change.sum(1))
            if sign < 0:
                continue
            for call in named[chain]:
                rows = table[model.feeds_of(call["token"])["ids"]] if "token" in call else table
                call["saw"] += [chain] * (model.mark(rows) == call["rows"])
            is_current = (born < ends) & (starts <= self.known_gone(chain))
            for index in np.flatnonzero(is_current & (least <= self.last_that_stands(chain))):
                call, rows = unnamed[index]
                if not call["saw"] and sums[rows].sum() == call["rows"][0]:
                    call["saw"] += [chain] * (model.mark(table[rows]) == call["rows"])
            todo += [(chain, -1)] * (chain not in self.trunk)
            todo += [(it, 1) for it in sorted(children[chain], key=lambda it: it not in self.trunk)]

    def exports(self) -> None:
        """One from the store has what was saved, and one from the shards all that was confirmed."""
        for call in self.answered("stored"):
            self.require("saved", self.trunk.get(call["chain"], -1) >= call["step"], call)
        for call in (it for it in self.answered("read") if "chain" in it and it["saw"]):
            self.require("fresh", self.last_that_stands(call["chain"]) >= self.confirmed_before(call), call)
            self.require("fresh", call["start"] <= self.known_gone(call["chain"]), call)

    def known_gone(self, chain: int) -> float:
        """When a client first heard that a state was undone, if its step was not submitted again."""
        if chain in self.trunk:
            return math.inf
        _, token = self.parents[chain]
        told = min(self.undoings[str(token)], default=math.inf)
        return math.inf if any(it["start"] > told for it in self.attempts[token]) else told

    def confirmed_before(self, call: dict) -> int:
        ends, steps = self.standing
        return int(steps[ends < call["start"]].max(initial=0))

    def last_that_stands(self, chain: int) -> int:
        while chain not in self.trunk:
            chain = self.parents[chain][0]
        return self.trunk[chain]
