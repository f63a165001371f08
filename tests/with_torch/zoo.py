"""Models from public libraries, unchanged, each with a way to make its inputs.

Dropout is set to 0 through each model's own arguments, so that losses can be compared step by step.
"""

from __future__ import annotations

import sys
import types
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import nn

import stepwise as sw

FIELDS, ROWS, WIDTH, HISTORY = 12, 5000, 16, 20


class Entry(NamedTuple):
    library: str
    make: Callable[[], nn.Module]
    inputs: Callable[[np.random.Generator, int], dict[str, Any]]
    """Keyword arguments for a batch, as arrays. A dict of `Ragged`s stands for a KeyedJaggedTensor."""
    batch: int
    pick: Callable[[Any], Any]
    """The prediction among the model's results."""


ZOO: dict[str, Entry] = {}


def add(library, name, make, inputs, batch=1024, pick=lambda output: output):
    ZOO[name] = Entry(library, make, inputs, batch, pick)


def ids(random, *shape, rows=ROWS):
    """Skewed, as real ids are."""
    return (rows * random.random(shape) ** 3).astype("int64")


def numbers(random, *shape):
    return random.standard_normal(shape, "float32")


def padded(random, batch, length=HISTORY, rows=ROWS):
    """Histories of 1 to `length` ids, followed by zeroes."""
    return (1 + ids(random, batch, length, rows=rows - 1)) * (
        np.arange(length) <= random.integers(length, size=(batch, 1))
    )


def bags(random, batch):
    lengths = random.integers(4, size=(FIELDS, batch))
    return {f"f{at}": sw.Ragged(ids(random, int(each.sum())), each) for at, each in enumerate(lengths)}


def torchrec_model(name, **options):
    import torchrec
    from torchrec.models import deepfm, dlrm

    tables = [
        torchrec.EmbeddingBagConfig(ROWS, WIDTH, f"t{at}", feature_names=[f"f{at}"]) for at in range(FIELDS)
    ]
    collection = torchrec.EmbeddingBagCollection(tables)
    if name == "SimpleDeepFMNN":
        return deepfm.SimpleDeepFMNN(13, collection, 64, 32)
    return getattr(dlrm, name)(collection, 13, [64, WIDTH], [128, 64, 1], **options)


def torchrec_inputs(random, batch):
    return {"dense_features": numbers(random, batch, 13), "sparse_features": bags(random, batch)}


for _name, _options in {
    "DLRM": {},
    "DLRM_DCN": {"dcn_num_layers": 2, "dcn_low_rank_dim": 32},
    "DLRM_Projection": {
        "interaction_branch1_layer_sizes": [64, 64],
        "interaction_branch2_layer_sizes": [64, 64],
    },
    "SimpleDeepFMNN": {},
}.items():
    add(
        "TorchRec",
        _name,
        lambda name=_name, options=_options: torchrec_model(name, **options),
        torchrec_inputs,
    )


def torchfm_model(file, name, *options):
    return getattr(__import__(f"torchfm.model.{file}", fromlist=[name]), name)(
        [ROWS] * FIELDS, WIDTH, *options
    )


for _name, _arguments in {
    "DeepFM": ("dfm", "DeepFactorizationMachineModel", (64, 32), 0),
    "xDeepFM": ("xdfm", "ExtremeDeepFactorizationMachineModel", (64, 32), 0, (16, 16)),
    "DCN": ("dcn", "DeepCrossNetworkModel", 3, (64, 32), 0),
    "AFM": ("afm", "AttentionalFactorizationMachineModel", 16, (0, 0)),
    "NFM": ("nfm", "NeuralFactorizationMachineModel", (64,), (0, 0)),
    "PNN": ("pnn", "ProductNeuralNetworkModel", (64, 32), 0),
    "WideAndDeep": ("wd", "WideAndDeepModel", (64, 32), 0),
}.items():
    add(
        "torchfm",
        _name,
        lambda arguments=_arguments: torchfm_model(*arguments),
        lambda random, batch: {"x": ids(random, batch, FIELDS)},
    )


def deepctr_model(name, **options):
    # On import the library would ask the internet for its newest version.
    sys.modules.setdefault("deepctr_torch.utils", types.SimpleNamespace(check_version=lambda version: None))
    from deepctr_torch import inputs, models

    columns = [inputs.SparseFeat(f"f{at}", ROWS, WIDTH) for at in range(FIELDS)]
    columns += [] if name == "CCPM" else [inputs.DenseFeat("numbers", 4)]
    return getattr(models, name)(columns, columns, init_std=0.05, **options)


def deepctr_inputs(random, batch):
    return {"X": np.concatenate([ids(random, batch, FIELDS).astype("float32"), numbers(random, batch, 4)], 1)}


for _name in ("AutoInt", "DCNMix", "FiBiNET", "CCPM"):
    add("DeepCTR-Torch", _name, lambda name=_name: deepctr_model(name), deepctr_inputs, batch=512)


