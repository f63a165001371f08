"""Short runs of storms."""

from runs import STORE_AND_LINK_FAULTS, chaos

from judge.faults.storms.courses import FAULTS, MOVES


def test_the_promises_hold_under_faults():
    only = ",".join(kind for kind in FAULTS if kind not in (*MOVES, *STORE_AND_LINK_FAULTS))
    flags = "--seed 1 --least-faults 20 --longest-fault 6 --shard-grace 10 --workspaces 2 --clients 2"
    report = chaos(f"{flags} --only {only}")
    assert report["violations"] == 0 and report["faults"] >= 20 and report["steps"] > 0
    assert report["longest_wait_seconds"] < 30


def test_masters_that_keep_their_disks_lose_no_step():
    only = "kill_master,kill_leader,freeze_leader,kill_most_masters"
    report = chaos(
        f"--seed 2 --least-faults 8 --longest-fault 3 --masters 5 --workspaces 1 --clients 2 --only {only}"
    )
    assert report["violations"] == 0 and report["steps"] > 0
