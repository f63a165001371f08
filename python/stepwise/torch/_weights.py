"""A module's parameters and buffers: which become variables, and what those start as."""

from __future__ import annotations

import contextlib
import copy
import dataclasses
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.nn.utils.parametrize import is_parametrized
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

import stepwise as sw
from stepwise.torch._other_initializers import UsesOfData, is_initialized_elsewhere, writes_through_data

aten = torch.ops.aten

# A meta tensor up to this size is given real values. A larger one is drawn by its shards.
_MOST_MATERIALIZED = 1 << 20


class Weight(NamedTuple):
    """A tensor of a module, under all the names that it has there."""

    names: list[str]
    tensor: torch.Tensor
    saved_as: list[str]
    """Those of the names that are in the module's `state_dict`."""


def weights_of(module: torch.nn.Module) -> dict[str, Weight]:
    """Every parameter and buffer, by its first name. Tied ones appear once."""
    found: dict[int, Weight] = {}
    named = [*module.named_parameters(remove_duplicate=False), *module.named_buffers(remove_duplicate=False)]
    for name, tensor in named:
        found.setdefault(id(tensor), Weight([], tensor, [])).names.append(name)
    by_memory = {_memory(weight.tensor): weight for weight in found.values()}
    for key, tensor in module.state_dict(keep_vars=True).items():
        weight = found.get(id(tensor)) or (
            by_memory.get(_memory(tensor)) if torch.is_tensor(tensor) else None
        )
        if weight is not None:
            weight.saved_as.append(key)
    return {weight.names[0]: weight for weight in found.values()}


def _memory(tensor: torch.Tensor) -> tuple[Any, ...]:
    """Equal for a tensor and a detached copy of it, which some modules put in their `state_dict`."""
    return tensor.untyped_storage()._cdata, tensor.storage_offset(), tuple(tensor.shape)


def storage_of(tensor: torch.Tensor) -> int:
    """Equal for all views of the same memory."""
    return tensor.untyped_storage()._cdata if tensor.layout == torch.strided else id(tensor)


