"""Open bugs of the fetches that are kept for retries, and of a launcher's signals."""

import contextlib
import os
import signal
import subprocess
import sys
import time

from known_issues import expect_fixed, known_issue

import stepwise as sw
from stepwise._local import executable

SRUN = '#!/bin/sh\nwhile [ "${1#--}" != "$1" ]; do shift; done\nSLURMD_NODENAME=127.0.0.1 exec "$@"\n'
SAVES_AT_SIGTERM = """
import os, signal, time
import stepwise as sw

signal.signal(signal.SIGTERM, signal.default_int_handler)
session = sw.connect(os.environ["STEPWISE_ADDRESS"], "job")
session.write(sw.Graph().variable("w", ()), 1.0)
try:
    print("training", flush=True)
    time.sleep(600)
except KeyboardInterrupt:
    time.sleep(3)
    session.save()
    open("saved", "w").close()
"""


def test_the_last_sixteen_small_results_can_be_asked_for_again_beside_forty_jobs():
    with sw.local(1, 1) as cluster:
        v = sw.Graph().variable("v", (7500,), "int64", shards=1)
        own, *others = (cluster.session(f"w{n}").compile({"v": v + 0}, updates=v.add(1)) for n in range(41))
        for step in (own, *others):
            for index in range(16):
                step.run(key=f"batch-{index}")
        time.sleep(1)  # They are trimmed at a tick.
        result = None
        with contextlib.suppress(sw.ResultExpired):
            result = own.run(key="batch-0")
        assert result is not None, "the retry raised ResultExpired"


@known_issue("launch_cuts_short_a_save_after_sigterm")
def test_a_program_under_a_shell_saves_after_sigterm_to_the_launchers_group(tmp_path):
    for name, text in {"srun": SRUN, "scontrol": "#!/bin/sh\n", "train.py": SAVES_AT_SIGTERM}.items():
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)
    line = [executable(), "launch", "slurm", "--parameter-tasks=1", "--compute-tasks=1"]
    line += ["--", "sh", "-c", f"{sys.executable} train.py; true"]
    env = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    with subprocess.Popen(line, cwd=tmp_path, env=env, stdout=subprocess.PIPE, process_group=0) as launcher:
        try:
            assert launcher.stdout.readline()
            os.killpg(launcher.pid, signal.SIGTERM)
            launcher.wait(180)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(launcher.pid, signal.SIGKILL)
    expect_fixed((tmp_path / "saved").exists(), "the cluster ended before the program had saved")
