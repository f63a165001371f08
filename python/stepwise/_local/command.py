"""The native `stepwise` command."""

from __future__ import annotations

import os
import shutil
import subprocess
import sysconfig
from pathlib import Path

from stepwise.errors import LaunchError

# They are looked up on import, because the first call of `get_path` is not safe among threads.
_SCRIPT_FOLDERS = sysconfig.get_path("scripts"), sysconfig.get_path("scripts", "posix_user")


def executable() -> Path:
    """The native `stepwise` command that was installed with this package."""
    folders = [*_SCRIPT_FOLDERS, *os.get_exec_path()]
    if found := shutil.which("stepwise", path=os.pathsep.join(folders)):
        return Path(found)
    raise LaunchError("the `stepwise` executable is not installed; run `pip install .` again")


def run_command(*arguments: str | Path) -> str:
    """Runs `stepwise`, and returns what it prints."""
    done = subprocess.run([executable(), *arguments], capture_output=True, text=True)
    if done.returncode:
        raise LaunchError(done.stderr.strip())
    return done.stdout
