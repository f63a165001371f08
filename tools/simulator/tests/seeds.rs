//! A short run of the simulator. `./run simulate` makes long ones.

use stepwise_protocol::coverage::Probe;
use stepwise_simulator::Family::*;
use stepwise_simulator::{Case, Summary, replay, sweep};

/// Runs the seeds, and fails if any of them breaks a promise.
#[track_caller]
fn kept_promises(cases: impl Iterator<Item = Case> + Send) -> Summary {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let summary = sweep(cases, threads, |_| {});
    assert_eq!(
        summary.violations.first_key_value(),
        None,
        "see `./run simulate --family FAMILY --trace SEED`"
    );
    summary
}

#[test]
fn the_promises_hold() {
    let summary = kept_promises(Plain.cases(0..400));
    assert!(summary.steps > 10_000 && summary.faults > 1_000 && summary.rollbacks > 100, "{summary:?}");
}

#[test]
fn the_promises_hold_with_copies_moves_and_drains() {
    let summary = kept_promises(Copies.cases(1_000_000_000..1_000_000_300));
    assert!(summary.steps > 10_000 && summary.faults > 500, "{summary:?}");
}

#[test]
fn machines_that_find_a_new_leader_late_keep_their_copies() {
    assert_eq!(kept_promises(Copies.cases([1_000_000_774])).rollbacks, 0);
}

#[test]
fn a_standby_whose_load_failed_tries_again_when_its_home_has_gone() {
    kept_promises(Copies.cases([1_001_023_972]));
}

#[test]
fn a_step_that_finds_no_room_is_not_overtaken_when_a_machine_joins() {
    kept_promises(Copies.cases([1_000_019_995]));
}

#[test]
fn a_lost_clusters_late_manifest_does_not_hide_a_workspace_of_the_same_name() {
    kept_promises(OldDisks.cases([2_000_005_314]));
}

#[test]
fn the_promises_hold_when_the_masters_come_back_on_old_disks() {
    let summary = kept_promises(OldDisks.cases(2_000_000_000..2_000_000_300));
    assert!(summary.steps > 5_000 && summary.rollbacks > 100, "{summary:?}");
}

#[test]
fn a_restore_between_two_recoveries_is_not_heard_of_while_the_store_is_full() {
    kept_promises(Reshards.cases([10_000_015_144]));
}

#[test]
fn a_forgotten_steps_history_does_not_pass_for_that_of_the_next_with_its_number() {
    kept_promises(Reshards.cases([10_000_001_992]));
}

#[test]
fn an_old_disks_recovery_does_not_outrank_a_later_clusters() {
    kept_promises(Amnesia.cases([30_000_003_681]));
}

#[test]
fn the_promises_hold_when_the_masters_keep_forgetting_and_the_store_is_full() {
    let summary = kept_promises(Amnesia.cases(30_000_000_000..30_000_000_300));
    assert!(summary.steps > 3_000 && summary.rollbacks > 500, "{summary:?}");
}

#[test]
fn an_old_disk_does_not_forget_a_run_that_has_had_no_step() {
    kept_promises(Amnesia.cases([30_000_196_474]));
}

#[test]
fn a_step_that_a_restore_was_said_to_undo_does_not_come_back_with_a_recovery() {
    kept_promises(Quotas.cases([35_000_016_225]));
}

#[test]
fn a_late_manifest_of_one_recovery_does_not_outrank_the_next_ones_saves() {
    kept_promises(Amnesia.cases([30_001_002_674, 30_001_028_787]));
}

#[test]
fn a_crashed_sessions_step_does_not_commit_behind_those_that_follow_its_cancel() {
    kept_promises(Amnesia.cases([30_001_029_785]).chain(SlowSteps.cases([4_003_064_118])));
}

#[test]
fn a_step_is_not_told_of_the_failure_of_a_crashed_sessions_attempt() {
    kept_promises(Copies.cases([1_007_006_448]));
}

#[test]
fn a_crashed_sessions_steps_may_outlast_its_successor() {
    kept_promises(Plain.cases([7_025_912]));
}

#[test]
fn a_reshard_whose_connection_keeps_breaking_keeps_its_place() {
    kept_promises(Reshards.cases([10_007_010_398]));
}

#[test]
fn no_step_overtakes_a_refused_one_when_old_disks_forget_the_refusal() {
    kept_promises(Amnesia.cases([30_000_011_851]));
}

#[test]
fn an_old_disk_does_not_sweep_away_the_parts_of_a_manifest_on_its_way() {
    kept_promises(Quotas.cases([35_013_002_086]));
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
}

#[test]
fn no_step_seems_to_overtake_a_reader_that_a_lost_log_forgot() {
    kept_promises(SlowSteps.cases([4_001_008_659]));
}

#[test]
fn a_backlog_of_slow_steps_may_outlast_the_bound_after_a_fault() {
    kept_promises(SlowSteps.cases([4_001_016_318, 4_002_022_338, 4_003_035_621, 4_003_082_047]));
}

#[test]
fn a_session_that_waited_for_the_store_to_open_gives_up_in_time() {
    kept_promises(SlowSteps.cases([4_003_028_925]));
}

#[test]
fn the_promises_hold_when_variables_are_resharded() {
    let summary = kept_promises(Reshards.cases(10_000_000_000..10_000_000_900));
    assert!(summary.steps > 12_000 && summary.faults > 1_800 && summary.reshards > 3_000, "{summary:?}");
}

#[test]
fn new_shards_outlive_the_leader_that_had_them_loaded() {
    let summary = kept_promises(Handovers.cases(15_000_000_000..15_000_000_050));
    assert!(summary.faults > 100 && summary.reshards > 100 && summary.rollbacks == 0, "{summary:?}");
}

#[test]
fn the_promises_hold_when_hot_shards_are_cut() {
    let summary = kept_promises(Hot.cases(20_000_000_000..20_000_000_250));
    assert!(summary.steps > 12_500 && summary.faults > 500 && summary.cuts > 150, "{summary:?}");
    assert!(summary.rollbacks > 100 && summary.reshards > 100, "{summary:?}");
}

#[test]
fn saves_that_overlap_do_not_starve_a_drop() {
    kept_promises(Hot.cases([20_001_006_938]));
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
    for probe in
        [SaveFoundFlaw, ScrubFoundDamage, FullSaveStaged, SaveOutlivedCaller, SaveResumed, ShardRewound]
    {
        assert!(summary.probes.count(probe) > 0, "{probe:?}");
    }
}
