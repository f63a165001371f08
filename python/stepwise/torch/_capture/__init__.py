"""From a module to a `Program`, by `torch.export`. What tracing would lose is refused."""
