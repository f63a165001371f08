"""`stepwise bench generative` has the losses of DDP with TorchRec, and the bits of its replay."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np

import stepwise as sw
from stepwise.bench import Options, generative, run
from stepwise.bench.job import Tasks

ROOT = Path(__file__).parents[2]
PEER = ROOT / "tools/peers/torchrec_generative.py"


def test_it_trains_to_the_losses_of_ddp_with_torchrec():
    said = subprocess.check_output([sys.executable, PEER, "--replicas=2", "--steps=8"], text=True)
    expected = json.loads(said.splitlines()[-1])["losses"]
    (job,) = generative.generative(Options("generative"), Tasks("ab", "ab"))
    with sw.local(2, 2) as cluster, cluster.session() as session:
        step = session.compile(job.fetch, job.updates)
        losses = [it.result()["loss"] for it in [step.submit(job.feeds(at)) for at in range(8)]]
    np.testing.assert_allclose(losses, expected, rtol=1e-4)
    assert losses[-1] < losses[0] - 0.2


def test_it_equals_its_replay_through_the_bad_night():
    size = {"parameter_tasks": 3, "compute_tasks": 3, "machines": 6}
    found = run(Options("generative", **size, faults=True, seconds=60, save_every=10, verify=True))
    assert found["verified"] and found["steps"] > 10 and found["leader_changed"]


def test_the_example_learns():
    command = [sys.executable, ROOT / "examples/generative/train.py", "--steps=8"]
    first, _, last = subprocess.check_output(command, text=True).split()[-3:]
    assert float(last) < float(first) - 0.2
