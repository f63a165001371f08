"""The README's known issues, the journal's open bugs and the tests that are expected to fail must agree."""

import re
from pathlib import Path

ROOT = Path(__file__).parent.parent


def listed_in_the_readme():
    section = (ROOT / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    return set(re.findall(r"\(journal/bug-([a-z0-9_]+)\.md\)", section))


def test_the_readme_lists_the_bugs_that_the_journal_leaves_open():
    entries = (ROOT / "journal").glob("bug-*.md")
    still_open = {it.stem.removeprefix("bug-") for it in entries if "**Still open.**" in it.read_text()}
    assert still_open == listed_in_the_readme()


def test_the_readme_lists_the_bugs_that_tests_are_expected_to_show():
    sources = [*ROOT.glob("tests/**/*.py"), *ROOT.glob("crates/**/*.rs"), *ROOT.glob("tools/**/*.rs")]
    marks = re.compile(r'(?:known_issue\("|expected = "known issue: )([a-z0-9_]+)"')
    shown = {name for source in sources for name in marks.findall(source.read_text())}
    assert shown == listed_in_the_readme()
