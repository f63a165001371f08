//! A shard in danger outranks every preference, and a copy that nothing requires never holds steps back for long.

use std::time::Duration;

use stepwise_graph::Constraint;
use stepwise_program::{MachineId, Placer, TaskId};
use stepwise_protocol::client::{CompiledId, Move, Reply, Request};
use stepwise_protocol::control::{Backlog, Chore, Join, Report, UnfinishedCopy};
use stepwise_protocol::{Incarnation, Rows};
use stepwise_tensor::Tensor;

use super::remedies::Job;
use super::world::{Agent, COMPUTE, Client, PARAMETER, World, adding_on, adding_with_copies, seconds};
use crate::{ConnectionId, Input};

const OTHER: usize = 1;
const THIRD: usize = 3;

/// One step has committed on so many parameter machines, and there is no other machine.
fn trained(machines: usize, copies: u32) -> (World, Client) {
    let mut world = World::new();
    world.disconnect(COMPUTE);
    (machines..2).for_each(|machine| world.disconnect(machine));
    (2..machines).for_each(|_| add_machine(&mut world));
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    let step = Box::new(adding_with_copies("v", Tensor::scalar(0i64), 4, copies));
    world.call(&mut client, Request::Compile(CompiledId(0), step, Placer::Wide)).unwrap();
    world.run(&mut client, "a").unwrap();
    world.pass(seconds(20));
    assert!(holds(&world, PARAMETER));
    (world, client)
}

fn add_machine(world: &mut World) {
    world.agents.push(Agent::default());
    world.join(world.agents.len() - 1);
}

fn holds(world: &World, machine: usize) -> bool {
    world.ledger.copies().flat_map(|it| it.holders).any(|(name, _)| name == format!("machine-{machine}"))
}

fn is_receiving(world: &World, machine: usize) -> bool {
    world.agents[machine].passes.as_ref().is_some_and(|passes| !passes.is_empty())
}

/// Gives the first machine notice, and gives the machine to which its shard sets out and never arrives.
fn set_out(world: &mut World) -> usize {
    [OTHER, THIRD].into_iter().for_each(|machine| world.agents[machine].passes = Some(Vec::new()));
    world.report(PARAMETER, Report::Leaving);
    world.pass(seconds(2));
    let [chosen, idle] = if is_receiving(world, OTHER) { [OTHER, THIRD] } else { [THIRD, OTHER] };
    assert!(is_receiving(world, chosen) && !is_receiving(world, idle));
    world.agents[idle].passes = None;
    chosen
}

/// For so long, the first machine says that it needs this share of the rest of its notice.
fn need(world: &mut World, share: f64, time: Duration) {
    send(world, |time_left| share * time_left, time);
}

/// The same, where `needed` gives the seconds that it needs from those that are left.
fn send(world: &mut World, needed: impl Fn(f64) -> f64, time: Duration) {
    for _ in 0..time.div_duration_f64(Backlog::EVERY) as u32 {
        let time_left = seconds(60) - world.now;
        let unsent_bytes = (needed(time_left.as_secs_f64()) * 1e6) as u64;
        world.report(
            PARAMETER,
            Report::Backlog(0, Backlog { unsent_bytes, bytes_a_second: 1_000_000, time_left }),
        );
        world.pass(Backlog::EVERY);
    }
}

fn expect_released(world: &mut World) {
    world.pass(seconds(2));
    assert!(world.agents[PARAMETER].is_released && !holds(world, PARAMETER));
}

#[test]
fn a_shard_goes_elsewhere_if_its_destination_is_given_notice_too() {
    let (mut world, _) = trained(3, 1);
    let chosen = set_out(&mut world);
    world.report(chosen, Report::Leaving);
    expect_released(&mut world);
}

