//! Machines whose parts have backups, and which are late, dead, or short of memory.

use std::time::Duration;

use stepwise_graph::NodeId;
use stepwise_program::MachineId;
use stepwise_protocol::client::{CallId, Error, Reply, Request};
use stepwise_protocol::control::{Disagreement, Liveness, Report};
use stepwise_protocol::step::{Failure, Launch, Shortage};
use stepwise_protocol::{Epoch, StepKey};

use super::health::{millis, training_in};
use super::world::{Agent, Client, PARAMETER, World, seconds};
use crate::TICK;

/// The machine whose part has a backup, the host of that, and a third like them.
const OWN: usize = 3;
const BACKUP: usize = 4;
const IDLE: usize = 5;

type Strike = fn(&mut World, usize);

const FAULTS: [(&str, Strike); 6] = [
    ("death", |world, machine| world.disconnect(machine)),
    ("silence", |world, machine| world.agents[machine].stalled = Some(Vec::new())),
    ("a dead task", |world, machine| world.restart_task(machine)),
    ("a halted task", |world, machine| world.agents[machine].liveness = Liveness::Silent),
    ("a frozen task", |world, machine| world.agents[machine].liveness = Liveness::Frozen),
    ("a cut", |world, machine| world.agents[machine].unreachable = vec![id(PARAMETER)]),
];

fn id(machine: usize) -> MachineId {
    MachineId(machine as u32)
}

struct Job {
    world: World,
    client: Client,
    keys: std::ops::RangeFrom<u32>,
}

impl Job {
    fn new() -> Self {
        let mut world = World::new();
        for machine in [OWN, BACKUP, IDLE] {
            world.agents.push(Agent::default());
            world.agents[machine].is_leaf = true;
            world.join(machine);
        }
        let (world, client) = training_in(world, 1);
        Self { world, client, keys: 0.. }
    }

    /// Submits a step, which must be launched at once.
    fn launch(&mut self) -> (CallId, Launch) {
        let call = self.world.submit(&mut self.client, &self.keys.next().unwrap().to_string());
        let [launch] = self.world.take_launches().try_into().expect("there should be one launch");
        (call, launch)
    }

    fn commit(&mut self, (call, launch): &(CallId, Launch)) {
        self.world.stage(launch);
        let outcome = self.world.reply(&self.client, *call);
        assert!(matches!(outcome, Some(Ok(_))), "{outcome:?}");
    }

    fn run(&mut self) -> Launch {
        let step = self.launch();
        self.commit(&step);
        step.1
    }

    fn epoch(&self) -> Epoch {
        self.world.ledger.workspaces.values().next().unwrap().epoch
    }

    fn disagree(&mut self, key: StepKey) {
        let disagreement = Disagreement { key, part: id(OWN), machines: [id(OWN), id(BACKUP)] };
        self.world.report(PARAMETER, Report::Disagreed(disagreement));
    }

    fn refusal(&mut self, call: CallId) -> String {
        self.world.wait(&self.client, call).unwrap_err().to_string()
    }
}

fn shortage() -> Failure {
    Failure { shortage: Some(Shortage::default()), ..Failure::new(NodeId(0), "out of memory") }
}

#[test]
fn no_fault_of_a_covered_machine_ends_the_epoch_and_a_new_plan_follows_with_no_pause() {
    for (machine, (fault, strike)) in [OWN, BACKUP].into_iter().flat_map(|it| FAULTS.map(|fault| (it, fault)))
    {
        println!("{fault} on {machine}");
        let mut job = Job::new();
        let (epoch, before) = (job.epoch(), job.launch());
        job.world.plans = Some(Vec::new());
        strike(&mut job.world, machine);
        job.world.pass(millis(700));
        job.commit(&before);
        let during = job.run();
        assert_eq!((during.plan, during.absent.to_vec()), (before.1.plan, vec![id(machine)]));
        job.world.release_plans();
        job.world.pass(TICK);
        let after = job.run();
        assert!(after.plan != during.plan && after.absent.is_empty());
        assert_eq!(job.epoch(), epoch);
    }
}

#[test]
fn a_broken_link_takes_a_machine_only_from_the_steps_that_are_running() {
    let mut job = Job::new();
    let (epoch, before) = (job.epoch(), job.launch());
    job.world.report(PARAMETER, Report::LinkBroke(id(OWN)));
    job.world.report(OWN, Report::LinkBroke(id(BACKUP)));
    job.commit(&before);
    let after = job.launch().1;
    assert_eq!((after.plan, after.absent.to_vec(), job.epoch()), (before.1.plan, vec![], epoch));
}

