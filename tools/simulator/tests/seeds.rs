//! A short run of the simulator. `./run simulate` makes long ones.

use stepwise_protocol::coverage::Probe;
use stepwise_simulator::Family::*;
use stepwise_simulator::{Case, Family, Summary, neighbours, replay, sweep, sweep_with_hashes};

/// Runs the seeds, and fails if any of them breaks a promise.
#[track_caller]
fn kept_promises(cases: impl Iterator<Item = Case> + Send) -> Summary {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let summary = sweep(cases, threads, |_| {});
    assert_eq!(summary.violations.iter().next(), None, "see `./run simulate --family FAMILY --trace SEED`");
    summary
}

#[track_caller]
fn assert_reached(summary: &Summary, probe: Probe) {
    assert!(summary.probes.count(probe) > 0, "no seed reached {probe:?}");
}

#[test]
fn the_promises_hold() {
    let summary = kept_promises(Plain.cases(0..400));
    assert!(summary.steps > 10_000 && summary.faults > 1_000 && summary.rollbacks > 100, "{summary:?}");
    for probe in [Probe::UsedShardLeftOutOfWrite, Probe::PlannedAroundAbsentShard] {
        assert!(summary.probes.count(probe) > 0, "{probe:?}");
    }
}

#[test]
fn the_promises_hold_when_owners_serve_the_next_step() {
    let summary = kept_promises(Training.cases(0..200));
    assert!(summary.steps > 10_000 && summary.faults > 500 && summary.reshards > 20, "{summary:?}");
    for probe in [
        Probe::KeptValueRecalled,
        Probe::RowsRecalledFromLongAgo,
        Probe::FramesTrailed,
        Probe::RowServedByItsOwner,
        Probe::RowAwaitedAtItsShard,
        Probe::RowsReadEarly,
        Probe::SuccessionEndedByAnotherWriter,
        Probe::EpochEndedInASuccession,
    ] {
        assert_reached(&summary, probe);
    }
}

#[test]
fn the_promises_hold_when_backups_repeat_the_work_of_laggards() {
    let summary = kept_promises(Laggards.cases(0..300));
    assert!(summary.steps > 10_000 && summary.faults > 2_000, "{summary:?}");
    for probe in [
        Probe::BackupWoken,
        Probe::BackupCameFirst,
        Probe::DigestsCompared,
        Probe::PassedRunDropped,
        Probe::AttemptOutlastedFault,
        Probe::PlanOutlastedFault,
        Probe::LaunchLeftMachineOut,
        Probe::StepRestartedWithinEpoch,
        Probe::PlanWasRecast,
        Probe::RowServedByItsOwner,
    ] {
        assert_reached(&summary, probe);
    }
}

#[test]
fn the_promises_hold_when_a_parts_hosts_stop_in_turn_run_short_or_disagree() {
    let summary = kept_promises(Hosts.cases(0..200));
    assert!(summary.steps > 10_000 && summary.faults > 2_000, "{summary:?}");
    for probe in [
        Probe::BackupOutlastedFailure,
        Probe::HostsDisagreed,
        Probe::SaveAwaitedHearing,
        Probe::HearingTimedOut,
    ] {
        assert_reached(&summary, probe);
    }
}

#[test]
fn the_promises_hold_when_transfers_wait_for_room_and_for_grants() {
    // The next test has the seed that is left out.
    let summary = kept_promises(Pacing.cases((0..100).filter(|&seed| seed != 29)));
    assert!(summary.steps > 5_000, "{summary:?}");
    assert_reached(&summary, Probe::TransferReassembled);
}

#[test]
#[should_panic(expected = "known issue: save_behind_slow_steps_is_not_charged_for_a_failing_store")]
fn a_save_behind_slow_steps_ends_in_time_if_the_store_fails_meanwhile() {
    let mut outcomes = neighbours(Case { family: Pacing, seed: 29 }).take(300);
    if let Some(violation) = outcomes.find_map(|it| it.violation) {
        assert!(violation.promise == "bounded" && violation.detail.contains("'s Save at"), "{violation:?}");
        panic!("known issue: save_behind_slow_steps_is_not_charged_for_a_failing_store");
    }
}

