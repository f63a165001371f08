//! A loss says that it has undone a write beside a loop, even if the log has gone with it.

use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{Allowance, Error, LoopState, Reply, Request, Subject};
use stepwise_protocol::limits::Limit;

use super::backups::lose_log_and_agents;
use super::old_disks::resting;
use super::sharing::{adding_to, client_of};
use super::world::{Client, World, seconds, step};

fn tell(world: &mut World, client: &mut Client, prefix: &str, state: LoopState) {
    assert_eq!(world.call(client, Request::Loop(prefix.into(), state)), Ok(Reply::Done));
}

/// A loop that has run a batch since the save, and another run's session. No manifest is still to come.
fn looping() -> (World, Client, Client) {
    let (mut world, mut client) = resting();
    let writer = world.client("writer");
    tell(&mut world, &mut client, "run/fit0/", LoopState::Running);
    world.run(&mut client, "run/fit0/0").unwrap();
    world.pass(seconds(2));
    (world, client, writer)
}

fn lost_log_hides_write(world: &mut World) -> bool {
    lose_log_and_agents(world);
    loss_hides_write(world)
}

fn loss_hides_write(world: &mut World) -> bool {
    let mut client = world.client("run");
    let Err(Error::StepsLost(losses)) = world.run(&mut client, "probe") else { panic!("no loss was told") };
    let last = losses.last().unwrap();
    world.acknowledge(&mut client, last.generation);
    world.run(&mut client, "run/fit0/9").unwrap();
    last.hides_write
}

#[test]
fn a_write_counts_by_its_declared_kind() {
    use stepwise_protocol::client::StepKind::{Evaluation, Other, Restart};
    let made_up = "0123456789-evaluation-0123456789ab-1";
    for (key, kind, counts) in [(made_up, Other, true), ("a", Evaluation, false), ("b", Restart, false)] {
        let (mut world, _, mut writer) = looping();
        let write = super::evaluations::step_of_kind(key, kind, writer.streak);
        world.call(&mut writer, write).unwrap();
        assert_eq!(lost_log_hides_write(&mut world), counts, "{key}");
    }
}

#[test]
fn only_an_unsaved_write_that_no_loop_would_repeat_counts() {
    let keys = [
        ("bonus", true),
        ("run/bonus/0", true),
        ("post-evaluation-1", true),
        ("0123456789-evaluation-0123456789ab-1", false),
        ("run/fit0/1", false),
    ];
    for (key, counts) in keys {
        let (mut world, _, mut writer) = looping();
        world.run(&mut writer, key).unwrap();
        assert_eq!(lost_log_hides_write(&mut world), counts, "{key}");
        assert!(!lost_log_hides_write(&mut world), "it is lost once");
    }
    let (mut world, mut client, mut writer) = looping();
    world.run(&mut writer, "bonus").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.run(&mut client, "its own evaluation").unwrap();
    assert!(!lost_log_hides_write(&mut world));
}

#[test]
fn each_save_is_followed_by_a_manifest_for_the_next_write() {
    let (mut world, mut client, mut writer) = looping();
    world.run(&mut writer, "first").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.run(&mut client, "run/fit0/1").unwrap();
    world.run(&mut writer, "second").unwrap();
    assert!(lost_log_hides_write(&mut world));
}

#[test]
fn an_interrupted_loop_is_told_of_its_own_sessions_write_and_one_that_has_ended_costs_nothing() {
    for (state, counts) in [(LoopState::Interrupted, true), (LoopState::Ended(StepNumber(2)), false)] {
        let (mut world, mut client, _) = looping();
        tell(&mut world, &mut client, "run/fit0/", state);
        world.store_is_hung = !counts;
        world.run(&mut client, "bonus").unwrap();
        world.store_is_hung = false;
        assert_eq!(lost_log_hides_write(&mut world), counts);
    }
}

#[test]
fn another_loops_unsaved_batches_count_once_it_has_ended() {
    for has_ended in [false, true] {
        let (mut world, _, mut other) = looping();
        tell(&mut world, &mut other, "writer/fit0/", LoopState::Running);
        let last = StepNumber(world.run(&mut other, "writer/fit0/0").unwrap());
        if has_ended {
            tell(&mut world, &mut other, "writer/fit0/", LoopState::Ended(last));
        }
        assert_eq!(lost_log_hides_write(&mut world), has_ended);
    }
}

