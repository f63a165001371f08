"""What a kind of fault asks of a run. A schedule leaves out the kinds whose needs are not met."""

from enum import Flag, auto


class Need(Flag):
    NOTHING = 0

    FOLDER = auto()
    """The store is a folder."""
    CUTS = auto()
    IMPAIRMENTS = auto()
    ZONES = auto()

    ROLLBACKS = auto()
    """Every workload allows a rollback even where it has two copies."""
    OUTAGES = auto()
    """Every workload allows for a long time without a store or a leader."""
    FLIPPED_BITS = auto()
    """Every workload allows for parts that read back wrongly for a while."""
    SCRUBS = auto()
    """Every workload scrubs and saves once the store has been damaged for good."""
    BACKUPS = auto()
    """Every workload's rules know which confirmations a backup may erase."""
    TAKEOVERS = auto()
    """Every workload's clients can go over to a second cluster."""
