"""A loaded module: a function of tensors, whose parameters and buffers are variables."""

from __future__ import annotations

import contextlib
import functools
import inspect
import os
import zlib
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

import stepwise as sw
from stepwise._graph import dtypes
from stepwise._graph.lock import building
from stepwise._graph.origin import graph_error
from stepwise.torch import _keyed, _namesakes
from stepwise.torch._padding import OldPadding, draws_as_before, keeping_padding
from stepwise.torch._program import UnsupportedModel
from stepwise.torch._stale_buffers import refuse_stale
from stepwise.torch._translate.calls import Calls
from stepwise.torch._translate.rules import RULES

if TYPE_CHECKING:
    import torch

    from stepwise._session.built import BuiltStep
    from stepwise._session.snapshot import Snapshot
    from stepwise.torch._weights import Weight

# Tracing swaps a module's weights and modes and patches PyTorch, so two threads must not do it at once.
_TRACING = building


def load(
    module: torch.nn.Module,
    example_inputs: Any,
    graph: sw.Graph,
    shards: int | Mapping[str, int] = 1,
    *,
    init: Mapping[str, Any] | Callable[[str, Any], Any] | None = None,
    keyed: Mapping[str, sw.Keyed] | None = None,
    prefix: str = "",
    seed: int = 0,
    reset_parameters: bool = False,
    ignore_checkpointing: bool = False,
) -> Model:
    """Turns a PyTorch module into a function of tensors that can be differentiated and replicated.

    Raises `UnsupportedModel`, with every operation that cannot be translated and the line that uses it,
    before adding anything to the graph. The module itself is never changed.

    Args:
        module: Its parameters and buffers become variables of the same names. It may be on the meta device.
        example_inputs: Arguments for the module, as a tuple, a dict of keywords, or just one. The
            translation is compared with PyTorch on them, and must agree.
        graph: Where the variables go.
        shards: How many shards each embedding table gets, or a count for each weight by name.
        init: Other first values than the module's, for some weights by name. Or a function from a weight's
            name and its own first value to another, such as `sw.init.warm("monday")`.
        keyed: The embedding tables that take raw 64-bit keys in place of row numbers, by weights' names.
            Each starts with no keys. The example's ids are still row numbers.
        prefix: Goes before each variable's name, to keep two models apart in one workspace.
        seed: Selects the stream of dropout and other random operations.
        reset_parameters: Says that weights on the meta device start as their layers' own initialization makes
            them. They have no values that would show another, so without it they need `init`, unless they
            are TorchRec's tables.
        ignore_checkpointing: Takes a module that uses `torch.utils.checkpoint`, and keeps its activations.
    """
    if not hasattr(module, "named_parameters"):
        raise graph_error(
            "torch.load", f"it takes an nn.Module, not {module!r:.80}. For a file, see sw.onnx.load"
        )
    if not isinstance(graph, sw.Graph):
        raise graph_error(
            "torch.load", f"its third argument is the sw.Graph for the variables, not {graph!r:.80}"
        )
    with _TRACING:
        return Model(
            module,
            example_inputs,
            graph,
            shards,
            init or {},
            prefix,
            seed,
            keyed or {},
            reset_parameters,
            ignore_checkpointing,
        )


def operations() -> list[str]:
    """The ATen operations that have a rule. A module may also use any that PyTorch decomposes into these."""
    return sorted(RULES)


def create_the_rest(weights: list[sw.Variable], session: sw.Session, step: BuiltStep, _: object) -> None:
    """A step that trains any of a module's weights makes them all, since a server needs unused ones too."""
    rest = {it.name: it for it in weights}
    if rest.keys().isdisjoint(it.variable.name for it in step.trainings) or rest.keys() <= {*step.declared}:
        return
    if missing := [rest[it] for it in sorted(rest.keys() - {info.name for info in session.variables()})]:
        # An older checkpoint lacks them, and training from it needs none.
        with contextlib.suppress(sw.GraphError):
            session.compile([it[np.zeros(0, np.int64)] if it.ndim else it for it in missing])


