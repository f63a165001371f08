"""The scenarios of a followed folder and of predictions."""

import pytest
from judging import record

from judge.runner import check


@pytest.mark.parametrize(
    ("scenario", "rule"),
    [
        ("landing_files", "each_row_once"),
        ("growing_table", "each_row_once"),
        ("predictions", "one_set_of_weights"),
    ],
)
def test_no_fault_repeats_or_loses_a_row(tmp_path, scenario, rule):
    violations, summary = check(record("chains", tmp_path, f"--faults {scenario}"))
    assert violations == {} and summary["cases"][rule]
