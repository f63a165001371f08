"""The wheel holds the extension module and the executable, built from the same sources."""

import subprocess
import sysconfig
from pathlib import Path

import stepwise as sw


def test_the_executable_is_installed_beside_the_interpreter():
    executable = Path(sysconfig.get_path("scripts"), "stepwise")
    assert subprocess.check_output([executable, "--version"], text=True).split() == [
        "stepwise",
        sw.__version__,
    ]