#[test]
fn a_shard_arrives_and_then_moves_on_if_its_destination_is_drained_or_has_a_late_notice() {
    for has_notice in [false, true] {
        let (mut world, mut client) = trained(3, 1);
        let chosen = set_out(&mut world);
        let other = OTHER + THIRD - chosen;
        world.agents[other].passes = Some(Vec::new());
        if has_notice {
            need(&mut world, 0.9, seconds(6));
            world.report(chosen, Report::Leaving);
        } else {
            world.call(&mut client, Request::Drain(format!("machine-{chosen}"), true)).unwrap();
        }
        world.pass(seconds(2));
        assert!(!is_receiving(&world, other));
        world.release_passes(chosen);
        world.pass(seconds(2));
        assert!(holds(&world, chosen) && (has_notice || world.agents[PARAMETER].is_released));
        let Chore::Copy(pass) = &world.agents[other].passes.as_ref().unwrap()[0].chore else { panic!() };
        assert_eq!(pass.from.machine.index(), chosen);
        world.disconnect(PARAMETER);
        world.pass(seconds(2));
        world.release_passes(other);
        world.pass(seconds(2));
        assert!(holds(&world, other) && !holds(&world, chosen));
        assert_eq!(world.run(&mut client, "b"), Ok(2));
    }
}

#[test]
fn a_shard_goes_elsewhere_if_it_would_arrive_too_late_and_not_otherwise() {
    let (mut world, _) = trained(3, 1);
    set_out(&mut world);
    need(&mut world, 0.9, seconds(5));
    assert!(holds(&world, PARAMETER));
    need(&mut world, 5.0, seconds(3));
    expect_released(&mut world);
}

/// Another leader is elected, and hears that the first machine was sending its shard to this one.
fn elect_during_rescue(world: &mut World, to: usize) {
    let order = [OTHER, THIRD].iter().find_map(|&it| world.agents[it].passes.as_mut()?.pop()).unwrap();
    let to = TaskId { machine: MachineId(to as u32), index: 0 };
    let copy = UnfinishedCopy { workspace: order.workspace, shard: order.shard, to };
    world.agents[PARAMETER].news = vec![Report::Leaving, Report::UnfinishedCopies(vec![copy])];
    [OTHER, THIRD].into_iter().for_each(|machine| world.agents[machine].passes = Some(Vec::new()));
    world.elect();
}

fn move_to(machine: usize) -> Request {
    Request::Move(Move { shards: vec![("v".into(), 0)], to: Some(format!("machine-{machine}")) })
}

#[test]
fn a_new_leader_goes_on_with_a_rescue_where_it_was_going_before_any_step_or_move() {
    for ([to, other], is_moved) in [([OTHER, THIRD], false), ([THIRD, OTHER], false), ([OTHER, THIRD], true)]
    {
        let (mut world, mut client) = trained(3, 1);
        set_out(&mut world);
        // The leader cannot open a stream until this has come.
        world.agents[other].stalled = Some(Vec::new());
        elect_during_rescue(&mut world, to);
        world.open(&mut client).unwrap();
        let step = Box::new(adding_with_copies("v", Tensor::scalar(0i64), 4, 1));
        world.send(&mut client, Request::Compile(CompiledId(0), step, Placer::Wide));
        let mut calls = vec![world.submit(&mut client, "b")];
        calls.extend(is_moved.then(|| world.send(&mut client, move_to(other))));
        world.pass(seconds(1) / 2);
        world.wake(other);
        world.pass(seconds(8));
        assert!(is_receiving(&world, to) && !is_receiving(&world, other));
        assert_eq!(world.reply(&client, calls[0]), None);
        world.release_passes(to);
        expect_released(&mut world);
        world.release_passes(other);
        calls.into_iter().for_each(|call| _ = world.wait(&client, call).unwrap());
    }
}

#[test]
fn a_new_leader_goes_on_with_a_rescue_to_a_machine_that_is_leaving_too() {
    for has_notice in [false, true] {
        let (mut world, mut client) = trained(3, 1);
        let chosen = set_out(&mut world);
        if has_notice {
            world.agents[chosen].news = vec![Report::Leaving];
        } else {
            world.call(&mut client, Request::Drain(format!("machine-{chosen}"), true)).unwrap();
        }
        elect_during_rescue(&mut world, chosen);
        world.pass(seconds(1));
        need(&mut world, 0.3, seconds(2));
        assert!(is_receiving(&world, chosen) && !is_receiving(&world, OTHER + THIRD - chosen));
        assert!(!world.agents[chosen].is_released);
    }
}

