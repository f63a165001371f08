"""Graphs and what they hold: tensors, variables, replicas and gradients."""
