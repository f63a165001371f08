"""Turns code into text for a stage's process, and back. Only that process ever loads it.

What is installed goes by name, and must be there in the same version. The user's own files go by value.
"""

from __future__ import annotations

import base64
import contextlib
import functools
import hashlib
import importlib
import io
import marshal
import pickle
import sys
import types
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import cloudpickle
import numpy as np

from stepwise._graph.lock import building
from stepwise._stages.survey import installed

Backward = Callable[[Mapping[int, np.ndarray], bool], Sequence[Any]]
"""From the gradients of some results, by their positions, to that of each argument that has one. It is told
whether it is being called for the last time."""
Reducer = Callable[[Any], Any]
"""As `Pickler.reducer_override`."""

_HASH_CHARACTERS = 64
_TRACKERS = {cloudpickle.cloudpickle._make_skeleton_class: 4, cloudpickle.cloudpickle._make_skeleton_enum: 5}
"""Which argument of each is an id that is drawn at random, and so would differ between two runs."""


class Code(Protocol):
    """What a stage's process runs."""

    def forward(
        self, arguments: Sequence[Any], differentiable: Sequence[int], seed: int
    ) -> tuple[Sequence[Any], Backward]:
        """The arrays are read-only, and last until it returns. A kept one is None unless it has changed."""


class Packed(NamedTuple):
    """Code as an operation holds it."""

    text: str
    """It begins with a hash of the rest, by which a process knows what it has loaded."""
    digest: str
    """The same in each run of a program, wherever its files and lines are, since keys are bound to it."""
    packages: dict[str, str]
    """What an agent's survey must show. Its process checks the rest, as it loads the code."""


def pack(code: Code, reducer: Reducer = lambda _: NotImplemented, imports: Iterable[str] = ()) -> Packed:
    """`imports` are packages that it needs for what importing them does, though it does not name them."""
    own = installed()
    pickler = _Pickler(reducer)
    body, meaning = pickler.dumps(code), _Meaning(reducer).dumps(code)
    versions = {name: _version_of(name) for name in sorted({*pickler.packages, *imports})}
    text = base64.b64encode(pickle.dumps((sys.version_info[:2], versions, body)))
    packages = {name: own[name] for name in ("python", *versions) if name in own} | {"stepwise": ""}
    return Packed(
        hashlib.sha256(text).hexdigest() + text.decode(), hashlib.sha256(meaning).hexdigest(), packages
    )


def unpack(text: str) -> Code:
    """Raises `ImportError` if this interpreter lacks something that it was packed with."""
    python, versions, body = pickle.loads(base64.b64decode(text[_HASH_CHARACTERS:]))
    if python != sys.version_info[:2]:
        raise ImportError("it is from Python {}.{}, and this is {}.{}".format(*python, *sys.version_info))
    for name, version in versions.items():
        if (own := _version_of(name)) != version:
            raise ImportError(f"it was made with {name} {version}, and this machine has {own}")
    return pickle.loads(body)


def _version_of(package: str) -> str:
    """Without any local part, so that a client's build for processors matches a worker's for GPUs."""
    return str(getattr(importlib.import_module(package), "__version__", "")).partition("+")[0]


def _is_users(module: types.ModuleType) -> bool:
    file, package = getattr(module, "__file__", None) or "", module.__name__.partition(".")[0]
    is_ours_or_standard = package == "stepwise" or package in sys.stdlib_module_names
    return file.endswith(".py") and "-packages" not in file and not is_ours_or_standard


@functools.cache
def _is_beside_metadata(package: str) -> bool:
    """So it is after `pip install --target`, and not if a user's own file only has a package's name."""
    file = Path(getattr(sys.modules.get(package), "__file__", None) or "/")
    return any((file.parent.parent if file.stem == "__init__" else file.parent).glob("*.dist-info"))


def is_own(value: Any) -> bool:
    """Whether a function or a class is from the user's own files, and so goes by value."""
    module = sys.modules.get(getattr(value, "__module__", None) or "")
    return module is not None and (module.__name__ == "__main__" or _goes_by_value(module))


def _goes_by_value(module: types.ModuleType) -> bool:
    package = module.__name__.partition(".")[0]
    return _is_users(module) and not (_is_beside_metadata(package) and package in installed())


def _memoized(function: Callable[..., Any], parameters: Mapping[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


class _Pickler(cloudpickle.Pickler):
    def __init__(self, reducer: Reducer) -> None:
        self._file, self._reducer = io.BytesIO(), reducer
        super().__init__(self._file)
        self.packages: set[str] = set()
        """Those that it has named. Stepwise is left out, so that machines can be upgraded under a loop."""
        self._by_value = contextlib.ExitStack()

    def dumps(self, value: Any) -> bytes:
        # Which modules go by value is a setting of the whole process.
        with building, self._by_value:
            self.dump(value)
        return self._file.getvalue()

    def reducer_override(self, value: Any) -> Any:
        if (reduced := self._reducer(value)) is not NotImplemented:
            return reduced
        if type(value) is types.CodeType:
            # A traceback needs the file's name, which cloudpickle would leave out.
            return marshal.loads, (marshal.dumps(value),)
        # It would go by name, wherever its function is from.
        if type(value) is functools._lru_cache_wrapper and is_own(value.__wrapped__):
            return _memoized, (value.__wrapped__, value.cache_parameters())
        if isinstance(value, type | types.FunctionType | types.BuiltinFunctionType | types.ModuleType):
            self._note(value.__name__ if isinstance(value, types.ModuleType) else value.__module__ or "")
        # A library may put an object of its own class in a module's place, as `torch.ops` is.
        is_special = isinstance(value, types.ModuleType) and type(value) is not types.ModuleType
        if is_special and value is sys.modules.get(name := value.__name__):
            return importlib.import_module, (name,)
        reduced = super().reducer_override(value)
        if reduced is not NotImplemented and (at := _TRACKERS.get(reduced[0])) is not None:
            return reduced[0], (*reduced[1][:at], None, *reduced[1][at + 1 :]), *reduced[2:]
        return reduced

    def _note(self, name: str) -> None:
        module, package = sys.modules.get(name), name.partition(".")[0]
        if module is None or package in ("__main__", "cloudpickle", "stepwise", *sys.stdlib_module_names):
            return
        if not _goes_by_value(module):
            self.packages.add(package)
        elif name not in cloudpickle.list_registry_pickle_by_value():
            self._by_value.enter_context(_by_value(module))


@contextlib.contextmanager
def _by_value(module: types.ModuleType) -> Iterator[None]:
    cloudpickle.register_pickle_by_value(module)
    try:
        yield
    finally:
        cloudpickle.unregister_pickle_by_value(module)


class _Meaning(_Pickler):
    """Leaves out files and lines, the order of sets, and whether equal strings are one object."""

    def persistent_id(self, value: Any) -> Any:
        if type(value) is str:
            return value.encode(errors="surrogatepass")
        if type(value) is types.CodeType:
            signature = value.co_argcount, value.co_kwonlyargcount, value.co_flags, value.co_varnames
            handlers = getattr(value, "co_exceptiontable", None)
            return signature, value.co_code, handlers, value.co_consts, value.co_names
        if type(value) in (set, frozenset):
            return sorted(value, key=repr)
        if type(value) is dict and not _PLACES.isdisjoint(value):
            return [it for it in value.items() if it[0] not in _PLACES]
        return None


_PLACES = frozenset(["__file__", "__path__", "__cached__", "__spec__", "__loader__", "__firstlineno__"])
