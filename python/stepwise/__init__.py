"""Stepwise: a distributed engine for stateful dataflow graphs, where every step is a transaction."""

from stepwise._core import __version__
from stepwise.errors import (
    CheckpointError,
    Denied,
    Error,
    GraphError,
    InvalidRequest,
    KeyConflict,
    LaunchError,
    Loss,
    OutcomeUnknown,
    Overloaded,
    PlacementError,
    ResultExpired,
    StepFailed,
    StepsLost,
    Unavailable,
)
