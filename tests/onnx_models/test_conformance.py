"""The `onnx` package's own node tests, all of them, and the published table."""

import runpy
import sys
from pathlib import Path


def test_every_case_of_a_claimed_operation_passes_and_the_table_is_true():
    script = runpy.run_path(str(Path(__file__).parents[2] / "scripts" / "onnx_conformance.py"))
    outcomes, published = script["run_all"](), script["PAGE"].read_text()
    assert script["broken_claims"](outcomes) == []
    assert sum(outcome.verdict == "passed" for outcome in outcomes) >= 600
    # The version that is pinned needs Python 3.11.
    assert sys.version_info < (3, 11) or script["page"](outcomes) == published, "run the script again"
