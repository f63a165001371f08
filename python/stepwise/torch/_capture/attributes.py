"""What a module keeps in plain Python: its attributes, and all that they and its code lead to."""

from __future__ import annotations

import array
import collections
import contextlib
import functools
import gc
import itertools
import operator
import pickle
import random
import re
import sys
import threading
import types
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch._subclasses.fake_tensor import is_fake
from torch.utils._pytree import tree_leaves

from stepwise.torch._capture.frames import is_installed
from stepwise.torch._capture.script import held_by
from stepwise.torch._capture.unseen import Unseen, defaults_of

# What these packages keep for themselves is no state of a module's, and other threads may be using it.
_OPAQUE = frozenset({*sys.stdlib_module_names, "numpy", "stepwise", "sympy", "torch", "triton"}) - {
    "__main__"
}
_NAMESPACES = ("argparse.Namespace", "types.SimpleNamespace", "collections.UserDict", "collections.UserList")
# The weights are traced, and a recurrent layer lists them again whenever they are replaced.
_WEIGHTS = ("_parameters", "_buffers", "_flat_weights", "_flat_weight_refs")
# An object that has anything from these packages is probably shared with another thread.
_CONCURRENT = ("_queue", "_thread", "asyncio", "concurrent", "multiprocessing", "queue", "threading")
_SCALARS = (bool, int, float, complex, str, bytes, type(None))
_LEAVES = frozenset({*_SCALARS, *np.sctypeDict.values()})
# A larger array or tensor is not copied, so a write to it is refused without being undone.
_MOST_COPIED_BYTES = 16 << 20
# What a longer container holds is watched as a whole.
_MOST_WATCHED_APART = 256

_chain = itertools.chain.from_iterable

Changes = Mapping[str, tuple[Any, Any]]
"""The old and the new value of all that has changed, by name. For a container, those are its lengths."""


class _Contents(NamedTuple):
    keys: Sequence[Any]
    values: list[Any]


class _Holder(NamedTuple):
    """Anything whose contents can change: a container, an object's attributes, a closure's variable."""

    name: str
    read: Callable[[], _Contents]
    write: Callable[[_Contents], object]
    is_indexed: bool = False
    """Whether its keys go in brackets, and not after a dot."""
    entries: dict[Any, Any] | None = None
    """The dict that it is, if it is one."""

    def name_of(self, key: Any) -> str:
        if key is None:
            return self.name
        return f"{self.name}[{key!r:.40}]" if self.is_indexed else f"{self.name}.{key}".lstrip(".")


class Writes(list[tuple[_Holder, _Contents, _Contents]]):
    """Some holders, with their contents before and after a call."""

    def undo(self) -> None:
        for holder, before, _ in self:
            holder.write(before)

    def redo(self) -> None:
        for holder, _, after in self:
            holder.write(after)


class _Table:
    """The plain data that a long container holds, such as a list of items for each of a million users.

    Its parts are copied and compared all together, and get holders only if one of them matters.
    """

    def __init__(self, name: str, level: Iterable[Any], seen: dict[Any, Any]) -> None:
        self.name = f"{name}[part "
        self.others: list[Any] = []
        """What it leads to that is not plain data."""
        self._lists: list[Any] = []
        self._dicts: list[Any] = []
        self._arrays: list[np.ndarray] = []
        while level := [x for x in level if type(x) not in _LEAVES]:
            below: list[Any] = []
            for kind in dict.fromkeys(map(type, level)):
                group = {id(x): x for x in level if type(x) is kind and id(x) not in seen}
                if (held := self._add(kind, list(group.values()))) is None:
                    self.others += group.values()
                else:
                    seen.update(group)
                    below += held
            level = below
        self._lengths, self._items, self._bytes = self._read()

    def has_changed(self) -> bool:
        lengths, items, contents = self._read()
        is_same = (lengths, contents) == (self._lengths, self._bytes)
        return not is_same or not all(map(operator.is_, items, self._items))

    def holders(self) -> Iterator[tuple[_Holder, _Contents]]:
        """One for each part, with what that held at first."""
        items = iter(self._items)
        values = [list(itertools.islice(items, length)) for length in self._lengths]
        keys = [list(itertools.islice(items, len(it))) for it in values[len(self._lists) :]]
        before = [
            *map(_listed, values[: len(self._lists)]),
            *map(_Contents, keys, values[len(self._lists) :]),
            *(_Contents([None], [it]) for it in self._bytes),
        ]
        for at, part in enumerate([*self._lists, *self._dicts, *self._arrays]):
            if (holder := _container(f"{self.name}{at}]", part)) is not None:
                yield holder, before[at]

    def _add(self, kind: type, parts: list[Any]) -> Iterable[Any] | None:
        """Gives what these parts hold, or None if they are not plain data."""
        if kind in (dict, collections.defaultdict, collections.Counter):
            self._dicts += parts
            return _chain(map(dict.values, parts))
        if kind is np.ndarray and all(_is_copied(x) or not x.flags.writeable for x in parts):
            self._arrays += filter(_is_copied, parts)
            return ()
        if kind in (list, set, collections.deque):
            self._lists += parts
            return _chain(parts)
        if issubclass(kind, tuple | frozenset) and not kind.__dictoffset__:
            self.others.append(kind)
            return _chain(parts)
        is_record = all(_is_users(it) and "__slots__" not in vars(it) for it in kind.__mro__[:-1])
        if is_record and kind.__dictoffset__ and not issubclass(kind, Iterator) and not _is_shared(*parts):
            self.others.append(kind)
            return map(vars, parts)
        return None

    def _read(self) -> tuple[list[int], list[Any], list[bytes]]:
        lengths = [*map(len, self._lists), *map(len, self._dicts)]
        items = [*_chain(self._lists), *_chain(map(dict.values, self._dicts)), *_chain(self._dicts)]
        return lengths, items, list(map(np.ndarray.tobytes, self._arrays))


