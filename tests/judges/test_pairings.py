"""Workloads meet faults other than their usual ones, and scenarios."""

from judging import record

from judge.runner import check


def test_two_workloads_share_the_faults_of_a_third(tmp_path):
    flags = "--faults runbook --only kill_holder,put_back --seconds 0 --clients 2"
    violations, summary = check(record("chains,tickets", tmp_path, flags))
    assert violations == {}
    assert summary["faults_by_kind"]["kill_holder"] and summary["left_out"] == ["put_back"]
    assert summary["tickets"]["standing"] and summary["cases"]["serial"]


def test_a_scenario_runs(tmp_path):
    violations, summary = check(record("chains", tmp_path, "--faults status_tells"))
    assert violations == {}
    assert {"status", "metrics", "serial"} <= set(summary["cases"])
