"""Tuples, lists and dicts of tensors, nested in any way."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping
from typing import Any

from stepwise._graph.dtypes import is_weak


class Fields(dict):
    """A dict that stands for an object with fields, so its items can be read as attributes too."""

    def __getattr__(self, name: str) -> Any:
        if name not in self:
            raise AttributeError(f"there is no field {name!r}, only {list(self)}")
        return self[name]


def map_leaves(function: Callable[[Any], Any], tree: Any, leaf: type | tuple[()] = ()) -> Any:
    """Applies `function` to the leaves. A list of numbers is one, as is any `leaf`. None passes through."""
    if isinstance(tree, leaf):
        return function(tree)
    if isinstance(tree, Mapping):
        mapped = {key: map_leaves(function, value, leaf) for key, value in tree.items()}
        return Fields(mapped) if isinstance(tree, Fields) else mapped
    is_vector = isinstance(tree, list) and bool(tree) and all(map(is_weak, tree))
    if isinstance(tree, tuple | list) and not is_vector:
        members = [map_leaves(function, member, leaf) for member in tree]
        return type(tree)(*members) if hasattr(tree, "_fields") else type(tree)(members)
    return None if tree is None else function(tree)


def leaves(tree: Any) -> list[Any]:
    """The leaves, in order."""
    found: list[Any] = []
    map_leaves(found.append, tree)
    return found


def rebuild(like: Any, new_leaves: Iterable[Any]) -> Any:
    """The structure of `like` around other leaves."""
    remaining = iter(new_leaves)
    return map_leaves(lambda _: next(remaining), like)


def leaves_like(like: Any, tree: Any) -> list[Any]:
    """What `tree` has at each leaf of `like`. Raises `ValueError` if their structures differ."""
    return _match(map_leaves(lambda _: ..., like), tree)


def _match(skeleton: Any, tree: Any) -> list[Any]:
    if skeleton is ... and isinstance(map_leaves(lambda _: ..., tree), type(...)):
        return [tree]
    if skeleton is None and tree is None:
        return []
    if isinstance(skeleton, dict) and isinstance(tree, Mapping) and skeleton.keys() == tree.keys():
        return [leaf for key in skeleton for leaf in _match(skeleton[key], tree[key])]
    if isinstance(skeleton, tuple | list) and isinstance(tree, tuple | list) and len(skeleton) == len(tree):
        return [leaf for pair in zip(skeleton, tree, strict=True) for leaf in _match(*pair)]
    raise ValueError("the structures differ")
