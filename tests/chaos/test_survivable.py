"""Short runs of storms with only the faults that second copies must survive."""

from runs import chaos


def test_second_copies_lose_no_step_through_failovers_rebuilds_and_moves():
    report = chaos(
        "--survivable --seed 3 --least-faults 12 --longest-fault 5 --width 20000 --workspaces 1 --clients 2"
    )
    assert report["violations"] == 0 and report["faults"] >= 12 and report["steps"] > 0


def test_hostile_users_cost_the_others_no_step_and_no_error_of_their_own():
    report = chaos(
        "--survivable --hostile --seed 4 --least-faults 6 --longest-fault 4 --workspaces 1 --clients 2"
    )
    assert report["violations"] == 0 and report["faults"] >= 6 and report["steps"] > 0
    assert set(report["peak_mib"]) == {"master", "agent", "task"}
