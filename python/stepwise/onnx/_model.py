"""A loaded model: a function of tensors, whose weights are variables."""

from __future__ import annotations

import functools
import itertools
import os
import zlib
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple, cast

import numpy as np
import onnx
from google.protobuf.message import DecodeError
from onnx import ModelProto, numpy_helper

import stepwise as sw
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import emit
from stepwise._ops.base import spec
from stepwise.onnx._bags import with_bags_pooled
from stepwise.onnx._constants import Constant
from stepwise.onnx._hoisting import with_weights_hoisted
from stepwise.onnx._scalars import refuse_trained, refuse_trained_in_step
from stepwise.onnx._support import UnsupportedModel, survey
from stepwise.onnx._tracer import Tracer
from stepwise.onnx._training import NEEDS_WORD, lost_gradients, lost_weights
from stepwise.onnx._values import DTYPES, Value, as_tensor, without_gradient
from stepwise.onnx._weights import constants, parameters, shard_tables

Source = str | os.PathLike[str] | bytes | ModelProto


def load(
    source: Source,
    graph: sw.Graph | None = None,
    *,
    shards: int | Mapping[str, int] | None = None,
    trainable: bool | Collection[str] | None = None,
    padding_idx: Mapping[str, int] | None = None,
    frozen_batch_norm: bool = False,
    without_detach: bool = False,
    prefix: str = "",
    dropout_counter: sw.Tensor | None = None,
) -> Model:
    """Turns an ONNX model into a function that can be differentiated and replicated.

    Raises `UnsupportedModel`, with a list of everything that Stepwise lacks for it, before building anything.

    Args:
        source: A file, its bytes, or an `onnx.ModelProto`.
        graph: Where its variables go. By default, the graph of the tensors that it is first called on.
        shards: How many shards each embedding table gets, or a count for each weight by name. By default a
            table gets one for every 32 MiB. A table is a weight whose rows a `Gather` picks. Only those rows
            are read and updated, unless the model also uses it whole.
        trainable: The weights that optimizers train. ONNX does not say which are frozen, so until this is
            given an optimizer refuses them all, as `sw.grad` does an exported model. True means those that
            PyTorch's exporter marked as parameters, frozen or not; or, with no marks, all floats but
            scalars, infinite masks and running statistics.
            Whatever is given, a gradient that the file cannot vouch for is refused.
        padding_idx: For tables by name, the row that gets no gradient. Needed only if the file does not say.
        frozen_batch_norm: Allows training around `BatchNormalization` whose statistics stay as they are.
        without_detach: Says that the source did nothing to its gradients, with `detach`, `no_grad`,
            `stop_gradient` or a backward pass of its own, where the file leaves a doubt.
        prefix: Goes before each variable's name, to keep two models apart in one workspace.
        dropout_counter: An integer scalar that differs in each step. `Dropout` needs it in training mode.
    """
    proto = with_weights_hoisted(with_bags_pooled(_read(source)))
    training = _Training(trainable, dict(padding_idx or {}), frozen_batch_norm, without_detach)
    return Model(proto, graph, shards, training, prefix, dropout_counter)


class _Training(NamedTuple):
    """What the user has said of how to train a model."""

    trainable: bool | Collection[str] | None
    padding: dict[str, int]
    frozen_batch_norm: bool
    without_detach: bool


def _read(source: Source) -> ModelProto:
    if hasattr(source, "state_dict"):
        raise graph_error(
            "onnx.load", "it takes a file. For a PyTorch module, use sw.torch.load(module, inputs)"
        )
    try:
        if not isinstance(source, ModelProto):
            source = (
                onnx.load_from_string(source) if isinstance(source, bytes) else onnx.load(os.fspath(source))
            )
    except (DecodeError, onnx.checker.ValidationError) as error:
        raise graph_error("onnx.load", f"it cannot be read as an ONNX model: {error}") from None
    if not source.graph.output:
        raise graph_error("onnx.load", "it is not an ONNX model with any outputs")
    return source