#[test]
fn so_do_those_of_a_loop_that_is_interrupted_beside_a_running_one() {
    for is_beside in [false, true] {
        let (mut world, mut client, mut other) = looping();
        if !is_beside {
            tell(&mut world, &mut client, "run/fit0/", LoopState::Interrupted);
        }
        tell(&mut world, &mut other, "writer/fit0/", LoopState::Running);
        world.run(&mut other, "writer/fit0/0").unwrap();
        tell(&mut world, &mut other, "writer/fit0/", LoopState::Interrupted);
        world.pass(seconds(2));
        assert_eq!(lost_log_hides_write(&mut world), is_beside);
    }
}

#[test]
fn only_the_writer_waits_for_the_store_under_this_leader_and_the_next() {
    let (mut world, mut client, mut writer) = looping();
    world.store_is_hung = true;
    let calls = ["first", "second"].map(|key| {
        let request = step(key, 1, writer.streak);
        world.send(&mut writer, request)
    });
    world.pass(seconds(5));
    assert_eq!(calls.map(|call| world.reply(&writer, call)), [None, None]);
    world.run(&mut client, "run/fit0/1").unwrap();

    world.elect();
    world.reconnect(&mut writer);
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut writer, "first"), Err(Error::OutcomeUnknown("first".into())));
    world.run(&mut client, "run/fit0/2").unwrap();
    world.store_is_hung = false;
    world.elect();
    world.pass(seconds(3));
    world.reconnect(&mut writer);
    assert_eq!(world.run(&mut writer, "first"), Ok(3));
    world.store_is_hung = true;
    world.run(&mut writer, "third").unwrap();
    world.store_is_hung = false;
    assert!(lost_log_hides_write(&mut world));
}

/// How many loops are unended, and how many are forgotten.
fn known(world: &mut World) -> (usize, usize) {
    let mut client = world.client("onlooker");
    let Ok(Reply::Loops { unended, forgotten, .. }) = world.call(&mut client, Request::Loops) else {
        panic!()
    };
    (unended.len(), forgotten.len())
}

#[test]
fn a_loop_that_its_twin_ends_is_told_of_writes_until_the_store_knows_that_it_is_forgotten() {
    for is_published in [false, true] {
        let (mut world, _, mut writer) = looping();
        let mut twin = world.client("run");
        world.store_is_hung = !is_published;
        tell(&mut world, &mut twin, "run/fit0/", LoopState::Running);
        tell(&mut world, &mut twin, "run/fit0/", LoopState::Ended(StepNumber(0)));
        if is_published {
            world.pass(seconds(5));
        }
        world.store_is_hung = false;
        world.run(&mut writer, "bonus").unwrap();
        assert_eq!(lost_log_hides_write(&mut world), !is_published);
        assert_eq!(known(&mut world), (0, 1));
    }
}

#[test]
fn an_abandoned_loop_is_forgotten_and_goes_with_its_run() {
    let (mut world, mut client, mut writer) = looping();
    for save in 0..1000 {
        if save == 999 {
            assert_eq!(known(&mut world), (1, 0));
        }
        world.run(&mut writer, &format!("bonus-{save}")).unwrap();
        world.call(&mut writer, Request::Save).unwrap();
    }
    assert_eq!(known(&mut world), (0, 1));
    world.call(&mut client, Request::EndRun).unwrap();
    assert_eq!(known(&mut world), (0, 0));
}

#[test]
fn a_backup_hides_a_write_from_a_log_that_is_lost_or_as_old() {
    for is_lost in [true, false] {
        let (mut world, _, mut writer) = looping();
        let (backup, old) = (world.store.clone(), world.ledger.clone());
        world.run(&mut writer, "bonus").unwrap();
        world.put_back(backup);
        if is_lost {
            lose_log_and_agents(&mut world);
        } else {
            (0..3).for_each(|machine| world.reboot(machine));
            world.resume(old);
            // The leader hands over for the new life, and a client here does not follow it.
            world.pass(seconds(8));
        }
        assert!(loss_hides_write(&mut world), "{is_lost}");
        world.pass(seconds(10));
        assert!(!lost_log_hides_write(&mut world), "it is lost once");
    }
}

