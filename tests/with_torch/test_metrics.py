"""The metrics of `sw.evaluate` against scikit-learn's, which is installed beside PyTorch."""

import numpy as np
import pytest
from sklearn.metrics import log_loss, roc_auc_score

from stepwise.metrics import AUC, LogLoss


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("logit", [-8, 0])
def test_auc_and_log_loss_equal_scikit_learns(logit, dtype):
    random = np.random.default_rng(0)
    p = (1 / (1 + np.exp(-logit - random.normal(size=200_000).round(3)))).astype(dtype)
    labels, weights = random.random(len(p)) < p, random.exponential(size=len(p))
    p[:4], labels[:4] = (0, 0, 1, 1), (0, 1, 0, 1)
    given = {"labels": labels, "probabilities": p, "w": weights}
    assert AUC(weights="w")(given) == pytest.approx(
        roc_auc_score(labels, p, sample_weight=weights), rel=1e-10
    )
    assert LogLoss(weights="w")(given) == pytest.approx(log_loss(labels, p, sample_weight=weights), rel=1e-5)
