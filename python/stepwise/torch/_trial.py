"""Runs a module that cannot be compared with its translation, and its trace, on made-up values.

A module may tell in any number of ways that it is being traced, but here it is not. Made-up inputs may be
none that it is meant for, so only a difference on all of them counts.
"""

from __future__ import annotations

import contextlib
import inspect
import math
import warnings
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch.export.graph_signature import InputKind, OutputKind
from torch.utils._pytree import tree_leaves, tree_map_only

from stepwise.torch._arguments import Spec, flatten_results, rebuild
from stepwise.torch._attributes import Attributes
from stepwise.torch._comparison import Incomparable, Results, Steady, beyond_rounding, sandbox
from stepwise.torch._convert import PREFIX
from stepwise.torch._idioms import plain_attention
from stepwise.torch._outlets import Outlets, Stopped
from stepwise.torch._patches import quietly, sparing_files
from stepwise.torch._short_lengths import made_up_inputs
from stepwise.torch._weights import Weight, on_the_processor, storage_of, to_array

aten = torch.ops.aten

# The most elements of the weights that are made up whole, and of all that the trace computes.
_MOST_MADE_UP, _MOST_COMPUTED = 1 << 25, 1 << 27
# A table beyond that has this many different rows, which repeat.
_ROWS = 61
# For each kind of lookup, the positions of its ids and of its padding row among the arguments.
_LOOKUPS = {
    aten.embedding.default: (1, 2),
    aten._embedding_bag.default: (1, 8),
    aten._embedding_bag_forward_only.default: (1, 8),
}
_DIFFERS = (
    "on made-up values, {}, so its forward pass does something else when it is traced. Look for a test such "
    "as is_fake(x), and keep only the branch that is meant"
)


def differences_when_run(
    module: torch.nn.Module,
    weights: Mapping[str, Weight],
    traced: torch.export.ExportedProgram,
    arguments: Mapping[str, Any],
    specs: Sequence[Spec],
) -> list[str]:
    """The refusal, if the module computes something else than its trace. It is left as it was."""
    if _elements_computed(traced) > _MOST_COMPUTED:
        return []
    trial, found = _Trial(module, weights, traced, arguments), []
    with warnings.catch_warnings(), np.errstate(all="ignore"), quietly():
        warnings.simplefilter("ignore")
        for inputs in made_up_inputs(arguments, specs):
            with contextlib.suppress(Incomparable):
                if not (found := trial.differences(inputs)):
                    break
    return [_DIFFERS.format(found[0])] if found else []


def _elements_computed(traced: torch.export.ExportedProgram) -> int:
    """A view of a weight counts for nothing, and a length that depends on the data for 1."""
    kinds = {it.arg.name: it.kind for it in traced.graph_signature.input_specs}
    values = [
        node.meta.get("val")
        for node in traced.graph.nodes
        if kinds.get(node.name, InputKind.USER_INPUT) == InputKind.USER_INPUT
        and not getattr(node.target, "is_view", False)
    ]
    shapes = (x.shape for x in tree_leaves(values) if torch.is_tensor(x))
    return sum(math.prod(n if isinstance(n, int) else n.node.hint or 1 for n in it) for it in shapes)


