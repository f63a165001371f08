"""`sw.torch.stage`: a module that PyTorch itself runs on the workers, as a function of tensors."""

from __future__ import annotations

import contextvars
import functools
import inspect
import sys
from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import stepwise as sw
from stepwise._graph import conditions, dtypes
from stepwise._graph.graph import Implied
from stepwise._graph.lock import building
from stepwise._graph.origin import graph_error
from stepwise._stages.calls import Result, add_stage
from stepwise.torch import _namesakes
from stepwise.torch._model import Model, create_the_rest
from stepwise.torch._translate.calls import assigning, conformed

if TYPE_CHECKING:
    import torch

    from stepwise._stages.packing import Packed
    from stepwise.torch._stages.staged import Form


def stage(
    module: torch.nn.Module,
    example_inputs: Any,
    graph: sw.Graph,
    device: str = "cpu",
    deterministic: bool = False,
    *,
    init: Mapping[str, Any] | Callable[[str, Any], Any] | None = None,
    prefix: str = "",
) -> Stage:
    """Has PyTorch itself run a module on the workers, forward and backward. Nothing is traced.

    Its parameters and buffers become variables, which every replica reads whole. So look tables up outside
    it, and pass it their rows. The workers need PyTorch, in the same version.

    Args:
        module: It is sent without its weights, and is never changed.
        example_inputs: As for `sw.torch.load`. A copy of the module runs on them, to show what it returns.
        graph: Where the variables go.
        device: Where each worker runs it. With "cuda", a machine's tasks take its GPUs in turn.
        deterministic: Says that it gives the same bits on every machine, so that a plan may run it twice.
        init: As for `sw.torch.load`.
        prefix: Goes before each variable's name.
    """
    if not hasattr(module, "named_parameters") or not isinstance(graph, sw.Graph):
        raise graph_error("torch.stage", "it takes an nn.Module, an example of its arguments and an sw.Graph")
    with building:
        return Stage(module, example_inputs, graph, str(device), deterministic, init or {}, prefix)


