"""Runs every node test of the `onnx` package through its backend interface, and writes docs/onnx.md."""

from __future__ import annotations

import sys
import warnings
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
import onnx
import onnx.backend.test
from onnx.backend.test.case.test_case import TestCase
from onnx.backend.test.loader import load_model_tests
from onnx.reference import ReferenceEvaluator

import stepwise as sw
from stepwise.onnx.backend import Backend

PAGE = Path(__file__).parent.parent / "docs" / "onnx.md"
MARK = "<!-- Everything below is written by scripts/onnx_conformance.py. -->"
UNCLAIMED = {"Dropout": "in training mode its cases expect the very mask that NumPy's generator draws"}
"""Operations that a model may use, but whose conformance is not claimed."""


class Outcome(NamedTuple):
    case: str
    operation: str
    """The one that the case is a test of."""
    verdict: str
    """passed, type (refused for an element type), operation (refused for lack of one), failed, or unsound."""
    reason: str


def run_all() -> list[Outcome]:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        cases = load_model_tests(kind="node")
        tests = onnx.backend.test.BackendTest(Backend).test_cases["OnnxBackendNodeModelTest"]
    subjects = {case.name: case.model.graph.node[-1].op_type for case in cases}
    outcomes = []
    for case in sorted(cases, key=lambda case: case.name):
        # An expanded case tests the operation of the case that it was expanded from.
        subject = subjects.get(case.name.partition("_expanded")[0], subjects[case.name])
        outcomes.append(Outcome(case.name, subject, *_run(tests(f"{case.name}_cpu"), case)))
    return outcomes


def _run(test: object, case: TestCase) -> tuple[str, str]:
    try:
        test.debug()
    except Exception as error:
        if not isinstance(error, sw.onnx.UnsupportedModel) or Backend.is_compatible(case.model):
            if isinstance(error, AssertionError) and not _reference_passes(case):
                return (
                    "unsound",
                    "another result than onnx's own reference evaluator gets from the same graph",
                )
            return "failed", " ".join(f"{type(error).__name__}: {error}".split())[:400]
        kinds = [item for item in error.missing if item.startswith(("the element type", "values of"))]
        if kinds:
            return "type", ", ".join(kinds)
        only_operations = all(item.startswith("the operation") for item in error.missing)
        return "operation" if only_operations else "failed", ", ".join(error.missing)
    return "passed", ""


def _reference_passes(case: TestCase) -> bool:
    evaluator = ReferenceEvaluator(case.model)
    for inputs, expected in case.data_sets:
        outputs = evaluator.run(None, dict(zip(evaluator.input_names, inputs, strict=True)))
        pairs = zip(outputs, expected, strict=True)
        if not all(np.allclose(got, wanted, case.rtol, case.atol, equal_nan=True) for got, wanted in pairs):
            return False
    return True


def claimed() -> set[str]:
    return set(sw.onnx.operations()) - set(UNCLAIMED)


def broken_claims(outcomes: list[Outcome]) -> list[Outcome]:
    """The cases that should pass and do not."""
    failed = [x for x in outcomes if x.verdict == "failed" and x.operation not in UNCLAIMED]
    return failed + [x for x in outcomes if x.verdict == "operation" and x.operation in claimed()]


def table(outcomes: list[Outcome]) -> str:
    by_operation = defaultdict(list)
    for outcome in outcomes:
        by_operation[outcome.operation].append(outcome)
    total = Counter(outcome.verdict for outcome in outcomes)
    lines = [
        f"Of the {len(outcomes)} node cases in onnx {onnx.__version__}, **{total['passed']} pass**. "
        f"{total['type']} are refused for a type, {total['operation']} are refused for an operation, and "
        f"{total['failed'] + total['unsound']} fail. Of those, {total['unsound']} are unsound: onnx's own "
        "reference evaluator fails them too. An expanded case counts under the operation that it expands, "
        "and passes if its parts are supported, even where the operation itself is not.",
        "",
        "| Operation | Claimed | Cases | Passed | Refused: type | Refused: operation | Failed | Unsound |",
        "|---|---|--:|--:|--:|--:|--:|--:|",
    ]
    for operation, own in sorted(by_operation.items()):
        counts = Counter(outcome.verdict for outcome in own)
        cells = [counts[verdict] or "" for verdict in ("passed", "type", "operation", "failed", "unsound")]
        claim = "yes" if operation in claimed() else "accepted" if operation in UNCLAIMED else "no"
        lines.append(f"| {operation} | {claim} | {len(own)} | {' | '.join(map(str, cells))} |")
    lines += [
        "",
        *(f"{operation} is accepted but not claimed: {why}." for operation, why in UNCLAIMED.items()),
    ]
    lines += ["", "### Every case that does not pass", ""]
    by_reason = defaultdict(list)
    for outcome in (outcome for outcome in outcomes if outcome.verdict != "passed"):
        reason = "Fails" if outcome.verdict == "failed" else f"Needs {outcome.reason}"
        by_reason[reason].append(f"`{outcome.case.removeprefix('test_')}`")
    return (
        "\n".join(lines + [f"- **{why}:** {', '.join(cases)}" for why, cases in sorted(by_reason.items())])
        + "\n"
    )


def page(outcomes: list[Outcome]) -> str:
    return f"{PAGE.read_text().partition(MARK)[0]}{MARK}\n\n{table(outcomes)}"


def main() -> int:
    outcomes = run_all()
    for outcome in (broken := broken_claims(outcomes)):
        print(f"{outcome.case}: {outcome.reason}")
    print(dict(Counter(outcome.verdict for outcome in outcomes)))
    PAGE.write_text(page(outcomes))
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())
