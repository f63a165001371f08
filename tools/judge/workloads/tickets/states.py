"""The tree of states that clients saw. Rollbacks make its branches."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from judge.workloads.job import digest

from .workload import FACTOR, PRIME, TABLES, Oracle

INVERSE = pow(FACTOR, -1, PRIME)


@dataclass(eq=False, repr=False)
class State:
    depth: int
    ticket: int | None = None
    parent: "State | None" = None
    children: list["State"] = field(default_factory=list)
    witnesses: list[dict] = field(default_factory=list)
    # When a walk from the root came to it and left it. None if it hangs from nothing.
    entered: int | None = None
    left: int | None = None

    def leads_to(self, other: "State") -> bool:
        """Whether it is `other`, or one of the states before it."""
        return self.entered <= other.entered <= self.left

    def lineage(self) -> list["State"]:
        """The states from the first step's to this one."""
        line, state = [], self
        while state.parent:
            line.append(state)
            state = state.parent
        return line[::-1]


class Tree:
    def __init__(self) -> None:
        self.root = State(0)
        self.states = [self.root]
        self.current = {(0, 0): self.root}
        self.by_digest: dict[tuple[str, str], list[State]] = defaultdict(list)

    def at(self, depth: int, path: int) -> State:
        if (depth, path) not in self.current:
            self.current[depth, path] = State(depth)
            self.states.append(self.current[depth, path])
        return self.current[depth, path]

    def roll_back(self, depth: float) -> None:
        """A lost step that is run again in the same place gives the same values, but is another commit."""
        self.current = {name: state for name, state in self.current.items() if state.depth <= depth}

    def add(self, call: dict) -> None:
        """Places the state that a call saw, and those before it, by running the hash backwards."""
        depth, path, *tickets = call["log"]
        state = self.at(depth, path)
        state.witnesses.append(call)
        for ticket in tickets[: max(depth, 0)]:
            if state.parent:
                break
            depth, path = depth - 1, (path - ticket) * INVERSE % PRIME
            state.ticket, state.parent = ticket, self.at(depth, path)
            state.parent.children.append(state)
            state = state.parent

    def replay(self, oracle: Oracle) -> Iterator[tuple[dict, bool]]:
        """Runs every branch serially, compares what was seen, and gives each witness its `state`."""
        stack, clock = [(self.root, oracle.initial)], 0
        while stack:
            state, values = stack.pop()
            if values is None:
                state.left = clock
                continue
            state.entered = clock = clock + 1
            if state.parent:
                values = oracle.apply(values, state.ticket)
            for name in TABLES:
                self.by_digest[name, digest(values[name])].append(state)
            for call in state.witnesses:
                call["state"] = state
                yield call, agrees(call, state, values)
            stack += [(state, None), *((child, values) for child in state.children)]


def agrees(call: dict, state: State, values: dict) -> bool:
    """A step must also have its own answer, the model's integers and the serial run's floats."""
    wanted = {"log": values["log"].tolist()}
    if call["op"] == "step":
        if call["ticket"] != state.ticket:
            return False
        wanted |= {"mix": values["mix"], "loss": digest(values["loss"])}
    return all(call[name] == it for name, it in wanted.items())
