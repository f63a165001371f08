"""Open bugs in reads that outlast a shard's reload, and in the signals that a launcher passes to a script."""

import contextlib
import os
import signal
import subprocess
import sys

import numpy as np
import pytest
import signals
from known_issues import expect_fixed, known_issue
from waiting import eventually

import stepwise as sw
from stepwise._local import executable

SRUN = '#!/bin/sh\nwhile [ "${1#--}" != "$1" ]; do shift; done\nSLURMD_NODENAME=127.0.0.1 exec "$@"\n'
COUNTS_SIGNALS = """
import signal, time

heard = []
signal.signal(signal.SIGTERM, lambda number, _: heard.append(number))
print("training", flush=True)
deadline = time.monotonic() + 20
while not heard and time.monotonic() < deadline:
    time.sleep(0.001)
open("heard", "w").close()
time.sleep(5)
print(len(heard))
"""


@known_issue("export_fails_after_a_shard_is_reloaded")
def test_a_read_starts_again_if_its_shard_has_been_reloaded_at_a_later_version():
    with sw.local(3, 1, machines=4, shard_grace=3) as cluster:
        session, g, tries = cluster.session("w"), sw.Graph(), []
        frozen, head = g.variable("frozen", (8,), "int64"), g.variable("head", (), "int64", copies=2)
        step = session.compile(updates=head.add(frozen.sum()))
        session.write(frozen, np.full(8, 1))

        def home():
            return next(it.homes[0] for it in session.variables() if it.name == "frozen")

        def read_after_a_reload(snapshot):
            tries.append(snapshot)
            if len(tries) == 1:
                session.write(frozen, np.full(8, 2))
                session.save()
                step.run()
                pids = {
                    task["name"]: it["pid"] for it in cluster.status()["machines"] for task in it["tasks"]
                }
                signals.send(pids[before := home()], signal.SIGKILL)
                eventually(lambda: home() != before)
                step.run()
            info = next(it for it in snapshot.variables if it.name == "frozen")
            try:
                return snapshot.read(info, range(8)).tolist()
            except sw.Unavailable as error:
                return error

        values = session._with_snapshot(read_after_a_reload)
        assert not session.losses()
        expect_fixed(values in ([1] * 8, [2] * 8), values)


@known_issue("launch_signals_a_wrapped_program_twice_or_never")
@pytest.mark.parametrize(
    "line",
    ["{} & trap 'kill $!' TERM; wait; until [ -e heard ]; do sleep 0.1; done", "trap : TERM; {}; true"],
    ids=["forwards", "puts off"],
)
def test_a_program_whose_script_traps_sigterm_gets_it_once(tmp_path, line):
    for name, text in {"srun": SRUN, "scontrol": "#!/bin/sh\n", "train.py": COUNTS_SIGNALS}.items():
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)
    command = [executable(), "launch", "slurm", "--parameter-tasks=1", "--compute-tasks=1"]
    command += ["--", "bash", "-c", line.format(f"{sys.executable} train.py")]
    env = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    with subprocess.Popen(
        command, cwd=tmp_path, env=env, stdout=subprocess.PIPE, process_group=0
    ) as launcher:
        try:
            assert launcher.stdout.readline()
            launcher.terminate()
            count = int(launcher.communicate(timeout=120)[0])
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(launcher.pid, signal.SIGKILL)
    expect_fixed(count == 1, f"it heard {count} signals")
