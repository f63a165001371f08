"""Defines the model in PyTorch, exports it to dlrm.onnx, and records PyTorch's own losses in losses.txt.

Both files are committed, so only this script needs `pip install torch onnxscript`.
"""

import re
from pathlib import Path

import clicks
import numpy as np
import onnx
import torch
from torch import nn

HERE = Path(__file__).parent
WIDTH = 8


class DLRM(nn.Module):
    """Pooled embeddings and a dense tower, whose pairwise products feed a second tower."""

    def __init__(self) -> None:
        super().__init__()
        self.tables = nn.ModuleList(nn.Embedding(rows, WIDTH) for rows in clicks.TABLE_ROWS)
        for table in self.tables:
            nn.init.normal_(table.weight, std=0.1)
        self.bottom = nn.Sequential(
            nn.Linear(clicks.DENSE_FEATURES, 32), nn.ReLU(), nn.Linear(32, WIDTH), nn.ReLU()
        )
        self.register_buffer(
            "pairs", torch.triu_indices(len(self.tables) + 1, len(self.tables) + 1, 1), False
        )
        features = WIDTH + self.pairs.shape[1]
        self.top = nn.Sequential(nn.LayerNorm(features), nn.Linear(features, 32), nn.ReLU(), nn.Linear(32, 1))

    def forward(self, dense: torch.Tensor, ids: torch.Tensor) -> torch.Tensor:
        tower = self.bottom(dense)
        vectors = torch.stack([tower, *(table(ids[:, at]).sum(1) for at, table in enumerate(self.tables))], 1)
        products = (vectors @ vectors.transpose(1, 2))[:, self.pairs[0], self.pairs[1]]
        return self.top(torch.cat([tower, products], 1)).squeeze(1)


def export(model: DLRM) -> None:
    batch, size = next(clicks.batches()), {0: torch.export.Dim("batch")}
    example = (torch.from_numpy(batch["dense"]), torch.from_numpy(batch["ids"]))
    # The exporter's optimizer would merge weights that are equal now, and rename those that it transposes.
    program = torch.onnx.export(
        model.eval(), example, dynamic_shapes=(size, size), optimize=False, output_names=["logits"]
    )
    proto = program.model_proto
    # Training needs the exporter's notes, but not the folders that they name.
    for note in (note for node in proto.graph.node for note in node.metadata_props):
        note.value = re.sub(r'File "[^"]*?(torch/nn/[^"]*|[^"/]*)"', r'File "\1"', note.value)
    onnx.save(proto, HERE / "dlrm.onnx")


def train(model: DLRM) -> list[float]:
    optimizer = torch.optim.Adagrad(
        model.parameters(), clicks.LEARNING_RATE, initial_accumulator_value=0.001, eps=0
    )
    losses = []
    for batch in clicks.batches():
        dense, ids, labels = map(torch.from_numpy, batch.values())
        loss = nn.functional.binary_cross_entropy_with_logits(model(dense, ids), labels)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        losses.append(loss.item())
    return losses


if __name__ == "__main__":
    torch.manual_seed(0)
    dlrm = DLRM()
    export(dlrm)
    np.savetxt(HERE / "losses.txt", train(dlrm), "%.8f", header=f"PyTorch {torch.__version__}")
