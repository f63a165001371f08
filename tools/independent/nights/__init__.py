"""Nights under faults: names, forks, deltas, evaluations, growing folders, keyed tables and backups.

Written from the documents. The clients use the public API alone, and the checker imports nothing of Stepwise.
"""
