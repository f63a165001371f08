"""Exports and deltas of every version of their format are read and applied. Never edit those files.

`scripts/write-golden` runs this file, which writes those that are missing. Version 3 is only for exports with
listed rows, so this release writes it and version 2.
"""

import json
import shutil
import tempfile
from pathlib import Path

import numpy as np
import pytest

import stepwise as sw

ALL = sorted(Path(__file__).parent.glob("export-*"))
VERSIONS, LISTED = ALL[:2], ALL[2:]
KEYS, ROWS = np.array([10**15, 0, -7, 42]), np.arange(1, 9, dtype="float32").reshape(4, 2)
BEFORE = {
    "items": np.arange(400, dtype="float32").reshape(100, 4) % 64,
    "top/flags": np.array([True, False]),
    "steps": np.array(7),
    "dropped": np.array([1, 2], "int32"),
}
AFTER = {
    "items": np.where(np.isin(np.arange(100), [3, 99])[:, None], np.float32(-0.5), BEFORE["items"]),
    "top/flags": BEFORE["top/flags"],
    "steps": np.array(8),
    "added": np.array([0.1, 0.2]),
}


def write(folder):
    how = {"dtype": "bfloat16", "file_bytes": 1024}
    with sw.local(1, 1) as cluster, cluster.session("golden") as session:
        for night, values in {"before": BEFORE, "after": AFTER}.items():
            for name, value in values.items():
                session.write(sw.Graph().variable(name, value.shape, value.dtype), value)
            for name in {it.name for it in session.variables()} - set(values):
                session.drop(name)
            sw.serving.export(cluster.store, "golden", folder / night, session.save(keep=night), **how)
        sw.serving.export(cluster.store, "golden", folder / "delta", "after", since="before", **how)


def write_listed(folder):
    """The second night changes a key's row, and adds a key. A second delta goes back."""
    with sw.local(1, 1) as cluster, cluster.session("golden") as session:
        items = sw.nn.KeyedEmbedding(sw.Graph(), "items", 2**31, 2, init=0)
        for night, keys, rows in ("before", KEYS[:3], ROWS[:3]), ("after", KEYS[2:], -ROWS[2:]):
            items.insert(session, keys, rows)
            sw.serving.export(
                cluster.store, "golden", folder / night, session.save(keep=night), weights_only=True
            )
        for name, old, new in ("delta", "before", "after"), ("back", "after", "before"):
            sw.serving.export(cluster.store, "golden", folder / name, new, since=old, weights_only=True)


def files(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.mark.parametrize("golden", VERSIONS, ids=lambda it: it.name)
def test_an_export_is_read_and_its_delta_applied(golden, tmp_path):
    served = shutil.copytree(golden / "before", tmp_path / "served")
    np.testing.assert_equal(sw.serving.load(served), BEFORE)
    assert sw.serving.apply(served, golden / "delta")
    np.testing.assert_equal(sw.serving.load(served), AFTER)
    assert files(served) == files(golden / "after")


@pytest.mark.parametrize("golden", LISTED, ids=lambda it: it.name)
def test_an_export_of_listed_rows_is_read_and_its_delta_applied(golden, tmp_path):
    def look_up():
        weights = sw.serving.load(served)
        slots = sw.nn.key_slots(weights["items/keys"], KEYS)
        return np.where(slots[:, None] >= 0, weights["items"][slots], 0)

    served = shutil.copytree(golden / "before", tmp_path / "served")
    np.testing.assert_equal(look_up(), ROWS * [[1], [1], [1], [0]])
    assert sw.serving.apply(served, golden / "delta")
    np.testing.assert_equal(look_up(), ROWS * [[1], [1], [-1], [-1]])
    assert files(served) == files(golden / "after")
    assert sw.serving.apply(served, golden / "back") and files(served) == files(golden / "before")


@pytest.mark.parametrize(
    ("writer", "versions"), [(write, VERSIONS), (write_listed, LISTED)], ids=["", "listed"]
)
def test_the_latest_is_what_this_release_writes(tmp_path, writer, versions):
    writer(tmp_path)
    written, golden = files(tmp_path / "after"), files(versions[-1] / "after")
    ours, theirs = (json.loads(it.pop("index.json")) for it in (written, golden))
    assert written == golden and ours.keys() == theirs.keys()
    assert all(ours.get(key) == theirs.get(key) for key in ("stepwise_export", "checksums"))
    assert len(ours["export"]["digest"]) == len(theirs["export"]["digest"])


@pytest.mark.parametrize("golden", ALL, ids=lambda it: it.name)
def test_each_version_has_its_own_number_and_length_of_digest(golden):
    version = json.loads((golden / "after/index.json").read_text())["stepwise_export"]
    assert golden.name == f"export-{version}"
    assert len(sw.serving.describe(golden / "after").digest) == 16 * min(version, 2)
    sw.serving.check(golden / "after")


def test_a_new_delta_applies_to_an_export_of_version_1(tmp_path):
    """Release 0.3 wrote the store of `write`, and exported "before" from it."""
    shutil.unpack_archive(Path(__file__).with_name("store-and-export-1.tar.gz"), tmp_path, filter="data")
    store, served, how = tmp_path / "store", tmp_path / "before", {"dtype": "bfloat16", "file_bytes": 1024}
    sw.serving.export(store, "golden", tmp_path / "delta", "after", since="before", **how)
    sw.serving.export(store, "golden", tmp_path / "after", "after", **how)
    assert len(sw.serving.describe(served).digest) == 16 and sw.serving.apply(served, tmp_path / "delta")
    assert files(served) == files(tmp_path / "after")


def test_a_later_version_is_refused(tmp_path):
    (tmp_path / "index.json").write_text('{"stepwise_export": 1000}')
    with pytest.raises(sw.InvalidRequest, match="version 1000"):
        sw.serving.load(tmp_path)


if __name__ == "__main__":
    for writer in (write, write_listed):
        with tempfile.TemporaryDirectory() as scratch:
            writer(Path(scratch))
            version = json.loads(Path(scratch, "after/index.json").read_text())["stepwise_export"]
            if not (golden := Path(__file__).with_name(f"export-{version}")).exists():
                shutil.copytree(scratch, golden)