class _Trial:
    def __init__(
        self,
        module: torch.nn.Module,
        weights: Mapping[str, Weight],
        traced: torch.export.ExportedProgram,
        arguments: Mapping[str, Any],
    ) -> None:
        self._module, self._traced, self._arguments = module, traced, arguments
        self._random, self._outlets = np.random.default_rng(0), Outlets()
        self._values: dict[int, torch.Tensor] = {}
        """What stands for each weight that is not on the CPU, by the weight's id."""
        self._rows: dict[int, torch.Tensor] = {}
        """As in `_WithSmallTables`."""
        total = 0
        for tensor in sorted((it.tensor for it in weights.values()), key=torch.numel):
            if not tensor.is_cpu:
                total += tensor.numel()
                self._values[id(tensor)] = self._stand_in(tensor, is_whole=total <= _MOST_MADE_UP)

    def differences(self, inputs: list[np.ndarray]) -> list[str]:
        def nudged(size: float) -> Results:
            def move(x: np.ndarray) -> np.ndarray:
                return np.asarray(x + size * self._random.random(x.shape), x.dtype)

            return self._of_module([move(x) if x.dtype.kind == "f" else x for x in inputs], size)

        return beyond_rounding(self._of_trace(inputs), self._of_module(inputs), nudged)

    def _stand_in(self, tensor: torch.Tensor, is_whole: bool) -> torch.Tensor:
        if is_whole:
            x = self._made_up(tensor.shape, tensor.dtype)
        else:
            x = torch.zeros((), dtype=tensor.dtype, device="cpu").expand(tensor.shape)
            is_table = tensor.ndim == 2 and _ROWS * tensor.size(1) <= _MOST_MADE_UP >> 8
            shape = (_ROWS + 1, tensor.size(1)) if is_table else (0,)
            self._rows[storage_of(x)] = self._made_up(shape, tensor.dtype)
        return torch.nn.Parameter(x, tensor.requires_grad) if isinstance(tensor, torch.nn.Parameter) else x

    def _made_up(self, shape: Sequence[int], dtype: torch.dtype) -> torch.Tensor:
        x = torch.as_tensor(self._random.random(tuple(shape), np.float32), device="cpu")
        if len(shape) > 1:
            x.sub_(0.5).mul_(3 / math.sqrt(max(1, math.prod(shape[1:]))))
        return x.to(dtype) if dtype.is_floating_point else torch.zeros_like(x, dtype=dtype)

    @contextlib.contextmanager
    def _running(self, nudge: float = 0) -> Iterator[None]:
        def stand_in(tensor: torch.Tensor) -> torch.Tensor:
            return self._values[id(tensor)]

        module, mode = self._module, _WithSmallTables(self._rows)
        attributes = Attributes(module)
        try:
            with (
                sandbox(module, attributes),
                attributes.forgetting(),
                on_the_processor(module, stand_in),
                torch.inference_mode(False),
                plain_attention(),
                mode.undoing(),
                mode,
            ):
                for x in self._values.values() if nudge else ():
                    if x.is_floating_point() and storage_of(x) not in self._rows:
                        x.detach().add_(self._made_up(x.shape, x.dtype), alpha=nudge)
                yield
        except (Exception, Stopped, SystemExit) as error:
            raise Incomparable from error

    def _of_module(self, inputs: list[np.ndarray], nudge: float = 0) -> Results:
        module, outputs = self._module, list[Any]()
        with self._running(nudge):
            arguments = rebuild(self._arguments, [torch.from_numpy(x.copy()) for x in inputs])
            bound = inspect.BoundArguments(inspect.signature(module.forward), arguments)
            with sparing_files(is_made_up=True), self._outlets.closed():
                returned = module(*bound.args, **bound.kwargs)
            flatten_results(returned, outputs)
            return self._results(outputs, dict(module.named_buffers(remove_duplicate=False)))

    def _of_trace(self, inputs: list[np.ndarray]) -> Results:
        module, signature = self._module, self._traced.graph_signature
        with self._running(), torch.no_grad():
            buffers = dict(module.named_buffers(remove_duplicate=False))
            weights = dict(module.named_parameters(remove_duplicate=False)) | buffers
            named = self._traced.constants | {PREFIX + name: x for name, x in weights.items()}
            fed = (torch.from_numpy(x.copy()) for x in inputs)
            given = [
                next(fed) if it.kind == InputKind.USER_INPUT else named[it.target]
                for it in signature.input_specs
            ]
            pairs = list(zip(signature.output_specs, self._traced.graph_module(*given), strict=True))
            new = {id(named[it.target]): x for it, x in pairs if it.kind == OutputKind.BUFFER_MUTATION}
            outputs = [x for it, x in pairs if it.kind == OutputKind.USER_OUTPUT]
            return self._results(outputs, {name: new.get(id(x), x) for name, x in buffers.items()})

    def _results(self, outputs: list[Any], buffers: Mapping[str, torch.Tensor]) -> Results:
        """A length is a plain number in PyTorch, and a buffer that is not saved may be a cache."""
        unsaved = {
            f"{path}.{name}".lstrip(".")
            for path, part in self._module.named_modules(remove_duplicate=False)
            for name in part._non_persistent_buffers_set
        }
        named = {f"output {at}": x for at, x in enumerate(filter(torch.is_tensor, outputs))}
        for name in buffers.keys() - unsaved:
            if buffers[name].numel() <= _MOST_MADE_UP >> 8:
                named[f"the buffer {name!r}"] = buffers[name]
        if any(storage_of(x) in self._rows and x.numel() > 1 for x in named.values()):
            raise Incomparable
        return {key: to_array(x).copy() for key, x in named.items()}


class _WithSmallTables(Steady):
    """Looks rows up in a small table in place of a large weight, which may be used in no other way."""

    def __init__(self, rows: Mapping[int, torch.Tensor]) -> None:
        """`rows` has the small table for the storage of each stand-in. Its last row is for padding."""
        super().__init__()
        self._rows, self._computed = rows, 0

    def __torch_dispatch__(self, op: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if op is aten.native_dropout.default and args[2] is not False:
            return args[0] * (args[1] < 1 and 1 / (1 - args[1])), torch.ones_like(args[0], dtype=torch.bool)
        if op in _LOOKUPS and (rows := self._rows.get(storage_of(args[0]))) is not None:
            args, (ids, padding) = [rows, *args[1:]], _LOOKUPS[op]
            padding_row = args[padding] if len(args) > padding else -1
            args[ids] = torch.where(args[ids] == padding_row, _ROWS, args[ids] % _ROWS)
            if padding_row >= 0:
                args[padding] = _ROWS
        tensors = filter(torch.is_tensor, tree_leaves((args, kwargs)))
        if not op.is_view and any(storage_of(x) in self._rows for x in tensors):
            raise Incomparable
        # The module may compute what its trace lacks, such as a count for each row of a table.
        self._computed += 0 if op.is_view else _elements_of(op, args, kwargs or {})
        if self._computed > _MOST_COMPUTED:
            raise Incomparable
        return super().__torch_dispatch__(op, types, args, kwargs)


def _elements_of(op: Any, args: Any, kwargs: Mapping[str, Any]) -> int:
    """The size of an operation's results, before they are made. It is 0 if that cannot be told."""
    try:
        if op is aten.bincount.default:
            return max(int(args[0].max()), *args[2:], 0)
        args, shaped = tree_map_only(
            torch.Tensor, lambda x: torch.empty_like(x, device="meta"), (args, kwargs)
        )
        if any(it.name == "device" for it in op._schema.arguments):
            shaped["device"] = torch.device("meta")
        elif not any(map(torch.is_tensor, tree_leaves(args))):
            return 0
        return sum(x.numel() for x in tree_leaves(op(*args, **shaped)) if torch.is_tensor(x))
    except Exception:
        return 0
