"""What is known of a value while a model is traced.

ONNX computes shapes as ordinary tensors, and Stepwise needs ranks, axes and most lengths while it builds. So
a value is an array if it is constant, a `Partial` if it is a shape with some lengths that vary, or a tensor.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np
from onnx import TensorProto

import stepwise as sw
from stepwise._ops.base import pure

DTYPES: dict[int, np.dtype] = {
    TensorProto.BOOL: sw.bool_,
    TensorProto.INT32: sw.int32,
    TensorProto.INT64: sw.int64,
    TensorProto.FLOAT: sw.float32,
    TensorProto.DOUBLE: sw.float64,
}


class Lacking(Exception):
    """A node needs something that Stepwise does not have. The message is a noun phrase."""


class Varies(Lacking):
    """An operand that must be known while building is known only when a step runs."""


@dataclass(frozen=True, eq=False)
class Partial:
    """A small tensor, element by element. Each is an array or a tensor, with no axes."""

    items: list[Any]
    shape: tuple[int, ...]

    @property
    def dtype(self) -> np.dtype:
        return self.items[0].dtype


Value = sw.Tensor | np.ndarray | Partial


def assemble(items: list[Any], shape: tuple[int, ...]) -> np.ndarray | Partial:
    """A value from its elements. Python integers are lengths."""
    items = [np.array(item, np.int64) if isinstance(item, int) else item for item in items]
    if any(isinstance(item, sw.Tensor) for item in items):
        return Partial(items, shape)
    return np.array(items, None if items else np.int64).reshape(shape)


def elements(value: np.ndarray | Partial) -> list[Any]:
    """The inverse of `assemble`."""
    return value.items if isinstance(value, Partial) else [np.array(item) for item in value.flat]


def without_gradient(x: sw.Tensor, reason: str) -> sw.Tensor:
    """`x`, through which `sw.grad` and the optimizers refuse to go."""
    message = f"{reason}. A PyTorch model trains as it is through sw.torch.load"
    return pure("no_gradient", x, message=message) if x.dtype.kind == "f" else x


def as_tensor(value: Value) -> sw.Tensor:
    """A variable stays one, so that a rule can look its rows up."""
    if not isinstance(value, Partial):
        return value if isinstance(value, sw.Variable) else sw.asarray(value)
    return sw.stack(value.items).reshape(value.shape) if value.shape else value.items[0]


def as_lengths(value: Value | list[int]) -> list[int | sw.Tensor]:
    if isinstance(value, Partial):
        return [item if isinstance(item, sw.Tensor) else int(item) for item in value.items]
    return list(as_ints(value))


def as_bounds(value: Value | list[int]) -> list[int | sw.Tensor]:
    if isinstance(value, sw.Tensor) and None not in value.shape:
        return list(value.ravel().astype("int64"))
    return as_lengths(value)


def as_ints(value: Value | list[int]) -> list[int]:
    if isinstance(value, sw.Tensor) and value.shape == (0,):
        return []
    return [int(item) for item in _constant(value).flat]


def as_number(value: Value | float) -> Any:
    return _constant(value).item()


def as_scalar(value: Value | float) -> Any:
    if isinstance(value, sw.Tensor | Partial):
        x = as_tensor(value) if isinstance(value, sw.Tensor) else value.items[0]
        return x.reshape(()) if x.ndim else x
    return np.asarray(value).reshape(())[()] if isinstance(value, np.ndarray) else value


def _constant(value: Any) -> np.ndarray:
    if isinstance(value, sw.Tensor | Partial):
        raise Varies
    return np.asarray(value)


def dtype_of(element_type: int) -> np.dtype:
    """The type that ONNX knows by this number."""
    if element_type not in DTYPES:
        names = {number: name for name, number in TensorProto.DataType.items()}
        raise Lacking(f"the element type {names.get(element_type, element_type)}")
    return DTYPES[element_type]
