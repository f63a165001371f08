"""The scenario of users' own code, whose processes and machines are killed and frozen."""

from judging import record

from judge.runner import check


def test_each_step_stands_once_and_whole(tmp_path):
    violations, summary = check(record("chains", tmp_path, "--faults own_code"))
    assert violations == {}
    assert summary["cases"]["atomic"] >= 2 and summary["faults"] >= 10
