"""The functions on tensors, under NumPy's names. Each is a thin layer over the native operations."""
