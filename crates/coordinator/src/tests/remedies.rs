//! Hand-overs, ways round links and evacuations: when they are made, and when they are undone.

use std::collections::BTreeSet;

use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::client::{Move, Request};
use stepwise_protocol::control::{Chore, ChoreOrder, Health, Report, SlowLink};
use stepwise_protocol::coverage::{Probe, take_hits};
use stepwise_protocol::step::Launch;
use stepwise_protocol::{PlanId, ShardId, VariableId};

use super::health::{avoided, holders, millis, training_in};
use super::stalls::gather;
use super::world::{Agent, COMPUTE, Client, PARAMETER, World, seconds};
use crate::Input;
use crate::shards::{Rehoming, Shift};

/// Steps that take as long as the test says, on a cluster with two or more parameter machines.
pub(super) struct Job {
    pub world: World,
    pub client: Client,
    steps: u32,
}

impl Job {
    pub fn new(parameter_machines: usize, copies: u32) -> Self {
        let mut world = World::new();
        for machine in COMPUTE + 1..=parameter_machines {
            world.agents.push(Agent::default());
            world.join(machine);
        }
        let (world, client) = training_in(world, copies);
        Self { world, client, steps: 0 }
    }

    /// Runs a step, during which the `late` machines answer only every 150 ms.
    fn step(&mut self, step_ms: u64, late: &[usize]) {
        self.step_with_stalls(step_ms, late, 150);
    }

    pub fn step_with_stalls(&mut self, step_ms: u64, late: &[usize], stall_ms: u64) {
        self.step_with_late_part(step_ms, step_ms, late, stall_ms);
    }

    /// The machines are late only for the first `late_ms` of the step.
    fn step_with_late_part(&mut self, step_ms: u64, late_ms: u64, late: &[usize], stall_ms: u64) {
        let world = &mut self.world;
        self.steps += 1;
        let call = world.submit(&mut self.client, &self.steps.to_string());
        for passed_ms in (0..step_ms).step_by(stall_ms as usize) {
            let late = if passed_ms < late_ms { late } else { &[] };
            late.iter().for_each(|&machine| world.agents[machine].stalled = Some(Vec::new()));
            world.pass(millis(stall_ms.min(step_ms - passed_ms)));
            late.iter().for_each(|&machine| world.wake(machine));
        }
        world.take_launches().iter().for_each(|launch| world.stage(launch));
        world.launches = None;
        assert!(world.wait(&self.client, call).is_ok());
        world.take_launches();
    }

    pub fn run_calmly(&mut self, steps: u32, step_ms: u64) {
        (0..steps).for_each(|_| self.step(step_ms, &[]));
    }

    /// Runs steps beside a late first machine, and says after each change whether it is a home.
    fn run_late(&mut self, steps: u32, ms_at_home: u64, ms_away: u64) -> Vec<bool> {
        let mut is_home = vec![self.is_home(PARAMETER)];
        for _ in 0..steps {
            self.step(if self.is_home(PARAMETER) { ms_at_home } else { ms_away }, &[PARAMETER]);
            is_home.push(self.is_home(PARAMETER));
        }
        is_home.dedup();
        is_home
    }

    fn is_home(&self, machine: usize) -> bool {
        self.places().iter().any(|holders| holders[0] == machine)
    }

    /// The numbers of the machines that hold each shard.
    fn places(&self) -> Vec<Vec<usize>> {
        let number = |name: &&str| name["machine-".len()..].parse().unwrap();
        holders(&self.world).iter().map(|holders| holders.iter().map(number).collect()).collect()
    }

    fn machines_with_copies(&self) -> BTreeSet<usize> {
        self.places().into_iter().flatten().collect()
    }

    pub fn uses_link(&self, one: usize, other: usize) -> bool {
        let has_peer =
            |end: usize, peer: usize| self.world.agents[end].peers.contains(&MachineId(peer as u32));
        has_peer(one, other) && has_peer(other, one)
    }