#[test]
fn the_epoch_ends_once_a_running_step_has_lost_both_machines_of_a_part() {
    let broken_link: Strike = |world, machine| world.report(PARAMETER, Report::LinkBroke(id(machine)));
    for (fault, strike) in FAULTS.into_iter().chain([("a broken link", broken_link)]) {
        let mut job = Job::new();
        let epoch = job.epoch();
        job.launch();
        job.world.plans = Some(Vec::new());
        strike(&mut job.world, OWN);
        job.world.disconnect(BACKUP);
        job.world.pass(millis(700));
        assert!(job.epoch() > epoch, "{fault}");
    }
}

#[test]
fn a_step_that_was_launched_without_a_machine_does_not_count_on_its_return() {
    let mut job = Job::new();
    job.world.agents[BACKUP].is_slow_to_install = true;
    job.world.restart_task(BACKUP);
    job.run();
    job.world.pass(TICK);
    let (_, without) = job.launch();
    assert_eq!(*without.absent, [id(BACKUP)]);
    job.world.report(BACKUP, Report::Installed(without.plan));
    let (epoch, (_, with)) = (job.epoch(), job.launch());
    assert_eq!((with.plan, with.absent.to_vec()), (without.plan, vec![]));
    job.world.disconnect(OWN);
    assert!(job.epoch() > epoch);
}

#[test]
fn no_epoch_or_abort_waits_for_a_laggard_and_a_save_only_for_a_second() {
    let mut job = Job::new();
    job.world.agents[OWN].stalled = Some(Vec::new());
    let (epoch, (call, _)) = (job.epoch(), job.launch());
    job.world.send(&mut job.client, Request::Cancel(call));
    let first = job.launch();
    assert!(job.epoch() > epoch && *first.1.absent == [id(OWN)]);
    job.world.wake(OWN);
    job.world.agents[BACKUP].stalled = Some(Vec::new());
    job.commit(&first);
    let (spared, (call, aborted)) = (job.launch(), job.launch());
    job.world.send(&mut job.client, Request::Cancel(call));
    let next = job.launch();
    assert!(job.world.has_aborted(aborted.key) && *next.1.absent == [id(BACKUP)]);
    [spared, next].iter().for_each(|step| job.commit(step));
    let save = job.world.send(&mut job.client, Request::Save);
    job.world.pass(seconds(1) + TICK);
    assert!(matches!(job.world.reply(&job.client, save), Some(Ok(Reply::Saved(_)))));
    job.world.wake(BACKUP);
    assert!(job.run().absent.is_empty());
}

#[test]
fn a_machine_that_is_back_but_not_in_the_epoch_owes_no_answer_to_an_abort() {
    let mut job = Job::new();
    let (spared, (call, aborted)) = (job.launch(), job.launch());
    job.world.plans = Some(Vec::new());
    job.world.disconnect(OWN);
    job.world.join(OWN);
    job.world.send(&mut job.client, Request::Cancel(call));
    assert!(job.world.has_aborted(aborted.key) && job.world.agents[OWN].last_abort.is_none());
    job.commit(&spared);
}

#[test]
fn a_shortage_or_a_passing_failure_counts_only_once_every_machine_of_the_part_has_had_it() {
    let transient = Failure { is_transient: true, ..Failure::new(NodeId(0), "out of reach") };
    for failure in [shortage(), transient] {
        let mut job = Job::new();
        let (epoch, step) = (job.epoch(), job.launch());
        job.world.report(OWN, Report::Failed(step.1.key, failure.clone()));
        job.commit(&step);
        job.world.report(BACKUP, Report::BackupFailed(step.1.key, id(OWN), failure.clone()));
        let (_, next) = job.launch();
        job.world.report(BACKUP, Report::BackupFailed(next.key, id(OWN), failure.clone()));
        assert_eq!(job.epoch(), epoch);
        job.world.report(OWN, Report::Failed(next.key, failure));
        assert!(job.epoch() > epoch);
    }
}

#[test]
fn an_operation_that_refuses_its_inputs_fails_the_step_without_a_second_opinion() {
    let mut job = Job::new();
    let (call, launch) = job.launch();
    job.world.report(BACKUP, Report::Failed(launch.key, Failure::new(NodeId(0), "no such row")));
    assert!(matches!(job.world.reply(&job.client, call), Some(Err(Error::StepFailed(_)))));
}

