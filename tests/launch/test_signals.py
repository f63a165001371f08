"""A launcher passes signals on, and leaves it to the masters to give a machine up."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
import signals
from launches import agent_pid, counting, eventually, lose_agent, nodes_of
from test_launcher import launch

import stepwise as sw
from harness import folders
from stepwise._local import executable

SRUN = '#!/bin/sh\nwhile [ "${1#--}" != "$1" ]; do shift; done\nSLURMD_NODENAME=127.0.0.1 exec "$@"\n'
SAVES_WHEN_INTERRUPTED = """
import os, signal, sys, time
import stepwise as sw

for number in (signal.SIGINT, signal.SIGTERM):
    signal.signal(number, signal.default_int_handler)
session = sw.connect(os.environ["STEPWISE_ADDRESS"], "job")
session.write(sw.Graph().variable("w", ()), 1.0)
try:
    print("training", flush=True)
    while True:
        time.sleep(0.01)  # A signal that goes to another thread ends no sleep.
except KeyboardInterrupt:
    time.sleep(1)
    session.save()
    sys.exit(7)
"""
COUNTS_SIGNALS = """
import os, signal, time
import stepwise as sw

heard = []
for number in (signal.SIGINT, signal.SIGTERM):
    signal.signal(number, lambda number, _: heard.append(number))
session = sw.connect(os.environ["STEPWISE_ADDRESS"], "job")
session.write(sw.Graph().variable("w", ()), 1.0)
print("training", flush=True)
while not heard:
    time.sleep(0.001)
if "IGNORES_MORE" in os.environ:
    signal.signal(heard[0], signal.SIG_IGN)
time.sleep(2)
session.save()
print(*heard)
"""
FORKS = """
import os, time
import stepwise as sw

cluster = sw.launch.slurm(data=os.getcwd(), parameter_tasks=1, compute_tasks=1)
if not os.fork():
    print("forked", flush=True)
