"""One TOML file, overridden by flags; a bad one is refused with its line."""

import json
import os
import socket
import subprocess

import pytest
from launches import eventually, stepwise

import stepwise as sw
from stepwise._local import executable

BAD = {
    "syntax": ('[master]\ndata = "a"\nstore = \n', 3, ""),
    "section": ("[agent]\nspare = true\n\n[agnet]\n", 4, "no such section"),
    "key": ("# comment\n[agent]\ncompute-task = 4\n", 3, "no setting 'compute-task', only"),
    "key of one role": ('[node]\nstore = "a"\n', 2, "`stepwise agent` has no setting 'store'"),
    "hidden key": ("[agent]\ndie-with = 1\n", 2, "no setting"),
    "no section": ('\nlisten = "a:1"\n', 2, "expected a section"),
    "number": ('[agent]\nname = "é"\ncompute-tasks = -1\n', 3, "'compute-tasks' cannot be '-1'"),
    "size": ('[agent]\ncompute-memory = ["1GiB", "lots"]\n', 2, "cannot be 'lots'"),
    "range": ("[master]\ncheckpoints-kept = 0\n", 2, "'checkpoints-kept' cannot be '0'"),
    "switch": ('[agent]\nspare = "yes"\n', 2, "true or false"),
    "list": ('[master]\nlisten = ["a:1", "b:1"]\n', 2, "array"),
    "twice": ("[launch]\nmasters = 3\nmasters = 5\n", 3, "duplicate"),
}


@pytest.mark.parametrize("case", BAD)
@pytest.mark.parametrize(
    "command", [["config"], ["master", "--config"], ["launch", "slurm", "--config"]], ids=min
)
def test_a_bad_file_is_refused_with_its_line(tmp_path, case, command):
    text, line, reason = BAD[case]
    (path := tmp_path / "bad.toml").write_text(text)
    done = stepwise(*command, path)
    assert done.returncode == 1
    assert f"{path}:{line}: " in done.stderr
    assert reason in done.stderr
    assert text.splitlines()[line - 1].strip() in done.stderr


def test_a_missing_file_is_named():
    assert "cannot read nowhere.toml" in stepwise("agent", "--config=nowhere.toml").stderr


def test_flags_override_variables_and_variables_the_file(tmp_path):
    (path := tmp_path / "a.toml").write_text('[launch]\nray_address = "file"\nsrun-option = ["-p", "a,b"]\n')

    def plan(*flags, **variables):
        found = json.loads(
            stepwise("launch", "--plan", *flags, env={"STEPWISE_CONFIG": path, **variables}).stdout
        )
        return found["ray_address"], found["srun_options"]

    assert plan() == ("file", ["-p", "a,b"])
    assert plan(RAY_ADDRESS="variable")[0] == "variable"
    assert plan("--ray-address=flag", "--srun-option=-q", RAY_ADDRESS="variable") == ("flag", ["-q"])


def test_an_agent_is_configured_by_the_file(tmp_path):
    with sw.local(1, 1) as cluster:
        (path := tmp_path / "a.toml").write_text(
            f'[agent]\njoin = ["{cluster.address}"]\nname = "filed"\nspare = true\n'
            "parameter-tasks = 1\ncompute-tasks = 5\n"
        )
        flags = [f"--config={path}", "--compute-tasks=2", "--spare=false", f"--die-with={os.getpid()}"]
        with subprocess.Popen([executable(), "agent", *flags]) as agent:
            try:
                (machine,) = eventually(
                    lambda: [it for it in cluster.status()["machines"] if it["name"] == "filed"]
                )
            finally:
                agent.kill()
    assert (len(machine["tasks"]), machine["spare"]) == (3, False)


@pytest.mark.parametrize(("flag", "host"), [("--upload-port", ""), ("--listen", "127.0.0.1:")])
def test_an_agent_names_a_port_that_is_taken_and_its_flag(flag, host):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        ended = stepwise("agent", f"--join=127.0.0.1:{port}", "--compute-tasks=1", f"{flag}={host}{port}")
    assert ended.returncode != 0
    assert f"cannot listen at 127.0.0.1:{port}, which {flag} chooses: Address already in use" in ended.stderr
