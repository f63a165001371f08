//! Hosts that stall now and then, which no remedy pays for.

use stepwise_protocol::coverage::{Probe, take_hits};

use super::health::{avoided, millis};
use super::remedies::Job;
use super::world::seconds;

/// A job on so many machines, and one that holds its shards.
fn job_on(machines: usize, copies: u32) -> (Job, usize) {
    let job = Job::new(machines - 1, copies);
    let holder = job.world.agents.iter().position(|agent| !agent.plans.is_empty()).unwrap();
    (job, holder)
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
            job.world.agents[from].wake_delay = std::time::Duration::from_micros(wake_micros);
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