#[test]
fn the_promises_hold_while_gradients_are_pending() {
    let summary = kept_promises(Delay.cases(0..300));
    assert!(summary.steps > 10_000 && summary.faults > 500 && summary.rollbacks > 100, "{summary:?}");
    assert!(summary.reshards > 20 && summary.cuts > 0, "{summary:?}");
}

#[test]
fn the_promises_hold_with_copies_moves_and_drains() {
    let summary = kept_promises(Copies.cases(1_000_000_000..1_000_000_300));
    assert!(summary.steps > 10_000 && summary.faults > 500, "{summary:?}");
}

#[test]
fn the_promises_hold_and_every_copy_finds_its_place_under_churn() {
    let summary = kept_promises(Churn.cases(0..100));
    assert!(summary.steps > 3_000 && summary.faults > 500, "{summary:?}");
    assert_reached(&summary, Probe::CopyLeftComputeTask);
    assert_reached(&summary, Probe::ShardsLevelled);
    assert_reached(&summary, Probe::MachineReleased);
}

#[test]
fn the_promises_hold_when_the_masters_come_back_on_old_disks() {
    let summary = kept_promises(OldDisks.cases(2_000_000_000..2_000_000_300));
    assert!(summary.steps > 5_000 && summary.rollbacks > 100, "{summary:?}");
}

#[test]
fn the_promises_hold_when_the_masters_keep_forgetting_and_the_store_is_full() {
    let summary = kept_promises(Amnesia.cases(30_000_000_000..30_000_000_300));
    assert!(summary.steps > 3_000 && summary.rollbacks > 500, "{summary:?}");
}

#[test]
fn quotas_outlast_the_masters_log() {
    let summary = kept_promises(Quotas.cases(35_000_000_000..35_000_000_100));
    assert!(summary.faults > 500 && summary.rollbacks > 100, "{summary:?}");
}

#[test]
fn the_promises_hold_when_machines_sleep_through_epochs() {
    let summary = kept_promises(Sleepers.cases(3_000_000_000..3_000_000_100));
    assert!(summary.steps > 5_000 && summary.faults > 300, "{summary:?}");
}

#[test]
fn the_promises_hold_when_reports_arrive_late() {
    let summary = kept_promises(LateReports.cases(3_500_000_000..3_500_000_100));
    assert!(summary.steps > 5_000 && summary.faults > 300, "{summary:?}");
}

#[test]
fn the_promises_hold_when_steps_overtake_each_other() {
    let summary = kept_promises(SlowSteps.cases(4_000_000_000..4_000_000_100));
    assert!(summary.steps > 5_000 && summary.faults > 200, "{summary:?}");
    assert_reached(&summary, Probe::ReaderCommittedBehindCheckpoint);
}

#[test]
fn the_promises_hold_when_variables_are_resharded() {
    let summary = kept_promises(Reshards.cases(10_000_000_000..10_000_000_960));
    assert!(summary.steps > 12_000 && summary.faults > 1_800 && summary.reshards > 3_000, "{summary:?}");
}

#[test]
fn new_shards_outlive_the_leader_that_had_them_loaded() {
    let summary = kept_promises(Handovers.cases(15_000_000_000..15_000_000_050));
    assert!(summary.faults > 100 && summary.reshards > 100 && summary.rollbacks == 0, "{summary:?}");
}

#[test]
fn the_promises_hold_when_hot_shards_are_cut() {
    let summary = kept_promises(Hot.cases(20_000_000_000..20_000_000_500));
    assert!(summary.steps > 25_000 && summary.faults > 1_000 && summary.cuts > 250, "{summary:?}");
    assert!(summary.rollbacks > 200 && summary.reshards > 200, "{summary:?}");
}

