"""The generated page of settings says what every constant on it means."""

import importlib.util
import re

from pages import ROOT

spec = importlib.util.spec_from_file_location("settings_page", ROOT / "scripts" / "settings_page.py")
settings_page = importlib.util.module_from_spec(spec)
spec.loader.exec_module(settings_page)


def unexplained(page: str) -> list[str]:
    """The file and the name of each constant whose meaning is empty."""
    found, crate, source = [], "", ""
    for line in page.splitlines():
        if line.startswith("## "):
            crate = line.removeprefix("## ")
        elif line.startswith("**`"):
            source = line.strip("*`")
        elif row := re.fullmatch(r"\| `(\w+)` \| `.*` \| +\|", line):
            found.append(f"crates/{crate}/src/{source}: {row[1]}")
    return found


def test_every_setting_has_a_meaning():
    page = settings_page.page()
    assert "| `KEY_BYTES` | `1024` | The longest key" in page
    assert "| `shard_grace` | `45 s` | How long" in page
    assert not (found := unexplained(page)), "give each a `///` comment of its own:\n" + "\n".join(found)


def test_a_constant_under_its_neighbours_comment_has_none(tmp_path, monkeypatch):
    (folder := tmp_path / "toy" / "src").mkdir(parents=True)
    (folder / "lib.rs").write_text("/// The two limits.\nconst LEAST: usize = 1;\nconst MOST: usize = 2;\n")
    monkeypatch.setattr(settings_page, "CRATES", tmp_path)
    assert unexplained(settings_page.page()) == ["crates/toy/src/lib.rs: MOST"]