#[test]
fn silence_is_a_stall_only_if_it_takes_every_machine_of_a_part() {
    for silent in [&[OWN][..], &[BACKUP], &[OWN, BACKUP]] {
        let mut job = Job::new();
        let (call, _) = job.launch();
        // They answer pings, so nothing is suspected.
        silent.iter().for_each(|&machine| job.world.agents[machine].is_overdue = true);
        job.world.pass(seconds(10));
        let stalled = job.world.stalled_for(&mut job.client, call);
        if silent.len() == 1 {
            assert_eq!(stalled, Duration::ZERO);
        } else {
            assert!(stalled >= seconds(9));
            job.world.pass(seconds(20));
            assert!(matches!(job.world.reply(&job.client, call), Some(Err(Error::Unavailable(_)))));
        }
    }
}

#[test]
fn a_laggard_that_sleeps_for_an_hour_is_sent_next_to_nothing_and_leaves_nothing_in_the_leader() {
    let mut job = Job::new();
    let epoch = job.epoch();
    job.world.agents[OWN].stalled = Some(Vec::new());
    let before = job.world.agents[OWN].commands;
    for _ in 0..3600 {
        let step = job.launch();
        job.world.pass(seconds(1));
        job.commit(&step);
    }
    assert!(job.world.agents[OWN].commands - before < 10 && job.world.agents[OWN].connection.is_none());
    assert_eq!((job.epoch(), job.world.coordinator.cx.installs.len()), (epoch, 1));
}

#[test]
fn a_disagreement_in_a_running_step_stops_the_session_and_undoes_nothing() {
    let mut job = Job::new();
    let (call, launch) = job.launch();
    job.disagree(launch.key);
    job.world.stage(&launch);
    let why = job.refusal(call);
    assert!(why.contains("machine-3 and machine-4 got different results for the step '0'"), "{why}");
    let (step, save) =
        (job.world.submit(&mut job.client, "next"), job.world.send(&mut job.client, Request::Save));
    assert_eq!([job.refusal(step), job.refusal(save)], [why.as_str(); 2]);
    let mut next = job.world.client("again");
    assert_eq!(job.world.history(&mut next), ["a"]);
}

#[test]
fn a_disagreement_after_the_commit_stops_the_session_and_no_later_one_builds_on_the_step() {
    let mut job = Job::new();
    job.world.call(&mut job.client, Request::Save).unwrap();
    let (doubted, _, (call, _)) = (job.run(), job.run(), job.launch());
    job.disagree(doubted.key);
    let why = job.refusal(call);
    assert!(why.contains("machine-3 and machine-4 got different results for step 2,"), "{why}");
    let step = job.world.submit(&mut job.client, "next");
    assert_eq!(job.refusal(step), why);
    job.world.elect();
    let mut next = job.world.client("again");
    assert_eq!(job.world.history(&mut next), ["a"]);
}

#[test]
fn a_save_waits_for_a_disagreement_that_is_on_its_way_or_can_still_come() {
    for (late, is_compared_yet) in [(PARAMETER, true), (OWN, false)] {
        let mut job = Job::new();
        job.world.call(&mut job.client, Request::Save).unwrap();
        let doubted = job.run();
        job.world.agents[late].stalled = Some(Vec::new());
        let save = job.world.send(&mut job.client, Request::Save);
        job.world.pass(millis(400));
        assert!(job.world.reply(&job.client, save).is_none());
        if !is_compared_yet {
            // What it sends as it wakes is still on its way when its own answer has come.
            job.world.wake(late);
            job.world.pass(TICK);
        }
        job.disagree(doubted.key);
        job.world.agents[late].stalled.is_some().then(|| job.world.wake(late));
        assert!(job.world.wait(&job.client, save).is_err());
        let mut next = job.world.client("again");
        assert_eq!(job.world.history(&mut next), ["a"]);
    }
}

#[test]
fn among_prompt_machines_a_save_waits_for_a_few_ticks_however_many_steps_follow_it() {
    let mut job = Job::new();
    job.run();
    let save = job.world.send(&mut job.client, Request::Save);
    for _ in 0..4 {
        job.run();
        job.world.pass(TICK);
    }
    assert!(matches!(job.world.reply(&job.client, save), Some(Ok(Reply::Saved(_)))));
}

#[test]
fn a_disagreement_in_a_step_that_has_been_saved_says_so() {
    let mut job = Job::new();
    let doubted = job.run();
    job.world.call(&mut job.client, Request::Save).unwrap();
    job.disagree(doubted.key);
    let step = job.world.submit(&mut job.client, "next");
    assert!(job.refusal(step).contains("step 2: restore a checkpoint from before it"));
}