class Attributes:
    """The plain state of a module, as it was when this was made.

    Unless it `follows_libraries`, the globals of installed code are left out.
    """

    def __init__(self, module: torch.nn.Module, follows_libraries: bool = True) -> None:
        self._follows_libraries = follows_libraries
        self._before: list[tuple[_Holder, _Contents]] = []
        self._tables: list[_Table] = []
        self.files: set[str] = set()
        """The names of the Python modules whose functions it may call."""
        self.tensors: list[torch.Tensor] = []
        """The tensors that are neither parameters nor buffers."""
        self.scripts: list[torch.nn.Module] = []
        """The TorchScript modules that it may call, including those that it does not register."""
        self.unseen = Unseen()
        self._shared_names: list[str] = []
        self._seen: dict[Any, Any] = {id(it): it for it in (*module.parameters(), *module.buffers())}
        self._pending = collections.deque[tuple[str, Any]](module.named_modules())
        self._used_names = {"forward", "train", "eval"}
        self._unused_methods = collections.defaultdict[str, list[Any]](list)
        """The methods that no code which has been reached mentions, by name."""
        self._memoized: list[Any] = []
        self._shared: list[tuple[str, Any]] = []
        self._walk()
        self._own, self._own_tables = list(self._before), list(self._tables)
        """Those that may be written. The others are only watched, as other threads may be changing them."""
        while self._shared:
            self._visit_object(*self._shared.pop())
            self._walk()
        self.unseen.library_globals -= {*vars(module), *dict(module.named_children())}

    def changes(self, mentioned: Collection[str]) -> Changes:
        """What a call has changed, given the names that its code has `mentioned`.

        An attribute of an object that threads share is another thread's affair, unless it is among them.
        """
        changed: dict[str, tuple[Any, Any]] = {}
        for holder, before in [*self._before, *_changed_parts(self._tables)]:
            now = holder.read()
            if _are_same(before, now) or holder.name.endswith(_WEIGHTS):
                continue
            if holder.is_indexed and list(before.keys) != list(now.keys):
                changed[holder.name] = (len(before.keys), len(now.keys))
                continue
            old, new = dict(zip(*before, strict=True)), dict(zip(*now, strict=True))
            # A TorchScript part caches each method when that is first called.
            for key in old | {key: x for key, x in new.items() if type(x) is not torch.ScriptMethod}:
                if not _is_same(old.get(key, self), new.get(key, self)) and key not in _WEIGHTS:
                    changed[holder.name_of(key)] = (old.get(key), new.get(key))
        return {name: it for name, it in changed.items() if not self._is_another_threads(name, mentioned)}

    def _is_another_threads(self, name: str, mentioned: Collection[str]) -> bool:
        paths = [name.removeprefix(f"{it}.") for it in self._shared_names if name.startswith(f"{it}.")]
        return bool(paths) and all(re.split(r"\W", path)[0] not in mentioned for path in paths)

    def has_memoized_a_tensor(self) -> bool:
        """Whether a memoized function holds a result that was traced."""
        return any(map(_has_traced_result, self._memoized))

    def replace(self, names: Collection[str], replacement: Callable[[str, Any], Any]) -> None:
        """Puts in each of those places what `replacement` makes of its name and its value."""
        tables = [it for it in self._tables if any(name.startswith(it.name) for name in names)]
        for holder, (keys, values) in [*self._before, *_chain(map(_Table.holders, tables))]:
            if any(name.startswith(holder.name) for name in names):
                named = zip(map(holder.name_of, keys), values, strict=True)
                new = [replacement(name, x) if name in names else x for name, x in named]
                if not all(map(operator.is_, new, values)):
                    holder.write(_Contents(keys, new))

    def written(self) -> Writes:
        """What differs now from when this was made."""
        # Most are a module's empty dicts of hooks, and a stage asks after each pass.
        holders = [
            it for it in self._own if it[1].values or it[0].entries is None or dict.__len__(it[0].entries)
        ]
        holders += _changed_parts(self._own_tables)
        return Writes((it, before, now) for it, before in holders if not _are_same(before, now := it.read()))

    def restore(self) -> None:
        """Takes out what tracing has left behind, such as the last attention scores that a layer keeps."""
        self.written().undo()
        # A traced result would spoil every later call.
        for function in filter(_has_traced_result, self._memoized):
            function.cache_clear()

    @contextlib.contextmanager
    def forgetting(self) -> Iterator[None]:
        """Clears each memoized function that computes a tensor in the block, perhaps from stand-ins."""
        misses = [function.cache_info().misses for function in self._memoized]
        try:
            yield
        finally:
            for function, before in zip(self._memoized, misses, strict=True):
                has_tensor = any(map(torch.is_tensor, tree_leaves(gc.get_referents(function))))
                if has_tensor and function.cache_info().misses != before:
                    function.cache_clear()

    def _walk(self) -> None:
        while self._pending:
            name, value = self._pending.popleft()
            self.unseen.add_if_opaque(name, value)
            if id(value) not in self._seen:
                self._seen[id(value)] = value
                self._visit(name, value)

    def _visit(self, name: str, value: Any) -> None:
        kind = type(value)
        if issubclass(kind, torch.Tensor):
            if kind is torch.Tensor and value.is_cpu and value.layout == torch.strided:
                self.tensors.append(value)
        elif kind is functools._lru_cache_wrapper:
            self._memoized.append(value)
        elif issubclass(kind, threading.Thread):
            return
        elif issubclass(kind, types.FunctionType):
            self._visit_function(value)
        elif issubclass(kind, type):
            self._visit_class(value)
        else:
            if issubclass(kind, tuple | frozenset) and len(value) > _MOST_WATCHED_APART:
                self._hold_table(name, value)
            else:
                self._follow((name, part) for part in _fixed_parts(value))
            if (container := _container(name, value)) is not None:
                self._hold(container)
            elif issubclass(kind, np.ndarray) and value.flags.writeable:
                self.unseen.arrays.append((name, value))
            is_namespace = f"{kind.__module__}.{kind.__name__}" in _NAMESPACES
            if issubclass(kind, torch.jit.ScriptModule):
                self.scripts.append(value)
                self._hold(_named(name, value, lambda: {"training": getattr(value, "training", None)}))
                self._follow((name, x) for x in held_by(value))
            if issubclass(kind, torch.nn.Module):
                self._visit_object(name, value)
            elif (_is_users(kind) or is_namespace) and _is_shared(value):
                self._shared.append((name, value))
                self._shared_names.append(name)
            elif _is_users(kind) or is_namespace:
                self._visit_object(name, value)

    def _visit_class(self, kind: type) -> None:
        if not _is_users(kind):
            return
        self._follow((base.__name__, base) for base in kind.__mro__)
        holder = _named(kind.__name__, kind, functools.partial(vars, kind))
        contents = holder.read()
        self._before.append((holder, contents))
        for key, value in zip(*contents, strict=True):
            is_implicit = key.endswith("__") and key != "__init__"
            if type(value) is not types.FunctionType or is_implicit or key in self._used_names:
                self._follow([(holder.name_of(key), value)])
            else:
                self._unused_methods[key].append(value)

    def _visit_object(self, name: str, value: Any) -> None:
        self._follow([(name, type(value))])
        if type(value).__dictoffset__:
            self._hold(_dict(name, vars(value)))
        slots = {
            key: it
            for base in filter(_is_users, type(value).__mro__)
            if "__slots__" in vars(base)
            for key, it in vars(base).items()
            if type(it) is types.MemberDescriptorType
        }
        if slots:
            self._hold(_named(name, value, functools.partial(_filled_slots, value, slots)))

    def _visit_function(self, function: types.FunctionType) -> None:
        code = function.__code__
        cells = list(zip(code.co_freevars, function.__closure__ or (), strict=True))
        is_left_out = not self._follows_libraries and is_installed(code, function.__globals__)
        if is_left_out or function.__globals__.get("__name__", "").partition(".")[0] in _OPAQUE:
            # It may be a decorator's wrapper around a function of the user's.
            self._follow([(code.co_name, vars(function).get("__wrapped__"))])
            return
        self.files.add(function.__globals__.get("__name__", ""))
        for name, cell in cells:
            self._hold_once((id(cell), name), _cell(name, cell))
        self._hold(_dict(code.co_name, vars(function)))
        self._follow(
            (defaults_of(code.co_name), it) for it in (function.__defaults__, function.__kwdefaults__)
        )
        names = sorted(names_in(code))
        self._used_names.update(names)
        self._follow((name, method) for name in names for method in self._unused_methods.pop(name, ()))
        scopes = [
            function.__globals__,
            *map(vars, filter(_is_users_file, map(function.__globals__.get, names))),
        ]
        for scope in scopes:
            for name in filter(scope.__contains__, names):
                self._hold_once((id(scope), name), _global(name, scope))
                if is_installed(code, scope):
                    self.unseen.library_globals.add(name)

    def _hold_once(self, place: tuple[int, str], holder: _Holder) -> None:
        if place not in self._seen:
            self._seen[place] = holder
            self._hold(holder)

    def _hold(self, holder: _Holder) -> None:
        contents = holder.read()
        self._before.append((holder, contents))
        # A vocabulary may have millions of entries, none of which leads anywhere.
        if _LEAVES.issuperset(map(type, contents.values)):
            return
        if holder.is_indexed and len(contents.values) > _MOST_WATCHED_APART:
            self._hold_table(holder.name, contents.values)
        else:
            self._follow((holder.name_of(key), x) for key, x in zip(*contents, strict=True))

    def _hold_table(self, name: str, values: Iterable[Any]) -> None:
        table = _Table(name, values, self._seen)
        self._tables.append(table)
        self._follow((f"{name}[object {at}]", x) for at, x in enumerate(table.others))

    def _follow(self, named: Iterable[tuple[str, Any]]) -> None:
        self._pending.extend((name, x) for name, x in named if type(x) not in _SCALARS)