#[test]
fn how_far_a_callback_has_come_outlasts_the_loops_program_and_the_log() {
    for is_behind_the_save in [false, true] {
        let (mut world, mut client, _) = looping();
        let mut requests = [Request::Reported("run/fit0/".into(), Some(1), StepNumber(2)), Request::Save];
        requests.rotate_left(is_behind_the_save.into());
        for request in requests {
            world.call(&mut client, request).unwrap();
            world.pass(seconds(2));
        }
        lose_log_and_agents(&mut world);
        let mut heir = world.client("run");
        tell(&mut world, &mut heir, "run/fit0/", LoopState::Running);
        let Ok(Reply::Loops { reported, .. }) = world.call(&mut heir, Request::Loops) else { panic!() };
        assert_eq!(reported, [("run/fit0/".into(), 1)].into());
    }
}

#[test]
fn a_save_ends_the_record_for_a_loop_only_if_no_program_can_resume_it() {
    for (run, has_left, is_abandoned) in
        [("unnamed-1", true, true), ("unnamed-1", false, false), ("named", true, false)]
    {
        let (mut world, mut writer) = resting();
        let (mut client, prefix) = (world.stranger(run, None), format!("{run}/fit0/"));
        client.open.is_named = run == "named";
        world.reconnect(&mut client);
        tell(&mut world, &mut client, &prefix, LoopState::Running);
        world.run(&mut client, &format!("{prefix}0")).unwrap();
        if has_left {
            world.input(crate::Input::Disconnected(client.connection));
        }
        world.call(&mut writer, Request::Save).unwrap();
        world.run(&mut writer, "bonus").unwrap();
        let Ok(Reply::Loops { forgotten, .. }) = world.call(&mut writer, Request::Loops) else { panic!() };
        assert_eq!(forgotten.contains(&prefix), is_abandoned, "{run} {has_left}");
        assert_eq!(lost_log_hides_write(&mut world), !is_abandoned, "{run} {has_left}");
    }
}

#[test]
fn a_callbacks_count_outlasts_any_number_of_later_loops() {
    let (mut world, mut client, mut other) = looping();
    world.call(&mut client, Request::Reported("run/fit0/".into(), Some(1), StepNumber(2))).unwrap();
    for prefix in (0..1100).map(|trial| format!("writer/trial-{trial}/")) {
        tell(&mut world, &mut other, &prefix, LoopState::Running);
        world.call(&mut other, Request::Reported(prefix, Some(0), StepNumber(0))).unwrap();
    }
    let Ok(Reply::Loops { reported, .. }) = world.call(&mut client, Request::Loops) else { panic!() };
    assert_eq!(reported, [("run/fit0/".into(), 1)].into());
}

#[test]
fn counts_are_charged_to_the_owners_records() {
    let mut world = World::new();
    let (mut client, mut operator) =
        (client_of(&mut world, "w", Some("ada"), adding_to("v")), world.connection_of(None));
    let limits = Allowance { limits: [(Limit::RecordBytes, 100_000)].into(), ..Allowance::default() };
    world.call(&mut operator, Request::Allow(Subject::User("ada".into()), limits)).unwrap();
    for prefix in (0..100).map(|trial| format!("run/trial-{trial}/")) {
        if world.call(&mut client, Request::Loop(prefix.clone(), LoopState::Running)).is_ok() {
            world.call(&mut client, Request::Reported(prefix, Some(0), StepNumber(0))).unwrap();
        }
    }
    world.pass(seconds(2));
    let outcome = world.call(&mut client, Request::Loop("run/new/".into(), LoopState::Running));
    assert!(matches!(outcome, Err(Error::Limit(_))), "{outcome:?}");
    tell(&mut world, &mut client, "run/trial-0/", LoopState::Running);
}