/// These are no proof of any fix, since a seed stops meeting its case when timing changes. Each case has a scripted
/// test beside the coordinator, or a probe above. They stay because their scenarios are unusually hard.
#[test]
fn the_promises_hold_for_seeds_that_once_failed() {
    let seeds: &[(Family, &[u64])] = &[
        (Listings, &[50_016_620]),
        (Zones, &[8063]),
        (Copies, &[60_057_553, 60_097_937, 1_007_008_473]),
        (Reshards, &[60_037_670]),
        (SlowSteps, &[4_007_011_616, 4_009_029_732, 4_011_005_830, 4_012_008_514]),
        (Copies, &[1_000_000_774, 1_000_019_995, 1_001_023_972, 1_007_006_448]),
        (OldDisks, &[2_000_005_314]),
        (Reshards, &[10_000_001_992, 10_000_015_144, 10_007_010_398]),
        (
            Amnesia,
            &[30_000_003_681, 30_000_011_851, 30_000_196_474, 30_001_002_674, 30_001_028_787, 30_001_029_785],
        ),
        (Quotas, &[35_000_016_225, 35_013_002_086]),
        (
            SlowSteps,
            &[
                4_001_008_659,
                4_001_016_318,
                4_002_022_338,
                4_003_028_925,
                4_003_035_621,
                4_003_064_118,
                4_003_082_047,
            ],
        ),
        (Plain, &[7_025_912]),
        (Hot, &[20_001_006_938]),
    ];
    kept_promises(seeds.iter().flat_map(|(family, seeds)| family.cases(seeds.iter().copied())));
}

#[test]
fn a_seed_replays_exactly() {
    for case in Plain.cases(0..20) {
        let (first, again) = (replay(case), replay(case));
        assert!(first.trace.len() > 100);
        assert_eq!(first.trace.iter().zip(&again.trace).find(|(first, again)| first != again), None);
        assert!(first == again);

        let untraced = sweep(std::iter::once(case), 1, |_| {});
        assert_eq!((untraced.steps, untraced.simulated), (first.steps, first.simulated));
    }
}

#[test]
fn a_trace_has_a_hash_that_is_its_own_and_repeats() {
    let hashes = || sweep_with_hashes(Copies.cases(0..8), 2).trace_hashes;
    let first = hashes();
    assert_eq!(first.values().collect::<std::collections::BTreeSet<_>>().len(), 8);
    assert_eq!(first, hashes());
}

#[test]
fn the_promises_hold_when_manifests_land_long_after_their_leaders_have_gone() {
    let summary = kept_promises(LateWrites.cases(0..200));
    for probe in [Probe::LateManifestOutranked, Probe::TokenTaken, Probe::StoreAheadOfLog] {
        assert!(summary.probes.count(probe) > 0, "{probe:?}: {summary:?}");
    }
}

#[test]
fn a_lost_log_takes_no_reader_out_of_the_history() {
    let summary = kept_promises(Listings.cases(0..200));
    assert!(summary.probes.count(Probe::HistoryAwaitedManifest) > 0 && summary.rollbacks > 50, "{summary:?}");
}

#[test]
fn the_last_checkpoint_restores_whatever_the_store_has_lost() {
    use stepwise_protocol::coverage::Probe::*;
    let summary = kept_promises(Stores.cases(0..300));
    for probe in [
        SaveFoundFlaw,
        ScrubFoundDamage,
        FullSaveStaged,
        SaveOutlivedCaller,
        SaveResumed,
        ShardRewound,
        LoadUsedPreload,
    ] {
        assert!(summary.probes.count(probe) > 0, "{probe:?}");
    }
}