    pub fn report_slow_link(&mut self, from: usize, to: usize, is_never_prompt: bool) {
        let link = SlowLink { peer: MachineId(to as u32), lag: millis(100), is_never_prompt };
        self.world.agents[from].slow_link = Some(link);
    }

    /// A machine and some of its peers miss one another for a moment.
    fn stall_links(&mut self, machine: usize, peers: &[usize]) {
        let mut report = |from: usize, missed: &[usize]| {
            let stalled = missed.iter().map(|&peer| MachineId(peer as u32)).collect();
            self.world.report(from, Report::Heartbeat(Health { stalled, ..self.world.health(from) }));
        };
        report(machine, peers);
        peers.iter().for_each(|&peer| report(peer, &[machine]));
        self.run_calmly(10, 500);
    }
}

#[test]
fn a_machine_that_hardly_runs_is_found_within_two_seconds() {
    let mut job = Job::new(2, 2);
    job.run_calmly(20, 150);
    job.step_with_stalls(1600, &[PARAMETER], 400);
    assert_eq!(avoided(&mut job.world, &mut job.client), ["machine-0"]);
}

#[test]
fn a_machine_whose_link_is_full_for_part_of_each_step_is_slow_only_if_that_holds_the_steps_up() {
    for (step_ms, late_ms, is_slow) in [(2450, 2100, false), (2450, 2450, true), (8050, 7700, true)] {
        let mut job = Job::new(2, 2);
        job.run_calmly(32, 2450);
        (0..8).for_each(|_| job.step_with_late_part(step_ms, late_ms, &[PARAMETER], 350));
        let avoided = avoided(&mut job.world, &mut job.client);
        assert_eq!(!avoided.is_empty(), is_slow, "late for {late_ms} ms of {step_ms}");
    }
}

#[test]
fn a_link_that_is_full_from_a_jobs_first_step_does_not_make_its_machine_slow() {
    let mut job = Job::new(2, 2);
    (0..4).for_each(|_| job.step_with_late_part(2450, 2100, &[PARAMETER], 350));
    let avoided = avoided(&mut job.world, &mut job.client);
    assert!(avoided.is_empty(), "{avoided:?}");
}

#[test]
fn machines_that_all_keep_failing_are_not_avoided_one_by_one_as_each_reaches_its_third_time() {
    let mut job = Job::new(7, 1);
    for machine in (0..4).flat_map(|_| 0..8) {
        job.world.disconnect(machine);
        job.world.join(machine);
        job.world.pass(seconds(2));
        assert!(avoided(&mut job.world, &mut job.client).is_empty());
    }
}

#[test]
fn a_hand_over_that_helps_is_kept() {
    let mut job = Job::new(2, 2);
    job.run_calmly(64, 150);
    assert_eq!(job.run_late(300, 450, 300), [true, false]);
}

#[test]
fn a_hand_over_that_slows_the_steps_is_undone_and_repeated_only_if_they_slow_further() {
    let mut job = Job::new(2, 2);
    job.run_calmly(64, 150);
    assert_eq!(job.run_late(300, 300, 450), [true, false, true]);
    assert_eq!(avoided(&mut job.world, &mut job.client), ["machine-0"], "its penalty is not over");
    assert_eq!(job.run_late(200, 600, 450), [true, false]);
}

#[test]
fn a_busy_machine_does_not_hand_over_for_slow_spells_that_cost_less_than_a_mistake() {
    let mut job = Job::new(2, 2);
    job.run_calmly(15 + 16 * 8, 100);
    for _ in 0..8 {
        // Each is one window of steps.
        assert_eq!(job.run_late(16, 150, 150), [true]);
        assert_eq!(avoided(&mut job.world, &mut job.client), ["machine-0"]);
        job.run_calmly(16, 100);
    }
}

#[test]
fn a_machine_that_slows_just_as_a_plan_begins_hands_over() {
    let mut job = Job::new(2, 2);
    // It answers a few pings promptly, and no pace is measured.
    job.run_calmly(3, 150);
    assert_eq!(job.run_late(200, 450, 300), [true, false]);
}

