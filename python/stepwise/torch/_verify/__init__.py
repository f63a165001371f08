"""Holds a trace and its translation to what PyTorch itself does."""