class Model:
    """A function from a model's inputs to its outputs. Make one with `sw.onnx.load`."""

    def __init__(
        self,
        proto: ModelProto,
        graph: sw.Graph | None,
        shards: int | Mapping[str, int] | None,
        training: _Training,
        prefix: str,
        dropout_counter: sw.Tensor | None,
    ) -> None:
        self._proto, self._prefix, self._counter = proto, prefix, dropout_counter
        self._arrays = initializers(proto)
        self._inputs = [value for value in proto.graph.input if value.name not in self._arrays]
        self.input_names = [value.name for value in self._inputs]
        self.output_names = [value.name for value in proto.graph.output]
        self.variables: dict[str, sw.Variable] = {}
        """Its weights under their original names, once it has a graph."""
        self.graph: sw.Graph | None = None
        trainable, self._padding = training.trainable, training.padding
        usual = parameters(proto, self._arrays)
        self._trainable = (
            usual if trainable in (None, True) else set(cast("Collection[str]", trainable or ()))
        )
        self._needs_word, self._without_detach = trainable is None, training.without_detach
        found = lost_gradients(proto, training.without_detach)
        if trainable:
            found += lost_weights(proto, trainable is not True, training.frozen_batch_norm)
        if self._needs_word and proto.producer_name and not (training.without_detach or found):
            found.append(NEEDS_WORD)
        self._refusal = "; ".join(found)
        floats = {name: x for name, x in self._arrays.items() if x.dtype.kind == "f"}
        self._weights = [name for name, x in floats.items() if x.ndim or name in usual | self._trainable]
        if listed := sorted(constants(proto, self._trainable & {*floats}) - usual):
            raise graph_error(
                "onnx.load", f"{listed} are constants of the module: to train one, make it a parameter"
            )
        self._names = {name: prefix + name for name in self._weights}
        """Those of the variables. A constant's has a digest, so that no earlier file's is taken for it."""
        self._fixed = constants(proto, self._weights) - usual
        for name in self._fixed:
            self._names[name] += (
                f"#{zlib.crc32(repr(floats[name].shape).encode() + floats[name].tobytes()):08x}"
            )
        self._constants = {prefix + name: name for name in floats.keys() - set(self._weights)}
        """The scalars that only a list could make weights, by the names that their variables would have."""
        self._shards = (
            dict(shards) if isinstance(shards, Mapping) else shard_tables(proto, self._arrays, shards)
        )
        rehearsal = self._rehearse()
        if missing := survey(proto) | set(map(str, rehearsal.problems or ())):
            raise UnsupportedModel(missing)
        if unknown := sorted({*self._trainable, *self._shards, *self._padding} - {*self._weights}):
            raise graph_error("onnx.load", f"the model has no weights {unknown}, only {self._weights}")
        # The rehearsal leaves out whatever follows from an input of unknown rank.
        is_whole = all(it.name in rehearsal.given for it in self._inputs)
        if unused := sorted(self._padding.keys() - rehearsal.padded) if is_whole else []:
            raise graph_error("onnx.load", f"padding_idx has {unused}, whose own rows no Gather picks")
        self._calls = itertools.count()
        if graph is not None:
            self._declare(graph)

    def __repr__(self) -> str:
        signature = f"({', '.join(self.input_names)}) -> ({', '.join(self.output_names)})"
        return f"Model({signature}, {len(self._weights)} weights)"

    def __call__(self, /, *inputs: Any, **named: Any) -> Any:
        """Its output, or a tuple if it has several. Inputs go by position or by name. Calls share weights."""
        given = dict(zip(self.input_names, inputs, strict=False)) | named
        if len(inputs) + len(named) != len(self._inputs) or given.keys() != set(self.input_names):
            raise graph_error("ONNX model", f"it takes the inputs {self.input_names}")
        tensors = {value.name: _conformed(value, given[value.name]) for value in self._inputs}
        if self.graph is None:
            graphs = [x.graph for x in tensors.values() if x.graph is not None]
            if self._weights and not graphs:
                raise graph_error("ONNX model", "no input belongs to a graph: pass one to sw.onnx.load")
            self._declare(graphs[0] if graphs else None)
        if self._constants and self.graph is not None and not self._weights:
            # Only a step that belongs to the graph gets its checks.
            tensors = {
                name: x if x.graph else emit(spec("identity"), [x], self.graph._nodes)
                for name, x in tensors.items()
            }
        tracer = Tracer(self._proto, self._counter)
        tracer.padding, tracer.without_detach = self._padding, self._without_detach
        if self._counter is not None:
            # Each call, of any of a graph's models, drops other elements.
            home = self.graph or getattr(self._counter, "graph", None)
            tracer.draws = itertools.count(next(home._onnx_calls if home else self._calls) << 32)
        # A tracer that does not collect problems raises the first, so no output is None.
        outputs = cast("list[Value]", tracer.trace({**self._arrays, **self.variables, **tensors}))
        results = [sw.asarray(as_tensor(x)) for x in outputs]
        results = [without_gradient(x, self._refusal) if self._refusal else x for x in results]
        return results[0] if len(results) == 1 else tuple(results)

    def weights(self, session: sw.Session) -> dict[str, np.ndarray]:
        """The workspace's weights as they are now, under their original names. Each is read by itself."""
        return {name: session.read(variable) for name, variable in self._declared(session).items()}

    def save_weights(self, session: sw.Session, path: str | os.PathLike[str]) -> None:
        """Writes the weights, all as of one step, as a safetensors file for PyTorch's `load_state_dict`."""
        variables = self._declared(session)
        for variable in variables.values():
            # Reading no rows creates a weight that no step has used.
            session.read(variable, [] if variable.ndim else None)
        session.export(path, variables)

    def _declared(self, session: sw.Session) -> dict[str, sw.Variable]:
        """A model that was loaded only to export what another program trained has no graph."""
        refuse_trained(self._constants, session.variables(), "the workspace")
        return self.variables or self._variables_in(sw.Graph())

    def _rehearse(self) -> Tracer:
        """A trace in a scratch graph finds what lacks. Inputs stand for the weights, to spare a copy."""
        scratch = sw.Graph()
        values: dict[str, Value] = {}
        for name, x in self._arrays.items():
            if x.dtype in DTYPES.values():
                values[name] = scratch.input(name, x.shape, x.dtype) if name in self._weights else x
        for value in self._inputs:
            ty = value.type.tensor_type
            if ty.elem_type in DTYPES and ty.HasField("shape"):
                values[value.name] = scratch.input(value.name, _shape(value), DTYPES[ty.elem_type])
        tracer = Tracer(self._proto, None if self._counter is None else 0, [])
        tracer.padding = self._padding
        tracer.trace(values)
        return tracer

    def _claim(self, graph: sw.Graph) -> None:
        """Equal values show that two models share a weight on purpose, but zeroes or ones alone do not."""
        arrays, claims = (
            {self._names[it]: self._arrays[it].ravel() for it in self._weights},
            graph._onnx_claims,
        )
        own = {name: zlib.crc32(x.data) for name, x in arrays.items()}
        shared = [it for it in own if it in claims]
        taken = [it for it in shared if claims[it] != own[it]]
        if len(shared) < len(own) and all((arrays[it] == arrays[it][:1]).all() for it in shared):
            trained = {self._prefix + it for it in self._trainable}
            taken += [
                it for it in shared if it in trained or getattr(graph.variables.get(it), "trainable", False)
            ]
        taken += [it for it in own if it in graph.variables and it not in claims]
        if taken:
            raise graph_error(
                "onnx.load",
                f"another model in this graph also has a variable {taken[0]!r}, and the two would share it. "
                "Give them different prefixes. To replace that model, begin again with a new sw.Graph()",
            )
        claims |= own

    def _variables_in(self, graph: sw.Graph) -> dict[str, sw.Variable]:
        self._claim(graph)
        variables = {}
        for name in self._weights:
            x, shards = self._arrays[name], self._shards.get(name, 1)
            variables[name] = graph.variable(
                self._names[name], x.shape, x.dtype, x, shards, name in self._trainable
            )
            if name in self._fixed:
                graph._warm_starts.unsteady.add(self._names[name])
                constant = Constant(variables[name], self._prefix + name, x)
                graph._update_guards.append(constant.guard)
                graph._write_checks.append(constant.refuse_writes)
                graph._compile_checks.append(constant.refuse_older)
            variables[name]._refusal = NEEDS_WORD if self._needs_word else None
        return variables

    def _declare(self, graph: sw.Graph | None) -> None:
        self.graph, self.variables = graph, {} if graph is None else self._variables_in(graph)
        if graph is not None and self._constants:
            graph._compile_checks.append(functools.partial(refuse_trained_in_step, self._constants))


