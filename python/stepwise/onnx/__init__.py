"""Models from PyTorch, JAX and Keras, by way of ONNX. Needs `pip install stepwise[onnx]`."""

try:
    import onnx as _onnx
except ImportError as error:
    raise ImportError("sw.onnx needs the onnx package: pip install 'stepwise[onnx]'") from error

from stepwise.onnx._model import Model, load
from stepwise.onnx._support import UnsupportedModel, operations

__all__ = ["Model", "UnsupportedModel", "load", "operations"]
