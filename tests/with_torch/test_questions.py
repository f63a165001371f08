"""A module gets PyTorch's answers, and is refused if it asks what only values can tell."""

import contextlib
import functools
import importlib
import json
import logging
import operator
import queue
import sys
import threading

import numpy as np
import pytest
import torch
from idioms import EXAMPLE, Around, Function, assert_refused, assert_trains_as_in_pytorch, run
from test_plain_state import keeping
from torch.compiler import is_exporting
from transformers.utils import is_torchdynamo_compiling

import stepwise as sw
from stepwise.torch._capture.answers import _REVIEWED

log = logging.getLogger(__name__).debug


def is_number(n):
    return isinstance(n, int)


@pytest.mark.parametrize(
    "is_traced",
    [
        lambda _: torch.compiler.is_compiling(),
        lambda _: is_exporting(),
        lambda _: is_torchdynamo_compiling(),
        lambda h: type(h.size(0)) is not int,
        lambda h: type(h) is not torch.Tensor,
        lambda h: not is_number(h.size(0)),
    ],
)
def test_a_module_that_asks_whether_it_is_traced_trains_on_pytorchs_branch(is_traced):
    assert_trains_as_in_pytorch(lambda: Around(lambda _, h: -h if is_traced(h) else h))


def test_type_is_otherwise_as_it_was():
    def middle(self, h):
        made = type("Made", (), {})
        assert type(made) is type and isinstance(made, type) and issubclass(type(made), type) and type[int]
        assert made.__module__ == __name__ and type(self) is Around
        # Rewritten asserts lead to all that pytest holds, where a lock may be called `gate` too.
        assert type(self.below.weight) is torch.nn.Parameter
        return h

    sw.torch.load(Around(middle), EXAMPLE, sw.Graph())
    assert "type" not in globals()


def test_another_thread_is_not_told_that_it_is_compiled():
    def middle(_, h):
        thread = threading.Thread(target=lambda: seen.put(torch.compiler.is_compiling()))
        thread.start()
        thread.join()
        return h

    seen, code = queue.SimpleQueue(), torch.compiler.is_compiling.__code__
    sw.torch.load(Around(middle), EXAMPLE, sw.Graph())
    assert not seen.get_nowait() and torch.compiler.is_compiling.__code__ is code


def warn_of_extremes(_, h):
    if h.isnan().any():
        log("NaN")
    elif h.max().item() > 100:
        log(f"{h.max().item():.3f} is far from {h.mean():.3f}")
    return h


def log_numbers(_, h):
    mean = float(h.mean())
    log({"mean": mean, "positive": int(h.sign().sum()), "median": np.median(h.detach().numpy())})
    return h


def validate(_, h):
    is_large = bool(h.max().item() > 100)
    if is_large:
        fail()
    return h


def fail():
    raise ValueError("too large")


def check_each_feature(_, h):
    for column in h.unbind(1):
        if column.isnan().any() or column.isinf().any():
            log("not finite")
        if not column.max().item() < 100:
            raise ValueError("too large")
    return h


def double_if_valid(_, h):
    h = h.clone()
    if h.max() > 100:
        fail()
    if h.mean() > 0:
        h.mul_(2)
    return h


def branch(_, h):
    return h.relu() if h.mean() > 0 else h


def branch_on_equality(_, h):
    return -h if torch.allclose(h, h.relu()) else h


def scale_by_numpy(_, h):
    return h * h.detach().numpy().std().item()


def branch_twice(_, h):
    is_high, is_low = (bool(it) for it in (h.mean() > 9, h.mean() < -9))
    return h.relu() if is_high and not is_low else h


def branch_on_a_number(_, h):
    mean = float(h.mean())
    return h.relu() if 0.2 < mean < 0.3 else h


def branch_on_a_kept_number(self, h):
    self.means.append(float(h.mean()))
    return h.relu() if 0.2 < self.means[-1] < 0.3 else h


def scale_in_place(_, h):
    h = h.clone()
    h.mul_(float(h.std()))
    return h


def lose_patience(self, h):
    if h.mean() > 0:
        self.strikes += 1
    return h.relu() if self.strikes > 50 else h


def shrink_until_small(_, h):
    while not h.norm() < 1:
        h = h / 2
    return h


def flip_if_negative(h, mean):
    if mean < 0:
        h.neg_()


def branch_in_a_helper(_, h):
    flip_if_negative(h, float(h.mean()))
    return h


def vote(_, h):
    votes = []
    if h.mean() > 1:
        votes.append(1)
    if h.mean() < -1:
        votes.append(-1)
    return h.relu() if sum(votes) else h


def exit_on_nan(_, h):
    if h.isnan().any():
        sys.exit(1)
    return h


def in_a_try(middle, self, h):
    with contextlib.suppress(Exception):
        h = middle(self, h)
    return h


def unless_compiled(middle, self, h):
    return h if torch.compiler.is_compiling() else middle(self, h)