@contextlib.contextmanager
def keeping_values(tensors: Iterable[torch.Tensor]) -> Iterator[None]:
    """Undoes writes to small tensors. The exporter refuses a write to a constant only after making it."""
    small = [x for x in tensors if x.nbytes <= _MOST_COPIED_BYTES and not x.is_inference()]
    copies = [(x, x._version, x.detach().clone()) for x in small]
    try:
        yield
    finally:
        for x, version, copy in copies:
            if x._version != version and x.shape == copy.shape:
                x.data.copy_(copy)


def _changed_parts(tables: Iterable[_Table]) -> Iterator[tuple[_Holder, _Contents]]:
    return _chain(table.holders() for table in tables if table.has_changed())


def _has_traced_result(memoized: Any) -> bool:
    """Its results can be seen in no other way."""
    return any(map(is_fake, filter(torch.is_tensor, tree_leaves(gc.get_referents(memoized)))))


def is_length(value: Any) -> bool:
    """Whether it is a number that follows from lengths which vary."""
    return isinstance(value, torch.SymInt | torch.SymFloat)


def _are_same(a: _Contents, b: _Contents) -> bool:
    def match(old: Sequence[Any], new: Sequence[Any]) -> bool:
        return isinstance(old, range) or all(map(operator.is_, old, new)) or all(map(_is_same, old, new))

    return len(a.keys) == len(b.keys) and match(a.keys, b.keys) and match(a.values, b.values)