#[test]
fn a_machine_that_is_late_for_having_taken_over_shards_does_not_hand_them_on() {
    let mut job = Job::new(3, 2);
    job.run_calmly(64, 150);
    assert_eq!(job.places(), [[0, 3], [1, 0]]);
    for _ in 0..3 {
        job.world.disconnect(1);
        job.world.join(1);
        job.run_calmly(16, 150);
    }
    assert_eq!(job.places(), [[0, 3], [0, 1]]);
    (0..200).for_each(|_| job.step(300, &[0]));
    assert_eq!(avoided(&mut job.world, &mut job.client), ["machine-0", "machine-1"]);
    assert_eq!(job.places(), [[0, 3], [0, 1]]);
    // If they slow down from there, it is the machine's own doing.
    (0..32).for_each(|_| job.step(450, &[0]));
    assert_eq!(job.places(), [[3, 0], [0, 1]]);
}

#[test]
fn shards_leave_a_late_machine_that_goes_on_holding_the_steps_up() {
    for copies in [1, 2] {
        let mut job = Job::new(3, copies);
        job.run_calmly(64, 150);
        for _ in 0..200 {
            let has_copies = job.machines_with_copies().contains(&PARAMETER);
            job.step(if has_copies { 450 } else { 150 }, &[PARAMETER]);
            assert!(job.places().iter().all(|it| it.len() >= copies as usize && !it.contains(&COMPUTE)));
        }
        assert!(!job.machines_with_copies().contains(&PARAMETER), "{:?}", job.places());
    }
}

#[test]
fn so_they_do_if_it_has_also_been_failing() {
    let mut job = Job::new(3, 1);
    job.run_calmly(64, 150);
    for _ in 0..3 {
        job.world.disconnect(PARAMETER);
        job.world.join(PARAMETER);
        job.run_calmly(16, 150);
    }
    job.run_calmly(64, 150);
    assert!(job.world.coordinator.cx.health.flaps(MachineId(PARAMETER as u32)) && job.is_home(PARAMETER));
    assert_eq!(job.run_late(64, 450, 150), [true, false]);
}

#[test]
fn so_they_do_if_its_slow_spells_have_quick_ones_between_them() {
    let mut job = Job::new(3, 1);
    job.run_calmly(15 + 16 * 4, 150);
    for step_ms in [300, 150].repeat(5) {
        job.run_late(16, step_ms, 150);
    }
    assert!(!job.is_home(PARAMETER));
}

#[test]
fn steps_that_have_collapsed_give_way_to_a_late_machines_shards_for_some_seconds_only() {
    let mut job = Job::new(3, 1);
    job.run_calmly(64, 150);
    job.world.agents.iter_mut().for_each(|agent| agent.passes = Some(Vec::new()));
    let is_urgent = |order: &ChoreOrder| matches!(&order.chore, Chore::Copy(pass) if pass.is_urgent);
    let mut steps = 0..40;
    while !job.world.agents.iter().flat_map(|agent| agent.passes.iter().flatten()).any(is_urgent) {
        steps.next().expect("its shards should have set out");
        job.step(750, &[PARAMETER]);
    }
    job.world.submit(&mut job.client, "next");
    job.world.pass(seconds(5));
    assert!(job.world.take_launches().is_empty());
    job.world.pass(seconds(4));
    assert_eq!(job.world.take_launches().len(), 1);
}

#[test]
fn an_only_copy_stays_on_a_late_machine_that_costs_the_steps_little() {
    for (steps, step_ms) in [(200, 150), (16, 300)] {
        let mut job = Job::new(3, 1);
        job.run_calmly(15 + 16 * 4, 150);
        assert_eq!(job.run_late(steps, step_ms, step_ms), [true]);
        assert_eq!(avoided(&mut job.world, &mut job.client), ["machine-0"]);
    }
}