#[test]
fn no_step_is_lost_with_a_whole_zone() {
    // Only about one seed in thirty reinstates a copy, so fewer may all miss that.
    let summary = kept_promises(Zones.cases(0..450));
    // The judge allows no loss here but those of the clients' own restores.
    assert!(summary.faults > 600, "{summary:?}");
    for probe in [
        Probe::CopyMovedToAnotherZone,
        Probe::CopyCaughtUpOnChangedRows,
        Probe::CopyReinstated,
        Probe::PlanWasRepaired,
        Probe::PlanWasInherited,
        Probe::HeartbeatRelayed,
        Probe::SuspectWasLeft,
        Probe::SuspicionWasWrong,
    ] {
        assert!(summary.probes.count(probe) > 0, "no seed reached {probe:?}");
    }
}

#[test]
fn the_promises_hold_when_plans_are_patched_for_new_holders() {
    let summary = kept_promises(Failovers.cases(0..60));
    for probe in [Probe::PatchFollowedHomes, Probe::PatchFollowedStandbys, Probe::BusyMachineTookOver] {
        assert!(summary.probes.count(probe) >= 10, "{probe:?}: {summary:?}");
    }
}

#[test]
fn every_call_ends_while_one_fault_keeps_coming_back() {
    let summary = kept_promises(Relapses.cases(0..24));
    assert!(summary.steps > 1_000 && summary.faults > 2_000, "{summary:?}");
}

#[test]
fn a_loop_that_starts_over_leaves_out_the_steps_that_were_blamed_for_crashes() {
    kept_promises(Relapses.cases(21037..21038));
}

#[test]
fn the_promises_hold_when_links_are_slow_or_keep_stalling() {
    let summary = kept_promises(Links.cases(0..120));
    for probe in [
        Probe::LinkWasAvoided,
        Probe::MachineWasEvacuated,
        Probe::TaskWasSuspected,
        Probe::StragglerHandedOver,
    ] {
        assert_reached(&summary, probe);
    }
}

#[test]
fn the_promises_hold_when_machines_take_over_one_anothers_parts() {
    let summary = kept_promises(Takeovers.cases(0..150));
    for probe in [Probe::IdleMachineTookOver, Probe::BusyMachineTookOver, Probe::PlanWasInherited] {
        assert!(summary.probes.count(probe) >= 10, "{probe:?}: {summary:?}");
    }
}

#[test]
fn the_promises_hold_while_machines_and_their_shares_keep_changing() {
    let summary = kept_promises(Recasts.cases(0..150));
    for probe in [Probe::PlanWasRecast, Probe::OutgoingPlanOffered, Probe::OutgoingPlanAbandoned] {
        assert!(summary.probes.count(probe) >= 10, "{probe:?}: {summary:?}");
    }
}

#[test]
fn the_promises_hold_among_uploads_and_imports() {
    let summary = kept_promises(Uploads.cases(0..100));
    assert!(summary.steps > 5_000 && summary.rollbacks > 50, "{summary:?}");
}

#[test]
fn a_store_that_is_put_back_from_a_backup_is_mended() {
    let summary = kept_promises(Backups.cases(0..720));
    assert!(summary.faults > 1_800 && summary.rollbacks >= 540, "{summary:?}");
    for probe in [Probe::FellBackToBackup, Probe::BackupWasPutBack, Probe::StoreWentBack] {
        assert!(summary.probes.count(probe) >= 3, "{probe:?}: {summary:?}");
    }
}

#[test]
fn calls_end_in_time_while_the_store_is_unwell_on_and_off() {
    let summary = kept_promises(FlakyStores.cases(0..100));
    assert!(summary.faults > 1_000 && summary.longest_wait.as_secs() >= 25, "{summary:?}");
    for probe in [Probe::PartWrittenAgain, Probe::SaveSharedCheck] {
        assert_reached(&summary, probe);
    }
}

#[test]
fn the_promises_hold_when_messages_overtake_other_lanes() {
    let summary = kept_promises(Lanes.cases(0..100));
    assert!(summary.steps > 2_000 && summary.faults > 300, "{summary:?}");
}

