"""An open bug in which a resumed loop leaves batches out of its callback."""

import subprocess
import sys

import pytest
from known_issues import expect_fixed, known_issue
from troubles import adder

import stepwise as sw

PROGRAM = """
import os, sys, stepwise as sw
session, total = sw.connect(sys.argv[1], "w", "night"), sw.Graph().variable("total", (), "int64")
def on_result(index, _):
    if index == 4 and sys.argv[2] == "dies":
        session.read("total")
        os.kill(os.getpid(), 9)
    print(index, flush=True)
sw.fit(session.compile(total + 0, total.add(1)), 30, on_result=on_result)
"""


@known_issue("forgotten_loop_leaves_batches_out_of_its_callback")
def test_a_loop_that_the_masters_have_forgotten_still_reports_every_batch():
    with sw.local(1, 1) as cluster:

        def start(fate):
            command = [sys.executable, "-c", PROGRAM, cluster.address, fate]
            return subprocess.run(command, capture_output=True, text=True)

        killed, step = start("dies"), adder(cluster.session("w", "other"), "other")
        for index in range(64):
            with pytest.raises(ZeroDivisionError):
                sw.fit(step, 2, name=f"trial-{index}", on_result=lambda *_: 1 / 0)
        resumed = start("lives")
    is_told = "ResultExpired" in resumed.stderr
    assert killed.returncode == -9 and (resumed.returncode == 0 or is_told), resumed.stderr
    missing = set(range(30)) - set(map(int, (killed.stdout + resumed.stdout).split()))
    expect_fixed(is_told or not missing, f"on_result never had {sorted(missing)}")
