"""Maturin's build backend, extended to put the native `stepwise` executable in the wheel.

Maturin builds an extension module or an executable, but not both. A task must not pay for starting Python,
so the executable is built here and handed to maturin as one of the wheel's scripts.
"""

import json
import shutil
import subprocess
from pathlib import Path

import maturin
from maturin import (  # noqa: F401
    build_sdist,
    get_requires_for_build_editable,
    get_requires_for_build_sdist,
    get_requires_for_build_wheel,
    prepare_metadata_for_build_editable,
    prepare_metadata_for_build_wheel,
)

SCRIPTS = Path("wheel-data/scripts")
SCRIPTS.mkdir(parents=True, exist_ok=True)


def _build_executable() -> None:
    # Naming the extension's package too gives the libraries the features that maturin will then ask for.
    command = ["cargo", "build", "--release", "--bin=stepwise", "-p=stepwise-cli", "-p=stepwise-python"]
    output = subprocess.check_output([*command, "--message-format=json-render-diagnostics"], text=True)
    (built,) = filter(None, (json.loads(line).get("executable") for line in output.splitlines()))
    shutil.copy2(built, SCRIPTS)


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    """Builds a wheel that holds both the extension module and the executable."""
    _build_executable()
    return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)


def build_editable(wheel_directory, config_settings=None, metadata_directory=None):
    """Builds the same, with the Python sources left where they are."""
    _build_executable()
    return maturin.build_editable(wheel_directory, config_settings, metadata_directory)