#[test]
fn a_silent_destination_is_awaited_for_a_while_if_there_is_no_time_to_start_again() {
    for (share, comes_back) in [(0.9, true), (0.9, false), (0.3, false)] {
        let (mut world, _) = trained(3, 1);
        let chosen = set_out(&mut world);
        let other = OTHER + THIRD - chosen;
        world.agents[other].passes = Some(Vec::new());
        need(&mut world, share, seconds(6));
        world.agents[chosen].is_silent = true;
        for _ in 0..10 {
            let stuck =
                Backlog { unsent_bytes: 5_000_000, bytes_a_second: 0, time_left: seconds(60) - world.now };
            world.report(PARAMETER, Report::Backlog(0, stuck));
            world.pass(Backlog::EVERY);
        }
        assert_eq!(is_receiving(&world, other), share < 0.5);
        if comes_back {
            (world.agents[chosen].is_silent, world.agents[chosen].passes) = (false, Some(Vec::new()));
            world.join(chosen);
        }
        world.pass(seconds(5));
        assert!(is_receiving(&world, if comes_back { chosen } else { other }));
        assert_eq!(is_receiving(&world, other), !comes_back);
    }
}

#[test]
fn a_new_leader_leaves_a_destination_that_slows_down_if_there_is_time_to_start_again() {
    let (mut world, _) = trained(3, 1);
    let chosen = set_out(&mut world);
    elect_during_rescue(&mut world, chosen);
    world.pass(seconds(1));
    need(&mut world, 0.3, seconds(1));
    for _ in 0..12 {
        let slow =
            Backlog { unsent_bytes: 10_000_000, bytes_a_second: 50_000, time_left: seconds(60) - world.now };
        world.report(PARAMETER, Report::Backlog(0, slow));
        world.pass(Backlog::EVERY);
    }
    assert!(is_receiving(&world, OTHER + THIRD - chosen));
}

#[test]
fn a_new_leader_sends_a_shard_elsewhere_if_its_destination_has_gone() {
    let (mut world, _) = trained(3, 1);
    let chosen = set_out(&mut world);
    world.agents[chosen].connection = None;
    elect_during_rescue(&mut world, chosen);
    world.release_passes(OTHER + THIRD - chosen);
    world.pass(seconds(1));
    expect_released(&mut world);
}

#[test]
fn a_move_during_a_rescue_starts_from_the_new_home() {
    let (mut world, mut client) = trained(3, 1);
    let chosen = set_out(&mut world);
    let other = OTHER + THIRD - chosen;
    world.agents[other].passes = Some(Vec::new());
    let call = world.send(&mut client, move_to(other));
    world.pass(seconds(1));
    world.release_passes(chosen);
    expect_released(&mut world);
    world.disconnect(PARAMETER);
    world.release_passes(other);
    assert_eq!(world.wait(&client, call), Ok(Reply::Done));
}

#[test]
fn no_new_variable_has_a_standby_on_a_machine_that_has_been_given_notice() {
    let (mut world, mut client) = trained(2, 1);
    world.join(COMPUTE);
    [OTHER, COMPUTE].into_iter().for_each(|machine| world.agents[machine].passes = Some(Vec::new()));
    world.report(PARAMETER, Report::Leaving);
    world.pass(seconds(2));
    let step = Box::new(adding_with_copies("new", Tensor::scalar(0i64), 4, 2));
    let call = world.send(&mut client, Request::Compile(CompiledId(1), step, Placer::Wide));
    world.pass(seconds(5));
    let holders = world.ledger.copies().flat_map(|it| it.holders).filter(|(name, _)| *name == "machine-0");
    assert_eq!(holders.count(), 1);
    [OTHER, COMPUTE].into_iter().for_each(|machine| world.release_passes(machine));
    expect_released(&mut world);
    world.wait(&client, call).unwrap();
}

