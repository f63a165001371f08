//! The kinds of scenario.

/// A kind of scenario. A family and a seed together decide everything that happens in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Family {
    /// Every shard has one copy, and any of the ordinary faults may strike.
    Plain,
    /// Shards have second copies, and clients move them and drain machines.
    Copies,
    /// Masters also come back on old disks, and clients fall behind.
    OldDisks,
    /// Machines sleep through epochs while runs that do not need them go on.
    Sleepers,
    /// Machines are slow to report, while cancels end one epoch after another.
    LateReports,
    /// Many clients share one workspace, with slow steps for the others to overtake.
    SlowSteps,
    /// Variables are resharded, at times with a store that spoils what it is given.
    Reshards,
    /// The leader dies just as new shards take the old ones' place, and the store cannot give them again.
    Handovers,
    /// Ids crowd into a few rows, and the leader cuts and moves shards for that.
    Hot,
    /// The masters lose their log or its end again and again, while the store fails and clients restore.
    Amnesia,
    /// As in `amnesia`, while an operator sets quotas and leaders are deposed.
    Quotas,
    /// As in `quotas`, while manifests land long after their leaders have gone.
    LateWrites,
    /// As in `slow-steps`, while a client keeps listing the history and the masters lose their log.
    Listings,
    /// Most steps are of one training plan, with many in flight, among the clients and faults of another family.
    Training,
    /// The store hangs, is unmounted or loses parts, among full saves and scrubs. In the end every machine restarts, and
    /// the workspace must come back from its last checkpoint.
    Stores,
    /// Every shard has two copies, whole zones fail one at a time, and no step may be lost.
    Zones,
    /// The store is slow, and hangs or fails on and off for a long time, while clients wait for saves, loads and first values.
    FlakyStores,
    /// One client writes by uploads, and another starts variables from uploads and checkpoints, among the clients and faults of
    /// another family.
    Uploads,
    /// The whole store is put back from backups while an operator sets quotas, and at times while nodes freeze or crash. In the
    /// end every machine restarts and the masters lose their log, and the store must stand in for both.
    Backups,
    /// As in `training`, on several like compute machines that keep failing, so that plans are patched and inherited.
    Takeovers,
    /// Commands, reports and transfers overtake one another as their lanes allow, among the clients and faults of another family.
    Lanes,
    /// Workers treat tiny shards as they do large ones, so they read, write, undo and fold in slices and run kernels on other
    /// threads, among the clients and faults of another family.
    Slices,
    /// As in `training`, with two copies on like parameter machines, so that plans are patched for their shards' new holders.
    Failovers,
    /// As in `training`, but one link is slow and one machine's links keep stalling, so that plans go round them and shards move.
    Links,
    /// Many clients share steps of many seconds, while one fault strikes the same place again and again for ten minutes.
    Relapses,
    /// Machines of both kinds keep joining, rebooting and leaving for good. In most seeds no step may be lost.
    Churn,
    /// A client names checkpoints, goes back to them and releases them, and another forks one, among the clients and faults of another
    /// family. In the end the masters lose their log.
    Names,
    /// As in `backups`, while a client names checkpoints and releases them.
    NamedBackups,
    /// Tiny feeds, fetches and reads go in parcels as large ones do, and a client reads single variables, among the clients and faults
    /// of another family.
    Parcels,
    /// As in `training`, but gradients wait for two steps in dense and sparse variables.
    Delay,
    /// Any other family, but the log keeps its earlier version for a while, as it does until the last master has been upgraded.
    Upgrades,
    /// Parameter tasks keep nearly all their rows on disks that may spoil them, among the clients and faults of another family.
    RowsOnDisk,
    /// As in `training`, on like compute machines whose lateness and speed keep changing, so that plans are recast under faults.
    Recasts,
    /// As in `training`, with pairs or backups on like compute machines that keep freezing, dying and falling behind, while steps are
    /// cancelled and owners change.
    Laggards,
    /// As in `laggards`, but the faults are aimed at the two hosts of one part, and mostly of an owner's. They stop in turn, run short of
    /// memory, and disagree.
    Hosts,
    /// As in `training`, `delay` or `laggards`, but links have little room, so transfers are offered, granted, cut up and packed.
    Pacing,
}

impl std::fmt::Display for Family {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name = clap::ValueEnum::to_possible_value(self).expect("no family is hidden");
        f.write_str(name.get_name())
    }
}
