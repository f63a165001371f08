"""Models from public libraries train on a cluster as they do in PyTorch."""

import numpy as np
import pytest
import torch
from comparison import STEPS, OnStepwise, batches, fresh, in_pytorch
from zoo import ZOO, torchfm_model

import stepwise as sw

REPLICAS = 2
# One of its ReLUs is given 3e-7, and on some processors PyTorch's float32 rounds that to the wrong side.
IN_DOUBLE_PRECISION = {"PNN"}


@pytest.fixture(scope="module")
def cluster():
    with sw.local(2, REPLICAS, machines=2) as cluster:
        yield cluster


@pytest.mark.parametrize("name", ZOO)
def test_losses_predictions_and_weights_are_pytorchs(cluster, name):
    entry = ZOO[name]._replace(batch=ZOO[name].batch // 4)
    module, data = fresh(entry), batches(entry, STEPS + 1)
    with cluster.session(name) as session:
        actual = OnStepwise(entry, module, data[0], session, REPLICAS).outcome(data)
    reference = fresh(entry).double() if name in IN_DOUBLE_PRECISION else module
    expected = in_pytorch(entry, reference, data, REPLICAS)
    np.testing.assert_allclose(actual.losses, expected.losses, rtol=0, atol=1e-4)
    np.testing.assert_allclose(actual.predictions, expected.predictions, rtol=0, atol=1e-4)
    module.load_state_dict(actual.state, strict=True)
    for key, value in expected.state.items():
        np.testing.assert_allclose(actual.state[key], value, rtol=1e-4, atol=1e-4, err_msg=key)


def test_with_dropout_the_curve_is_pytorchs(cluster):
    def curve(losses):
        return losses.reshape(4, -1).mean(1)

    entry, curves = ZOO["DeepFM"], {}
    data = [
        batch | {"labels": (batch["inputs"]["x"][:, 0] % 2).astype("float32")} for batch in batches(entry, 81)
    ]
    for rate in (0, 0.7):
        torch.manual_seed(0)
        module = torchfm_model("fnn", "FactorizationSupportedNeuralNetworkModel", (64, 32), rate)
        curves[rate] = curve(in_pytorch(entry, module, data, REPLICAS).losses)
    with cluster.session("dropout") as session:
        actual = curve(OnStepwise(entry, module, data[0], session, REPLICAS).outcome(data).losses)
    # The second bound shows that the first would notice if dropout were missing.
    assert np.abs(actual - curves[0.7]).max() < 0.004 < 0.012 < np.abs(actual - curves[0]).min()