def once_warm(middle, self, h):
    self.calls += 1
    return middle(self, h) if self.calls > 2 else h


def guarded(guard, middle):
    return Around(
        lambda self, h: guard(middle, self, h), lambda self: vars(self).update(calls=0, strikes=0, means=[])
    )


GUARDS = [in_a_try, unless_compiled, once_warm]


READS_OR_COUNTS = "may not depend on a tensor's values|each call of the forward pass changes"


@pytest.mark.parametrize("guard", GUARDS)
@pytest.mark.parametrize(
    "middle",
    [
        warn_of_extremes,
        log_numbers,
        validate,
        check_each_feature,
        branch,
        branch_on_equality,
        scale_by_numpy,
        branch_twice,
        branch_on_a_number,
        branch_on_a_kept_number,
        scale_in_place,
        double_if_valid,
        lose_patience,
        shrink_until_small,
        branch_in_a_helper,
        vote,
        exit_on_nan,
    ],
)
def test_a_read_of_values_is_refused(guard, middle):
    module = guarded(guard, middle)
    assert_refused(module, READS_OR_COUNTS)
    assert (module.calls, module.strikes, module.means) == (0, 0, [])


@pytest.mark.parametrize(
    ("outer", "inner"), [(once_warm, in_a_try), (once_warm, unless_compiled), (unless_compiled, once_warm)]
)
def test_so_are_those_that_are_read_only_later_and_under_a_guard(outer, inner):
    assert_refused(guarded(outer, functools.partial(inner, branch)), "each call of the forward pass changes")


def test_so_is_a_comparison_of_tensors_that_is_only_logged():
    def compare(_, h):
        if not torch.allclose(h, h.relu()):
            log("negative")
        return h

    assert_refused(guarded(unless_compiled, compare), READS_OR_COUNTS)


def test_or_a_log_that_is_both_late_and_in_a_try():
    assert_refused(guarded(once_warm, functools.partial(in_a_try, log_numbers)), READS_OR_COUNTS)


def test_so_is_a_branch_that_only_an_occasional_call_takes():
    def middle(kept, h):
        kept[0] += 1
        return h if kept[0] % 100 else branch(None, h)

    assert_refused(keeping(lambda: [0], middle), READS_OR_COUNTS)


def test_a_caught_error_is_refused_even_if_the_example_shows_no_difference():
    def middle(_, h):
        return h if np.isfinite(h.detach().numpy()).all() else h.nan_to_num()

    assert_refused(guarded(in_a_try, middle), "catches an error")
    with pytest.raises(sw.torch.UnsupportedModel, match=r"values at \S*test_questions.py:\d+, and catches"):
        sw.torch.load(guarded(in_a_try, middle), torch.ones(5, 4), sw.Graph())


def test_a_parameters_gradient_may_not_be_read():
    def log_norms(self, h):
        log([f"{it.grad.norm():.3f}" for it in self.parameters() if it.grad is not None])
        return h

    assert_refused(Around(log_norms), r"\.grad")
    assert_refused(Around(lambda self, h: h if self.gate.grad is None else h + self.gate.grad), r"\.grad")


def test_no_path_is_guessed_so_none_writes_a_file(tmp_path):
    def dump(_, h):
        if h.isnan().any():
            (tmp_path / "dump").write_text("NaN")
        return h

    assert_refused(guarded(unless_compiled, dump), READS_OR_COUNTS)
    assert not (tmp_path / "dump").exists()


def check_item(h):
    if h.max().item() > 100:
        raise ValueError(f"{float(h.max())} is too large")


def check_tensor(h):
    if not h.max() < 100:
        raise AssertionError(f"{h} is too large")


def check_symbolically(h):
    try:
        torch._check(h.max().item() < 100)
    except RuntimeError as error:
        raise ValueError("too large") from error


def check_by_pytorch(h):
    torch.distributions.Normal(h, h.abs() + 1, validate_args=True)


def falling_back(check, _, h):
    try:
        check(h)
    except (AssertionError, ValueError):
        h = h.tanh()
    return h


def warning(check, _, h):
    try:
        check(h)
    except (AssertionError, ValueError) as error:
        log(error)
    return h


def explaining(check, _, h):
    try:
        check(h)
    except (AssertionError, ValueError) as error:
        raise RuntimeError("a bad batch") from error
    return h


def skip_if_invalid(_, h):
    with contextlib.suppress(AssertionError):
        check_tensor(h)
        return h
    return h.tanh()


def forgive_in_training(self, h):
    if h.max() > 100:
        if self.training:
            return h.tanh()
        raise ValueError("too large")
    return h


def fall_back_if_several_fail(_, h):
    passed = 0
    for column in h.unbind(1):
        with contextlib.suppress(AssertionError):
            check_tensor(column)
            passed += 1
    return h.tanh() if passed == 1 else h


