"""A second check of the promises, for what may cost time but never a step.

The first check allows any rollback that is reported. Here every variable has two copies, and one holder is
lost at a time, so none is allowed.
"""