def _starts_as_its_own(names: list[str], prefix: str, init: Any, keyed: Mapping[str, sw.Keyed]) -> bool:
    """Whether any of a weight's values may come from the module's own initialization."""
    if not callable(init):
        return init.keys().isdisjoint(names)
    if isinstance(init, sw.init.Warm) and keyed.keys().isdisjoint(names):
        return init.uses_own(*names, *(prefix + it for it in names))
    return True


def _without_gradient(x: Any) -> Any:
    return sw.stop_gradient(x) if isinstance(x, sw.Tensor) and x.dtype.kind == "f" else x


class Model:
    """A function with the arguments and results of a module's `forward`. Make one with `sw.torch.load`."""

    def __init__(
        self,
        module: torch.nn.Module,
        example_inputs: Any,
        graph: sw.Graph,
        shards: int | Mapping[str, int],
        init: Mapping[str, Any] | Callable[[str, Any], Any],
        prefix: str,
        seed: int,
        keyed: Mapping[str, sw.Keyed],
        resets: bool,
        ignores_checkpointing: bool,
    ) -> None:
        from stepwise.torch._constants import Constants
        from stepwise.torch._half_tables import HalfTables
        from stepwise.torch._tracer import Tracer

        self.graph, self._module, self._halves = graph, module, HalfTables(module)
        with self._halves.widened():
            self._tracer = Tracer(
                module, example_inputs, () if callable(init) else init, ignores_checkpointing
            )
        self._training: bool | None = None
        """None while it follows the module's own modes."""
        self.variables: dict[str, sw.Variable] = {}
        """Its parameters and buffers, by their names in the module. Tied ones are one variable."""
        self._old_padding: dict[str, OldPadding] = {}
        self.keyed: dict[str, sw.nn.KeyedEmbedding] = {}
        """Its tables by key, by their weights' names in the module."""
        _namesakes.refuse_taken(
            graph, {prefix + name: it.tensor for name, it in self._tracer.weights.items()}
        )
        with self._halves.widened():
            self._declare(shards, init, prefix, keyed, resets)
        self._tracer.note_memory()
        shapes = {name: tuple(it.tensor.shape) for it in self._tracer.weights.values() for name in it.names}
        self._by_key = _keyed.ByKey(self.keyed, shapes)
        seed = zlib.crc32(prefix.encode()) << 32 ^ seed
        self._calls = Calls(graph, self._by_key.weights(self.variables), prefix, seed)
        tensors = {self.variables[name]: it.tensor for name, it in self._tracer.weights.items()}
        _namesakes.claim(graph, tensors)
        self._calls.old_padding = {name: it.first_element for name, it in self._old_padding.items()}
        for name in self._tracer.unsaved:
            self._calls.watch_unsaved(name)
        constants = Constants(self._tracer, self.variables)
        graph._write_checks.append(constants.refuse_writes)
        graph._update_guards.append(constants.guard)
        graph._compile_checks.append(functools.partial(refuse_stale, constants.values))
        saved = [self.variables[name] for name, it in self._tracer.weights.items() if it.saved_as]
        graph._compile_checks.append(functools.partial(create_the_rest, saved))

    @property
    def _weights(self) -> Mapping[str, Weight]:
        return self._tracer.weights

    def __repr__(self) -> str:
        return f"Model({type(self._module).__name__}, {len(self.parameters())} trainable variables)"

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        """What the module would give. Calls share the variables. `training=` sets this call's mode.

        A step that uses a call in training mode also updates the module's buffers, such as BatchNorm's.
        Under `torch.no_grad()` its results have no gradient.
        """
        import torch

        from stepwise.torch._capture.state import in_mode

        has_gradient = torch.is_grad_enabled()

        def add(*given: Any) -> list[Any]:
            first = len(self.graph._nodes.native)
            outputs = self._by_key.add(self._calls.add, *given)
            for variable in self.variables.values() if has_gradient else ():
                variable._note_use(first, len(self.graph._nodes.native))
            return outputs if has_gradient else list(map(_without_gradient, outputs))

        is_modules_own = "training" in inspect.signature(self._module.forward).parameters
        mode = self._training if is_modules_own else kwargs.pop("training", self._training)
        with _TRACING:
            self._follow_changes()
            with in_mode(self._module, mode), self._halves.widened(), torch.inference_mode(False):
                return self._tracer.call(args, kwargs, add, bool(self.keyed))

    def _follow_changes(self) -> None:
        from stepwise.torch._half_tables import HalfTables

        before = {name: it.tensor for name, it in self._tracer.weights.items()}
        self._tracer.follow_changes()
        replaced = {
            name: it.tensor for name, it in self._tracer.weights.items() if it.tensor is not before[name]
        }
        for name, tensor in replaced.items():
            if self.variables[name]._original is before[name]:
                self.variables[name]._original = tensor
        if replaced:
            self._halves = HalfTables(self._module)

    def train(self, mode: bool | None = True) -> Model:
        """Makes later calls train or evaluate in every part, as in PyTorch, without changing the module.

        At first, and after `train(None)`, they follow the module's own mode, part by part.
        """
        self._training = None if mode is None else bool(mode)
        return self

    def eval(self) -> Model:
        """Makes later calls evaluate: no dropout, and BatchNorm's running statistics."""
        return self.train(False)

    def parameters(self) -> list[sw.Variable]:
        """The variables that an optimizer trains."""
        return list(dict.fromkeys(variable for variable in self.variables.values() if variable.trainable))

    def state_dict(self, session: sw.Session) -> dict[str, torch.Tensor]:
        """The weights, all as of one step, for the module's `load_state_dict`. See also `save_weights`."""
        from stepwise.torch._half_tables import to_tensor

        saved = self._saved(session)

        def read(snapshot: Snapshot) -> dict[str, np.ndarray]:
            wanted = {variable.name for variable in saved.values()}
            infos = [info for info in snapshot.variables if info.name in wanted]
            return {
                info.name: snapshot.read(info, range(info.shape[0] if info.shape else 1)) for info in infos
            }

        arrays = session._with_snapshot(read)
        tensors = {name: to_tensor(np.require(array, requirements="W")) for name, array in arrays.items()}
        # What is neither a parameter nor a buffer, such as extra state, stays as the module has it.
        with _TRACING:
            state = self._module.state_dict()
        state.update({key: tensors[variable.name] for key, variable in saved.items()})
        return state

    def save_weights(self, session: sw.Session, path: str | os.PathLike[str]) -> None:
        """Streams the `state_dict` to a safetensors file, all as of one step, and in bounded memory."""
        session.export(path, self._saved(session))

    def _saved(self, session: sw.Session) -> dict[str, sw.Variable]:
        """The variable for each key of the `state_dict`, once the workspace has them all."""
        weights = self._weights
        if unsaved := [
            name for name, it in weights.items() if self.variables[name].trainable and not it.saved_as
        ]:
            raise graph_error(
                "PyTorch module",
                f"its state_dict has a copy of the parameters {unsaved}, or lacks them, so their training "
                "would be lost: read model.variables instead",
            )
        if vast := [name for name, table in self.keyed.items() if table.name in table.graph._elastic_rows]:
            raise graph_error(
                "PyTorch module",
                f"its state_dict would have every row of {vast[0]!r}, of which few have keys. Use "
                "sw.serving.export, and then sw.torch.load_weights(module, sw.serving.load(folder))",
            )
        saved = {key: self.variables[name] for name, weight in weights.items() for key in weight.saved_as}
        # No module has these, so one that would take raw keys for row numbers refuses to load the table.
        saved |= {f"{name}/keys": table.keys for name, table in self.keyed.items()}
        existing = {info.name for info in session.variables()}
        if missing := [variable for variable in saved.values() if variable.name not in existing]:
            # Compiling anything that uses a variable creates it. This fetches none of their rows.
            session.compile([it[np.zeros(0, np.int64)] if it.ndim else it for it in missing])
        for name in self._old_padding.keys() & {variable.name for variable in saved.values()}:
            self._old_padding[name].refuse_if_random(session)
        return saved

    def _declare(
        self,
        shards: int | Mapping[str, int],
        init: Mapping[str, Any] | Callable[[str, Any], Any],
        prefix: str,
        keyed: Mapping[str, sw.Keyed],
        resets: bool,
    ) -> None:
        from stepwise.torch._weights import dtype_name, first_values, is_configured

        weights, problems, declarations = self._tracer.weights, [], []
        counts = shards if isinstance(shards, Mapping) else dict.fromkeys(self._tracer.tables, shards)
        given = {} if callable(init) else init
        if unknown := {*counts, *given, *keyed} - {
            name for weight in weights.values() for name in weight.names
        }:
            raise graph_error(
                "torch.load", f"the module has no weights {sorted(unknown)}, only {list(weights)}"
            )
        typed = {
            name: it.tensor for name, it in weights.items() if dtype_name(it.tensor.dtype) in dtypes.BY_NAME
        }
        defaults, write = first_values(self._module, typed)
        doubt = f", since the write through .data at {write} is lost there" if write else ""
        undeclared = []
        for name, (names, tensor, _) in weights.items():
            default = defaults.get(name)
            if default is not None and tensor.is_meta and not (resets or is_configured(self._module, name)):
                undeclared += [name] * _starts_as_its_own(names, prefix, init, keyed)
            first = self._first_value(init, names, prefix, default)
            if dtype_name(tensor.dtype) not in dtypes.BY_NAME:
                problems.append(
                    f"{name!r} is {tensor.dtype}, which Stepwise lacks: convert it, as module.float() does"
                )
            elif first is None:
                problems.append(
                    f"{name!r} is on the meta device, and nothing says what it starts as{doubt}: pass init="
                )
            count = next((counts[it] for it in names if it in counts), 1)
            count = min(count, max(1, len(tensor) if tensor.ndim else 1))
            declarations.append((names, tensor, default, first, count))
        if undeclared:
            problems.append(
                f"{undeclared!s:.300} are on the meta device, where a write through .data leaves no trace. "
                "If they start as their layers' defaults, pass reset_parameters=True, and otherwise init="
            )
        if problems:
            raise UnsupportedModel(problems)
        for names, tensor, default, first, count in declarations:
            shape, dtype = tuple(tensor.shape), self._halves.dtype_of(tensor)
            if key := next((it for it in names if it in keyed), None):
                owner = self._module.get_submodule(key.rpartition(".")[0])
                table = _keyed.declare(
                    self.graph, prefix + names[0], owner, keyed[key], count, default, first, dtype
                )
                self.keyed[key], variable = table, table.weight
                if len(_keyed.paddings_of(self._module, names)) > 1:
                    self.graph._compile_checks.append(functools.partial(_keyed.refuse_held_padding, table))
            else:
                variable = self.graph.variable(prefix + names[0], shape, dtype, first, count)
            self._adopt(variable, names, tensor, prefix)
            if not key:
                self._watch_padding(names[0], default, first)

    def _first_value(self, init: Any, names: list[str], prefix: str, own: Any) -> Any:
        if isinstance(init, sw.init.Warm):
            first = init(names[0], own, *names, *(prefix + it for it in names))
            return keeping_padding(first, own, _keyed.paddings_of(self._module, names))
        return init(names[0], own) if callable(init) else next((init[it] for it in names if it in init), own)

    def _adopt(self, variable: sw.Variable, names: list[str], tensor: torch.Tensor, prefix: str) -> None:
        variable.trainable = tensor.requires_grad
        variable._original = tensor
        if names[1:]:
            self.graph._other_names[variable.name] = [prefix + it for it in names[1:]]
        self.variables |= dict.fromkeys(names, variable)

    def _watch_padding(self, name: str, default: Any, first: Any) -> None:
        from torch.nn import Embedding, EmbeddingBag

        from stepwise.torch._weights import first_distribution

        is_warm = isinstance(first, sw.init.Import)
        table, owner = self.variables[name], self._module.get_submodule(name.rpartition(".")[0])
        if is_warm and isinstance(default, np.ndarray) and type(owner) is Embedding:
            # The source may have been on the meta device, although this table is not.
            default = first_distribution(self._module, name, self._tracer.weights[name].tensor)
        elif default is None and getattr(owner, "padding_idx", None) is not None:
            # It needs `init` now, but 0.2 may have made it without.
            default = first_distribution(self._module, name, self._tracer.weights[name].tensor)
            first = first if is_warm or draws_as_before(table, first, default) else default
        if (is_warm or first is default) and getattr(default, "zero_row", None) is not None:
            padding = OldPadding(table, default, first, not isinstance(owner, EmbeddingBag))
            self._old_padding[table.name] = padding
            self.graph._older_initializers[table.name] = padding.explains_initializer
            self.graph._compile_checks.append(padding.check_warm_start)