def initializers(proto: ModelProto) -> dict[str, np.ndarray]:
    """A model's initializers, as arrays."""
    return {tensor.name: numpy_helper.to_array(tensor) for tensor in proto.graph.initializer}


def _shape(value: onnx.ValueInfoProto) -> list[int | None]:
    return [dim.dim_value if dim.HasField("dim_value") else None for dim in value.type.tensor_type.shape.dim]


def _conformed(value: onnx.ValueInfoProto, given: Any) -> sw.Tensor:
    """An input in its declared type. It is held to its declared lengths, which constants may repeat."""
    x, dtype, shape = sw.asarray(given), DTYPES.get(value.type.tensor_type.elem_type), _shape(value)
    pairs = list(zip(shape, x.shape, strict=False))[1:]
    fits = len(shape) == x.ndim and all(None in pair or pair[0] == pair[1] for pair in pairs)
    if (value.type.tensor_type.HasField("shape") and not fits) or (
        dtype is not None and not np.can_cast(x.dtype, dtype, "same_kind")
    ):
        raise graph_error("ONNX model", f"the input {value.name!r} is {dtype}{shape}, not {x!r}")
    for axis, length in enumerate(shape):
        if length is not None and x.shape[axis] != length:
            message = (
                f"the input {value.name!r} was exported with a fixed length of {length} on axis {axis}, and "
                "the model may be wrong for any other: export it with that axis marked as dynamic"
            )
            if x.shape[axis] is not None:
                raise graph_error("ONNX model", f"it was given {x!r}, but {message}")
            x = sw.check(sw.size(x, axis) == length, message, x)
    if dtype is not None and np.dtype(dtype).kind == "i" and not np.can_cast(x.dtype, dtype):
        message = f"the input {value.name!r} is {dtype}, and was given a value beyond that range"
        x = sw.check(x.astype(dtype) == x, message, x)
    return x if dtype is None else x.astype(dtype)
