"""Slurm: each node is one `srun`."""

from __future__ import annotations

import argparse
import os
import re
import shutil
import subprocess
from pathlib import Path

from stepwise.errors import LaunchError
from stepwise.launch._manager import Manager, Request, Slot
from stepwise.launch._piped import PipedSlot
from stepwise.launch._plan import Plan


class Slurm(Manager):
    """Nodes are separate jobs or steps, so that losing one ends no other, and Slurm finds its replacement."""

    def __init__(self, plan: Plan) -> None:
        if not shutil.which("srun"):
            raise LaunchError("`srun` is not on the PATH: launch from a Slurm login node, or inside a job")
        self._options = plan.srun_options
        self._addresses: dict[str, str] = {}

    def request(self, request: Request) -> Slot:
        command = ["srun", "--nodes=1", "--ntasks=1", f"--cpus-per-task={request.cpus}"]
        command += [f"--job-name=stepwise-{request.name}", "--export=ALL"]
        if "SLURM_JOB_ID" in os.environ:
            # By default a step takes all of its job's CPUs and memory on a node, and the next one waits.
            # Slurm takes only one option for memory.
            asks_for_memory = any(re.match("--mem(-per-[cg]pu)?(=|$)", it) for it in self._options)
            command += ["--exact"] if asks_for_memory else ["--exact", "--mem=0"]
        command += self._options
        command += [f"--nodelist={request.on}"] if request.on else []
        if request.avoid:
            # Only the last of these counts, so ours must repeat the user's.
            command += [f"--exclude={','.join([*_excluded(self._options), *request.avoid])}"]
        return PipedSlot(command, request.log, self._address_of)

    def _address_of(self, host: str) -> str:
        if host not in self._addresses:
            shown = subprocess.run(["scontrol", "show", "node", host], capture_output=True, text=True).stdout
            if not (found := re.search(r"\bNodeAddr=(\S+)", shown)):
                return host
            self._addresses[host] = found[1]
        return self._addresses[host]


def _excluded(options: list[str]) -> list[str]:
    """The hosts that these options of `srun` rule out. As there, a value with a slash names a file."""
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    parser.add_argument("-x", "--exclude", nargs="?")
    hosts = parser.parse_known_args(options)[0].exclude or ""
    if "/" not in hosts:
        return hosts.split()
    try:
        return re.sub("#.*", "", Path(hosts).read_text()).split()
    except OSError as error:
        raise LaunchError(f"cannot read the hosts to exclude: {error}") from None