def _is_same(a: Any, b: Any) -> bool:
    return a is b or (type(a) is type(b) and type(a) in _SCALARS and a == b)


def _is_users(kind: type) -> bool:
    return str(kind.__module__).partition(".")[0] not in _OPAQUE


def _is_shared(*values: Any) -> bool:
    attributes = _chain(vars(value).values() for value in values if type(value).__dictoffset__)
    return any(str(kind.__module__).partition(".")[0] in _CONCURRENT for kind in set(map(type, attributes)))


def _is_users_file(value: Any) -> bool:
    return type(value) is types.ModuleType and value.__name__.partition(".")[0] not in _OPAQUE


def names_in(code: types.CodeType) -> set[str]:
    inner = (it for it in code.co_consts if isinstance(it, types.CodeType))
    return {name for name in code.co_names if not name.endswith("__")}.union(*map(names_in, inner))


def _fixed_parts(value: Any) -> Iterable[Any]:
    """What a value that cannot itself change leads to."""
    kind = type(value)
    if issubclass(kind, tuple | frozenset):
        return value
    if issubclass(kind, types.MethodType):
        return value.__self__, value.__func__
    if issubclass(kind, types.BuiltinMethodType | types.MethodWrapperType):
        return (value.__self__,)
    if issubclass(kind, staticmethod | classmethod):
        return (value.__func__,)
    if issubclass(kind, property):
        return (value.fget,)
    if issubclass(kind, functools.partial):
        return value.func, value.args, value.keywords
    return (value.bit_generator,) if issubclass(kind, np.random.Generator) else ()


