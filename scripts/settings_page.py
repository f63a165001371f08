"""Writes the site's page of settings from the named constants in the Rust sources."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

CRATES = Path(__file__).resolve().parents[1] / "crates"

INTRODUCTION = """\
# Built-in settings

These are the durations, sizes, counts and ratios that are compiled into Stepwise, by crate and by source
file. The page is generated from the sources, so it is always current. To change a setting, edit the constant
and build again. A few, such as a format's version or a header's length, are fixed by a format and are not for
tuning. What an operator can set without building is listed by `stepwise master --help` and
`stepwise agent --help`."""

# Only constants at the top level of a file match, which leaves out those of functions and of inline tests.
CONSTANT = re.compile(
    r"^(?P<comment>(?:///.*\n)*)(?P<attributes>(?:#\[.*\n)*)(?:pub(?:\([^)]*\))? )?const (?P<name>\w+): "
    r"(?:Duration|usize|[uif]\d+) =\s+(?P<value>[^;]+);",
    re.MULTILINE,
)
# The leader's settings that tests vary are the fields of one struct, whose `Default` gives their values.
LEADER_SETTINGS = Path("coordinator/src/settings.rs")
FIELD = re.compile(r"^(?P<comment>(?:    ///.*\n)*)    pub (?P<name>\w+):", re.MULTILINE)
DEFAULT = re.compile(r"^ {12}(\w+): (.+),$", re.MULTILINE)
UNITS = {"secs": "s", "millis": "ms", "micros": "µs", "nanos": "ns", "mins": "min", "hours": "h"}


class Setting(NamedTuple):
    name: str
    value: str
    meaning: str


def readable(value: str) -> str:
    """Gives a plain duration with its unit, and any other value as it is written."""
    value = " ".join(value.split())
    duration = re.fullmatch(r"Duration::from_([a-z]+)\(([^()]+)\)", value)
    if duration and duration[1] in UNITS:
        return f"{duration[2]} {UNITS[duration[1]]}"
    return value


def meaning(comment: str) -> str:
    text = " ".join(line.strip().removeprefix("///").strip() for line in comment.splitlines())
    # Rustdoc's links lead nowhere on the site, so only their words are kept.
    return re.sub(r"\[(`[^`]*`)\](\([^)]*\))?", r"\1", text)


def settings(source: Path) -> Iterator[Setting]:
    text = source.read_text()
    for constant in CONSTANT.finditer(text):
        if "cfg(test)" not in constant["attributes"]:
            yield Setting(constant["name"], readable(constant["value"]), meaning(constant["comment"]))
    if source == CRATES / LEADER_SETTINGS:
        struct = text[text.index("pub struct Settings") :]
        defaults = dict(DEFAULT.findall(struct))
        for field in FIELD.finditer(struct):
            yield Setting(field["name"], readable(defaults[field["name"]]), meaning(field["comment"]))


def is_test(source: Path) -> bool:
    return any(re.search(r"(^|_)(tests?|testing)(\.rs)?$", part) for part in source.parts)


def page() -> str:
    lines = [INTRODUCTION]
    for folder in sorted(CRATES.glob("*/src")):
        tables = []
        for source in sorted(path.relative_to(folder) for path in folder.rglob("*.rs")):
            if not is_test(source) and (found := list(settings(folder / source))):
                tables += ["", f"**`{source}`**", "", "| Name | Value | Meaning |", "|---|---|---|"]
                tables += [f"| `{it.name}` | `{it.value}` | {it.meaning} |" for it in found]
        if tables:
            lines += ["", f"## {folder.parent.name}", *tables]
    return "\n".join(lines)
