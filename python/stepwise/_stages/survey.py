"""What an interpreter has. An agent runs a copy of this file as it starts, so it imports little."""

import os
import sys


def installed() -> dict[str, str]:
    """Python and each name that can be imported from a distribution, with its version if it has one."""
    found = {"python": "{}.{}".format(*sys.version_info)}
    for folder in reversed(list(filter(os.path.isdir, sys.path))):
        entries, own = set(_listing(folder)), dict[str, str]()
        for entry in (it for it in entries if it.endswith(".dist-info")):
            distribution, _, version = entry.removesuffix(".dist-info").partition("-")
            is_namesake = not entries.isdisjoint([distribution, f"{distribution}.py"])
            for name in [distribution] if is_namesake else _top_names(os.path.join(folder, entry, "RECORD")):
                path = os.path.join(folder, name)
                is_shared = name in own or (os.path.isdir(path) and not os.path.exists(f"{path}/__init__.py"))
                # With no local part, a client's build for processors matches a worker's for GPUs.
                own[name] = "" if is_shared else version.partition("+")[0]
        found |= own
    return found


def _listing(folder: str) -> list[str]:
    return os.listdir(folder) if os.access(folder, os.R_OK) else []


def _top_names(record: str) -> set[str]:
    if not os.access(record, os.R_OK):
        return set()
    with open(record, errors="replace") as lines:
        files = (line.partition(",")[0] for line in lines)
        names = {it.partition("/")[0].partition(".")[0] for it in files if it.endswith((".py", ".so"))}
    return set(filter(str.isidentifier, names))


def _folders() -> list[str]:
    """Those that it needs in order to run."""
    links = [os.path.abspath(sys.executable)]
    while os.path.islink(links[-1]):
        links.append(os.path.normpath(os.path.join(os.path.dirname(links[-1]), os.readlink(links[-1]))))
    libraries = os.environ.get("LD_LIBRARY_PATH", "").split(os.pathsep)
    return [sys.prefix, sys.base_prefix, *map(os.path.dirname, links), *sys.path, *libraries]


def _main() -> None:
    import importlib.util
    import json

    packages, folders = installed(), _folders()
    # Its version is left out, so that machines can be upgraded under a loop.
    packages.pop("stepwise", None)
    if spec := importlib.util.find_spec("stepwise"):
        packages["stepwise"] = ""
        folders += spec.submodule_search_locations or []
    print("\n" + json.dumps({"packages": packages, "folders": list(filter(os.path.isabs, folders))}))


if __name__ == "__main__":
    _main()
