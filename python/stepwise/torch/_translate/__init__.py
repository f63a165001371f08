"""From a `Program` to a graph's operations. Nothing here needs PyTorch."""
