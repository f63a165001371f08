"""Traces a module with `torch.export`, and decomposes it into the operations that have rules."""

from __future__ import annotations

import contextlib
import functools
import inspect
import traceback
import warnings
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import torch
from torch.export.graph_signature import InputKind

from stepwise.torch._accidents import CAUGHT, LEFT_FROZEN, Accidents
from stepwise.torch._arguments import Spec, flatten_results, rebuild
from stepwise.torch._attributes import Ahead, Attributes, Changes, keeping_values
from stepwise.torch._branches import with_other_paths
from stepwise.torch._convert import (
    PREFIX,
    comparisons_of,
    depends_on_values,
    is_torchs_own,
    origin_of,
    to_program,
)
from stepwise.torch._gradients import (
    backward_hooks,
    custom_gradients,
    inference_as_no_grad,
    mark_stopped_gradients,
)
from stepwise.torch._idioms import Idioms, lengths_as_ints, noting_comparisons, plain_attention
from stepwise.torch._later_calls import (
    MarkedDraws,
    Trace,
    answers_matter,
    answers_matter_beyond_the_example,
    frozen_state,
    global_draws,
    repeated_draws,
)
from stepwise.torch._outlets import Outlets, Stopped
from stepwise.torch._patches import noting_seeds, quietly, sparing_files
from stepwise.torch._program import Program, UnsupportedModel
from stepwise.torch._questions import ASKED, FALLS_BACK, Questions
from stepwise.torch._rules import RULES
from stepwise.torch._script import given_copies, unoptimized
from stepwise.torch._selections import SQUEEZED_IN_SCRIPT, SqueezedSelections, Squeezes
from stepwise.torch._short_lengths import NotingCalls, TracedCall, agree
from stepwise.torch._state import Assignments, in_mode, reshaped_buffer
from stepwise.torch._weights import Weight, on_the_processor

# Export leaves these whole, because backends usually have kernels for them. PyTorch can decompose them too.
_ALSO_DECOMPOSED = """
    _upsample_bicubic2d_aa _upsample_nearest_exact1d _upsample_nearest_exact2d _upsample_nearest_exact3d
    _weight_norm_interface col2im empty_like grid_sampler_2d lerp upsample_bicubic2d upsample_bilinear2d
    upsample_linear1d upsample_nearest1d upsample_nearest2d upsample_nearest3d upsample_trilinear3d
"""


class Exported(NamedTuple):
    """A program, and the structure that its outputs go into."""

    program: Program
    results: Any
    problems: list[str]
    """Why it cannot be used, apart from nodes that have no translation."""
    calls: Sequence[TracedCall]
    traced: torch.export.ExportedProgram | None
    """What the program was made from."""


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
    is_compared: bool,
    is_eager: bool = False,
) -> Exported:
    """The module's forward pass, in its present mode. `arguments` has a slot for each of `specs`.

    Unless it `is_compared` with PyTorch, its `Questions` must not matter. `is_eager` is as for those.
    """

    def retrace(advanced: Ahead | None, questions: Questions | None = None, **options: Any) -> Trace:
        def attempt() -> Trace:
            forward = _Forward(
                module, arguments, advanced, questions or Questions(is_eager), outlets, **options
            )
            return _trace(forward, weights, specs, foldable)[0]

        return outlets.retrying(attempt)

    def evaluate(advanced: Ahead | None, questions: Questions | None = None) -> Trace:
        with in_mode(module, False if advanced is None else None):
            return retrace(advanced, questions, evaluates=True)

    def squeezed(treatment: Squeezes) -> Program:
        return retrace(None, squeezes=treatment).program

    def is_right_for_one_row() -> bool:
        try:
            exact = squeezed(Squeezes.ONE_ROW_DROPPED)
        except UnsupportedModel:
            # PyTorch itself raises then, so there is no answer to differ from.
            return True
        with contextlib.suppress(UnsupportedModel):
            return agree(squeezed(Squeezes.ONE_ROW_KEPT), exact, arguments, specs, weights)
        return False

    questions, outlets = Questions(is_eager), Outlets()
    forward = _Forward(module, arguments, None, questions, outlets)
    first, problems = _trace(forward, weights, specs, foldable)
    trained = [name for name, it in weights.items() if it.tensor.requires_grad and module.training]
    retraces = retrace, evaluate if module.training else None
    matter = answers_matter_beyond_the_example if is_compared else answers_matter
    try:
        problems = problems or frozen_state(first, *retraces, trained)
        has_doubts = first.doubts and not problems and matter(first, *retraces, trained)
    except Stopped as stop:
        problems, has_doubts = [str(stop)], False
    if has_doubts:
        problems = [FALLS_BACK if is_compared else ASKED if questions.places else CAUGHT]
        if questions.places and not is_eager:
            with contextlib.suppress(UnsupportedModel):
                return export(module, weights, arguments, specs, foldable, is_compared, is_eager=True)
    program = first.program
    if forward.selections.has_any and not problems and not is_right_for_one_row():
        program = squeezed(Squeezes.CHECKED)
    if is_compared and first.doubts and not problems:
        program = with_other_paths(program, first, retrace, trained)
    return Exported(program, first.results, problems, forward.calls, forward.traced)


