"""`scripts/remove-rules` is too slow for `./check`, which only makes sure that it still fits the source."""

import runpy
from pathlib import Path

ROOT = Path(__file__).parent.parent


def test_each_rule_is_where_the_script_expects_it():
    rules = runpy.run_path(str(ROOT / "scripts" / "remove-rules"))["RULES"]
    counts = {
        (rule, path, text): (ROOT / "crates" / path).read_text().count(text)
        for rule, substitutions in rules.items()
        for path, text, _ in substitutions
    }
    assert [place for place, count in counts.items() if count != 1] == []