def rechub_model(name):
    from torch_rechub.basic.features import SequenceFeature, SparseFeature
    from torch_rechub.basic.initializers import RandomNormal
    from torch_rechub.models import matching, multi_task, ranking

    def feature(name, **options):
        return SparseFeature(name, ROWS, WIDTH, initializer=RandomNormal(0, 0.1), **options)

    def sequence(name, pooling="concat"):
        return SequenceFeature(name, ROWS, WIDTH, pooling, shared_with="item", padding_idx=0)

    user, item, layers = [feature("user")], [feature("item", padding_idx=0)], {"dims": [64, WIDTH]}
    return {
        "DIN": lambda: ranking.DIN(user, [sequence("history")], item, {"dims": [64, 32]}, {"dims": [32]}),
        "BST": lambda: ranking.BST(user, [sequence("history")], item, layers, nhead=2, dropout=0),
        "DSSM": lambda: matching.DSSM([*user, sequence("history", "mean")], item, layers, layers),
        "GRU4Rec": lambda: matching.GRU4Rec(
            user, [sequence("history")], item, [sequence("negatives")], layers
        ),
        "MMoE": lambda: multi_task.MMOE(user + item, ["classification"] * 2, 4, layers, [{"dims": [16]}] * 2),
    }[name]()


def rechub_inputs(random, batch):
    x = {"user": ids(random, batch), "item": 1 + ids(random, batch, rows=ROWS - 1)}
    return {"x": x | {"history": padded(random, batch), "negatives": ids(random, batch, 3)}}


for _name in ("DIN", "BST", "DSSM", "GRU4Rec", "MMoE"):
    add("Torch-RecHub", _name, lambda name=_name: rechub_model(name), rechub_inputs, batch=512)


def transformer(name, config, **options):
    import transformers

    return getattr(transformers, name)(getattr(transformers, config)(vocab_size=1000, **options))


def tokens(random, batch):
    history = padded(random, batch, 32, rows=1000)
    return {"input_ids": history, "attention_mask": (history > 0).astype("int64")}


_SIZES = {"hidden_size": 64, "num_hidden_layers": 2, "num_attention_heads": 4, "intermediate_size": 128}
for _name, _make in {
    "BERT": lambda: transformer(
        "BertForSequenceClassification",
        "BertConfig",
        **_SIZES,
        hidden_dropout_prob=0,
        attention_probs_dropout_prob=0,
    ),
    "GPT-2": lambda: transformer(
        "GPT2LMHeadModel",
        "GPT2Config",
        n_embd=64,
        n_layer=2,
        n_head=4,
        n_positions=32,
        resid_pdrop=0,
        embd_pdrop=0,
        attn_pdrop=0,
        bos_token_id=1,
        eos_token_id=1,
    ),
    "Llama": lambda: transformer("LlamaForCausalLM", "LlamaConfig", **_SIZES, num_key_value_heads=2),
}.items():
    add("Transformers", _name, _make, tokens, batch=64, pick=lambda output: output.logits)
add(
    "Transformers",
    "T5",
    lambda: transformer(
        "T5EncoderModel", "T5Config", d_model=64, d_kv=16, d_ff=128, num_layers=2, num_heads=4, dropout_rate=0
    ),
    tokens,
    batch=64,
    pick=lambda output: output.last_hidden_state,
)


def ft_transformer():
    from rtdl_revisiting_models import FTTransformer

    sizes = {"n_blocks": 2, "d_block": 32, "attention_n_heads": 4, "ffn_d_hidden_multiplier": 2}
    rates = {"attention_dropout": 0, "ffn_dropout": 0, "residual_dropout": 0}
    return FTTransformer(n_cont_features=6, cat_cardinalities=[ROWS] * 6, d_out=1, **sizes, **rates)


add(
    "RTDL",
    "FT-Transformer",
    ft_transformer,
    lambda random, batch: {"x_cont": numbers(random, batch, 6), "x_cat": ids(random, batch, 6)},
    batch=256,
)


def vision(name, **options):
    import torchvision

    return getattr(torchvision.models, name)(num_classes=10, **options)


def images(random, batch):
    return {"x": numbers(random, batch, 3, 32, 32)}


add("torchvision", "SqueezeNet", lambda: vision("squeezenet1_1", dropout=0), images, batch=32)
add(
    "torchvision",
    "ViT",
    lambda: vision(
        "VisionTransformer",
        image_size=32,
        patch_size=8,
        num_layers=2,
        num_heads=4,
        hidden_dim=64,
        mlp_dim=128,
    ),
    images,
    batch=64,
)


def to_torch(value):
    """Inputs as PyTorch takes them."""
    if isinstance(value, np.ndarray):
        return torch.from_numpy(value)
    if not all(isinstance(item, sw.Ragged) for item in value.values()):
        return {key: to_torch(item) for key, item in value.items()}
    from torchrec import KeyedJaggedTensor

    values, lengths = (torch.from_numpy(np.concatenate(parts)) for parts in zip(*value.values(), strict=True))
    return KeyedJaggedTensor(list(value), values, lengths=lengths)
