"""Marks the tests that show bugs which are still open. Each has a line in the README.

A test in Rust is marked `#[should_panic(expected = "known issue: NAME")]`, and its last assertion says that.
"""

import pytest


class StillBroken(AssertionError):
    """The test met its case, and the bug showed."""


def known_issue(name):
    """Expects a test to fail at `expect_fixed`, for the bug that `journal/bugs/NAME.md` describes.

    Any other failure still counts, so a test that no longer meets its case cannot pass for the bug.
    """
    return pytest.mark.xfail(reason=name, raises=StillBroken)


def expect_fixed(holds, what_happened):
    """The assertion that the bug breaks. It becomes a plain `assert` once the bug is fixed."""
    if not holds:
        raise StillBroken(what_happened)
