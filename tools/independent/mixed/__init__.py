"""Training with owners, beside sparse steps, whole-variable steps, writes, saves and warm starts.

Machines, zones, masters and the store fail meanwhile. journal/mixed-check.md lists the rules.
"""
