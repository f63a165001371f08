"""The README's known issues, the journal's open bugs and the tests that are expected to fail must agree."""

import re
from pathlib import Path

ROOT = Path(__file__).parent.parent


def listed():
    page = (ROOT / "README.md").read_text().partition("## Known issues")[2]
    return set(re.findall(r"\(journal/bugs/([a-z0-9_]+)\.md\)", page))


def test_the_page_lists_the_bugs_that_the_journal_leaves_open():
    entries = (ROOT / "journal/bugs").glob("*.md")
    assert {it.stem for it in entries if "**Still open.**" in it.read_text()} == listed()


def test_the_page_lists_the_bugs_that_tests_are_expected_to_show():
    sources = [*ROOT.glob("tests/**/*.py"), *ROOT.glob("crates/**/*.rs"), *ROOT.glob("tools/**/*.rs")]
    marks = re.compile(r'(?:known_issue\("|expected = "known issue: )([a-z0-9_]+)"')
    assert {name for source in sources for name in marks.findall(source.read_text())} == listed()
