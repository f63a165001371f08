"""Writes each module's program, and what PyTorch makes of it, for tests/torch_programs."""

import os
from pathlib import Path

import numpy as np
import torch
from modules import MODULES, trained_in_pytorch

import stepwise as sw

FIXTURES = Path(__file__).parents[1] / "torch_programs" / "fixtures"


def write(kind, make) -> None:
    torch.manual_seed(0)
    module, batches = kind(), [make(size) for size in (12, 9, 14)]
    model = sw.torch.load(module, batches[0], sw.Graph())
    program = model._tracer.example_program
    arrays = {f"constant {name}": array for name, array in program.constants.items()}
    arrays |= {f"batch {at}": batch.numpy() for at, batch in enumerate(batches)}
    weights = {name: model._tracer.weights[name].tensor for name in program.weights.values()}
    arrays |= {
        f"{'trained' if x.requires_grad else 'fixed'} {name}": x.detach().numpy().copy()
        for name, x in weights.items()
    }
    arrays["losses"] = np.array(trained_in_pytorch(module, batches, 3))
    arrays |= {f"after {name}": x.detach().numpy() for name, x in weights.items()}
    nodes = [node._replace(origin=os.path.basename(node.origin)) for node in program.nodes]
    arrays["program"] = np.frombuffer(repr(program._replace(constants={}, nodes=nodes)).encode(), np.uint8)
    np.savez_compressed(FIXTURES / kind.__name__.lower(), **arrays)


if __name__ == "__main__":
    for entry in MODULES.items():
        write(*entry)