#[test]
fn a_reshard_or_a_restore_waits_for_a_shard_that_is_getting_away() {
    // A reshard's save may have begun before the notice.
    for (is_restore, is_early) in [(true, false), (false, false), (false, true)] {
        let (mut world, mut client) = trained(3, 1);
        let other = Box::new(adding_with_copies("other", Tensor::scalar(0i64), 4, 1));
        world.call(&mut client, Request::Compile(CompiledId(1), other, Placer::Wide)).unwrap();
        let Ok(Reply::Saved(checkpoint)) = world.call(&mut client, Request::Save) else { panic!() };
        let request = if is_restore {
            Request::Restore(checkpoint.id)
        } else {
            Request::Reshard(vec![("other".into(), 4)])
        };
        world.saves = Some(Vec::new());
        let early = is_early.then(|| world.send(&mut client, request.clone()));
        let chosen = set_out(&mut world);
        let call = early.unwrap_or_else(|| world.send(&mut client, request));
        world.release_saves();
        world.pass(seconds(5));
        assert_eq!(world.reply(&client, call), None);
        world.release_passes(chosen);
        world.wait(&client, call).unwrap();
        expect_released(&mut world);
    }
}

#[test]
fn the_end_of_a_growth_is_not_even_looked_at_while_a_shard_is_getting_away() {
    let (mut world, mut client) = trained(3, 1);
    let chosen = set_out(&mut world);
    let call = world.send(&mut client, Request::Replace("none".into(), vec![("v".into(), "absent".into())]));
    world.pass(seconds(5));
    assert_eq!(world.reply(&client, call), None);
    world.release_passes(chosen);
    world.wait(&client, call).unwrap_err();
    expect_released(&mut world);
}

#[test]
fn no_save_waits_behind_a_growth_or_a_reshard_for_a_rescue_that_may_be_late() {
    for is_growth in [true, false] {
        let (mut world, mut client) = trained(3, 1);
        let other = Box::new(adding_with_copies("other", Tensor::scalar(0i64), 4, 1));
        world.call(&mut client, Request::Compile(CompiledId(1), other, Placer::Wide)).unwrap();
        let mut saver = world.stranger("saver", None);
        world.open(&mut saver).unwrap();
        world.saves = Some(Vec::new());
        let reshard =
            (!is_growth).then(|| world.send(&mut client, Request::Reshard(vec![("other".into(), 4)])));
        set_out(&mut world);
        let growth = Request::Replace("none".into(), vec![("other".into(), "absent".into())]);
        let call = reshard.unwrap_or_else(|| world.send(&mut client, growth));
        world.release_saves();
        need(&mut world, 0.9, seconds(2));
        assert_eq!(world.reply(&client, call), None);
        let save = world.send(&mut saver, Request::Save);
        world.pass(seconds(2));
        assert!(matches!(world.reply(&saver, save), Some(Ok(Reply::Saved(_)))));
    }
}

#[test]
fn no_new_shard_is_left_on_a_machine_that_is_given_notice_while_it_loads() {
    let (mut world, mut client) = trained(3, 1);
    let idle = [OTHER, THIRD].into_iter().find(|&machine| !holds(&world, machine)).unwrap();
    world.loads = Some(Vec::new());
    let call = world.send(&mut client, Request::Reshard(vec![("v".into(), 4)]));
    world.pass(seconds(1));
    assert!(world.loads.iter().flatten().any(|&(machine, _)| machine == idle));
    world.holds_copies = true;
    world.report(idle, Report::Leaving);
    world.pass(seconds(1));
    world.release_loads();
    assert_eq!(world.wait(&client, call), Ok(Reply::Done));
    assert!(!holds(&world, idle));
}

#[test]
fn no_variable_is_made_on_a_machine_that_has_been_given_notice() {
    for is_named in [false, true] {
        let (mut world, mut client) = trained(1 + usize::from(is_named), 1);
        world.join(COMPUTE);
        [OTHER, COMPUTE].into_iter().for_each(|machine| world.agents[machine].passes = Some(Vec::new()));
        world.report(PARAMETER, Report::Leaving);
        world.pass(seconds(2));
        let tasks = if is_named { vec!["task-0".into(), "task-1".into()] } else { Vec::new() };
        let step = Box::new(adding_on("new", Constraint { tasks, ..Constraint::default() }));
        let call = world.send(&mut client, Request::Compile(CompiledId(1), step, Placer::Wide));
        world.pass(seconds(5));
        assert_eq!(world.reply(&client, call), None);
        [OTHER, COMPUTE].into_iter().for_each(|machine| world.release_passes(machine));
        expect_released(&mut world);
        if !is_named {
            world.join(OTHER);
        }
        world.wait(&client, call).unwrap();
    }
}

