//! Probes, which let a test show that it reached the rare case that it is named for.
//!
//! A seed that once met a bug usually stops meeting it as soon as any timing changes, and its test then passes for
//! ever. So the code that handles a rare case calls [`Probe::hit`], and the test requires that it was called. Hits are
//! counted for each thread, since a simulation runs on one. A probe belongs on a rare path, and changes no behaviour.
//!
//! A test of real processes reads the hits from their logs, under the target `coverage`.
//!
//! The loops that could hold up a master also [count their work](count_work), so that a test can bound it without a clock.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

/// A rare case that the code handles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Probe {
    // Steps and sessions.
    /// A reader committed after a checkpoint had passed the number that was reserved for it.
    ReaderCommittedBehindCheckpoint,
    /// A variable that a step had made again was dropped, since the step was refused.
    RefusedStepsVariableDropped,
    // Backups.
    /// A laggard or a guest dropped a step that had committed without it.
    PassedRunDropped,
    /// A backup was woken, since its part's own machine was late.
    BackupWoken,
    /// A backup's transfer came before that of its part's own machine.
    BackupCameFirst,
    /// Two hosts sent the same transfer, and their digests were compared.
    DigestsCompared,
    // Rows on disk.
    /// A shard asked its disk for rows that a step wants.
    RowsReadFromDisk,
    /// A segment of a shard's rows on disk was cleaned.
    RowLogCleaned,
    /// Some of a packed shard's rows were put in their own places.
    ShardUnpacked,
    /// A write was refused, since an elastic shard had no more memory to grow into.
    ElasticShardWasFull,
    /// Rows were not written, since the disk had failed to take earlier ones.
    DiskRefusedRows,
    /// A task ended, since its disk had not given a row back.
    DiskLostRows,
    /// A task waited for a disk that had stalled.
    DiskHungTask,
    /// A write went beside a value that a reader had borrowed, and did not copy it.
    WriteLaidOverReader,
    /// A reader of an older version got the shard's own tensor, and no copy.
    OldVersionLent,
    // Parcels.
    /// The leader forwarded a piece for a client that could not reach its agent.
    PieceForwarded,
    /// A client was asked for a step's feeds again, since their agent was lost or the plan had another root.
    FeedsSentAgain,
    /// A step committed before its client had collected its fetches.
    CommittedUncollected,
    /// A client made a read again, since a parcel of its answer was lost.
    RowsReadAgain,
    /// A read that pinned nothing found that its version had gone.
    PeekCameTooLate,
    /// A read whose task was late was asked of another copy.
    ReadHedged,
    // Durability.
    /// A leader found that the fence it tried to create was there already.
    TokenTaken,
    /// A leader that was about to write found that the store no longer had its fence.
    FenceWasMissing,
    /// A workspace lost a shard that a store which had been put back lacked too, and went back to what that store held.
    FellBackToBackup,
    /// The masters followed their store into a new life.
    BackupWasPutBack,
    /// The store went back within one life, and was left alone.
    StoreWentBack,
    /// The store had a manifest that the masters' log lacked.
    StoreAheadOfLog,
    /// The simulator's store took a manifest after one with a later token, and the same stem.
    LateManifestOutranked,
    /// A range tombstone took the place of the tombstones before it.
    TombstonesCompacted,
    /// A list of the history waited for the manifest that has its last reader.
    HistoryAwaitedManifest,
    // Saves and loads.
    /// A save found that the store lacked a part that it built on, or that one was damaged, and began again.
    SaveFoundFlaw,
    /// A scrub found a damaged part.
    ScrubFoundDamage,
    /// A full save needed another stage.
    FullSaveStaged,
    /// A save's caller was told that the store is away, and the save went on.
    SaveOutlivedCaller,
    /// A task went on with a save that had lost its leader or its store.
    SaveResumed,
    /// Saves that had waited long were all given the latest of their cuts.
    SavesCaughtUp,
    /// A shard wrote the changes of several small saves again, to take their place.
    LayersMerged,
    /// Lists of parts went into an index, for manifests to refer to.
    IndexWritten,
    /// A task wrote a late part again.
    PartWrittenAgain,
    /// A save that added nothing went by the check of one ahead of it.
    SaveSharedCheck,
    /// A fork took a variable's parts as they are.
    ForkLinkedParts,
    /// A fork's shard was made from the parts as they were checked, and did not read them again.
    ForkUsedPreload,
    /// A lost shard's load went on from what had been read during its grace.
    LoadUsedPreload,
    /// The simulator compared a delta that changes something with the full export.
    DeltaChecked,
    /// A shard followed a rollback by putting back the rows that had changed.
    ShardRewound,
    /// Several threads laid down a stretch of a shard.
    LoadUsedThreads,
    /// A piece of a new copy, or a read of a scrub, had to wait for its turn because steps had slowed.
    TransferGaveWay,
    // Shards and copies.
    /// A join came on a connection that was older than that of the agent which has its name.
    LateJoinRefused,
    /// A standby whose load had failed was loaded again, because its home was out of reach.
    StandbyReloadedWithoutHome,
    /// A copy that had been given up was sent only the rows that it had missed.
    CopyCaughtUpOnChangedRows,
    /// A new copy went on from where an earlier leader's stream had left it.
    CopyResumed,
    /// A copy that had been given up had missed no step, and became a standby again.
    CopyReinstated,
    /// A copy that was on a compute task only for want of any other was made again on a parameter task.
    CopyLeftComputeTask,
    /// A simulated machine that had been given notice was told that it may stop.
    MachineReleased,
    /// Shards were moved to even them out.
    ShardsLevelled,
    /// A shard got a copy in another zone, because all of its copies were in one.
    CopyMovedToAnotherZone,
    /// The rows of a write had no room in memory, and went to disk.
    WriteWasSpilled,
    /// So did the old rows that a save or a read had pinned.
    PinnedRowsSpilled,
    /// So did the whole of such a version.
    PinnedVersionEvicted,
    /// A large write was staged in more than one slice.
    WriteStagedInSlices,
    /// A shard stopped part of the way through undoing a write.
    WriteUndoneInSlices,
    /// A shard stopped part of the way through folding a write.
    WriteFoldedInSlices,
    // Backups.
    /// A running step went on without a machine that a fault had struck.
    AttemptOutlastedFault,
    /// So did an installed plan.
    PlanOutlastedFault,
    /// A launch left out a machine that was away, or had yet to catch up.
    LaunchLeftMachineOut,
    /// A part failed for its machine's own reasons, and was left to another machine.
    BackupOutlastedFailure,
    /// The leader heard that two hosts of a part had sent different bits.
    HostsDisagreed,
    /// A save that was written waited for the machines that may have compared its steps.
    SaveAwaitedHearing,
    /// One of those did not answer in time.
    HearingTimedOut,
    // Plans.
    /// A task was given a program that merges the ids of several sources, which is usually an agent's work.
    TaskMergesIds,
    /// A task was given a program that sums the terms of several replicas.
    TaskSumsReplicas,
    /// A step used a shard that its variable's last write had left out.
    UsedShardLeftOutOfWrite,
    /// A step took a variant of its plan because a shard that it did not need was away.
    PlannedAroundAbsentShard,
    /// A plan was made from the decisions behind the last one.
    PlanWasRepaired,
    /// A plan's machines or their shares changed, because their measures had.
    PlanWasRecast,
    /// A step's turn came while its next plan was being installed, so it was offered the one before.
    OutgoingPlanOffered,
    /// A fault, an abort or a change of holders came while a step's next plan was being installed.
    OutgoingPlanAbandoned,
    /// A new leader went on with a plan that its machines had kept.
    PlanWasInherited,
    /// A lost machine's part of a plan went to a machine that had none.
    IdleMachineTookOver,
    /// It went to a machine that already had a part.
    BusyMachineTookOver,
    /// A plan was patched for shards that had new homes.
    PatchFollowedHomes,
    /// A plan was patched for shards that had other standbys.
    PatchFollowedStandbys,
    /// A step needed a plan while the planner was searching for a better one.
    NeededPlanReplacedSearch,
    /// The leader took a machine's heartbeat from its relay.
    HeartbeatRelayed,
    /// Steps went on without a machine that had not answered a ping, or a task that was halted.
    SuspectWasLeft,
    /// Such a suspect went on after all.
    SuspicionWasWrong,
    /// An epoch went on after the loss of a machine that held shards, since no running step needed it.
    EpochOutlivedHolder,
    /// A shard undid the write of an aborted attempt, while the epoch went on.
    WriteUndoneWithinEpoch,
    /// A step started again because it followed an aborted attempt, while the epoch went on.
    StepRestartedWithinEpoch,
    /// A task was suspected, while its machine went on answering.
    TaskWasSuspected,
    /// A slow machine's shard made its standby its home.
    StragglerHandedOver,
    /// A shard's home moved off a machine whose lateness kept holding steps up.
    ShardLeftLateMachine,
    /// An idle machine answered promptly, and was not taken back because its link was still thin.
    LinkProvedThin,
    /// A hand-over, or a way round a link, made steps slower and was given up.
    RemedyWasUndone,
    /// Plans were told to go round a link that was slow or kept failing.
    LinkWasAvoided,
    /// A machine's shards were to move away, because there was no way round its failing links.
    MachineWasEvacuated,
    /// So were those of a machine whose host kept stalling it.
    StallingHolderWasLeft,
    // Workers.
    /// A plan's succession ended because another plan had written one of its variables.
    SuccessionEndedByAnotherWriter,
    /// An epoch ended while running steps had kept tensors for later ones.
    EpochEndedInASuccession,
    /// A step took a tensor that an earlier one had kept.
    KeptValueRecalled,
    /// A directory found that an owner has a row which a step reads.
    RowServedByItsOwner,
    /// A step recalled rows from further back than the least reach.
    RowsRecalledFromLongAgo,
    /// A step reads a row that a recent one wrote without its owner, for lack of a preview.
    RowAwaitedAtItsShard,
    /// Rows were read from a shard that did not yet have the version named in the launch.
    RowsReadEarly,
    /// A transfer waited to ride with another frame.
    TransferRode,
    /// Frames for shards waited while their agent worked on.
    FramesTrailed,
    /// A transfer was put together from fragments.
    TransferReassembled,
}

