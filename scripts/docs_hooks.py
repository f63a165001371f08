"""MkDocs hooks: the API reference, the settings, a nav entry for every page, and links out of docs/."""

import inspect
import logging
import pkgutil
import re
from collections import defaultdict
from pathlib import Path

import numpy as np
import settings_page
from mkdocs.structure.files import File

import stepwise as sw

LOG = logging.getLogger("mkdocs.hooks")

# A top-level name goes on the page for the part of the package that defines it, or else with the sessions.
TOPICS = {"_graph": "Graphs", "_ops": "Operations", "errors": "Errors", "_local": "Local clusters"}
SETTINGS = "reference/settings.md"


def reference() -> dict[str, list[str]]:
    """The dotted names on each page. They come from the package, so nothing public can be left out."""
    topics = {title: [] for title in ("Graphs", "Operations", "Sessions", "Local clusters", "Errors")}
    modules = defaultdict(list)
    for name in [*sw.__all__, "onnx", "torch"]:
        value = getattr(sw, name)
        if inspect.ismodule(value):
            modules[f"sw.{name}"] = [f"stepwise.{name}.{member}" for member in value.__all__]
        else:
            home = getattr(value, "__module__", None) or "stepwise._graph"
            part = home.partition(".")[2].partition(".")[0]
            topics[TOPICS.get(part, "Sessions")].append(f"stepwise.{name}")
    return topics | dict(sorted(modules.items()))


def entry(path: str) -> str:
    """mkdocstrings reads the sources, so what is only made on import is described here."""
    value, name = pkgutil.resolve_name(path), path.rpartition(".")[2]
    if isinstance(value, np.dtype):
        return f"## {name}\n\nThe element type, NumPy's `{value}`."
    if inspect.isfunction(value) and inspect.unwrap(value).__code__.co_name != name:
        signature = str(inspect.signature(value)).replace("'", "")
        return f"## {name}\n\n```python\n{name}{signature}\n```\n\n{inspect.getdoc(value)}"
    return f"::: {path}"


def address(title: str) -> str:
    return f"reference/{title.lower().replace(' ', '-').replace('.', '-')}.md"


def on_config(config):
    listed = set(re.findall(r"[\w/.-]+\.md", str(config.nav)))
    pages = (path.relative_to(config.docs_dir).as_posix() for path in Path(config.docs_dir).rglob("*.md"))
    if more := sorted(set(pages) - listed):
        config.nav.append({"More": more})
    config.nav.append({"API reference": [{title: address(title)} for title in reference()]})
    config.nav.append({"Built-in settings": SETTINGS})


def on_files(files, config):
    for title, names in reference().items():
        summary = (
            inspect.getdoc(getattr(sw, title[3:])) if title.startswith("sw.") else "All of these are in `sw`."
        )
        text = "\n\n".join([f"# {title}", summary, *map(entry, names)])
        files.append(File.generated(config, address(title), content=text))
    files.append(File.generated(config, SETTINGS, content=settings_page.page()))


def on_page_markdown(markdown, page, config, files):
    """A link to the rest of the repository works only there, so the site keeps just its words."""
    docs = Path(config.docs_dir).resolve()

    def unlink(link: re.Match) -> str:
        target = (docs / page.file.src_uri).parent.joinpath(link[2]).resolve()
        if target.is_relative_to(docs):
            return link[0]
        if not target.exists():
            LOG.warning("%s links to %s, which does not exist", page.file.src_uri, link[2])
        return link[1]

    return re.sub(r"!?\[([^\]]*)\]\((\.\./[^)#]*)[^)]*\)", unlink, markdown)
