"""The element types, and NumPy's rules for mixing them."""

from __future__ import annotations

from typing import Any

import ml_dtypes
import numpy as np

from stepwise._graph.origin import graph_error

bool_, int32, int64, float32, float64 = map(np.dtype, ("bool", "int32", "int64", "float32", "float64"))
BY_NAME = {dtype.name: dtype for dtype in (bool_, int32, int64, float32, float64)}
NAMES = {dtype: name for name, dtype in BY_NAME.items()}
"""The five types that operations compute in."""
HALVES = float16, bfloat16 = np.dtype("float16"), np.dtype(ml_dtypes.bfloat16)
"""Those that only hold values. Operations read them as float32."""
STORED = BY_NAME | {dtype.name: dtype for dtype in HALVES}
WIDENED = {dtype: float32 if dtype in HALVES else dtype for dtype in STORED.values()}


def as_dtype(dtype: Any, operation: str, stored: bool = False) -> np.dtype:
    """One of the five types, or with `stored` a 16-bit one, from anything that NumPy takes for a type."""
    allowed, advice = STORED if stored else BY_NAME, ""
    try:
        if dtype is not None and np.dtype(dtype) in allowed.values():
            return np.dtype(dtype)
        advice = ". Use float32, and then astype" if np.dtype(dtype) in HALVES else ""
    except (TypeError, ValueError, SyntaxError):
        pass
    raise graph_error(operation, f"the type must be one of {', '.join(allowed)}, not {dtype!r}{advice}")


def to_array(value: Any, dtype: np.dtype | None = None, *, may_overflow: bool = False) -> np.ndarray:
    """`value` as an array of `dtype`, or of the narrowest of the five types that holds it.

    Floats may be rounded, but nothing else is lost in silence: that raises `ValueError`. With
    `may_overflow`, a number beyond float32 becomes infinite, as it does in arithmetic.
    """
    if isinstance(value, np.ma.MaskedArray) and np.ma.is_masked(value):
        raise ValueError("some elements are masked, and a tensor has no mask: use array.filled(value)")
    try:
        value = from_dlpack(value)
        # NumPy would keep an integer beyond 64 bits as an object.
        array = np.asarray(
            float(value) if type(value) is int and dtype is not None and dtype.kind == "f" else value
        )
    except (TypeError, OverflowError, BufferError, RuntimeError) as error:
        raise ValueError(str(error)) from None
    if array.dtype == bfloat16:
        return array if dtype is not None and dtype == bfloat16 else to_array(array.astype(float32), dtype)
    if array.dtype.kind not in "biuf":
        advice = ": call it" if callable(value) else ""
        raise ValueError(f"{value!r:.80} is not an array of numbers that a tensor can hold{advice}")
    if dtype is None:
        holders = (candidate for candidate in NAMES if candidate.kind == array.dtype.kind.replace("u", "i"))
        widest = float64 if array.dtype.kind == "f" else int64
        dtype = next((holder for holder in holders if np.can_cast(array.dtype, holder)), widest)
    if array.dtype == dtype:
        return array
    if dtype in HALVES:
        with np.errstate(over="ignore", invalid="ignore"):
            converted = array.astype(float32, copy=False).astype(dtype)
        if (np.isinf(converted) & np.isfinite(array)).any():
            raise ValueError(f"some of the values do not fit in {dtype}")
        return converted
    if array.size and array.dtype.kind == "f" and dtype.kind != "f":
        raise ValueError(f"{array.dtype} values do not convert to {dtype} without a cast")
    try:
        with np.errstate(over="ignore" if may_overflow else "raise"):
            converted = array.astype(dtype)
    except FloatingPointError:
        raise ValueError(f"some of the values do not fit in {dtype}") from None
    if dtype.kind != "f" and not np.array_equal(converted, array):
        raise ValueError(f"some of the values do not fit in {dtype}")
    return converted


def from_dlpack(value: Any) -> Any:
    """Another library's array as NumPy's, with no copy. Anything else is left as it is."""
    if isinstance(value, np.ndarray) or not hasattr(value, "__dlpack__"):
        return value
    # Arrow packs booleans into bits, which DLPack cannot describe.
    return value if str(getattr(value, "type", None)) == "bool" else np.from_dlpack(value)


def is_weak(value: Any) -> bool:
    """Whether it is a Python number, which takes on the precision of the tensor that it meets."""
    return type(value) in (bool, int, float)


def promote(strong: list[np.dtype], weak: list[bool | int | float]) -> np.dtype:
    """The type in which tensors of the `strong` types and the `weak` numbers meet, as in NumPy 2."""
    dtype = strong[0] if strong else bool_
    for other in strong[1:]:
        if other != dtype:
            dtype = np.promote_types(dtype, other)
    for number in weak:
        if type(number) is float and dtype.kind != "f":
            dtype = float64
        elif type(number) is int and dtype.kind == "b":
            dtype = int64
    return dtype
