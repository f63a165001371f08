//! Hosts that stall, and when a remedy pays.

use std::time::Duration;

use stepwise_program::{MachineId, Placer};
use stepwise_protocol::client::{CompiledId, Request};
use stepwise_protocol::control::Wait;
use stepwise_protocol::coverage::{Probe, take_hits};
use stepwise_tensor::Tensor;

use super::health::{avoided, holders, millis};
use super::remedies::Job;
use super::world::{COMPUTE, adding_with_copies, seconds};

/// A job on so many machines, and one that holds its shards.
fn job_on(machines: usize, copies: u32) -> (Job, usize) {
    let job = Job::new(machines - 1, copies);
    let holder = job.world.agents.iter().position(|agent| !agent.plans.is_empty()).unwrap();
    (job, holder)
}

/// The same on nine machines that do not all share a host.
fn job_between_hosts(copies: u32) -> (Job, usize) {
    let mut job = Job::new(8, copies);
    job.world.has_many_hosts = true;
    job.world.disconnect(COMPUTE);
    job.world.join(COMPUTE);
    job.run_calmly(200, 50);
    let holder = (0..9).find(|&machine| holds(&job, machine)).unwrap();
    (job, holder)
}

fn holds(job: &Job, machine: usize) -> bool {
    holders(&job.world).concat().contains(&&*format!("machine-{machine}"))
}

#[test]
fn shards_leave_a_host_that_goes_on_stalling_and_stay_through_a_short_spell() {
    for copies in [1, 2] {
        let (mut job, holder) = job_between_hosts(copies);
        for (wake_ms, steps) in [(1, 100), (0, 10), (1, 100)] {
            job.world.agents[holder].wake_delay = millis(wake_ms);
            job.run_calmly(steps, 50);
            assert!(holds(&job, holder));
        }
        job.run_calmly(100, 50);
        assert!(!holds(&job, holder) && !is_any_avoided(&mut job));
        job.run_calmly(1000, 50);
        assert!(!holds(&job, holder));
        for id in 1..=8 {
            let step = adding_with_copies(&format!("new-{id}"), Tensor::scalar(0i64), 4, copies);
            job.world.send(&mut job.client, Request::Compile(CompiledId(id), step.into(), Placer::Wide));
        }
        assert!(holders(&job.world).len() == 18 && !holds(&job, holder));
    }
}

#[test]
fn shards_stay_if_the_stalls_are_little_beside_the_steps_or_every_host_has_them() {
    for (step_ms, is_everywhere) in [(500, false), (50, true)] {
        let (mut job, holder) = job_between_hosts(1);
        job.run_calmly(32, step_ms);
        let stalling =
            job.world.agents.iter_mut().enumerate().filter(|(at, _)| is_everywhere || *at == holder);
        stalling.for_each(|(_, agent)| agent.wake_delay = millis(1));
        job.run_calmly(400, step_ms);
        assert!(holds(&job, holder));
    }
}

/// From now on each step waits so long for each of these machines, and not at all for the others.
fn wait_for(job: &mut Job, late: &[usize], ms: u32) {
    let wait = |at: usize| Wait {
        sender: MachineId(at as u32),
        steps: 10,
        micros: if late.contains(&at) { 10_000 * ms } else { 0 },
    };
    job.world.agents[COMPUTE].waits = (0..9).map(wait).collect();
}

#[test]
fn shards_leave_within_two_seconds_if_steps_wait_for_a_host_that_stalls_and_for_neither_alone() {
    for (wake_micros, wait_ms, steps, leaves) in
        [(120, 20, 40, true), (0, 20, 400, false), (1000, 0, 400, false)]
    {
        let (mut job, holder) = job_between_hosts(1);
        job.world.agents[holder].wake_delay = Duration::from_micros(wake_micros);
        wait_for(&mut job, &[holder], wait_ms);
        job.run_calmly(steps, 50);
        assert_eq!(holds(&job, holder), !leaves, "wakes of {wake_micros} us and waits of {wait_ms} ms");
    }
}

#[test]
fn two_hosts_that_stall_lose_their_shards_in_one_move_and_a_later_one_takes_the_place_of_one_that_has_recovered()
 {
    let (mut job, _) = job_between_hosts(1);
    let epoch = |job: &Job| job.world.ledger.workspaces.values().next().unwrap().epoch.0;
    for _ in 0..2 {
        let (late, before) = (Vec::from_iter((0..9).filter(|&it| holds(&job, it)).take(2)), epoch(&job));
        for (at, agent) in job.world.agents.iter_mut().enumerate() {
            agent.wake_delay = millis(late.contains(&at).into());
        }
        wait_for(&mut job, &late, 10);
        job.run_calmly(80, 50);
        assert!(
            late.len() == 2 && late.iter().all(|&it| !holds(&job, it)),
            "{late:?}: {:?}",
            holders(&job.world)
        );
        assert_eq!(epoch(&job), before + 2);
    }
}

