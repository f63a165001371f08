"""`stepwise bench online` follows a folder, publishes and scores."""

import pytest

from stepwise.bench import Options, run


@pytest.mark.parametrize("night", [{}, {"faults": True, "copies": 1}])
def test_each_row_is_served_once_with_the_bits_of_a_serial_replay(night):
    size = {"parameter_tasks": 2, "compute_tasks": 4, "machines": 6, "shard_mb": 0.05, "rate": 4000}
    found = run(Options("online", seconds=8, verify=True, **size, **night))
    assert found["each_row_once"] and found["verified"] is True
    assert found["new_files"] == 32 and found["scores"] and found["fresh_longest_s"] < float("inf")
