"""What `srun` is asked for. These need no Slurm."""

from types import SimpleNamespace

import pytest

from stepwise.launch import _slurm
from stepwise.launch._manager import Request


@pytest.mark.parametrize(
    "options",
    [["--exclude=a[1-3],b"], ["-p", "night", "-x", "a[1-3],b"], ["-xa[1-3],b", "--exclusive"], ["-x./hosts"]],
)
def test_keeping_masters_apart_keeps_out_the_hosts_that_the_user_excludes(options, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "hosts").write_text("a[1-3] # broken\nb\n")
    monkeypatch.setattr(_slurm.shutil, "which", lambda name: name)
    monkeypatch.setattr(_slurm, "PipedSlot", lambda command, *_: command)
    slurm = _slurm.Slurm(SimpleNamespace(srun_options=options))
    command = slurm.request(Request("master-1", 1, tmp_path / "log", avoid=("taken",)))
    assert command[-1] == "--exclude=a[1-3],b,taken"


@pytest.mark.parametrize(
    "options", [["--mem-per-cpu=2G"], ["--mem-per-gpu", "2G"], ["--mem=8G"], ["--mem-bind=local"]]
)
def test_a_step_inside_a_job_has_one_option_for_memory(options, tmp_path, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_ID", "1")
    monkeypatch.setattr(_slurm.shutil, "which", lambda name: name)
    monkeypatch.setattr(_slurm, "PipedSlot", lambda command, *_: command)
    command = _slurm.Slurm(SimpleNamespace(srun_options=options)).request(
        Request("agent", 1, tmp_path / "log")
    )
    assert ("--mem=0" in command) == (options == ["--mem-bind=local"]) and options[0] in command