#[test]
fn an_idle_machine_is_taken_back_only_once_its_link_is_wide_again() {
    let mut job = Job::new(3, 1);
    job.run_calmly(64, 150);
    assert_eq!(job.run_late(64, 450, 150), [true, false]);
    job.world.agents[PARAMETER].has_thin_link = true;
    take_hits();
    for _ in 0..400 {
        job.run_calmly(1, 150);
        if std::mem::take(&mut job.world.agents[PARAMETER].is_behind_padding) {
            job.world.pass(millis(100));
            job.world.report(PARAMETER, Report::Alive);
        }
        assert_eq!(avoided(&mut job.world, &mut job.client), ["machine-0"]);
    }
    assert!(take_hits().count(Probe::LinkProvedThin) > 5);
    job.world.agents[PARAMETER].has_thin_link = false;
    job.run_calmly(30, 150);
    assert!(avoided(&mut job.world, &mut job.client).is_empty());
}

/// A job whose next plan goes round a link, and which one machine is slow to install.
fn job_between_plans() -> (Job, PlanId) {
    let mut job = Job::new(2, 2);
    job.run_calmly(8, 150);
    let old = *job.world.agents[PARAMETER].plans.first().unwrap();
    job.world.agents[COMPUTE].is_slow_to_install = true;
    (0..3).for_each(|_| job.stall_links(0, &[1]));
    assert_eq!(job.world.agents[PARAMETER].plans.len(), 2);
    (job, old)
}

fn next_launches(job: &mut Job, key: &str) -> Vec<Launch> {
    job.world.submit(&mut job.client, key);
    job.world.pass(millis(100));
    job.world.take_launches()
}

#[test]
fn steps_go_on_with_the_old_plan_until_the_new_one_is_installed_and_no_epoch_ends() {
    let (mut job, old) = job_between_plans();
    let [before] = &next_launches(&mut job, "before")[..] else { panic!() };
    let new = *job.world.agents[PARAMETER].plans.last().unwrap();
    job.world.report(COMPUTE, Report::Installed(new));
    let [after] = &next_launches(&mut job, "after")[..] else { panic!() };
    assert_eq!((before.plan, after.plan, before.key.epoch), (old, new, after.key.epoch));
    [before, after].into_iter().for_each(|launch| job.world.stage(launch));
    job.world.pass(millis(200));
    assert_eq!(job.world.agents[PARAMETER].plans, [new].into());
}

#[test]
fn the_old_plan_is_not_used_after_a_fault() {
    let (mut job, old) = job_between_plans();
    job.world.restart_task(PARAMETER);
    assert!(next_launches(&mut job, "after").iter().all(|launch| launch.plan != old));
    assert!(!job.world.agents[PARAMETER].plans.contains(&old));
}

#[test]
fn plans_go_round_a_link_that_both_ends_find_slow_once_the_steps_have_slowed() {
    let mut job = Job::new(2, 2);
    job.run_calmly(128, 150);
    job.report_slow_link(0, 1, false);
    job.run_calmly(64, 300);
    assert!(job.uses_link(0, 1), "the other end may only be busy");
    job.run_calmly(128, 150);
    job.report_slow_link(1, 0, false);
    job.run_calmly(128, 150);
    assert!(job.uses_link(0, 1), "the link may only be full");
    job.run_calmly(32, 300);
    job.run_calmly(128, 200);
    assert!(!job.uses_link(0, 1));
    job.world.agents.iter_mut().for_each(|agent| agent.slow_link = None);
    job.run_calmly(32, 200);
    assert!(job.uses_link(0, 1));
}

#[test]
fn a_way_round_a_link_that_was_always_slow_is_tried_and_given_up_if_it_is_slower() {
    for is_never_prompt in [false, true] {
        let mut job = Job::new(2, 2);
        job.report_slow_link(0, 1, is_never_prompt);
        job.report_slow_link(1, 0, is_never_prompt);
        let mut is_used = Vec::new();
        for _ in 0..300 {
            is_used.push(job.uses_link(0, 1));
            job.step(if job.uses_link(0, 1) { 200 } else { 300 }, &[]);
        }
        is_used.dedup();
        assert_eq!(is_used, if is_never_prompt { vec![true, false, true] } else { vec![true] });
    }
}

