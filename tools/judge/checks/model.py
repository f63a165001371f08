"""What a workload tells the checker: what its calls mean, and the rules that are its own."""

from collections.abc import Callable, Iterable
from functools import cached_property

from judge.checks.blame import Blame, errors_without_cause
from judge.checks.course import Course
from judge.checks.diary import Entry
from judge.checks.fault_log import FaultLog
from judge.checks.rules import Rules
from judge.options import Options
from judge.record import by_end

Outcomes = dict[str, Callable[[dict], object]]
"""Those that a call may have, each with the test of whether it had a cause."""


def no_cause_needed(call: dict) -> bool:
    return True


def freely(*outcomes: str) -> Outcomes:
    return dict.fromkeys(outcomes, no_cause_needed)


class Model(Rules):
    """The checker calls these methods once each, in this order, except `outcomes`."""

    reads_by_end = False
    """Whether its `calls` are only those that ended, in that order."""
    need_no_harm: tuple[str, ...] = ()
    """The kinds of call that `has_a_harm` always excuses."""

    def __init__(self, options: Options, calls: list[dict], faults: FaultLog) -> None:
        super().__init__(options, by_end(calls) if self.reads_by_end else calls, faults)
        self.sent = calls

    def waits(self) -> Iterable[dict]:
        """The calls to which the time bound applies."""
        return self.sent

    def outcomes(self, call: dict) -> Outcomes:
        raise NotImplementedError

    def rollbacks(self) -> Blame | Iterable[dict]:
        """The losses that need a harm, or else the calls whose news of a loss needs a fault."""
        return ()

    def replay(self) -> Iterable[tuple[dict, object]]:
        """Each call that saw any values, with whether a serial run has the same bits."""
        return ()

    def courses(self) -> Iterable[Course]:
        """What committed in each workspace whose history was read."""
        return ()

    def diaries(self) -> Iterable[Iterable[Entry]]:
        """What each client did and saw, of those that are the only writer of their variables."""
        return ()

    def run(self) -> None:
        """Applies the rules that no other workload has."""

    def passing_errors(self, changes: bool, saves: bool, is_patient: bool) -> Outcomes:
        """Each needs a fault, and a harm to any machine that it blames. Only a change can be left in doubt.

        A call that `is_patient` waits a short fault out.
        """

        def has_cause(call: dict) -> bool:
            has_waited = not is_patient or self.faults.has_outlasted_patience(call)
            return self.faults.is_struck(call) and self.has_a_harm(call) and has_waited

        errors = ["Unavailable"] + ["OutcomeUnknown"] * changes + ["SaveUnfinished"] * saves
        return dict.fromkeys(errors, has_cause)

    def has_a_harm(self, call: dict) -> bool:
        """Whether a harm accounts for its outcome, if that needs one."""
        return id(call) not in self._unharmed

    @cached_property
    def _unharmed(self) -> set[int]:
        causes, calls = self.faults.causes, [it for it in self.calls if it["op"] not in self.need_no_harm]
        return {id(it) for it in errors_without_cause(calls, causes)} if causes else set()
