"""`stepwise bench online` follows a folder, publishes and scores."""

import itertools
from types import SimpleNamespace

import pytest

import stepwise as sw
from stepwise.bench import Options, online, run


@pytest.mark.parametrize("night", [{}, {"faults": True, "copies": 1}])
def test_each_row_is_served_once_with_the_bits_of_a_serial_replay(night):
    size = {"parameter_tasks": 2, "compute_tasks": 4, "machines": 6, "shard_mb": 0.05, "rate": 4000}
    found = run(Options("online", seconds=8, verify=True, **size, **night))
    assert found["each_row_once"] and found["verified"] is True
    assert found["new_files"] == 32 and found["scores"] and found["fresh_longest_s"] < float("inf")


def test_a_scorer_outlasts_a_fault_that_strikes_its_first_calls(monkeypatch):
    def fail_once(kind, name):
        def call(*arguments):
            if name in failed:
                return real(*arguments)
            failed.add(name)
            raise sw.Unavailable("a shard cannot be reached")

        real = getattr(kind, name)
        monkeypatch.setattr(kind, name, call)

    failed = set()
    fail_once(sw.Session, "compile")
    fail_once(sw.CompiledStep, "run")
    monkeypatch.setattr(sw, "connect", lambda *_, **__: sw.serial())
    monkeypatch.setattr(online, "time", SimpleNamespace(monotonic=itertools.count().__next__, sleep=float))
    assert online._score(Options("online", shard_mb=0.05), 2, ("", "", None), 0, 0, 20)
    assert failed == {"compile", "run"}