def _container(name: str, value: Any) -> _Holder | None:
    kind = type(value)
    if issubclass(kind, dict):
        return _dict(name, value)._replace(is_indexed=True)
    if issubclass(kind, threading.local):
        return _dict(name, vars(value))
    if issubclass(kind, list | set | collections.deque | bytearray | array.array):
        return _Holder(name, lambda: _listed(value), lambda it: _refill(value, it.values), is_indexed=True)
    if issubclass(kind, random.Random | np.random.RandomState | np.random.BitGenerator):
        if issubclass(kind, random.SystemRandom):
            return None
        return _serialized(
            name, lambda: pickle.dumps(value.__getstate__()), lambda it: value.__setstate__(pickle.loads(it))
        )
    if kind is np.ndarray and _is_copied(value):
        return _serialized(
            name, value.tobytes, lambda it: np.copyto(value, np.ndarray(value.shape, value.dtype, it))
        )
    return None


def _is_copied(x: np.ndarray) -> bool:
    return x.flags.writeable and x.nbytes <= _MOST_COPIED_BYTES and not x.dtype.hasobject


def _listed(items: Any) -> _Contents:
    values = list(items)
    return _Contents(range(len(values)), values)


def _refill(container: Any, values: list[Any]) -> None:
    if isinstance(container, array.array):
        del container[:]
    else:
        container.clear()
    (container.update if isinstance(container, set) else container.extend)(values)


def _serialized(name: str, read: Callable[[], bytes], write: Callable[[bytes], object]) -> _Holder:
    return _Holder(name, lambda: _Contents([None], [read()]), lambda it: write(it.values[0]))


def _dict(name: str, entries: dict[Any, Any]) -> _Holder:
    # A subclass's own methods may refuse a change, or compute what they give.
    kind: Any = collections.OrderedDict if isinstance(entries, collections.OrderedDict) else dict

    def write(contents: _Contents) -> None:
        kind.clear(entries)
        for key, value in zip(*contents, strict=True):
            kind.__setitem__(entries, key, value)

    def read() -> _Contents:
        return _Contents(list(kind.keys(entries)), list(kind.values(entries)))

    return _Holder(name, read, write, entries=entries)


def _named(name: str, owner: Any, attributes: Callable[[], Mapping[str, Any]]) -> _Holder:
    """The attributes of a class, or the slots of an object."""

    def read() -> _Contents:
        # Python keeps caches in a class under special names, and only methods among those are the user's.
        found = {key: it for key, it in attributes().items() if not key.endswith("__") or callable(it)}
        return _Contents(list(found), list(found.values()))

    def write(contents: _Contents) -> None:
        now = dict(zip(*read(), strict=True))
        for key in now.keys() - set(contents.keys):
            delattr(owner, key)
        for key, value in zip(*contents, strict=True):
            if now.get(key, now) is not value:
                setattr(owner, key, value)

    return _Holder(name, read, write)


def _filled_slots(owner: Any, slots: Mapping[str, Any]) -> dict[str, Any]:
    filled = {}
    for key, slot in slots.items():
        with contextlib.suppress(AttributeError):
            filled[key] = slot.__get__(owner)
    return filled


def _cell(name: str, cell: types.CellType) -> _Holder:
    def read() -> _Contents:
        try:
            return _Contents([None], [cell.cell_contents])
        except ValueError:
            return _Contents([None], [None])

    return _Holder(name, read, lambda it: setattr(cell, "cell_contents", it.values[0]))


def _global(name: str, scope: dict[str, Any]) -> _Holder:
    return _Holder(
        name, lambda: _Contents([None], [scope.get(name)]), lambda it: scope.update({name: it.values[0]})
    )
