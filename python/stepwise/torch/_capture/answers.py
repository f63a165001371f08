"""A module that asks whether it is being traced gets the answer that it gets in PyTorch, which is no."""

from __future__ import annotations

import contextlib
import re
import sys
import threading
import types
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch._subclasses.fake_tensor import is_fake
from torch.fx._symbolic_trace import is_fx_symbolic_tracing

from stepwise.torch._capture.bags import counting_by_lengths
from stepwise.torch._capture.frames import find_caller, module_of, package_of

_REVIEWED = {
    # These skip a mask that hides nothing, a warning, or the text of an error.
    "transformers.masking_utils": """
        _ignore_bidirectional_mask_sdpa _ignore_causal_mask_sdpa create_recurrent_attention_mask
        find_packed_sequence_indices""",
    "transformers.modeling_attn_mask_utils": """
        AttentionMaskConverter._ignore_causal_mask_sdpa _prepare_4d_attention_mask_for_sdpa
        _prepare_4d_causal_attention_mask_for_sdpa""",
    "transformers.modeling_utils": "PreTrainedModel.warn_if_padding_and_no_attention_mask",
    "transformers.utils.import_utils": "torch_compilable_check",
    # These keep a length symbolic, state what holds of it, or pick another kernel for the same result.
    "torchrec.pt2.checks": """
        pt2_check_size_nonzero pt2_checks_all_is_size pt2_checks_tensor_slice pt2_guard_or_false
        pt2_guard_or_true""",
    "torchrec.sparse.jagged_tensor": """
        JaggedTensor.to_padded_dense JaggedTensor.to_padded_dense_weights KeyedJaggedTensor.__getitem__
        KeyedJaggedTensor.permute KeyedJaggedTensor.split _assert_tensor_has_no_elements_or_has_integers
        _maybe_compute_kjt_to_jt_dict _maybe_compute_offset_per_key _maybe_compute_stride_kjt _safe_tolist
        _use_segment_sum_csr""",
}
"""The functions that are told that they are compiled, by module. Each then computes the same, without reading
a tensor's values. Read both of a function's paths before you add it."""
# Python 3.10 does not tell a method's class.
_TOLD = {(module, it.rpartition(".")[2]) for module, names in _REVIEWED.items() for it in names.split()}
_PASSES_IT_ON = re.compile(r"_?is_\w*(compil|export|trac)\w*")


@contextlib.contextmanager
def pytorchs_answers() -> Iterator[None]:
    """Holds for the untraced run too, so that the reviewed functions take the same path in both."""
    with (
        _answering(torch.compiler.is_compiling),
        _answering(torch.compiler.is_exporting),
        _answering(is_fake),
        _answering(is_fx_symbolic_tracing),
        counting_by_lengths(),
    ):
        yield


@contextlib.contextmanager
def _answering(question: Any) -> Iterator[None]:
    """It changes the function's code, since an alias that was imported earlier would go round a patch."""
    code, defaults, thread = question.__code__, question.__kwdefaults__, threading.get_ident()
    original = types.FunctionType(code, question.__globals__)

    def answer(*args: Any) -> Any:
        asker = find_caller(sys._getframe(2))
        while asker.f_back and _PASSES_IT_ON.fullmatch(asker.f_code.co_name):
            asker = find_caller(asker.f_back)
        is_this_thread = threading.get_ident() == thread
        # The tracer itself must know.
        if package_of(asker) == "torch" and (is_this_thread or args):
            return original(*args)
        return is_this_thread and (module_of(asker), asker.f_code.co_name) in _TOLD

    def stand_in(*args: Any, answer: Callable[..., Any]) -> Any:
        return answer(*args)

    question.__kwdefaults__ = {"answer": answer}
    question.__code__ = stand_in.__code__.replace(co_name=code.co_name)
    try:
        yield
    finally:
        question.__code__, question.__kwdefaults__ = code, defaults