#[test]
fn shards_leave_a_machine_whose_links_all_keep_failing() {
    for copies in [1, 2] {
        let mut job = Job::new(3, copies);
        assert!(job.machines_with_copies().contains(&PARAMETER));
        (0..6).for_each(|_| job.stall_links(PARAMETER, &[1, 2, 3]));
        job.world.pass(seconds(5));
        assert!(!job.machines_with_copies().contains(&PARAMETER), "{:?}", job.places());
        assert!(job.places().iter().all(|it| it.len() == copies as usize && !it.contains(&COMPUTE)));
    }
}

#[test]
fn a_drained_copy_goes_to_an_evacuated_machine_if_there_is_no_other() {
    let mut job = Job::new(3, 2);
    (0..6).for_each(|_| job.stall_links(PARAMETER, &[1, 2, 3]));
    job.world.pass(seconds(5));
    assert_eq!(job.machines_with_copies(), [1, 3].into());
    for machine in [COMPUTE, 3] {
        job.world.call(&mut job.client, Request::Drain(format!("machine-{machine}"), true)).unwrap();
    }
    job.world.pass(seconds(3));
    assert!(
        job.places().iter().all(|it| it.len() == 2) && job.machines_with_copies() == [PARAMETER, 1].into()
    );
    job.world.chores.clear();
    job.world.pass(seconds(3));
    assert_eq!(job.world.chores, [], "copies are still being made");
}

#[test]
fn shards_leave_one_end_of_a_failing_link_only_if_there_is_no_way_round_it() {
    for has_relay in [true, false] {
        let mut job = Job::new(2, 1);
        if !has_relay {
            job.world.disconnect(COMPUTE);
        }
        (0..7).for_each(|_| job.stall_links(0, &[1]));
        assert!(!job.uses_link(0, 1), "with a relay: {has_relay}, {:?}", job.places());
        assert_eq!(job.machines_with_copies().len(), if has_relay { 2 } else { 1 });
    }
}

#[test]
fn no_copy_is_given_up_or_put_on_a_compute_task_for_failing_links() {
    let mut job = Job::new(2, 2);
    take_hits();
    (0..7).for_each(|_| job.stall_links(PARAMETER, &[1, COMPUTE]));
    assert_eq!(take_hits().count(Probe::MachineWasEvacuated), 1);
    assert_eq!(job.places(), [[1, 0]; 2]);

    job.world.call(&mut job.client, Request::Drain("machine-1".into(), true)).unwrap();
    job.world.pass(seconds(5));
    assert_eq!(job.machines_with_copies(), [PARAMETER, COMPUTE].into(), "a drain must end all the same");
}

#[test]
fn a_standby_that_is_very_slow_is_replaced_before_it_is_dropped() {
    let mut job = Job::new(3, 2);
    job.run_calmly(64, 150);
    assert!(job.machines_with_copies().contains(&PARAMETER));
    for _ in 0..50 {
        job.step_with_stalls(1200, &[PARAMETER], 400);
        assert!(job.places().iter().all(|holders| holders.len() >= 2));
    }
    assert!(!job.machines_with_copies().contains(&PARAMETER), "{:?}", job.places());
}

#[test]
fn a_very_slow_standby_is_not_copied_to_an_evacuated_machine_again_and_again() {
    const SLOW: usize = 3;
    let mut job = Job::new(3, 2);
    (0..6).for_each(|_| job.stall_links(PARAMETER, &[1, 2, 3]));
    job.world.pass(seconds(5));
    assert_eq!(job.machines_with_copies(), [1, SLOW].into());
    let world = &mut job.world;
    world.chores.clear();
    world.agents[SLOW].task_lag = millis(400);
    world.agents[SLOW].stalled = Some(Vec::new());
    let connection = world.agents[SLOW].connection.unwrap();
    for step in 0..40 {
        let (call, began) = (world.submit(&mut job.client, &format!("late {step}")), world.now);
        let outcome = loop {
            // It never runs for long enough to answer what follows from its last answers.
            world.pass(millis(400));
            let reports = world.agents[SLOW].stalled.replace(Vec::new()).unwrap();
            reports.into_iter().for_each(|report| world.input(Input::Report(connection, report)));
            world.take_launches().iter().for_each(|launch| world.stage(launch));
            match world.reply(&job.client, call) {
                Some(outcome) => break outcome,
                None => assert!(world.now - began < seconds(10), "step {step} is held up"),
            }
        };
        assert!(outcome.is_ok(), "{outcome:?}");
    }
    let is_last_pass = |order: &&ChoreOrder| matches!(&order.chore, Chore::Copy(pass) if pass.is_last);
    let made = world.chores.iter().filter(is_last_pass).count();
    assert!(made <= 2, "{made} copies were made of two shards");
    assert!(job.places().iter().all(|it| it.len() == 2 && !it.contains(&SLOW)), "{:?}", job.places());
}

