"""What a session remembers of its own calls, for `sw.fit`, which shares it with the rest of the program."""

from __future__ import annotations

import contextlib
import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from stepwise._session.claims import Claim
from stepwise._session.records import Result
from stepwise.errors import InvalidRequest, Loss


@dataclass
class Notes:
    """Of one session."""

    acknowledged: int = 0
    """The newest generation that it has acknowledged."""
    newest: tuple[int, int, str] = (0, 0, "")
    """What it had acknowledged when it submitted its newest step to commit, and that step and its key."""
    writes: dict[str, int] = field(default_factory=dict)
    """The last step in which `session.write` set each variable."""
    assignments: dict[str, int] = field(default_factory=dict)
    """The last step of any kind that assigned to each variable without reading it, or reset a metric."""
    resets: dict[str, str] = field(default_factory=dict)
    """The key of the last step that was submitted to reset each metric. Its answer may be yet to come."""
    drops: set[str] = field(default_factory=set)
    """The variables that it has dropped, unless a loss that it has acknowledged brought them back."""
    untrained: dict[str, str] = field(default_factory=dict)
    """The variables that have first values in place of what a finished loop made, each with that loop."""
    meant_drops: set[tuple[str, int]] = field(default_factory=set)
    """The drops that it has made and gone on from in the same loop: each name, and the step before."""
    row_state: set[str] = field(default_factory=set)
    """The state of tables by key that its steps declare."""
    found: dict[str, bool] = field(default_factory=dict)
    """For each weight that it has used, whether the workspace had that already."""
    refused: dict[str, int] = field(default_factory=dict)
    """For a loop's prefix, the generation of the last loss that undid steps which it cannot run again."""
    waived: dict[str, Loss] = field(default_factory=dict)
    """By a dataset's or a metric's label, a loss of its evaluations that only a loop has acknowledged."""
    trained: dict[str, set[str]] = field(default_factory=dict)
    """For each dataset, the weights that its steps train on that."""
    restarts: Counter[str] = field(default_factory=Counter)
    """How often the program has restarted each dataset."""
    passes_recorded: int = 0
    """How often it has set which files a dataset's position is counted in."""
    claims: dict[str, Claim] = field(default_factory=dict)
    """For each dataset, the claim that its steps go by."""
    newest_claims: dict[str, int] = field(default_factory=dict)
    """For each dataset, the step of the newest claim that its steps went by before any loss."""
    loops: set[str] = field(default_factory=set)
    """The prefixes of the loops that have caught up with all that earlier sessions did under them."""
    interrupted: dict[str, int] = field(default_factory=dict)
    """By the prefix of each loop whose last call raised, how many batches it had submitted."""
    stops: dict[str, int] = field(default_factory=dict)
    """By the prefix of each loop that a callback has stopped, how many batches it is to have."""
    reported: dict[str, int] = field(default_factory=dict)
    """By the prefix of each unended loop that has a callback, how many batches that has been given."""
    unreported: dict[str, dict[int, Result]] = field(default_factory=dict)
    """For each such loop whose last call raised, the results that had come for its later batches."""
    acknowledging: threading.RLock = field(default_factory=threading.RLock)
    """While a thread holds this, no other can tell the listeners of a loss, or acknowledge one."""
    _listeners: dict[object, list[Loss]] = field(default_factory=dict)

    def check_trained(self, variables: Iterable[str]) -> None:
        """Refuses to give out such first values."""
        for name in filter(self.untrained.__contains__, variables):
            raise InvalidRequest(
                f"{name!r} was dropped after the loop '{self.untrained[name]}' had trained it, and that "
                "loop is not run again, so it has its first value. Use it only when the run first starts"
            )

    @contextlib.contextmanager
    def listening(self) -> Iterator[list[Loss]]:
        """Gives a list to which each new loss is added, before anyone acknowledges it on this session."""
        token = object()
        try:
            yield self._listeners.setdefault(token, [])
        finally:
            del self._listeners[token]

    def tell_listeners(self, losses: list[Loss]) -> None:
        with self.acknowledging:
            for heard in list(self._listeners.values()):
                heard.extend(loss for loss in losses if loss.generation > self.acknowledged)