#[test]
fn a_reader_whose_commit_old_disks_forgot_may_run_again() {
    kept_promises(LateWrites.cases([101_676_235]));
}

#[test]
fn the_promises_hold_when_work_is_done_in_slices() {
    let summary = kept_promises(Slices.cases((0..100).chain([820_005_293, 820_007_842, 830_011_785])));
    for probe in [
        Probe::WriteStagedInSlices,
        Probe::WriteUndoneInSlices,
        Probe::WriteFoldedInSlices,
        Probe::WriteWasSpilled,
        Probe::WriteLaidOverReader,
    ] {
        assert_reached(&summary, probe);
    }
}

#[test]
fn the_promises_hold_with_rows_on_disks_that_spoil_them() {
    let summary = kept_promises(RowsOnDisk.cases(0..150));
    for probe in [
        Probe::RowsReadFromDisk,
        Probe::RowLogCleaned,
        Probe::DiskLostRows,
        Probe::DiskRefusedRows,
        Probe::DiskHungTask,
    ] {
        assert_reached(&summary, probe);
    }
}

#[test]
fn names_and_forks_outlast_whatever_saves_do() {
    let summary = kept_promises(Names.cases(0..150).chain(NamedBackups.cases(0..50)));
    assert!(summary.steps > 5_000 && summary.rollbacks > 200, "{summary:?}");
    for probe in [Probe::ForkLinkedParts, Probe::ForkUsedPreload, Probe::DeltaChecked] {
        assert_reached(&summary, probe);
    }
}

#[test]
fn the_promises_hold_when_tensors_go_around_the_leader() {
    let summary = kept_promises(Parcels.cases(0..200));
    for probe in
        [Probe::PieceForwarded, Probe::FeedsSentAgain, Probe::CommittedUncollected, Probe::RowsReadAgain]
    {
        assert_reached(&summary, probe);
    }
}

#[test]
fn a_save_behind_failing_steps_ends_in_time() {
    kept_promises(Relapses.cases([773_002_982]));
}

#[test]
#[should_panic(expected = "known issue: save_ends_late_if_the_log_is_lost_while_the_store_fails")]
fn a_save_ends_in_time_if_the_log_is_lost_while_the_store_fails() {
    // About one in 300 shows it.
    let mut outcomes = neighbours(Case { family: Upgrades, seed: 1_610_010_105 }).take(3000);
    if let Some(violation) = outcomes.find_map(|it| it.violation) {
        assert!(violation.promise == "bounded" && violation.detail.contains("'s Save at"), "{violation:?}");
        panic!("known issue: save_ends_late_if_the_log_is_lost_while_the_store_fails");
    }
}

#[test]
fn a_slow_step_among_other_sessions_failing_steps_ends_in_time() {
    kept_promises(Relapses.cases([1_600_007_554]));
}

#[test]
fn a_backlog_of_slow_steps_clears_in_time_beside_a_session_whose_steps_fail() {
    kept_promises(Relapses.cases([1_600_079_404]));
}

#[test]
fn attempts_are_aborted_while_their_epochs_go_on() {
    let summary = kept_promises(SlowSteps.cases(1_710_000_000..1_710_000_024));
    assert_reached(&summary, Probe::WriteUndoneWithinEpoch);
    assert_reached(&summary, Probe::StepRestartedWithinEpoch);
}

#[test]
fn naming_a_checkpoint_whose_part_was_mended_fails_only_for_a_cause() {
    kept_promises(Names.cases([1_600_145_516]));
}

#[test]
fn the_promises_hold_before_and_as_the_logs_version_rises() {
    let summary = kept_promises(Upgrades.cases(0..300));
    assert!(summary.steps > 10_000 && summary.faults > 1_000 && summary.rollbacks > 100, "{summary:?}");
}
