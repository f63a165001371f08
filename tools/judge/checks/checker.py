"""The one checker of the promises, for every workload. It needs no cluster, but only a record.

    bounded           A call ends within 30 s
    errors            It ends with something that the documents allow
    causes            An error or a rollback has a fault that accounts for it
    serial            A step fetches the bits that it does in a serial run
    atomic            Anything else sees a state that some step left

`course` and `diary` have the rules on which steps stand: for a history, and for a lone writer's own view.
"""

from judge.checks.blame import Blame
from judge.checks.course import check_course
from judge.checks.diary import check_diary
from judge.checks.model import Model


def check_workload(model: Model) -> None:
    """Leaves what it finds in the model's `violations`."""
    model.bounded(model.waits())
    _errors(model)
    _rollbacks(model)
    for call, is_equal in model.replay():
        rule = "serial" if call["op"] in ("step", "repeat") or "fetched" in call else "atomic"
        model.require(rule, is_equal, "no serial run gives what it saw", call)
    for course in model.courses():
        check_course(course, model)
    for diary in model.diaries():
        check_diary(diary, model)
    model.run()


def _errors(model: Model) -> None:
    for call in (it for it in model.calls if "outcome" in it):
        has_cause = model.outcomes(call).get(call["outcome"])
        model.require("errors", has_cause, "nothing calls for its outcome", call)
        if has_cause:
            model.require("causes", has_cause(call), "no fault accounts for its error", call)


def _rollbacks(model: Model) -> None:
    faults, told = model.faults, model.rollbacks()
    if not isinstance(told, Blame):
        for call in told:
            model.require("causes", faults.may_lose(call, call["copies"]), "no fault may cost it steps", call)
    elif faults.causes:
        for loss in told.losses_without_cause(faults.causes):
            model.flag("causes", f"no fault accounts for generation {loss['generation']}: {loss['reason']}")