class Stage(Model):
    """A function with the arguments and results of a module's `forward`. Make one with `sw.torch.stage`."""

    def __init__(
        self,
        module: torch.nn.Module,
        example_inputs: Any,
        graph: sw.Graph,
        device: str,
        is_deterministic: bool,
        init: Mapping[str, Any] | Callable[[str, Any], Any],
        prefix: str,
    ) -> None:
        from stepwise.torch._capture.arguments import bind_example
        from stepwise.torch._weights import weights_of

        self.graph, self._module, self._name = graph, module, type(module).__name__
        self._device, self._is_deterministic = device, is_deterministic
        self._own_weights, self._example = weights_of(module), bind_example(module, example_inputs)
        self._training, self.variables, self.keyed, self._old_padding = None, {}, {}, {}
        self._check_weights()
        _namesakes.refuse_taken(graph, {prefix + name: it.tensor for name, it in self._weights.items()})
        self._declare_whole(init, prefix)
        _namesakes.claim(graph, {self.variables[name]: it.tensor for name, it in self._weights.items()})
        saved = [self.variables[name] for name, it in self._weights.items() if it.saved_as]
        graph._compile_checks.append(functools.partial(create_the_rest, saved))
        self._buffers = _BufferUpdates(graph, self._name)

    @property
    def _weights(self) -> Mapping[str, Any]:
        return self._own_weights

    def __repr__(self) -> str:
        return f"Stage({self._name}, {len(self.parameters())} trainable variables)"

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        """What the module gives. Calls share the variables. `training=` sets this call's mode.

        A step that uses a call in training mode also updates the module's buffers, from its first replica.
        Under `torch.no_grad()` its results have no gradient, and PyTorch keeps nothing for one.
        """
        import torch

        from stepwise.torch._capture.arguments import Flattener, Ready, bind, rebuild, with_ready
        from stepwise.torch._capture.state import in_mode
        from stepwise.torch._stages.trial import Trial

        is_modules_own = "training" in inspect.signature(self._module.forward).parameters
        mode = self._training if is_modules_own else kwargs.pop("training", self._training)
        flat, has_gradient = Flattener(keeps_order=True), torch.is_grad_enabled()
        arguments = with_ready(
            flat.flatten(dict(bind(self._module, args, kwargs).arguments), self._example), Ready.NOTHING
        )
        inputs = list(map(self._conformed, flat.tensors, flat.examples))
        learned = list(map(self._is_learned, inputs, flat.examples))
        with building, in_mode(self._module, mode):
            self._check_weights()
            shapes = [x.shape for x in inputs]
            form = Trial(self._module, self._weights, arguments, flat.examples, learned, self._device).form(
                shapes
            )
            code = self._pack(arguments, form)
        weights = [self.variables[name] for name in self._weights]
        tracked = [*(it.tensor.requires_grad for it in self._weights.values()), *learned]
        # A gradient that is asked of any other input is refused, and not taken for zero.
        stopped = [not (has_gradient and it) for it in tracked[: len(weights)]] + [not has_gradient] * len(
            inputs
        )
        operands = [
            sw.stop_gradient(x) if is_stopped and x.dtype.kind == "f" else x
            for x, is_stopped in zip([*weights, *inputs], stopped, strict=True)
        ]
        differentiable = [at for at, it in enumerate(tracked) if it and has_gradient]
        buffers = [self.variables[name] for name in form.changed]
        results = [*form.results, *(Result(it.shape, it.dtype) for it in buffers)]
        first = len(self.graph._nodes.native)
        outputs = add_stage(
            self.graph,
            self._name,
            code,
            operands,
            differentiable,
            results,
            self._is_deterministic,
            form.kept,
            form.only_for,
        )
        for variable in weights if has_gradient else ():
            variable._note_use(first, len(self.graph._nodes.native))
        self._buffers.note(dict(zip(buffers, outputs[len(form.results) :], strict=True)))
        return rebuild(form.structure, outputs)

    def _conformed(self, x: Any, example: torch.Tensor | None) -> sw.Tensor:
        from stepwise.torch._weights import dtype_name, to_array

        x = sw.asarray(to_array(x) if hasattr(x, "detach") else x)
        if example is None or example.ndim != x.ndim:
            raise graph_error(self._name, f"it was given {x!r}, and the example has no such argument there")
        return conformed(x, dtypes.as_dtype(dtype_name(example.dtype), self._name), may_be_keys=False)

    def _is_learned(self, x: sw.Tensor, example: Any) -> bool:
        """Whether it depends on a weight, or the example says so. Some labels may not have a gradient."""
        if x.dtype.kind != "f" or example.requires_grad:
            return bool(example.requires_grad)
        nodes = self.graph._nodes
        read = nodes.native.prune([], [], [nodes.value(x)[0]]).read_variables()
        return any(self.graph.variables[name].computed_dtype.kind == "f" for name in read)

    def _check_weights(self) -> None:
        import torch

        from stepwise.torch._capture.gradients import fused_optimizers
        from stepwise.torch._weights import dtype_name, weights_of

        problems, now = fused_optimizers(self._module), weights_of(self._module)
        if [it.names for it in now.values()] != [it.names for it in self._weights.values()]:
            problems.append("its weights have changed since the stage was made: make another, in a new graph")
        for name, (_, x, _) in now.items():
            if x.is_meta:
                problems.append(
                    f"{name!r} is on the meta device: look a large table up outside, and pass its rows"
                )
            elif dtype_name(x.dtype) not in dtypes.BY_NAME or x.layout != torch.strided:
                problems.append(f"{name!r} is {x.dtype}, or is sparse: keep it in float32, and use autocast")
            elif (
                type(x) not in (torch.Tensor, torch.nn.Parameter)
                or x._backward_hooks
                or x._post_accumulate_grad_hooks
            ):
                problems.append(f"{name!r} has a hook or a class of its own, which the workers' would lack")
        if problems:
            raise graph_error(self._name, "; ".join(problems[:8]))
        self._own_weights = now

    def _declare_whole(self, init: Mapping[str, Any] | Callable[[str, Any], Any], prefix: str) -> None:
        from stepwise.torch._weights import to_array

        if not callable(init) and (
            unknown := set(init).difference(*(it.names for it in self._weights.values()))
        ):
            raise graph_error(self._name, f"it has no weights {sorted(unknown)}, only {list(self._weights)}")
        for name, (names, tensor, _) in self._weights.items():
            own = to_array(tensor)
            first = self._first_value(init, names, prefix, own)
            self._adopt(
                self.graph.variable(prefix + name, own.shape, own.dtype, first), names, tensor, prefix
            )

    def _pack(self, arguments: Any, form: Form) -> Packed:
        from stepwise._stages.packing import pack
        from stepwise.torch._stages.sending import Reducer, surroundings
        from stepwise.torch._stages.staged import StagedModule

        weights = {name: it.tensor for name, it in self._weights.items()}
        around = surroundings(self._module, self._device)
        code = StagedModule(self._module, weights, arguments, form, self._device, around)
        try:
            return pack(code, Reducer(weights.values(), self._device), sys.modules.keys() & {"fbgemm_gpu"})
        except Exception as error:
            raise graph_error(self._name, f"it cannot be sent to the workers: {error}") from error


class _BufferUpdates(Implied):
    """A step that uses a call of a stage gives the buffers the values that this left."""

    def __init__(self, graph: sw.Graph, name: str) -> None:
        self._graph, self._name = graph, name
        self._calls: list[tuple[dict[sw.Variable, sw.Tensor], sw.Tensor | None]] = []
        self._effects: dict[tuple[int, ...], list[Any]] = {}
        graph._implied.append(self)

    def note(self, values: dict[sw.Variable, sw.Tensor]) -> None:
        if values:
            self._calls.append((values, conditions.current.get()))
            self._graph._side_effects.update(it.name for it in values)

    def spans(self) -> list[range]:
        nodes = (next(iter(values.values()))._node for values, _ in self._calls)
        return [range(node, node + 1) for node in nodes]

    def effects(self, used: Sequence[int]) -> list[Any]:
        if (key := tuple(used)) not in self._effects:
            self._effects[key] = contextvars.Context().run(self._make_effects, used)
        return self._effects[key]

    def _make_effects(self, used: Sequence[int]) -> list[Any]:
        effects, buffers = [], dict[sw.Variable, sw.Tensor]()
        for values, condition in (self._calls[at] for at in used):
            for variable, value in values.items():
                if (earlier := buffers.get(variable)) is not None:
                    message = (
                        f"one step calls {self._name} twice, and the second call would not see how the first "
                        f"changes {variable.name!r}. Make the calls in separate steps, or inside one module"
                    )
                    effects.append(sw.check((earlier == variable).all(), message, earlier))
                buffers[variable] = value if condition is None else sw.where(condition, value, variable)
        return [
            *effects,
            *(it for variable, value in buffers.items() for it in assigning(variable, value)[1]),
        ]