#[test]
fn a_machines_lateness_follows_the_waits_for_it_within_a_second_if_its_host_stalls_at_all() {
    for (wake_micros, lateness_ms) in [(200, 5.0..8.0), (0, 0.0..0.01)] {
        let (mut job, holder) = job_between_hosts(1);
        wait_for(&mut job, &[], 0);
        job.run_calmly(100, 50);
        job.world.agents[holder].wake_delay = Duration::from_micros(wake_micros);
        wait_for(&mut job, &[holder], 12);
        job.run_calmly(20, 50);
        let lateness = job.world.coordinator.cx.health.measures()[holder].lateness;
        assert!(lateness_ms.contains(&(1e3 * lateness)), "{lateness}");
    }
}

#[test]
fn a_lag_that_the_steps_do_not_wait_for_makes_no_straggler_unless_the_machine_hardly_runs() {
    for (lag_ms, wait_ms, counts) in [(40, 0, false), (40, 30, true), (400, 0, true)] {
        let (mut job, holder) = job_between_hosts(1);
        wait_for(&mut job, &[holder], wait_ms);
        job.run_calmly(20, 50);
        job.world.agents[holder].task_lag = millis(lag_ms);
        job.run_calmly(40, 50);
        assert_eq!(is_any_avoided(&mut job), counts, "a lag of {lag_ms} ms and waits of {wait_ms}");
    }
}

#[test]
fn shards_wait_for_a_save_before_they_leave_a_host_that_stalls_but_not_for_ever() {
    for (saving_steps, has_left_meanwhile) in [(100, false), (1000, true)] {
        let (mut job, holder) = job_between_hosts(1);
        job.world.saves = Some(Vec::new());
        let mut saver = job.world.client("saver");
        job.world.send(&mut saver, Request::Save);
        job.world.agents[holder].wake_delay = millis(1);
        wait_for(&mut job, &[holder], 20);
        job.run_calmly(saving_steps, 50);
        assert_eq!(
            holders(&job.world).iter().all(|it| it[0] != format!("machine-{holder}")),
            has_left_meanwhile
        );
        job.world.release_saves();
        job.run_calmly(40, 50);
        assert!(!holds(&job, holder));
    }
}

fn is_any_avoided(job: &mut Job) -> bool {
    !avoided(&mut job.world, &mut job.client).is_empty()
}

#[test]
fn a_lag_of_milliseconds_counts_against_short_steps_and_not_against_steps_of_seconds() {
    for (step_ms, steps, counts) in [(50, 50, true), (3000, 10, false)] {
        let (mut job, holder) = job_on(60, 1);
        job.run_calmly(32, step_ms);
        job.world.agents[holder].task_lag = millis(40);
        job.run_calmly(steps, step_ms);
        assert_eq!(is_any_avoided(&mut job), counts, "with steps of {step_ms} ms");
    }
}

#[test]
fn among_hundreds_of_machines_a_mild_lag_counts_only_if_it_lasts() {
    let (mut job, holder) = job_on(300, 1);
    for (lag_ms, steps) in [(0, 60), (25, 100), (0, 10), (25, 100)] {
        job.world.agents[holder].task_lag = millis(lag_ms);
        job.run_calmly(steps, 50);
        assert!(!is_any_avoided(&mut job));
    }
    job.run_calmly(100, 50);
    assert!(is_any_avoided(&mut job));
}

#[test]
fn among_hundreds_of_machines_one_that_hardly_runs_is_found_within_two_seconds() {
    let (mut job, holder) = job_on(300, 1);
    job.run_calmly(60, 50);
    job.world.agents[holder].task_lag = millis(400);
    job.run_calmly(4, 450);
    assert!(is_any_avoided(&mut job));
}

#[test]
fn a_link_between_hosts_that_stall_is_not_blamed_when_the_steps_slow_down() {
    for (wake_micros, is_blamed) in [(0, true), (90, false)] {
        let mut job = Job::new(2, 2);
        job.run_calmly(128, 150);
        for (from, to) in [(0, 1), (1, 0)] {
            job.world.agents[from].wake_delay = Duration::from_micros(wake_micros);
            job.report_slow_link(from, to, false);
        }
        job.run_calmly(48, 300);
        assert_eq!(job.uses_link(0, 1), !is_blamed);
    }
}

#[test]
fn among_a_thousand_machines_a_few_late_packets_cost_nothing_and_a_silent_machine_is_still_left() {
    let (mut job, holder) = job_on(960, 2);
    job.run_calmly(20, 50);
    take_hits();
    job.step_with_stalls(3600, &[holder], 900);
    assert_eq!(take_hits().count(Probe::SuspectWasLeft), 0);
    assert!(!is_any_avoided(&mut job));
    job.world.submit(&mut job.client, "held up");
    job.world.agents[holder].is_silent = true;
    job.world.pass(seconds(2));
    assert_eq!(take_hits().count(Probe::SuspectWasLeft), 1);
}
