"""Follows the module's own Python code, one instruction at a time."""

from __future__ import annotations

from types import CodeType, FrameType
from typing import Any

import torch

from stepwise.torch._capture.frames import (
    instructions_of,
    is_installed,
    is_only_shown,
    package_of,
    required_truth,
    statements,
)

# These ask about tracing in many places, and are held to their calls alone.
_LIBRARIES = ("fbgemm_gpu", "stepwise", "tensordict", "torch", "torchrec", "torchvision", "transformers")
_LOADS = ("LOAD_ATTR", "LOAD_DEREF", "LOAD_GLOBAL", "LOAD_METHOD")


class Instructions:
    """Those that have run, in the user's own files and in the packages of the module's classes."""

    def __init__(self, module: torch.nn.Module) -> None:
        kinds = {kind for part in module.modules() for kind in type(part).__mro__}
        self._packages = {kind.__module__.partition(".")[0] for kind in kinds}
        self._offsets: dict[CodeType, set[int]] = {}

    def follows(self, frame: FrameType) -> bool:
        package = package_of(frame)
        is_own = package in self._packages or not is_installed(frame.f_code, frame.f_globals)
        return is_own and package not in _LIBRARIES

    def add(self, frame: FrameType) -> None:
        self._offsets.setdefault(frame.f_code, set()).add(frame.f_lasti)

    def is_new(self, frame: FrameType) -> bool:
        """Whether the frame has come to one that has not run, and that may do more than print or raise."""
        return (
            frame.f_lasti not in self._offsets[frame.f_code]
            and frame.f_lineno is not None
            and required_truth(frame) is None
            and not is_only_shown(frame)
        )

    def tracer(self, found: list[str]) -> Any:
        """A trace function that adds to `found` the line of each new one, in the functions that have run."""

        def on_event(frame: FrameType, event: str, _: Any) -> Any:
            if frame.f_code not in self._offsets:
                return None
            frame.f_trace, frame.f_trace_opcodes = on_event, True
            if event == "opcode" and not found and self.is_new(frame):
                found.append(f"{frame.f_code.co_filename}:{frame.f_lineno}")
            return on_event

        return on_event

    def consulted(self) -> set[str]:
        """The names that they have loaded, but for statements that keep no result."""
        names = set()
        for code, offsets in self._offsets.items():
            source = statements(code.co_filename)
            names |= {
                it.argval
                for it, line in instructions_of(code)
                # Only the prefix of a long instruction is traced.
                if it.opname in _LOADS
                and (it.offset in offsets or (it.arg or 0) > 255)
                and line not in source.discarding
            }
        return names