#[test]
fn a_drain_leaves_a_destination_only_if_another_shows_it_to_be_slow() {
    for slow in [&[OTHER][..], &[OTHER, THIRD]] {
        let (mut world, mut client) = trained(3, 1);
        let shards = vec![("v".into(), 0), ("v".into(), 1)];
        world.call(&mut client, Request::Move(Move { shards, to: Some("machine-0".into()) })).unwrap();
        slow.iter().for_each(|&machine| world.agents[machine].passes = Some(Vec::new()));
        world.call(&mut client, Request::Drain("machine-0".into(), true)).unwrap();
        world.pass(seconds(10));
        assert!(slow.iter().all(|&machine| world.agents[machine].passes.as_ref().unwrap().len() == 1));
        assert_eq!(holds(&world, PARAMETER), slow.len() == 2);
    }
}

#[test]
fn a_missing_copy_does_not_wait_long_for_a_slow_one() {
    let (mut world, mut client) = trained(2, 2);
    add_machine(&mut world);
    world.agents[THIRD].passes = Some(Vec::new());
    world.disconnect(OTHER);
    for _ in 0..40 {
        let passes = world.agents[THIRD].passes.as_mut().unwrap();
        let quick = Vec::from_iter(passes.extract_if(.., |order| order.shard.index > 0));
        quick.into_iter().for_each(|order| world.chore(THIRD, order));
        world.pass(seconds(1) / 2);
    }
    let copies = |world: &World| Vec::from_iter(world.ledger.copies().map(|it| it.holders.len()));
    assert_eq!(copies(&world), [1, 2]);
    assert_eq!(world.run(&mut client, "b"), Ok(2));
    world.release_passes(THIRD);
    world.pass(seconds(2));
    assert_eq!(copies(&world), [2, 2]);
}

#[test]
fn steps_go_on_during_a_notice_unless_the_shards_need_most_of_it() {
    let (mut world, mut client) = trained(3, 1);
    let chosen = set_out(&mut world);
    need(&mut world, 0.5, seconds(2));
    assert_eq!(world.run(&mut client, "b"), Ok(2));
    need(&mut world, 0.9, seconds(1));
    let call = world.submit(&mut client, "c");
    need(&mut world, 0.5, seconds(3));
    assert!(world.reply(&client, call).is_none());
    world.release_passes(chosen);
    world.wait(&client, call).unwrap();
    expect_released(&mut world);
}

#[test]
fn reads_wait_while_a_machine_needs_its_link_and_no_longer() {
    for (share, arrives) in [(0.5, true), (0.9, true), (0.9, false)] {
        let (mut world, mut client) = trained(3, 1);
        let chosen = set_out(&mut world);
        need(&mut world, share, seconds(1));
        let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut client, Request::Pin) else { panic!() };
        let call = world.send(&mut client, Request::Read(snapshot, "v".into(), Rows::Range(0..4)));
        need(&mut world, share, seconds(1));
        if share > 0.7 {
            assert_eq!(world.reply(&client, call), None);
            arrives.then(|| world.release_passes(chosen));
            world.pass(seconds(3));
        }
        assert!(matches!(world.reply(&client, call), Some(Ok(Reply::Rows(_)))));
    }
}

#[test]
fn reads_go_on_beside_steps_that_wait_if_there_is_ample_time() {
    let (mut world, mut client) = trained(3, 1);
    set_out(&mut world);
    send(&mut world, |_| 2.0, seconds(3));
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut client, Request::Pin) else { panic!() };
    let read = world.send(&mut client, Request::Read(snapshot, "v".into(), Rows::Range(0..4)));
    let step = world.submit(&mut client, "b");
    send(&mut world, |_| 2.0, seconds(1));
    assert!(matches!(world.reply(&client, read), Some(Ok(Reply::Rows(_)))));
    assert_eq!(world.reply(&client, step), None);
}