#[test]
fn steps_go_on_without_a_very_slow_standby_that_no_machine_can_replace() {
    let mut job = Job::new(2, 2);
    job.run_calmly(64, 150);
    (0..50).for_each(|_| job.step_with_stalls(1200, &[PARAMETER], 400));
    assert_eq!(avoided(&mut job.world, &mut job.client), ["machine-0"]);
    let is_waited_for = job.machines_with_copies().contains(&PARAMETER);
    assert!(!is_waited_for);
}

#[test]
fn a_copy_that_was_left_behind_for_being_slow_is_taken_back_when_its_machine_recovers() {
    let mut job = Job::new(2, 2);
    job.world.disconnect(COMPUTE);
    job.run_calmly(8, 150);
    job.world.agents[1].task_lag = millis(400);
    job.run_calmly(80, 150);
    assert_eq!(job.places(), [[PARAMETER]; 2]);
    job.world.agents[1].task_lag = millis(0);
    job.run_calmly(120, 150);
    assert_eq!(job.machines_with_copies(), [PARAMETER, 1].into());
}

#[test]
fn a_standby_that_is_far_away_or_in_another_zone_is_left_behind_only_if_its_tasks_stall() {
    for is_labelled in [false, true] {
        let mut job = Job::new(2, 2);
        job.world.agents[PARAMETER].zone = if is_labelled { "far" } else { "" };
        job.world.disconnect(PARAMETER);
        job.world.join(PARAMETER);
        if is_labelled {
            job.world.pass(seconds(5));
            job.run_calmly(64, 150);
        }
        // From now on it is never prompt.
        let late_step = |job: &mut Job| {
            job.steps += 1;
            let (world, key) = (&mut job.world, job.steps.to_string());
            let call = world.submit(&mut job.client, &key);
            for _ in 0..3 {
                world.agents[PARAMETER].stalled = Some(Vec::new());
                world.pass(millis(400));
                world.wake(PARAMETER);
            }
            while world.reply(&job.client, call).is_none() {
                world.take_launches().iter().for_each(|launch| world.stage(launch));
                world.agents[PARAMETER].stalled = Some(Vec::new());
                world.pass(millis(400));
                world.wake(PARAMETER);
            }
        };
        (0..50).for_each(|_| late_step(&mut job));
        assert_eq!(avoided(&mut job.world, &mut job.client), ["machine-0"]);
        assert!(job.machines_with_copies().contains(&PARAMETER), "labelled: {is_labelled}");
        job.world.agents[PARAMETER].task_lag = millis(400);
        (0..10).for_each(|_| late_step(&mut job));
        assert!(!job.machines_with_copies().contains(&PARAMETER));
    }
}

#[test]
fn a_home_that_is_late_only_because_the_steps_fill_its_link_keeps_its_copies() {
    let mut job = Job::new(2, 2);
    job.run_calmly(64, 150);
    for _ in 0..600 {
        if job.is_home(PARAMETER) {
            job.step_with_stalls(800, &[PARAMETER], 400);
        } else {
            job.step(1200, &[]);
        }
        let has_copies = job.places().iter().all(|holders| holders.contains(&PARAMETER));
        assert!(has_copies, "{:?}", job.places());
    }
}

