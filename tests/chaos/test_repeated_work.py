"""Short runs of storms on plans in which a late machine's replicas run on another."""

import pytest
from runs import chaos

CLUSTER = "--parameter-tasks 3 --compute-tasks 8 --machines 11 --workspaces 1 --clients 4 --longest-fault 4"


def probes_of_storms(least_faults, flags):
    report = chaos(f"--seed 5 --least-faults {least_faults} {CLUSTER} {flags}")
    assert report["violations"] == 0 and report["faults"] >= least_faults
    return set(report["probes"])


@pytest.mark.parametrize(
    "flags", ["--cover pairs --shard-grace 10", "--cover backups --placer flat --survivable"]
)
def test_the_promises_hold_when_work_is_repeated(flags):
    assert {"BackupCameFirst", "DigestsCompared"} <= probes_of_storms(10, flags)


def test_they_hold_while_the_machines_that_have_backups_die_and_freeze():
    kinds = "kill_machine,freeze_machine,kill_task,freeze_task"
    assert "PlanOutlastedFault" in probes_of_storms(24, f"--cover backups --shard-grace 10 --only {kinds}")
