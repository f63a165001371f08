"""Stepwise: a distributed engine for stateful dataflow graphs, where every step is a transaction."""

import importlib as _importlib

from stepwise import data, init, launch, layers, metrics, nn, optim, random, schedules, serving
from stepwise._core import __version__
from stepwise._evaluate.evaluate import Evaluation, evaluate
from stepwise._evaluate.predict import Prediction, predict
from stepwise._fit.fit import fit
from stepwise._fit.publication import Publication
from stepwise._fit.report import FitReport
from stepwise._fit.stops import Stop
from stepwise._graph import habits as _habits
from stepwise._graph.conditions import when
from stepwise._graph.control import cond, scan, while_loop
from stepwise._graph.dtypes import bfloat16, bool_, float16, float32, float64, int32, int64
from stepwise._graph.gradients import SparseRows, grad, grad_or_none
from stepwise._graph.graph import Graph
from stepwise._graph.replicas import (
    Ragged,
    all_gather,
    all_mean,
    all_sum,
    replica_count,
    replica_index,
    replicate,
    unreplicate,
)
from stepwise._graph.tensor import Tensor
from stepwise._graph.update import Update, group
from stepwise._graph.variable import Variable
from stepwise._local import LocalCluster, Node, local
from stepwise._ops import creation as _creation
from stepwise._ops import einsum as _einsum
from stepwise._ops import elementwise as _elementwise
from stepwise._ops import indexing as _indexing
from stepwise._ops import layout as _layout
from stepwise._ops import reductions as _reductions
from stepwise._ops.creation import *
from stepwise._ops.einsum import *
from stepwise._ops.elementwise import *
from stepwise._ops.indexing import *
from stepwise._ops.layout import *
from stepwise._ops.reductions import *
from stepwise._session.allowances import allow, revoke
from stepwise._session.base import Session
from stepwise._session.maintenance import drain
from stepwise._session.placers import Exchange
from stepwise._session.records import Checkpoint, Commit, DamagedPart, Result, SavedVariable, VariableInfo
from stepwise._session.remote import RemoteSession, connect
from stepwise._session.serial import serial
from stepwise._session.slow_steps import Cause, SlowStep
from stepwise._session.step import CompiledStep
from stepwise._session.trace import Trace
from stepwise._stages.op import op
from stepwise.errors import (
    Cancelled,
    CheckpointError,
    Denied,
    Error,
    GraphError,
    InvalidRequest,
    KeyConflict,
    LaunchError,
    LimitExceeded,
    Loss,
    OutcomeUnknown,
    Overloaded,
    PlacementError,
    ResultExpired,
    SaveUnfinished,
    SecurityWarning,
    StepFailed,
    StepsLost,
    Unavailable,
)
from stepwise.keyed import Keyed

__all__ = [
    "Cancelled",
    "Checkpoint",
    "CheckpointError",
    "Commit",
    "CompiledStep",
    "DamagedPart",
    "Denied",
    "Error",
    "FitReport",
    "Graph",
    "GraphError",
    "InvalidRequest",
    "KeyConflict",
    "LaunchError",
    "LimitExceeded",
    "LocalCluster",
    "Loss",
    "Node",
    "OutcomeUnknown",
    "Overloaded",
    "PlacementError",
    "Publication",
    "Ragged",
    "RemoteSession",
    "Result",
    "ResultExpired",
    "SaveUnfinished",
    "SavedVariable",
    "SecurityWarning",
    "Session",
    "SparseRows",
    "StepFailed",
    "StepsLost",
    "Stop",
    "Tensor",
    "Trace",
    "Unavailable",
    "Update",
    "Variable",
    "VariableInfo",
    "all_gather",
    "all_mean",
    "all_sum",
    "allow",
    "bfloat16",
    "bool_",
    "cond",
    "connect",
    "data",
    "drain",
    "fit",
    "float16",
    "float32",
    "float64",
    "grad",
    "grad_or_none",
    "group",
    "init",
    "int32",
    "int64",
    "launch",
    "layers",
    "local",
    "metrics",
    "nn",
    "op",
    "optim",
    "random",
    "replica_count",
    "replica_index",
    "replicate",
    "revoke",
    "scan",
    "schedules",
    "serial",
    "serving",
    "unreplicate",
    "when",
    "while_loop",
]  # fmt: skip
__all__ += ["Cause", "Evaluation", "Exchange", "Keyed", "Prediction", "SlowStep", "evaluate", "predict"]
__all__ += _creation.__all__
__all__ += _einsum.__all__
__all__ += _elementwise.__all__
__all__ += _indexing.__all__
__all__ += _layout.__all__
__all__ += _reductions.__all__
_habits.explain_foreign_keywords(globals())


def __getattr__(name: str) -> object:
    """`sw.onnx` and `sw.torch` are imported at their first use, since most programs need neither."""
    if name in ("onnx", "torch"):
        return _importlib.import_module(f"stepwise.{name}")
    # While the package is still being imported, `from stepwise import nn` comes here too.
    homes = [it for it in ("nn", "optim", "random") if name in getattr(globals().get(it), "__all__", ())]
    advice = f": use sw.{homes[0]}.{name}" if homes else ""
    raise AttributeError(f"module 'stepwise' has no attribute {name!r}{advice}")
