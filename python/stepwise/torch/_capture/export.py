"""Traces a module with `torch.export`, and decomposes it into the operations that have rules."""

from __future__ import annotations

import contextlib
import functools
import warnings
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import torch
from torch.export.graph_signature import InputKind
from torch.fx.experimental import proxy_tensor

from stepwise.torch._capture.answers import pytorchs_answers
from stepwise.torch._capture.arguments import Edits, Ready, Spec, call_module, flatten_results, with_ready
from stepwise.torch._capture.attributes import Attributes, Changes, keeping_values
from stepwise.torch._capture.convert import (
    PREFIX,
    comparisons_of,
    depends_on_values,
    described,
    origin_of,
    to_program,
)
from stepwise.torch._capture.gradients import (
    backward_hooks,
    custom_gradients,
    inference_as_no_grad,
    mark_stopped_gradients,
)
from stepwise.torch._capture.idioms import Idioms, lengths_as_ints, noting_comparisons, plain_attention
from stepwise.torch._capture.instructions import Instructions
from stepwise.torch._capture.later_calls import MarkedDraws, Poison, Trace, repeated_draws, unsettled_state
from stepwise.torch._capture.patches import noting_seeds, quietly, replacing, uncollected
from stepwise.torch._capture.script import given_copies, unoptimized
from stepwise.torch._capture.selections import SQUEEZED_IN_SCRIPT, SqueezedSelections, Squeezes
from stepwise.torch._capture.shapes import NotingCalls, TracedCall
from stepwise.torch._capture.state import Assignments, in_mode, reshaped_buffer
from stepwise.torch._capture.transcript import Entry, Recording
from stepwise.torch._capture.untraced import READS_VALUES, Untraced, is_for_want_of_values, pytorch_raises
from stepwise.torch._program import Program, UnsupportedModel
from stepwise.torch._translate.rules import RULES
from stepwise.torch._weights import Weight, on_the_processor

# Export leaves these whole, because backends usually have kernels for them. PyTorch can decompose them too.
_ALSO_DECOMPOSED = """
    _upsample_bicubic2d_aa _upsample_nearest_exact1d _upsample_nearest_exact2d _upsample_nearest_exact3d
    _weight_norm_interface col2im empty_like grid_sampler_2d lerp upsample_bicubic2d upsample_bilinear2d
    upsample_linear1d upsample_nearest1d upsample_nearest2d upsample_nearest3d upsample_trilinear3d
"""
_MOST_CACHED_INPUTS = 16
"""PyTorch's exporter does not cache shapes for a module with more inputs than this whose lengths vary."""


class Exported(NamedTuple):
    """A program, and the structure that its outputs go into."""

    program: Program
    results: Any
    problems: list[str]
    """Why it cannot be used, apart from nodes that have no translation."""
    calls: Sequence[TracedCall]
    transcript: Sequence[Entry]
    """What an untraced run must do too."""
    instructions: Instructions
    """All of the module's code that an untraced run may come to."""
    arguments: Mapping[str, Any]
    """Those that it was traced with."""


class _Flat(torch.nn.Module):
    """Holds the module whose weights are traced, around a function from some tensors to a list of others."""

    def __init__(self, module: torch.nn.Module, function: Callable[..., list[Any]]) -> None:
        super().__init__()
        self.add_module(PREFIX.rstrip("."), module)
        self._function = function

    def forward(self, *tensors: torch.Tensor) -> list[Any]:
        return self._function(tensors)


def export(
    module: torch.nn.Module,
    weights: Mapping[str, Weight],
    arguments: Mapping[str, Any],
    specs: Sequence[Spec],
    foldable: Collection[str],
    agree: Callable[[Program, Program], bool],
) -> Exported:
    """The module's forward pass, in its present mode. `arguments` has a slot for each of `specs`.

    `agree` says whether two programs are seen to give the same numbers.
    """

    def retrace(poisoned: Collection[str] | None, **options: Any) -> Trace:
        return _trace(
            _Forward(module, arguments, instructions, poisoned, **options), weights, specs, foldable
        )

    def evaluate(poisoned: Collection[str] | None) -> Trace:
        with in_mode(module, False if poisoned is None else None):
            return retrace(poisoned, evaluates=True)

    def squeezed(treatment: Squeezes) -> Program:
        if (trace := retrace(None, squeezes=treatment)).problems:
            raise UnsupportedModel(trace.problems)
        return trace.program

    def is_right_for_one_row() -> bool:
        try:
            exact = squeezed(Squeezes.ONE_ROW_DROPPED)
        except UnsupportedModel as refusal:
            return pytorch_raises(refusal)
        with contextlib.suppress(UnsupportedModel):
            return agree(squeezed(Squeezes.ONE_ROW_KEPT), exact)
        return False

    instructions = Instructions(module)
    forward = _Forward(module, arguments, instructions, None)
    first = _trace(forward, weights, specs, foldable)
    if forward.less_ready is not None:
        return export(module, weights, with_ready(arguments, forward.less_ready), specs, foldable, agree)
    trained = [name for name, it in weights.items() if it.tensor.requires_grad and module.training]
    problems = first.problems or unsettled_state(
        first, retrace, evaluate if module.training else None, trained
    )
    program = first.program
    if forward.selections.has_any and not problems and not is_right_for_one_row():
        program = squeezed(Squeezes.CHECKED)
    calls, transcript = forward.calls, forward.transcript
    return Exported(program, first.results, problems, calls, transcript, instructions, arguments)


