"""Reading the code out of a page of docs/."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]


def blocks(text: str) -> list[tuple[str, str]]:
    """The language and the code of each block that is meant to be run. One with a title is only for show."""
    return re.findall(r"^```(python|sh)\n(.*?)^```$", text, re.DOTALL | re.MULTILINE)
