"""Runs each guide's code as one program. For operators', see test_runbook and tests/launch."""

import os
import subprocess
import sys

import pytest
from pages import ROOT, blocks

from stepwise._local import executable


@pytest.mark.parametrize(
    "page",
    [
        "README.md",
        "docs/index.md",
        "docs/tutorial.md",
        "docs/from-tensorflow.md",
        "docs/data.md",
        "docs/evaluating.md",
        "docs/nights.md",
        "docs/serving.md",
        "docs/warm-starts.md",
        "docs/keyed-tables.md",
        "docs/half-precision.md",
        "docs/delay.md",
        "docs/own-code.md",
        "docs/placement.md",
    ],
)
def test_a_guide_runs(page, tmp_path):
    code = [code for language, code in blocks((ROOT / page).read_text()) if language == "python"]
    assert code
    (tmp_path / "guide.py").write_text("\n".join(code))
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    subprocess.run([sys.executable, "-W", "error", "guide.py"], cwd=tmp_path, env=environment, check=True)


def test_the_example_configuration_is_valid(tmp_path):
    text = (ROOT / "docs/launching.md").read_text().split("```toml\n")[1].split("```")[0]
    (tmp_path / "cluster.toml").write_text(text)
    subprocess.run([executable(), "config", tmp_path / "cluster.toml"], check=True)
