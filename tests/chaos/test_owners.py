"""Short runs of storms on plans in which owners serve the next step."""

import pytest
from runs import chaos


@pytest.mark.parametrize("flags", ["--placer flat --shard-grace 10", "--placer nested --survivable"])
def test_the_promises_hold_when_owners_serve_the_next_step(flags):
    report = chaos(
        f"--seed 4 --least-faults 10 --longest-fault 4 --machines 7 --workspaces 1 --clients 4 {flags}"
    )
    assert report["violations"] == 0 and report["faults"] >= 10
    assert {"KeptValueRecalled", "RowServedByItsOwner", "EpochEndedInASuccession"} <= set(report["probes"])