def after_the_first(middle, self, h):
    is_first, self.is_used = not hasattr(self, "is_used"), True
    return h if is_first else middle(self, h)


CHECKS = [check_item, check_tensor, check_symbolically, check_by_pytorch]
FALLBACKS = [functools.partial(falling_back, it) for it in CHECKS]


@pytest.mark.parametrize(
    "middle", [*FALLBACKS, skip_if_invalid, forgive_in_training, fall_back_if_several_fail]
)
def test_a_later_call_that_catches_its_own_failed_check_is_refused(middle):
    assert_refused(guarded(once_warm, middle), READS_OR_COUNTS)
    assert_refused(guarded(after_the_first, middle), "later calls differ")


def test_so_is_a_branch_that_only_a_flag_keeps_from_the_first():
    assert_refused(guarded(after_the_first, functools.partial(in_a_try, branch)), "later calls differ")


@pytest.mark.parametrize("example", [EXAMPLE, torch.ones(5, 4)], ids=["meta", "real"])
@pytest.mark.parametrize("middle", [FALLBACKS[0], functools.partial(once_warm, branch)])
def test_so_is_what_no_comparison_would_show_and_is_left_out_when_compiled(middle, example):
    with pytest.raises(sw.torch.UnsupportedModel, match=READS_OR_COUNTS):
        sw.torch.load(guarded(unless_compiled, middle), example, sw.Graph())


@pytest.mark.parametrize("handler", [warning, explaining])
@pytest.mark.parametrize("check", CHECKS)
def test_a_check_that_only_later_calls_make_is_refused_whatever_handles_it(handler, check):
    assert_refused(guarded(after_the_first, functools.partial(handler, check)).eval(), "later calls differ")


@pytest.mark.parametrize("handler", [warning, explaining])
@pytest.mark.parametrize("check", CHECKS[1:])
def test_one_that_every_call_makes_may_be_caught_to_be_logged_or_explained(handler, check):
    assert_trains_as_in_pytorch(lambda: Around(functools.partial(handler, check)))


def test_a_caught_check_that_every_call_makes_fails_the_step():
    module, g = Function(functools.partial(falling_back, check_tensor, None)), sw.Graph()
    y = sw.torch.load(module, EXAMPLE, g)(g.input("x", (5, 4)))
    run(y, {"x": torch.ones(5, 4)})
    with pytest.raises(sw.Error, match="the module's check"):
        run(y, {"x": torch.full((5, 4), 200.0)})


def branch_on_an_item(_, h):
    return h.relu() if h.mean().item() > 0 else h


def look_an_item_up(_, h):
    return h * {0: 2.0, 1: 3.0, 2: 4.0, 3: 5.0}[h[0].argmax().item()]


def log_and_go_on(_, h):
    log(f"{h.mean().item():.3f}")
    return h.tanh()


def log_json(_, h):
    log(json.dumps({"mean": h.mean().item()}))
    return h


@pytest.mark.parametrize("middle", [branch_on_an_item, look_an_item_up, log_and_go_on, log_json])
def test_an_error_that_is_caught_from_the_use_of_an_item_is_noticed(middle):
    assert_refused(guarded(in_a_try, middle), "catches an error")


def assign_data(self, h):
    self.above.weight.data = 0.9 * self.above.weight.data
    return h


def freeze_after_use(self, h):
    self.below.requires_grad_(False)
    return h


def clip_gradient(_, h):
    h.register_hook(lambda gradient: gradient.clamp(-0.1, 0.1))
    return h


@pytest.mark.parametrize("middle", [log_and_go_on, assign_data, freeze_after_use, clip_gradient])
def test_a_later_call_that_cannot_be_traced_is_not_taken_to_be_the_same(middle):
    assert_refused(guarded(once_warm, middle), READS_OR_COUNTS)
    assert_refused(guarded(after_the_first, middle), "later calls differ")


@pytest.mark.parametrize("middle", [assign_data, clip_gradient])
def test_what_has_no_translation_is_refused_even_in_a_try(middle):
    assert_refused(guarded(in_a_try, middle), "after catching an error")


def test_an_item_is_a_float():
    assert_trains_as_in_pytorch(lambda: Around(lambda _, h: h if isinstance(h.sum().item(), float) else -h))


def test_a_librarys_function_that_is_not_reviewed_is_not_told_that_it_is_compiled():
    scope = {"__name__": "transformers.masking_utils", "torch": torch}
    exec("def flip(_, h): return -h if torch.compiler.is_compiling() else h", scope)
    assert_trains_as_in_pytorch(lambda: Around(scope["flip"]))


def test_each_reviewed_function_exists():
    for module, names in _REVIEWED.items():
        for name in names.split():
            assert callable(operator.attrgetter(name)(importlib.import_module(module)))


def test_an_item_may_be_rounded():
    assert_trains_as_in_pytorch(
        lambda: Around(lambda _, h: h * round(h.std().item(), 1) + round(h.sum().item()) / 9)
    )
