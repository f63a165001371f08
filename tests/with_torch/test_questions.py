"""A module may ask what the tracer cannot answer as PyTorch would, if that changes no result."""

import contextlib
import functools
import logging
import sys
import threading

import numpy as np
import pytest
import torch
from known_issues import expect_fixed, known_issue
from test_idioms import EXAMPLE, Around, assert_refused, assert_trains_as_in_pytorch, run
from test_plain_state import keeping
from torch._subclasses.fake_tensor import is_fake
from torch.compiler import is_exporting
from transformers.utils import is_torchdynamo_compiling

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore:torch.load")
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


@known_issue("torch_meta_module_that_can_tell_it_is_traced")
def test_a_module_that_inspects_the_tracers_own_objects_is_right_or_refused():
    module, batch = Around(lambda _, h: -h if is_fake(h) else h), torch.ones(5, 4)
    with contextlib.suppress(sw.torch.UnsupportedModel):
        actual = run(sw.torch.load(module, EXAMPLE, sw.Graph())(batch))
        expect_fixed(np.allclose(actual, module(batch).detach(), atol=1e-5), "it took the other branch")


def test_type_is_otherwise_as_it_was():
    def middle(self, h):
        made = type("Made", (), {})
        assert type(made) is type and isinstance(made, type) and issubclass(type(made), type) and type[int]
        assert made.__module__ == __name__ and type(self) is Around and type(self.gate) is torch.nn.Parameter
        return h

    sw.torch.load(Around(middle), EXAMPLE, sw.Graph())
    assert "type" not in globals()


def test_another_thread_is_not_told_that_it_is_compiled():
    def middle(_, h):
        thread = threading.Thread(target=lambda: seen.append(torch.compiler.is_compiling()))
        thread.start()
        thread.join()
        return h

    seen, code = [], torch.compiler.is_compiling.__code__
    sw.torch.load(Around(middle), EXAMPLE, sw.Graph())
    assert not any(seen) and torch.compiler.is_compiling.__code__ is code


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


@pytest.mark.parametrize("guard", GUARDS)
@pytest.mark.parametrize("middle", [warn_of_extremes, log_numbers, validate, check_each_feature])
def test_values_may_be_read_only_to_be_logged_or_checked(guard, middle):
    assert_trains_as_in_pytorch(lambda: guarded(guard, middle))


@pytest.mark.parametrize("guard", GUARDS)
@pytest.mark.parametrize(
    "middle",
    [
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
def test_values_that_may_change_a_result_are_refused(guard, middle):
    module = guarded(guard, middle)
    assert_refused(module, "catches an error|being compiled|later calls differ|DataDependent")
    assert (module.calls, module.strikes, module.means) == (0, 0, [])


@pytest.mark.parametrize(
    ("outer", "inner"), [(once_warm, in_a_try), (once_warm, unless_compiled), (unless_compiled, once_warm)]
)
def test_so_are_those_that_are_read_only_later_and_under_a_guard(outer, inner):
    assert_refused(guarded(outer, functools.partial(inner, branch)), "later calls differ|being compiled")


def test_a_comparison_of_tensors_may_be_logged():
    def compare(_, h):
        if not torch.allclose(h, h.relu()):
            log("negative")
        return h

    sw.torch.load(guarded(unless_compiled, compare), EXAMPLE, sw.Graph())


def test_a_log_that_is_both_late_and_in_a_try_is_accepted():
    sw.torch.load(guarded(once_warm, functools.partial(in_a_try, log_numbers)), EXAMPLE, sw.Graph())


def test_so_is_a_branch_that_only_an_occasional_call_takes():
    def middle(kept, h):
        kept[0] += 1
        return h if kept[0] % 100 else branch(None, h)

    assert_refused(keeping(lambda: [0], middle), "later calls differ")


def test_a_caught_error_is_left_to_the_comparison_if_there_are_values():
    def middle(_, h):
        return h if np.isfinite(h.detach().numpy()).all() else h.nan_to_num()

    assert_refused(guarded(in_a_try, middle), "catches an error")
    assert_trains_as_in_pytorch(lambda: guarded(in_a_try, middle), torch.ones(5, 4))


def test_a_parameters_gradient_may_be_logged_but_not_used():
    def log_norms(self, h):
        log([f"{it.grad.norm():.3f}" for it in self.parameters() if it.grad is not None])
        return h

    assert_trains_as_in_pytorch(lambda: Around(log_norms))
    assert_refused(Around(lambda self, h: h if self.gate.grad is None else h + self.gate.grad), r"\.grad")


def test_a_path_that_is_only_guessed_writes_no_file(tmp_path):
    def dump(_, h):
        if h.isnan().any():
            (tmp_path / "dump").write_text("NaN")
        return h

    sw.torch.load(guarded(unless_compiled, dump), EXAMPLE, sw.Graph())
    assert not (tmp_path / "dump").exists()


@known_issue("torch_load_logs_made_up_values")
def test_nor_does_it_write_to_a_file_that_is_already_open(tmp_path):
    def middle(_, h):
        print(float(h.mean()), file=file)
        return h

    with (tmp_path / "means").open("a") as file:
        sw.torch.load(guarded(once_warm, middle), EXAMPLE, sw.Graph())
    expect_fixed(not (tmp_path / "means").read_text(), "the file has made-up numbers")


@known_issue("torch_fallback_after_a_caught_check_is_dropped")
def test_a_later_call_that_catches_its_own_failed_check_is_refused():
    def middle(_, h):
        try:
            if h.max().item() > 0.1:
                raise ValueError("too large")
        except ValueError:
            h = h.tanh()
        return h

    with contextlib.suppress(sw.torch.UnsupportedModel):
        sw.torch.load(guarded(once_warm, middle), EXAMPLE, sw.Graph())
        expect_fixed(False, "it was accepted, and no step would take the fallback")
