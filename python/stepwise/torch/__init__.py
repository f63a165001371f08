"""PyTorch modules as functions of tensors. Loading one needs `pip install torch`; running it does not."""

from stepwise.torch._model import Model, load, operations
from stepwise.torch._program import UnsupportedModel
from stepwise.torch._served import load_weights
from stepwise.torch._stages.stage import Stage, stage

__all__ = ["Model", "Stage", "UnsupportedModel", "load", "load_weights", "operations", "stage"]