#[test]
fn a_shard_that_is_half_sent_leaves_a_crawling_destination_while_it_could_just_start_again() {
    let (mut world, _) = trained(3, 1);
    set_out(&mut world);
    need(&mut world, 0.75, seconds(1));
    for _ in 0..14 {
        let crawl =
            Backlog { unsent_bytes: 13_000_000, bytes_a_second: 50_000, time_left: seconds(60) - world.now };
        world.report(PARAMETER, Report::Backlog(0, crawl));
        world.pass(Backlog::EVERY);
    }
    assert!(!holds(&world, PARAMETER));
}

#[test]
fn a_slow_spell_sends_no_shard_elsewhere_that_has_no_time_to_start_again() {
    let (mut world, _) = trained(3, 1);
    set_out(&mut world);
    // At its best rate it could just start again.
    need(&mut world, 0.75, seconds(1));
    let burst = Backlog { unsent_bytes: 25_000_000, bytes_a_second: 3_000_000, time_left: seconds(37) };
    world.report(PARAMETER, Report::Backlog(0, burst));
    // Padding shares the slow link, and so takes half a second, which is less than it really would.
    world.agents[PARAMETER].padding = Some(Vec::new());
    for _ in 0..10 {
        for bytes in world.agents[PARAMETER].padding.replace(Vec::new()).unwrap() {
            world.report(PARAMETER, Report::Padding(bytes));
        }
        let time_left = seconds(60) - world.now;
        world.report(
            PARAMETER,
            Report::Backlog(0, Backlog { unsent_bytes: 13_000_000, bytes_a_second: 250_000, time_left }),
        );
        world.pass(Backlog::EVERY);
    }
    assert!(holds(&world, PARAMETER));
}

#[test]
fn a_destination_is_not_blamed_for_a_slow_spell_that_ended_as_the_link_was_tested() {
    let (mut world, _) = trained(3, 1);
    set_out(&mut world);
    need(&mut world, 0.75, seconds(1));
    world.agents[PARAMETER].padding = Some(Vec::new());
    let (mut tests, mut bytes_a_second) = (0, 50_000);
    for _ in 0..24 {
        let (unsent_bytes, time_left) = (13_000_000, seconds(60) - world.now);
        world.report(PARAMETER, Report::Backlog(0, Backlog { unsent_bytes, bytes_a_second, time_left }));
        let padding = world.agents[PARAMETER].padding.replace(Vec::new()).unwrap();
        tests += padding.len();
        // The first test meets the spell. The second, when the shard has long been late, does not.
        if tests == 1 {
            world.pass(Backlog::EVERY);
            world.pass(seconds(padding.len() as u64));
        }
        padding.into_iter().for_each(|bytes| world.report(PARAMETER, Report::Padding(bytes)));
        if tests != 1 {
            world.pass(Backlog::EVERY);
        }
        bytes_a_second = if tests < 2 { 50_000 } else { 1_000_000 };
    }
    assert_eq!((tests, holds(&world, PARAMETER)), (2, true));
}

#[test]
fn steps_wait_from_the_start_if_they_undo_all_that_is_sent() {
    let (mut world, mut client) = trained(3, 1);
    set_out(&mut world);
    send(&mut world, |_| 6.0, seconds(3));
    let call = world.submit(&mut client, "b");
    world.pass(seconds(2));
    assert!(world.reply(&client, call).is_none());
}

#[test]
fn a_shard_whose_other_holder_fails_during_the_notice_does_not_go_back_there() {
    let (mut world, mut client) = trained(2, 2);
    add_machine(&mut world);
    world.agents[THIRD].passes = Some(Vec::new());
    world.report(PARAMETER, Report::Leaving);
    world.pass(seconds(4));
    world.disconnect(OTHER);
    world.run(&mut client, "b").unwrap();
    world.agents[OTHER].passes = Some(Vec::new());
    world.join(OTHER);
    world.pass(seconds(4));
    world.release_passes(THIRD);
    world.pass(seconds(2));
    assert!(holds(&world, THIRD));
}

#[test]
fn a_machine_that_is_cut_off_keeps_no_shard_from_its_peers() {
    let (mut world, _) = trained(3, 1);
    world.agents[THIRD].unreachable = vec![MachineId(0), MachineId(1)];
    world.pass(seconds(2));
    world.report(PARAMETER, Report::Leaving);
    expect_released(&mut world);
}