time.sleep(600)
"""


@pytest.fixture
def start(tmp_path):
    """Starts a program in a group of its own, with a stand-in for Slurm, and waits for its first line."""
    for name, text in {"srun": SRUN, "scontrol": "#!/bin/sh\n"}.items():
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)
    environment, started = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}, []

    def start(*command):
        process = subprocess.Popen(
            command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, process_group=0
        )
        started.append(process)
        assert process.stdout.readline()
        return process

    yield start
    for process in started:
        with process, contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.parametrize(("send", "number"), [(os.killpg, signal.SIGINT), (os.kill, signal.SIGTERM)])
def test_an_interrupted_command_keeps_its_cluster_until_it_has_saved(start, send, number):
    size = "--parameter-tasks=1", "--compute-tasks=1"
    launcher = start(
        executable(), "launch", "slurm", *size, "--", sys.executable, "-c", SAVES_WHEN_INTERRUPTED
    )
    send(launcher.pid, number)
    assert launcher.wait(180) == 7


@pytest.mark.parametrize(
    ("line", "send", "number"),
    [
        ("exec {}", os.kill, signal.SIGINT),
        ("exec {}", os.killpg, signal.SIGTERM),
        ("{}; true", os.kill, signal.SIGINT),
        ("{}; true", os.kill, signal.SIGTERM),
        ("{}; true", os.killpg, signal.SIGTERM),
        ("{} & trap 'kill $!' TERM; wait", os.kill, signal.SIGTERM),
        ("{} & trap 'kill $!' TERM; wait; sleep 1", os.kill, signal.SIGTERM),
        ("trap : TERM; {}; true", os.kill, signal.SIGTERM),
        ("{} & wait", os.kill, signal.SIGTERM),
        ("{} | tee log", os.kill, signal.SIGTERM),
        ("{} | tee log", os.kill, signal.SIGINT),
        ("IGNORES_MORE=1 {} | tee log", os.kill, signal.SIGTERM),
        ("IGNORES_MORE=1 {} | tee log", os.kill, signal.SIGINT),
        ("IGNORES_MORE=1 exec flock lock {}", os.killpg, signal.SIGINT),
        ("{} | cat | tee log", os.kill, signal.SIGTERM),
        ("exec > >(tee log); sleep 600 & {}; true", os.kill, signal.SIGINT),
        ("yes | {}", os.kill, signal.SIGTERM),
        ("sleep 600 >/dev/null & {}; true", os.killpg, signal.SIGINT),
        ("(sleep 600; true) >/dev/null & {}; true", os.killpg, signal.SIGINT),
        ("sleep 600 >/dev/null & exec {}", os.kill, signal.SIGTERM),
        ("sleep 600 >/dev/null & exec {}", os.killpg, signal.SIGINT),
    ],
)
def test_a_signal_reaches_the_program_once_and_it_has_time_to_save(start, tmp_path, line, send, number):
    (tmp_path / "train.py").write_text(COUNTS_SIGNALS)
    size, line = ("--parameter-tasks=1", "--compute-tasks=1"), line.format(f"{sys.executable} train.py")
    launcher = start(executable(), "launch", "slurm", *size, "--", "bash", "-c", line)
    send(launcher.pid, number)
    assert launcher.communicate(timeout=60)[0].split() == [b"%d" % number]


@pytest.mark.parametrize("line", ["{} | {}", "exec > >({1}); sleep 600 & {0}; true"])
def test_a_filter_that_is_behind_passes_on_the_programs_last_words(start, tmp_path, line):
    (tmp_path / "train.py").write_text(COUNTS_SIGNALS)
    size = "--parameter-tasks=1", "--compute-tasks=1"
    program, tee = (
        f"(echo $BASHPID >writer; exec {sys.executable} train.py)",
        "(echo $BASHPID >tee; exec tee log)",
    )
    line = line.format(program, tee)
    launcher = start(executable(), "launch", "slurm", *size, "--", "bash", "-c", line)
    writer, tee = (int((tmp_path / it).read_text()) for it in ("writer", "tee"))
    signals.send(tee, signal.SIGSTOP)
    launcher.send_signal(signal.SIGINT)
    signals.await_end(writer)
    time.sleep(1)  # The launcher has time to do harm.
    signals.send(tee, signal.SIGCONT)
    assert launcher.communicate(timeout=60)[0].split() == [b"2"]


def test_a_signal_to_the_group_is_not_repeated_because_its_witness_is_slow_to_die(start, tmp_path):
    (tmp_path / "train.py").write_text(COUNTS_SIGNALS)
    size = "--parameter-tasks=1", "--compute-tasks=1"
    launcher = start(executable(), "launch", "slurm", *size, "--", sys.executable, "train.py")
    children = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text().split()
    (witness,) = (int(it) for it in children if Path(f"/proc/{it}/comm").read_text() == "cat\n")
    signals.send(witness, signal.SIGSTOP)
    os.killpg(launcher.pid, signal.SIGINT)
    time.sleep(1.5)  # The launcher has time to do harm.
    signals.send(witness, signal.SIGCONT)
    assert launcher.communicate(timeout=60)[0].split() == [b"2"]


def test_a_program_does_not_outlive_a_signal_to_see_its_input_end(start, tmp_path):
    feeder = "trap 'sleep 2; exit' TERM; while echo; do sleep 0.1; done"
    reader = "import sys; input(); print(flush=True); sys.stdin.read(); open('finished', 'w')"
    size, line = ("--parameter-tasks=1", "--compute-tasks=1"), f'({feeder}) | {sys.executable} -c "{reader}"'
    launcher = start(executable(), "launch", "slurm", *size, "--", "bash", "-c", line)
    launcher.terminate()
    launcher.communicate(timeout=60)
    assert not (tmp_path / "finished").exists()


def test_a_second_signal_kills_a_program_whose_shell_has_gone(start):
    size, line = ("--parameter-tasks=1", "--compute-tasks=1"), "(trap '' TERM; echo; exec sleep 600); true"
    launcher = start(executable(), "launch", "slurm", *size, "--", "sh", "-c", line)
    launcher.terminate()
    with pytest.raises(subprocess.TimeoutExpired):
        launcher.wait(3)
    eventually(lambda: launcher.terminate() or launcher.poll() is not None)
    launcher.communicate(timeout=60)


def test_a_forked_child_does_not_keep_a_killed_launchers_cluster(start, tmp_path):
    launcher = start(sys.executable, "-c", FORKS)
    assert nodes_of(tmp_path)
    launcher.kill()
    eventually(lambda: not nodes_of(tmp_path))
    launch(tmp_path).close()


def test_sigterm_to_a_machines_job_drains_it(tmp_path):
    with launch(tmp_path, machines=4, parameter_tasks=2, compute_tasks=2) as cluster:
        step = counting(cluster.session())
        step.run()
        holder = next(it for it in cluster.status()["machines"] if it["tasks"][0]["shard_bytes"])
        keeper = int(Path(f"/proc/{holder['pid']}/stat").read_text().rpartition(") ")[2].split()[1])
        os.kill(keeper, signal.SIGTERM)
        eventually(lambda: holder["pid"] not in nodes_of(tmp_path))
        step.run()
        assert step.session.read("counts").tolist() == [2] * 8


def test_a_machine_with_the_only_sound_copy_outlives_its_grace(tmp_path, monkeypatch):
    monkeypatch.setattr("stepwise.launch._cluster.ABSENCE_SECONDS", 2)
    with launch(tmp_path, machines=2, shard_grace=2) as cluster:
        session = cluster.session()
        session.compile(updates=sw.Graph().variable("table", (65536, 4), "int64", shards=1).add(1)).run()
        session.save()
        part = max(folders.entries(cluster.store, "**/*"), key=lambda path: path.stat().st_size)
        part.write_bytes(part.read_bytes()[:-100] + bytes(range(100)))
        assert session.scrub()
        signals.send(holder := agent_pid(cluster, "machine-0"), signal.SIGSTOP)
        eventually(lambda: agent_pid(cluster, "machine-0") is None)
        # A machine with no shards that freezes later is replaced first.
        lose_agent(cluster, "machine-1", lambda pid: signals.send(pid, signal.SIGSTOP))
        signals.send(holder, signal.SIGCONT)
        assert session.read("table").min() == 1
