"""The files in deploy/. They are only checked here, and scripts/check-deployment starts the units."""

import shlex
import subprocess
import sys
from pathlib import Path

import pytest
import yaml
from launches import ROOT, stepwise

from stepwise._local import executable

MANIFESTS = sorted((ROOT / "deploy/kubernetes").rglob("*.yaml"))
UNITS = sorted((ROOT / "deploy/systemd").glob("*.service"))


def validate(*paths):
    command = [Path(sys.executable).with_name("kubernetes-validate"), "--strict", *paths]
    return subprocess.run(command, capture_output=True, text=True)


def objects(kind):
    return [it for path in MANIFESTS for it in yaml.safe_load_all(path.read_text()) if it["kind"] == kind]


def assert_parses(arguments, config):
    """Flags are parsed, and credentials loaded, before a node listens or touches its disk."""
    arguments = [it for it in arguments if not it.startswith("--config=")]
    done = stepwise(*arguments, f"--config={config}", "--credentials=/nowhere")
    assert "credentials at /nowhere" in done.stderr


def test_the_manifests_fit_the_schema(tmp_path):
    done = validate(*MANIFESTS)
    assert done.returncode == 0, done.stdout
    assert done.stdout.count("INFO") == sum(len(list(yaml.safe_load_all(it.read_text()))) for it in MANIFESTS)
    (misspelt := tmp_path / "misspelt.yaml").write_text(
        MANIFESTS[0].read_text().replace("replicas:", "replica:")
    )
    assert validate(misspelt).returncode != 0


def test_deleting_the_clusters_manifests_deletes_no_volume():
    deleted = [path for path in MANIFESTS if path.parent.name == "kubernetes"]
    kinds = {it["kind"] for path in deleted for it in yaml.safe_load_all(path.read_text())}
    assert "StatefulSet" in kinds and "PersistentVolumeClaim" not in kinds
    assert [it["metadata"]["name"] for it in objects("PersistentVolumeClaim")] == ["stepwise-store"]


def test_the_manifests_give_valid_flags_and_configuration(tmp_path):
    (config := tmp_path / "stepwise.toml").write_text(objects("ConfigMap")[0]["data"]["stepwise.toml"])
    sets = objects("StatefulSet")
    assert len(sets) == 3
    for it in sets:
        assert_parses(it["spec"]["template"]["spec"]["containers"][0]["args"], config)


@pytest.mark.parametrize("unit", UNITS, ids=lambda path: path.name)
def test_the_units_give_valid_flags_and_configuration(unit):
    (line,) = [line for line in unit.read_text().splitlines() if line.startswith("ExecStart=")]
    assert_parses(
        [word for word in shlex.split(line)[1:] if not word.startswith("$")], ROOT / "deploy/stepwise.toml"
    )


@pytest.mark.managers
@pytest.mark.parametrize("unit", UNITS, ids=lambda path: path.name)
def test_systemd_accepts_the_units(unit, tmp_path):
    (copy := tmp_path / unit.name).write_text(
        unit.read_text().replace("/usr/local/bin/stepwise", str(executable()))
    )
    done = subprocess.run(["systemd-analyze", "verify", copy], capture_output=True, text=True)
    # It only warns of a setting that it does not know.
    assert (done.returncode, done.stdout + done.stderr) == (0, "")
