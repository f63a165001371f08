"""Short runs of storms on plans in which a late machine's replicas run on another."""

import pytest
from runs import chaos


@pytest.mark.parametrize(
    "flags", ["--cover pairs --shard-grace 10", "--cover backups --placer flat --survivable"]
)
def test_the_promises_hold_when_work_is_repeated(flags):
    report = chaos(
        "--seed 5 --least-faults 10 --longest-fault 4 --parameter-tasks 3 --compute-tasks 8 --machines 11 "
        f"--workspaces 1 --clients 4 {flags}"
    )
    assert report["violations"] == 0 and report["faults"] >= 10
    assert {"BackupCameFirst", "DigestsCompared", "PlanOutlastedFault"} <= set(report["probes"])
