"""Errors that say what to write, for keywords and functions that PyTorch's users bring with them."""

from __future__ import annotations

import functools
import inspect
from collections.abc import Callable, Iterable
from typing import Any

_KEYWORDS = {
    "betas": "beta1= and beta2=",
    "dim": "axis=",
    "dims": "axis=",
    "eps": "epsilon=",
    "initial_accumulator_value": "initial_accumulator=",
    "keepdim": "keepdims=",
    "lr": "learning_rate=",
    "params": "minimize(loss, variables=...)",
}


def refuse_foreign_keywords(name: str, function: Callable[..., Any], keywords: Iterable[str]) -> None:
    """Raises `TypeError` for a keyword that is PyTorch's name for something, and not `function`'s."""
    for keyword in _KEYWORDS.keys() & keywords:
        parameters = inspect.signature(function).parameters
        takes_any = any(it.kind is it.VAR_KEYWORD for it in parameters.values())
        if keyword not in parameters and not takes_any:
            raise TypeError(f"{name}() has no {keyword}=: use {_KEYWORDS[keyword]}")


def explain_foreign_keywords(namespace: dict[str, Any]) -> None:
    """Wraps each public function of a module that takes an axis, so that `dim=` is answered with advice."""
    for name in namespace["__all__"]:
        function = namespace[name]
        if inspect.isfunction(function) and "axis" in inspect.signature(function).parameters:
            namespace[name] = _explaining(function)


def _explaining(function: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(function)
    def wrapper(*args: Any, **kwargs: Any) -> Any:
        refuse_foreign_keywords(function.__name__, function, kwargs)
        return function(*args, **kwargs)

    return wrapper
