"""Follows docs/plain-machines.md on three machines, each with its own name, /etc, /usr/local and /var."""

import contextlib
import os
import re
import shlex
import signal
import subprocess

import pytest
from launches import ROOT, eventually

from stepwise._local import executable

pytestmark = pytest.mark.managers

HOSTS = {"a": "127.0.0.31", "b": "127.0.0.32", "c": "127.0.0.33"}
BOOT = """
hostname $1
for folder in /etc /usr/local /var; do
  mkdir -p $1$folder/upper $1$folder/work
  mount -t overlay overlay -o lowerdir=$folder,upperdir=$1$folder/upper,workdir=$1$folder/work $folder
done
mount --bind shared /srv
mount --bind hosts /etc/hosts
echo booted
read
"""


def commands(heading):
    section = (ROOT / "docs/plain-machines.md").read_text().split(f"# {heading}\n")[1].split("\n##")[0]
    return "\n".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL))


def agents():
    return subprocess.run(
        ["pgrep", "-f", "^/usr/local/bin/stepwise agent"], capture_output=True
    ).stdout.split()


def test_the_guide(tmp_path):
    assert os.environ.get("STEPWISE_PRIVATE_NETWORK"), "run this through scripts/check-managers"
    for name in (".venv", "deploy"):
        (tmp_path / name).symlink_to(ROOT / name)
    (tmp_path / "run").symlink_to(executable())  # The real one would build it first.
    (tmp_path / "shared").mkdir()
    (tmp_path / "hosts").write_text("".join(f"{address} {name}\n" for name, address in HOSTS.items()))

    with contextlib.ExitStack() as stack:
        machines = {}
        for name in (*HOSTS, "laptop"):
            boot = ["unshare", "--mount", "--uts", "bash", "-ec", BOOT, "boot", name]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            machines[name] = stack.enter_context(subprocess.Popen(boot, cwd=tmp_path, **pipes))
            assert machines[name].stdout.readline() == b"booted\n"

        def on(name, script):
            enter = ["nsenter", f"--target={machines[name].pid}", "--mount", "--uts", "--wd"]
            return subprocess.check_output([*enter, "bash", "-ec", script], text=True)

        on("laptop", commands("1. Prepare a bundle"))
        for index, name in enumerate(HOSTS):
            on(name, commands("2. Install it"))
            # Real machines would each have ports of their own.
            flags = [
                f"STEPWISE_MASTER_FLAGS=--listen={name}:7400",
                f'STEPWISE_AGENT_FLAGS="--listen=0.0.0.0:741{index} --upload-port=742{index}"',
            ]
            on(name, f"printf '%s\\n' {shlex.join(flags)} >/etc/stepwise/environment")
            on(name, commands("Without systemd"))
        assert re.search(r"verified +True", on("laptop", commands("4. Use it")))

        os.kill(int(killed := agents()[0]), signal.SIGKILL)
        eventually(lambda: killed not in (now := agents()) and len(now) == 3)
        for name in HOSTS:
            on(name, commands("5. Stop it"))
        eventually(lambda: not agents())