def _trace(
    forward: _Forward, weights: Mapping[str, Weight], specs: Sequence[Spec], foldable: Collection[str]
) -> tuple[Trace, list[str]]:
    module = forward.module
    attributes = Attributes(module)
    forward.files, forward.scripts = attributes.files, attributes.scripts
    try:
        with keeping_values(attributes.tensors), on_the_processor(module), for_tracing(), plain_attention():
            decomposed = _decomposed(_Flat(module, forward.run), specs, forward.problems)
    finally:
        attributes.restore()
    forward.traced = decomposed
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
    problems = [*forward.problems, *refused]
    is_whole = not problems and not forward.accidents.has_raised and not forward.questions.has_gaps
    doubts = {*forward.questions.places, *[CAUGHT] * forward.accidents.has_raised}
    noted = forward.changes, forward.has_hidden_state, forward.has_drawn, is_whole, doubts
    unmarked = forward.questions.has_catchable_checks, LEFT_FROZEN in problems
    return Trace(program, forward.results, *noted, *unmarked), problems


class _Forward:
    """The module's forward pass as a function of flat tensors, and what is learned by tracing it."""

    def __init__(
        self,
        module: torch.nn.Module,
        arguments: Mapping[str, Any],
        advanced: Ahead | None,
        questions: Questions,
        outlets: Outlets,
        squeezes: Squeezes = Squeezes.AS_WRITTEN,
        evaluates: bool = False,
    ) -> None:
        """`advanced` is as in `Retrace`. If it `evaluates`, the mode is changed after the earlier call."""
        self._evaluates, self.questions, self._outlets = evaluates, questions, outlets
        self.module, self._arguments, self._advanced = module, arguments, advanced
        holders = [it for part in module.modules() for it in (part._parameters, part._buffers)]
        self._places = [
            (id(x), holder, key) for holder in holders for key, x in holder.items() if x is not None
        ]
        self.problems = backward_hooks(module)
        self.results: Any = None
        self.traced: torch.export.ExportedProgram | None = None
        self.compared: list[tuple[str, Any, Any]] = []
        self.unwritten: list[str] = []
        """The buffers whose new values follow the outputs, because they have another shape or type."""
        self.changes: Changes = {}
        self.has_drawn = self.has_hidden_state = False
        self.seeds: list[int] = []
        self.files: Collection[str] = ()
        """The Python modules whose functions the forward pass may call."""
        self.scripts: Sequence[torch.nn.Module] = ()
        self.accidents = Accidents()
        self.calls: list[TracedCall] = []
        self.selections = SqueezedSelections(squeezes)

    def run(self, tensors: Sequence[torch.Tensor]) -> list[Any]:
        stand_ins = {weight: holder[key] for weight, holder, key in self._places}
        earlier = Assignments(self.module)
        if self._advanced is not None:
            self._rehearse(tensors, stand_ins)
            earlier.undo(keeps_caches=True)
            Attributes(self.module).advance(self._advanced)
            if self._evaluates:
                self.module.eval()
        assignments, attributes, draws = Assignments(self.module), Attributes(self.module), global_draws()
        idioms = Idioms(stand_ins, self.compared, self.questions.passes)
        noting = NotingCalls(self.calls, bool(self.scripts))
        with noting, self.selections, self.questions.answering(), self.accidents.noting():
            returned = self._call(tensors, idioms)
        if self.selections.has_any_in_aten:
            self.problems.append(SQUEEZED_IN_SCRIPT)
        if not idioms.frozen.isdisjoint(self.accidents.differentiated):
            self.problems.append(LEFT_FROZEN)
        self.changes, self.has_drawn = attributes.changes(), global_draws() != draws
        self.has_hidden_state = attributes.has_hidden_state()
        outputs: list[Any] = []
        self.results = flatten_results(returned, outputs)
        outputs = list(map(idioms.traced, outputs))
        assignments.write(outputs, self.problems)
        earlier.undo()
        self.unwritten = list(assignments.unwritten)
        return [*outputs, *assignments.unwritten.values()]

    def _rehearse(self, tensors: Sequence[torch.Tensor], stand_ins: Mapping[int, torch.Tensor]) -> None:
        """Makes an earlier call on copies of the inputs and weights, so only plain state carries over."""
        copies = {id(x): x.clone() for x in stand_ins.values()}
        copies |= {weight: copies[id(x)] for weight, x in stand_ins.items()}
        with MarkedDraws(), self.questions.answering(), given_copies(self.module, copies):
            self._call([x.clone() for x in tensors], Idioms(copies, [], self.questions.passes))

    def _call(self, tensors: Sequence[torch.Tensor], idioms: Idioms) -> Any:
        module = self.module
        bound = inspect.BoundArguments(inspect.signature(module.forward), rebuild(self._arguments, tensors))
        is_made_up = bool(self._advanced and self._advanced.changes) or self.questions.script is not None
        with (
            lengths_as_ints(module, self.files),
            noting_comparisons(self.compared),
            noting_seeds(self.seeds),
            sparing_files(is_made_up),
            unoptimized(self.scripts),
            inference_as_no_grad(),
            custom_gradients(lambda: idioms.is_grad_enabled, self.problems),
            idioms,
            self._outlets.closed() if is_made_up else contextlib.nullcontext(),
        ):
            return module(*bound.args, **bound.kwargs)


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
    frames = [it for it in traceback.extract_tb(error.__traceback__) if not is_torchs_own(it.filename)]
    where = f", at {frames[-1].filename}:{frames[-1].lineno}" if frames else ""
    reason = next(iter(str(error).strip().splitlines()), "")
    advice = ". Its path may not depend on a tensor's values" if "data-dependent" in reason else ""
    return f"torch.export cannot trace it{where}: {type(error).__name__}: {reason:.300}{advice}"
