"""The modules at the root of a crate import one way, so that each can be read without those above it."""

import re
from pathlib import Path

import pytest

CRATES = Path(__file__).parent.parent / "crates"
LEFT = {
    # The context holds the private state of the other four, and each adds its own methods to the context.
    "coordinator": ["context durability health parcels sharing"],
    # A graph has operations, and the body of a branch or a loop is a graph.
    "graph": ["graph op ops"],
    "node": ["lending threads"],
}
"""The circles that each crate still has. They may shrink or go, and nothing may join them."""

ROOTS = ("lib", "main")
PATH_OR_LIST = r"(\{[^;]*|\w+)"


def code_of(file: Path) -> str:
    return re.sub(r"//.*", "", file.read_text().partition("\nmod tests {")[0])


def imports(source: Path) -> dict[str, set[str]]:
    """The modules that each one names, directly or through what the crate's root exports."""
    root = "".join(code_of(it) for it in source.glob("*.rs") if it.stem in ROOTS)
    uses = re.findall(r"use (?:self::|crate::)?(\w+)::([^;]*)", root)
    homes = {name: module for module, rest in uses for name in re.findall(r"\w+\b(?!::)", rest)}
    found: dict[str, set[str]] = {}
    for file in source.rglob("*.rs"):
        path = [it for it in file.relative_to(source).with_suffix("").parts if it != "mod"]
        if path[0] not in ROOTS and "tests" not in path:
            named = re.findall(rf"(?:crate::|(?:super::){{{len(path)}}}){PATH_OR_LIST}", code_of(file))
            firsts = re.findall(r"\w+", re.sub(r"::(\{[^}]*\}|\w+)", "", " ".join(named)))
            found.setdefault(path[0], set()).update(firsts)
    return {
        module: {it if it in found else homes.get(it, it) for it in names} & found.keys()
        for module, names in found.items()
    }


def circles(source: Path) -> set[frozenset[str]]:
    reach = imports(source)
    for through in reach:
        for reached in reach.values():
            reached |= reach[through] if through in reached else set()
    groups = {frozenset(it for it in reached if module in reach[it]) for module, reached in reach.items()}
    return {group for group in groups if len(group) > 1}


@pytest.mark.parametrize("crate", sorted(it.name for it in CRATES.iterdir()))
def test_no_crate_has_a_new_circle(crate):
    known = [set(it.split()) for it in LEFT.get(crate, ())]
    assert [sorted(it) for it in circles(CRATES / crate / "src") if not any(it <= old for old in known)] == []


@pytest.mark.parametrize(
    "line", ["use crate::a::A;", "use crate::{d::{X, Y},\n A};", "fn f(_: super::a::A) {}", "// crate::a"]
)
def test_a_circle_is_found_however_it_is_written(tmp_path, line):
    files = {"lib": "pub use a::{A, B};", "a": "use crate::b;", "b": "use crate::c::C;", "c": line, "d": ""}
    for name, text in files.items():
        (tmp_path / f"{name}.rs").write_text(text)
    assert circles(tmp_path) == (set() if line.startswith("//") else {frozenset("abc")})