@uncollected()
def _trace(
    forward: _Forward, weights: Mapping[str, Weight], specs: Sequence[Spec], foldable: Collection[str]
) -> Trace:
    module = forward.module
    attributes = Attributes(module)
    forward.files, forward.scripts = attributes.files, attributes.scripts
    try:
        with (
            keeping_values(attributes.tensors),
            on_the_processor(module),
            for_tracing(),
            plain_attention(),
            _without_bookkeeping(specs),
        ):
            decomposed = _decomposed(_Flat(module, forward.run), specs, forward.problems)
    finally:
        attributes.restore()
    program, refused = to_program(decomposed, weights, foldable)
    count = len(program.outputs) - len(forward.unwritten)
    for name, value in zip(forward.unwritten, program.outputs[count:], strict=True):
        # A cache, such as a table of positions, can be computed afresh in each step. State cannot.
        changing = [
            key for key, it in program.weights.items() if it == name or weights[it].tensor.requires_grad
        ]
        if name in program.folded or depends_on_values(program, value, [*program.inputs, *changing]):
            refused.append(reshaped_buffer(name))
    program = program._replace(
        outputs=program.outputs[:count], comparisons=comparisons_of(program, forward.compared)
    )
    refused += repeated_draws(program) if forward.seeds else []
    return Trace(
        program, forward.results, [*forward.problems, *refused], forward.changes, forward.has_memoized
    )


class _Forward:
    """The module's forward pass as a function of flat tensors, and what is learned by tracing it."""

    def __init__(
        self,
        module: torch.nn.Module,
        arguments: Mapping[str, Any],
        instructions: Instructions,
        poisoned: Collection[str] | None,
        squeezes: Squeezes = Squeezes.AS_WRITTEN,
        evaluates: bool = False,
    ) -> None:
        """`poisoned` is as in `Retrace`. If it `evaluates`, the mode is changed after the earlier call."""
        self.module, self._arguments, self._poisoned, self._evaluates = module, arguments, poisoned, evaluates
        self._instructions = instructions
        holders = [it for part in module.modules() for it in (part._parameters, part._buffers)]
        self._places = [
            (id(x), holder, key) for holder in holders for key, x in holder.items() if x is not None
        ]
        self.problems = backward_hooks(module)
        self.results: Any = None
        self.transcript: list[Entry] = []
        self.compared: list[tuple[str, Any, Any]] = []
        self.unwritten: list[str] = []
        """The buffers whose new values follow the outputs, because they have another shape or type."""
        self.changes: Changes = {}
        self.has_memoized = False
        self.less_ready: Ready | None = None
        self.seeds: list[Any] = []
        self.files: Collection[str] = ()
        """The Python modules whose functions the forward pass may call."""
        self.scripts: Sequence[torch.nn.Module] = ()
        self.calls: list[TracedCall] = []
        self.selections = SqueezedSelections(squeezes)

    def run(self, tensors: Sequence[torch.Tensor]) -> list[Any]:
        stand_ins = {weight: holder[key] for weight, holder, key in self._places}
        earlier = Assignments(self.module)
        poisons_used: list[str] = []
        if self._poisoned is not None:
            self._rehearse(tensors, stand_ins)
            earlier.undo(keeps_caches=True)
            if self._evaluates:
                self.module.eval()
        if self._poisoned:
            Attributes(self.module).replace(self._poisoned, lambda name, _: Poison(name, poisons_used))
        assignments, attributes = Assignments(self.module), Attributes(self.module)
        idioms, untraced = Idioms(stand_ins, self.compared), Untraced(self.seeds, self._instructions)
        checksums = attributes.unseen.checksums()
        recording, edits = Recording(self.module, tensors, stand_ins), Edits()
        with (
            NotingCalls(self.calls, bool(self.scripts)),
            self.selections,
            untraced,
            self._patched(idioms),
            untraced.watching(),
            recording.active(),
        ):
            returned = call_module(self.module, self._arguments, tensors, edits)
        self.less_ready = edits.less_ready()
        self.problems += [f"it reads {name}, which an earlier call has left" for name in poisons_used]
        unseen = attributes.unseen.used(
            untraced.mentioned, self._instructions.consulted(), untraced.called, checksums
        )
        self.problems += untraced.refusals(idioms.frozen, unseen)
        if self.selections.has_any_in_aten:
            self.problems.append(SQUEEZED_IN_SCRIPT)
        self.changes = attributes.changes(untraced.mentioned)
        self.has_memoized = attributes.has_memoized_a_tensor()
        if self._poisoned:
            # The exporter looks through the module's attributes afterwards.
            Attributes(self.module).replace(self._poisoned, lambda *_: None)
        outputs: list[Any] = []
        self.results = flatten_results(returned, outputs)
        self.transcript = recording.finish(self.results, outputs)
        outputs = list(map(idioms.traced, outputs))
        assignments.write(outputs, self.problems)
        earlier.undo()
        self.unwritten = list(assignments.unwritten)
        return [*outputs, *assignments.unwritten.values()]

    def _rehearse(self, tensors: Sequence[torch.Tensor], stand_ins: Mapping[int, torch.Tensor]) -> None:
        """Makes an earlier call on copies of the inputs and weights, so only plain state carries over."""
        copies = {id(x): x.clone() for x in stand_ins.values()}
        copies |= {weight: copies[id(x)] for weight, x in stand_ins.items()}
        with MarkedDraws(), given_copies(self.module, copies), self._patched(Idioms(copies, [])):
            call_module(self.module, self._arguments, [x.clone() for x in tensors])

    @contextlib.contextmanager
    def _patched(self, idioms: Idioms) -> Iterator[None]:
        with (
            lengths_as_ints(self.module, self.files),
            noting_comparisons(self.compared),
            noting_seeds(self.seeds),
            pytorchs_answers(),
            unoptimized(self.scripts),
            inference_as_no_grad(),
            custom_gradients(lambda: idioms.is_grad_enabled, self.problems),
            idioms,
        ):
            yield