#[test]
fn a_machine_that_has_stuttered_takes_a_shard_that_has_nowhere_else_to_go() {
    let mut job = Job::new(2, 1);
    job.world.disconnect(COMPUTE);
    job.run_calmly(8, 150);
    job.world.agents[OTHER].task_lag = Duration::from_millis(400);
    job.run_calmly(60, 150);
    job.world.agents[OTHER].task_lag = Duration::ZERO;
    job.world.report(PARAMETER, Report::Leaving);
    expect_released(&mut job.world);
    assert!(job.world.coordinator.cx.health.stutter(MachineId(1)).is_some());
}

#[test]
fn levelling_is_given_up_rather_than_hold_steps_back_for_a_slow_newcomer() {
    // The passes are slow from the first, or only the last is.
    for quick_passes in [0, 1] {
        let (mut world, mut client) = trained(1, 1);
        add_machine(&mut world);
        world.agents[THIRD].passes = Some(Vec::new());
        while !is_receiving(&world, THIRD) {
            assert!(world.now < seconds(60));
            world.pass(crate::TICK);
        }
        for pass in 0..4 {
            if pass >= quick_passes {
                let call = world.submit(&mut client, &format!("{pass}"));
                world.pass(seconds(7));
                assert!(matches!(world.reply(&client, call), Some(Ok(_))), "pass {pass} held a step back");
            }
            let passes = world.agents[THIRD].passes.replace(Vec::new()).unwrap();
            passes.into_iter().for_each(|order| world.chore(THIRD, order));
            world.pass(crate::TICK);
        }
        assert!(!holds(&world, THIRD) && !is_receiving(&world, THIRD));
    }
}

#[test]
fn orderly_restarts_are_not_held_against_a_machine() {
    let (mut world, _) = trained(2, 1);
    for _ in 0..4 {
        world.report(PARAMETER, Report::Leaving);
        expect_released(&mut world);
        world.disconnect(PARAMETER);
        world.reboot(PARAMETER);
        world.join(PARAMETER);
        world.pass(seconds(10));
        assert!(holds(&world, PARAMETER));
    }
}

/// Says whether a new agent gets the first machine's name.
fn admits(world: &mut World, change: impl Fn(&mut Join)) -> bool {
    let connection = ConnectionId(world.fresh_id());
    let mut join = Join { incarnation: Incarnation(77), ..world.introduction(PARAMETER) };
    change(&mut join);
    world.input(Input::Report(connection, Report::Join(Box::new(join))));
    !world.closed.contains(&connection)
}

#[test]
fn a_drained_machine_stays_so_though_it_returns_with_other_memory() {
    let (mut world, mut client) = trained(2, 1);
    world.call(&mut client, Request::Drain("machine-0".into(), true)).unwrap();
    world.pass(seconds(5));
    world.disconnect(PARAMETER);
    assert!(admits(&mut world, |join| join.tasks[0].memory_bytes *= 2));
    let Ok(Reply::Status(status)) = world.call(&mut client, Request::Status) else { panic!() };
    assert!(status.machines.iter().any(|it| it.name == "machine-0" && it.up && it.draining));
}

#[test]
fn an_agent_on_another_host_waits_out_the_grace_of_a_silent_machine_that_has_an_only_copy() {
    let elsewhere = |join: &mut Join| join.address = "elsewhere:1".into();
    for (copies, has_election) in [(1, false), (1, true), (2, false)] {
        let (mut world, _) = trained(2, copies);
        world.agents[PARAMETER].is_silent = true;
        world.pass(seconds(8));
        if has_election {
            world.elect();
        }
        assert_eq!(admits(&mut world, elsewhere), copies == 2);
        world.pass(world.settings.shard_grace);
        assert!(admits(&mut world, elsewhere));
    }
}

#[test]
fn no_machine_is_ready_while_an_only_copy_is_awaited() {
    let (mut world, _) = trained(2, 1);
    world.disconnect(PARAMETER);
    world.report(OTHER, Report::AwaitsReadiness);
    world.pass(seconds(5));
    assert!(!world.agents[OTHER].is_ready);
    world.join(PARAMETER);
    world.pass(seconds(2));
    assert!(world.agents[OTHER].is_ready);
}
