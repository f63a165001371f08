"""Short runs of `./run chaos`."""

from __future__ import annotations

import json
import subprocess
import sys
from pathlib import Path

import pytest
from private_network import CANNOT_CUT

from chaos.faults import FAULTS, MOVES

STORE_AND_LINK_FAULTS = ("unmount_store", "swap_store", "hang_store", "flip_bits", "slow_link", "lossy_link")


def chaos(flags: str) -> dict:
    done = subprocess.run(
        [sys.executable, "-m", "chaos", "--json", *flags.split()], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout.splitlines()[-1])


def in_private_network(program: str, folder: Path) -> None:
    done = subprocess.run([sys.executable, Path(__file__).with_name(program), folder / "cluster"])
    if done.returncode == CANNOT_CUT:
        pytest.skip("network namespaces are not allowed here")
    assert done.returncode == 0


def test_the_promises_hold_under_faults():
    only = ",".join(kind for kind in FAULTS if kind not in (*MOVES, *STORE_AND_LINK_FAULTS))
    report = chaos(
        f"--seed 1 --faults 20 --longest-fault 6 --shard-grace 10 --workspaces 2 --clients 2 --only {only}"
    )
    assert report["violations"] == 0 and report["faults"] >= 20 and report["steps"] > 0
    assert report["longest_wait_seconds"] < 30


def test_masters_that_keep_their_disks_lose_no_step():
    only = "kill_master,kill_leader,freeze_leader,kill_most_masters"
    report = chaos(
        f"--seed 2 --faults 8 --longest-fault 3 --masters 5 --workspaces 1 --clients 2 --only {only}"
    )
    assert report["violations"] == 0 and report["steps"] > 0


def test_a_link_cut_one_way_fails_the_steps_that_cross_it(tmp_path):
    in_private_network("one_way_cut.py", tmp_path)


def test_second_copies_lose_no_step_through_failovers_rebuilds_and_moves():
    report = chaos(
        "--survivable --seed 3 --faults 12 --longest-fault 5 --width 20000 --workspaces 1 --clients 2"
    )
    assert report["violations"] == 0 and report["faults"] >= 12 and report["steps"] > 0


def test_hostile_users_cost_the_others_no_step_and_no_error_of_their_own():
    report = chaos("--survivable --hostile --seed 4 --faults 6 --longest-fault 4 --workspaces 1 --clients 2")
    assert report["violations"] == 0 and report["faults"] >= 6 and report["steps"] > 0


def test_a_shard_fails_over_from_a_home_that_is_killed_frozen_or_cut_off(tmp_path):
    in_private_network("lost_holder.py", tmp_path)


def test_links_that_flap_are_avoided_and_a_machine_that_was_cut_off_is_used_again(tmp_path):
    in_private_network("flapping_link.py", tmp_path)


def test_an_impaired_link_really_is_slow_or_lossy_until_it_is_repaired(tmp_path):
    in_private_network("impaired_link.py", tmp_path)


@pytest.mark.parametrize("flags", ["--placer flat --shard-grace 10", "--placer nested --survivable"])
def test_the_promises_hold_when_owners_serve_the_next_step(flags):
    report = chaos(f"--seed 4 --faults 10 --longest-fault 4 --machines 7 --workspaces 1 --clients 4 {flags}")
    assert report["violations"] == 0 and report["faults"] >= 10
    assert {"KeptValueRecalled", "RowServedByItsOwner", "EpochEndedInASuccession"} <= set(report["probes"])
