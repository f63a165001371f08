"""ONNX's standard backend interface, through which its conformance tests are run."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import onnx.backend.base
from onnx import ModelProto

import stepwise as sw
from stepwise.onnx._model import initializers
from stepwise.onnx._support import UnsupportedModel, survey
from stepwise.onnx._tracer import Tracer
from stepwise.onnx._values import Varies, as_tensor


class Prepared(onnx.backend.base.BackendRep):
    """A model, which is traced for the shapes of each set of inputs."""

    def __init__(self, model: ModelProto, session: sw.Session | None) -> None:
        self._model, self._session, self._arrays = model, session, initializers(model)
        self._names = [value.name for value in model.graph.input if value.name not in self._arrays]

    def run(self, inputs: Sequence[Any] | Mapping[str, Any], **_: Any) -> tuple[np.ndarray, ...]:
        """Feeds the inputs. If one is an axis or a shape, scalars and integer vectors become constants."""
        pairs = inputs.items() if isinstance(inputs, Mapping) else zip(self._names, inputs, strict=True)
        feeds = {name: np.asarray(x) for name, x in pairs}
        outputs, problems = self._trace(feeds, {})
        if any(isinstance(problem, Varies) for problem in problems):
            settings = {name: x for name, x in feeds.items() if x.ndim <= (x.dtype.kind == "i")}
            feeds = {name: x for name, x in feeds.items() if name not in settings}
            outputs, problems = self._trace(feeds, settings)
        if problems:
            raise UnsupportedModel(map(str, problems))
        fetches = [as_tensor(output) for output in outputs]
        feeds = feeds if any(fetch.graph is not None for fetch in fetches) else {}
        return tuple((self._session or sw.serial("a run of an ONNX model")).compile(fetches).run(feeds).value)

    def _trace(self, feeds: dict[str, np.ndarray], settings: dict[str, np.ndarray]) -> tuple[list, list]:
        graph = sw.Graph()
        problems: list[Exception] = []
        tensors = {name: graph.input(name, x.shape, x.dtype) for name, x in feeds.items()}
        return Tracer(self._model, 0, problems).trace(self._arrays | tensors | settings), problems


class Backend(onnx.backend.base.Backend):
    """Runs models on the serial interpreter, or on the `session` that `prepare` is given."""

    @classmethod
    def is_compatible(cls, model: ModelProto, device: str = "CPU", **_: Any) -> bool:
        return cls.supports_device(device) and not survey(model)

    @classmethod
    def prepare(
        cls, model: ModelProto, device: str = "CPU", session: sw.Session | None = None, **_: Any
    ) -> Prepared:
        if missing := survey(model):
            raise UnsupportedModel(missing)
        return Prepared(model, session)

    @classmethod
    def supports_device(cls, device: str) -> bool:
        return device == "CPU"


is_compatible, prepare = Backend.is_compatible, Backend.prepare
run_model, supports_device = Backend.run_model, Backend.supports_device