def written_by(op: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> list[torch.Tensor]:
    """The tensors that a call of an ATen operation changes in place."""
    declared = op._schema.arguments
    given = dict(zip((it.name for it in declared), args, strict=False)) | dict(kwargs)
    written = [given.get(it.name) for it in declared if it.alias_info and it.alias_info.is_write]
    return [x for x in tree_leaves(written) if torch.is_tensor(x)]


def overlaps(a: torch.Tensor, b: torch.Tensor) -> bool:
    """Whether two views of one storage have an element in common. Slices of one matrix need not."""
    if a.device.type == "cpu" and torch.bfloat16 not in (a.dtype, b.dtype):
        return np.shares_memory(to_array(a), to_array(b))
    first, second = sorted((a, b), key=torch.Tensor.storage_offset)
    reach = sum((length - 1) * stride for length, stride in zip(first.shape, first.stride(), strict=True))
    return second.storage_offset() <= first.storage_offset() + reach


def dtype_name(dtype: torch.dtype) -> str:
    return str(dtype).removeprefix("torch.")


def to_array(tensor: torch.Tensor) -> np.ndarray:
    return tensor.detach().cpu().numpy()


@contextlib.contextmanager
def on_the_processor(
    module: torch.nn.Module, make: Callable[[torch.Tensor], torch.Tensor] | None = None
) -> Iterator[dict[int, torch.Tensor]]:
    """Puts stand-ins in place of weights on other devices, and gives them by those weights' ids.

    Unless there is a function to `make` them, a large stand-in takes no memory: all of its elements are one.
    """
    stand_ins: dict[int, torch.Tensor] = {}
    replaced = []
    for part in module.modules():
        for holder in (part._parameters, part._buffers):
            for name, tensor in holder.items():
                if tensor is not None and tensor.device.type != "cpu":
                    replaced.append((holder, name, tensor))
                    holder[name] = stand_ins.setdefault(id(tensor), (make or _stand_in)(tensor))
    try:
        yield stand_ins
    finally:
        for holder, name, tensor in replaced:
            holder[name] = tensor


def _stand_in(tensor: torch.Tensor) -> torch.Tensor:
    shape = tensor.shape if tensor.numel() <= _MOST_MATERIALIZED else ()
    empty = torch.empty(shape, dtype=tensor.dtype, device="cpu").expand(tensor.shape)
    return (
        torch.nn.Parameter(empty, tensor.requires_grad) if isinstance(tensor, torch.nn.Parameter) else empty
    )


@contextlib.contextmanager
def sparing(module: torch.nn.Module) -> Iterator[set[int]]:
    """Gives the storages of a module's weights, and puts back any weight that is replaced."""
    held = [(it, dict(it.items())) for part in module.modules() for it in (part._parameters, part._buffers)]
    try:
        yield {storage_of(x) for _, weights in held for x in weights.values() if x is not None}
    finally:
        for holder, weights in held:
            for name, x in weights.items():
                if name not in holder or holder[name] is not x:
                    holder[name] = x


def first_values(module: torch.nn.Module, tensors: Mapping[str, torch.Tensor]) -> tuple[dict[str, Any], str]:
    """The `first_value` of each, and the line of any write that leaves those on the meta device with none."""
    with sparing(module) as spared, UsesOfData() as repeated:
        values = {name: first_value(module, name, x, spared) for name, x in tensors.items()}
    # Such a write leaves no sign on the meta device, so it may have been meant for any weight there.
    meta = [name for name, x in tensors.items() if x.is_meta]
    lost = next((it for it in writes_through_data() if it not in repeated.lines), "") if meta else ""
    return values | dict.fromkeys(meta if lost else ()), lost


def first_value(
    module: torch.nn.Module, name: str, tensor: torch.Tensor, spared: set[int], strict: bool = True
) -> Any:
    """The tensor's values; or on the meta device, what its module would initialize it to, if known.

    Call it while `sparing` the module. Unless it is `strict`, what changes the tensor without a write is
    overlooked, as by release 0.2.
    """
    if not tensor.is_meta:
        return to_array(tensor)
    path, _, attribute = name.rpartition(".")
    owner = module.get_submodule(path)
    recorder = _Recorder(tensor, spared)
    with torch.no_grad(), recorder, _Bypasses(recorder):
        if (initialize := _torchrec_initializer(module, path)) is not None:
            initialize(recorder.tensor)
        elif any(map(is_parametrized, owner.modules())):
            # It cannot be copied, and its initialization would run the parametrization on scratch values.
            return None
        elif reset := getattr(
            type(owner), "reset_parameters", getattr(type(owner), "_reset_parameters", None)
        ):
            twin = _with_scratch_weights(owner, attribute, recorder.tensor)
            reset(twin)
            if strict and not recorder.watches((twin._parameters | twin._buffers).get(attribute)):
                return None
    own = recorder.tensor._version
    if initialize:
        # The layer writes once. On the meta device, only a collection for sequences goes on to initialize it.
        own = 1 + own * isinstance(owner, torch.nn.Embedding)
    if strict and is_initialized_elsewhere(module, path, tensor, own):
        return None
    writes = [it for it in recorder.writes if strict or it.op is not None]
    if not writes or writes[-1].op is None:
        return None
    if not recorder.tensor.is_meta:
        return to_array(recorder.tensor)
    padding = getattr(owner, "padding_idx", None)
    return _distribution(
        writes, padding + len(tensor) if isinstance(padding, int) and padding < 0 else padding
    )


def first_distribution(module: torch.nn.Module, name: str, tensor: torch.Tensor) -> Any:
    """What release 0.2 took a large tensor on the meta device to start as, or None if it could not tell."""
    if tensor.numel() <= _MOST_MATERIALIZED:
        return None
    with torch.random.fork_rng(devices=[]), sparing(module) as spared:
        return first_value(module, name, tensor.detach().to("meta"), spared, strict=False)


def _scratch(tensor: torch.Tensor) -> torch.Tensor:
    device = "cpu" if tensor.numel() <= _MOST_MATERIALIZED else "meta"
    return torch.zeros(tensor.shape, dtype=tensor.dtype, device=device)


def _with_scratch_weights(owner: torch.nn.Module, attribute: str, tensor: torch.Tensor) -> torch.nn.Module:
    """A copy of a module whose initialization changes nothing of the original's."""
    twin = copy.copy(owner)
    for kind in ("_parameters", "_buffers"):
        scratch = {name: it if it is None else _scratch(it) for name, it in getattr(owner, kind).items()}
        twin.__dict__[kind] = scratch | ({attribute: tensor} if attribute in scratch else {})
    twin.__dict__["_modules"] = {
        name: child and _with_scratch_weights(child, "", tensor) for name, child in owner._modules.items()
    }
    return twin


def is_configured(module: torch.nn.Module, name: str) -> bool:
    """Whether it is a table whose TorchRec configuration declares how it starts."""
    return _torchrec_initializer(module, name.rpartition(".")[0]) is not None


def _torchrec_initializer(module: torch.nn.Module, path: str) -> Any:
    """TorchRec keeps a table's initializer in the configuration of its collection."""
    *above, _, table = ["", "", *path.split(".")]
    collection = module.get_submodule(".".join(above).strip("."))
    configs = getattr(collection, "_embedding_bag_configs", getattr(collection, "_embedding_configs", []))
    return next((config.init_fn for config in configs if config.name == table), None)


class _Write(NamedTuple):
    op: Any
    arguments: list[Any]
    rows: range | None
    """Those that were written, or None if all were. It is empty for a part that is not whole rows."""


class _Recorder(TorchDispatchMode):
    """Notes the operations that write to a weight's scratch copy, and keeps them from `spared` storages."""

    def __init__(self, weight: torch.Tensor, spared: set[int]) -> None:
        super().__init__()
        self.tensor, self.spared, self._original = _scratch(weight), spared, storage_of(weight)
        self.writes: list[_Write] = []

    def watches(self, x: torch.Tensor | None) -> bool:
        return x is not None and storage_of(x) == storage_of(self.tensor)

    def __torch_dispatch__(self, op: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        written = written_by(op, args, kwargs)
        for target in filter(self.watches, written):
            rest = op._schema.arguments[len(args) :]
            arguments = [*args[1:], *(kwargs.get(it.name, it.default_value) for it in rest)]
            self.writes.append(_Write(op.overloadpacket, arguments, self._rows_of(target)))
        # A plain list or attribute gives the module's real weights, and not the scratch ones.
        if self._original in map(storage_of, written):
            self.writes.append(_Write(None, [], None))
        if copies := {id(x): x.clone() for x in written if storage_of(x) in self.spared}:
            args, kwargs = tree_map_only(torch.Tensor, lambda x: copies.get(id(x), x), (args, kwargs))
        return op(*args, **kwargs)

    def _rows_of(self, part: torch.Tensor) -> range | None:
        if part.numel() == self.tensor.numel():
            return None
        width, start = self.tensor.shape[1:].numel(), part.storage_offset()
        if not part.is_contiguous() or start % width or part.numel() % width:
            return range(0)
        return range(start // width, (start + part.numel()) // width)


class _Bypasses(TorchFunctionMode):
    """Tells a recorder of what may change its tensor with no operation that writes to it."""

    def __init__(self, recorder: _Recorder) -> None:
        super().__init__()
        self._recorder = recorder

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        recorder, is_assigned = self._recorder, function == torch.Tensor.data.__set__
        if is_assigned and storage_of(args[0]) in recorder.spared:
            return None
        # `weight.data = init.normal_(weight.data)` assigns what is already there.
        is_replaced = is_assigned and recorder.watches(args[0]) and _memory(args[0]) != _memory(args[1])
        # Some initializers, such as `trunc_normal_`, ask so that they can skip a meta tensor.
        may_bypass = is_replaced or function == torch.Tensor.is_meta.__get__
        if may_bypass and recorder.tensor.is_meta and recorder.watches(args[0]):
            recorder.writes.append(_Write(None, [], None))
        return function(*args, **(kwargs or {}))


def _distribution(writes: list[_Write], padding: int | None) -> Any:
    """What the writes amount to, if they end in a fill or draw of the whole, or then zero a padding row."""
    *earlier, last = writes
    is_zero = last.op is aten.zero_ or (last.op is aten.fill_ and last.arguments[0] == 0)
    if padding is not None and earlier and last.rows == range(padding, padding + 1) and is_zero:
        whole = _distribution(earlier, None)
        if whole and isinstance(whole, float):
            whole = sw.init.uniform(whole, whole)
        return whole and dataclasses.replace(whole, zero_row=padding)
    makers: dict[Any, Callable[..., Any]] = {
        aten.normal_: lambda mean, std, *_: sw.init.normal(mean, std),
        aten.uniform_: lambda low, high, *_: sw.init.uniform(low, high),
        aten.fill_: float,
        aten.zero_: float,
    }
    return makers[last.op](*last.arguments) if last.rows is None and last.op in makers else None
