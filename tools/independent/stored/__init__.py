"""What was confirmed must outlast the masters' disks, though the store freezes and fails as well.

The first check's clients are the load, and its checker judges them. Beside them *clerks* do all that is not a
step. journal/independent-check.md lists the rules.
"""
