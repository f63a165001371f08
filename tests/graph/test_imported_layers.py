"""A layer's bias comes from where its weight does."""

import numpy as np
import pytest
from safetensors.numpy import save_file

import stepwise as sw


@pytest.mark.parametrize("names", ["dense.{}", "dense/{}:0"])
@pytest.mark.parametrize("weight", ["weight", "kernel"])
def test_a_linear_layers_bias_is_found_by_its_weights_name(tmp_path, names, weight):
    saved = {names.format(weight): np.eye(2, dtype="float32"), names.format("bias"): np.float32([3, 4])}
    save_file(saved, path := tmp_path / "model.safetensors")
    layer = sw.nn.Linear(sw.Graph(), "top", 2, 2, init=sw.init.from_file(path, names.format(weight)))
    with sw.serial() as session:
        assert session.read(layer.bias).tolist() == [3, 4]