thread_local! {
    static HITS: RefCell<Hits> = RefCell::default();
    static WORK: Cell<u64> = const { Cell::new(0) };
}

impl Probe {
    /// Records that this thread has met the case.
    pub fn hit(self) {
        let count =
            HITS.with_borrow_mut(|hits| *hits.0.entry(self).and_modify(|count| *count += 1).or_insert(1));
        // There is a line for each doubling, so the lines add up to at least half of the hits.
        if count.is_power_of_two() {
            tracing::debug!(target: "coverage", "reached {self:?} {} times", count.div_ceil(2));
        }
    }

    /// Records that this thread has met the case if `condition` holds, and returns `condition`.
    pub fn hit_if(self, condition: bool) -> bool {
        if condition {
            self.hit();
        }
        condition
    }
}

/// How often each probe was hit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hits(BTreeMap<Probe, u64>);

impl Hits {
    /// How often this probe was hit.
    pub fn count(&self, probe: Probe) -> u64 {
        self.0.get(&probe).copied().unwrap_or_default()
    }

    /// Each probe that was hit, and how often.
    pub fn iter(&self) -> impl Iterator<Item = (Probe, u64)> {
        self.0.iter().map(|(&probe, &count)| (probe, count))
    }

    /// Adds the hits of another run.
    pub fn add(&mut self, other: &Self) {
        other.iter().for_each(|(probe, count)| *self.0.entry(probe).or_default() += count);
    }
}

/// Returns this thread's hits, and starts counting from zero.
pub fn take_hits() -> Hits {
    HITS.take()
}

/// Notes that this thread has gone through so many steps, shards or parts.
pub fn count_work(items: usize) {
    WORK.set(WORK.get().wrapping_add(items as u64));
}

/// Returns this thread's count of work, and starts it again from zero.
pub fn take_work() -> u64 {
    WORK.take()
}