#[test]
fn a_machine_that_has_stopped_stuttering_keeps_its_copies() {
    let mut job = Job::new(2, 2);
    job.world.disconnect(COMPUTE);
    job.run_calmly(8, 150);
    job.world.agents[1].task_lag = millis(400);
    job.run_calmly(10, 150);
    job.world.pass(seconds(6));
    job.world.agents[1].task_lag = millis(0);
    job.world.pass(seconds(3));
    assert_eq!(avoided(&mut job.world, &mut job.client), ["machine-1"]);
    job.run_calmly(8, 150);
    assert!(job.places().iter().all(|holders| holders.len() == 2), "{:?}", job.places());
}

#[test]
fn a_copy_is_not_left_behind_for_one_whose_machine_has_begun_to_stutter_too() {
    let mut job = Job::new(4, 2);
    job.world.holds_copies = true;
    job.run_calmly(8, 150);
    for machine in job.places().remove(0) {
        job.world.agents[machine].task_lag = millis(400);
        job.run_calmly(10, 150);
    }
    job.run_calmly(80, 150);
    assert_eq!(avoided(&mut job.world, &mut job.client).len(), 2);
    assert_eq!(job.places()[0].len(), 2);
}

#[test]
fn a_shard_can_be_moved_to_a_machine_that_stutters_or_has_just_stopped() {
    for (copies, lag_ms) in [(1, 0), (1, 400), (2, 0), (2, 400)] {
        let mut job = Job::new(2, copies);
        gather(&mut job.world, &mut job.client, "v", 1);
        job.run_calmly(8, 150);
        gather(&mut job.world, &mut job.client, "v", PARAMETER);
        job.world.agents[1].task_lag = millis(400);
        job.run_calmly(50, 150);
        job.world.agents[1].task_lag = millis(lag_ms);
        job.world.pass(seconds(3));
        assert_eq!(avoided(&mut job.world, &mut job.client), ["machine-1"]);
        // A step is waiting for the new copies whenever they are looked at.
        job.world.submit(&mut job.client, "waiting");
        let mut mover = job.world.client("mover");
        gather(&mut job.world, &mut mover, "v", 1);
    }
}

#[test]
fn a_copy_that_a_move_has_asked_for_is_not_left_behind_for_being_slow_to_answer() {
    let mut job = Job::new(2, 1);
    job.world.agents[1].task_lag = millis(400);
    job.run_calmly(50, 150);
    job.world.agents[1].is_slow_to_enter = true;
    let shard = job.places().iter().position(|holders| *holders == [PARAMETER]).unwrap();
    let request = Move { shards: vec![("v".into(), shard as u32)], to: Some("task-1".into()) };
    job.world.send(&mut job.client, Request::Move(request));
    job.world.pass(seconds(1));
    job.world.submit(&mut job.client, "waiting");
    for _ in 0..30 {
        job.world.pass(millis(100));
        assert_eq!(job.places()[shard], [PARAMETER, 1]);
    }
}

#[test]
fn a_standby_that_makes_room_for_another_workspace_is_not_left_behind_and_made_again_for_ever() {
    let mut job = Job::new(3, 2);
    let target = *[PARAMETER, 1, 3].iter().find(|it| !job.places()[0].contains(it)).unwrap();
    job.run_calmly(8, 150);
    job.world.agents[target].task_lag = millis(400);
    job.run_calmly(50, 150);
    job.world.agents[target].is_slow_to_enter = true;
    let shift = Shift {
        shard: ShardId { variable: VariableId(0), index: 0 },
        to: TaskId { machine: MachineId(target as u32), index: 0 },
        is_home: false,
    };
    let coordinator = &mut job.world.coordinator;
    let rehoming = Rehoming { shifts: vec![shift], ..Rehoming::default() };
    coordinator.workspaces.values_mut().next().unwrap().tick(&mut coordinator.cx, rehoming);
    job.world.pass(seconds(1));
    job.world.submit(&mut job.client, "waiting");
    let passes = job.world.chores.len();
    job.world.pass(seconds(5));
    assert!(job.places()[0].contains(&target));
    assert_eq!(job.world.chores.len(), passes, "it has been made again");
}