@contextlib.contextmanager
def _without_bookkeeping(specs: Sequence[Spec]) -> Iterator[None]:
    """Spares the exporter two kinds of work that take it much algebra for each length that varies.

    Nothing reads the memory format that it notes for each node. Its cache of shapes helps with like layers,
    but seldom has an answer when each of many features has lengths of its own.
    """
    caches = sum(any(spec.varies) for spec in specs) <= _MOST_CACHED_INPUTS
    describe = functools.partial(proxy_tensor._extract_tensor_metadata, include_contiguity=False)
    with (
        replacing(proxy_tensor, "_extract_tensor_metadata", describe),
        torch._dynamo.config.patch(fake_tensor_cache_enabled=caches),
    ):
        yield


def _decomposed(flat: _Flat, specs: Sequence[Spec], problems: list[str]) -> torch.export.ExportedProgram:
    tensors = tuple(torch.zeros(spec.shape, dtype=getattr(torch, spec.dtype), device="cpu") for spec in specs)
    varying = tuple(
        {axis: torch.export.Dim.AUTO for axis, it in enumerate(spec.varies) if it} or None for spec in specs
    )
    try:
        traced = torch.export.export(
            flat, tensors, dynamic_shapes=(varying,) if any(varying) else None, strict=False
        )
        # A frozen weight may be trained after all, and an input's gradient may be asked for.
        inputs = traced.graph_signature.input_specs
        trained = [it.arg.name for it in inputs if it.kind in (InputKind.PARAMETER, InputKind.USER_INPUT)]
        for node, reason in mark_stopped_gradients(traced.graph_module, trained):
            problems.append(f"{reason}, in {origin_of(node)}")
        _rename_outputs(traced)
        return traced.run_decompositions(_decompositions())
    except Exception as error:
        raise UnsupportedModel([*problems, _failure(error)]) from error


def _rename_outputs(traced: torch.export.ExportedProgram) -> None:
    """The signature names the nodes that are returned, and some of those may have been replaced."""
    returned = traced.graph.output_node().args[0]
    for spec, node in zip(traced.graph_signature.output_specs, returned, strict=True):
        if isinstance(node, torch.fx.Node):
            spec.arg.name = node.name


@contextlib.contextmanager
def for_tracing() -> Iterator[None]:
    """Turns gradients on, and the exporter's chatter off. What matters of that is in the error."""
    with torch.enable_grad(), warnings.catch_warnings(), quietly():
        warnings.simplefilter("ignore")
        yield


@functools.cache
def _decompositions() -> dict[Any, Any]:
    table = torch.export.default_decompositions().materialize()
    table |= torch._decomp.get_decompositions(
        [getattr(torch.ops.aten, name) for name in _ALSO_DECOMPOSED.split()]
    )
    return {op: decomposition for op, decomposition in table.items() if str(op) not in RULES}


def _failure(error: Exception) -> str:
    advice = f". {READS_VALUES}" if is_for_want_of_values(error) else ""
    return f"torch.export cannot trace it{described(error)}{advice}"
