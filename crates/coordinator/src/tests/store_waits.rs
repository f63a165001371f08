//! What a client that waits for the store is told when it asks whether to go on waiting.

use std::time::Duration;

use stepwise_program::Placer;
use stepwise_protocol::client::{CallId, Checkpoint, CompiledId, Error, Reply, Request, SaveProgress, Work};
use stepwise_protocol::control::{ChoreError, Report};
use stepwise_protocol::deadline::{Cause, Scope};
use stepwise_protocol::timing::STEADY;
use stepwise_tensor::Tensor;

use super::old_disks::{busy, resting};
use super::world::{Client, Outcome, PARAMETER, World, adding, seconds};
use crate::{Input, StoreCall, StoreJob, TICK};

const NO_PROGRESS: Work = Work::Store(None);

fn ping_after(world: &mut World, client: &mut Client, time: Duration) -> Work {
    world.pass(time);
    world.progress(client).work
}

/// A busy world, long after any fault, whose workspace also has a variable of so many rows.
fn with_rows(rows: usize) -> (World, Client) {
    let (mut world, mut client) = busy();
    let step = Box::new(adding("table", Tensor::scalar(0i64), rows));
    world.call(&mut client, Request::Compile(CompiledId(1), step, Placer::Cost)).unwrap();
    assert_eq!(ping_after(&mut world, &mut client, 2 * STEADY), Work::Machines);
    (world, client)
}

#[test]
fn no_wait_for_a_silent_store_passes_for_honest_work() {
    let first_value = Tensor::from_slice(&[10_000], &[1i64; 10_000]).unwrap();
    let compile = Request::Compile(CompiledId(2), Box::new(adding("new", first_value, 10_000)), Placer::Cost);
    for request in [Request::Save, Request::SaveFull, Request::Scrub, Request::Share(Vec::new()), compile] {
        let (mut world, mut client) = with_rows(4);
        world.store_is_hung = true;
        let call = world.send(&mut client, request.clone());
        assert_eq!(ping_after(&mut world, &mut client, seconds(11)), NO_PROGRESS, "{request:?}");
        assert_eq!(world.reply(&client, call), None);
    }
}

#[test]
fn nor_does_a_wait_for_a_load_or_the_moments_after_it() {
    let (mut world, mut client) = with_rows(4);
    world.loads = Some(Vec::new());
    world.restart_task(PARAMETER);
    world.send(&mut client, Request::Pin);
    assert_eq!(ping_after(&mut world, &mut client, seconds(14)), NO_PROGRESS);
    world.release_loads();
    assert_eq!(ping_after(&mut world, &mut client, STEADY / 2), NO_PROGRESS);
    assert_eq!(ping_after(&mut world, &mut client, STEADY), Work::Machines);
}

#[test]
fn a_large_save_may_be_silent_until_a_request_fails_and_then_only_progress_counts() {
    let (mut world, mut client) = with_rows(1 << 20);
    world.saves = Some(Vec::new());
    world.send(&mut client, Request::Save);
    assert_eq!(ping_after(&mut world, &mut client, seconds(60)), Work::Store(Some(seconds(10))));

    let (machine, order) = world.saves.as_mut().unwrap().remove(0);
    let progress = SaveProgress { written_bytes: 1 << 20, left_bytes: 1 << 20 };
    world.report(machine, Report::Saving(order.id, progress));
    assert_eq!(ping_after(&mut world, &mut client, seconds(2)), Work::Store(Some(seconds(2))));
    world.report(machine, Report::Chore(order.id, Err(ChoreError::Store("it is silent".into()))));
    assert_eq!(ping_after(&mut world, &mut client, seconds(9)), Work::Store(Some(seconds(11))));
}

#[test]
fn brief_waits_are_ordinary_work_however_many_there_are() {
    let (mut world, mut client) = with_rows(4);
    for round in 0..10 {
        world.run(&mut client, &format!("step {round}")).unwrap();
        world.saves = Some(Vec::new());
        world.send(&mut client, Request::Save);
        assert_eq!(ping_after(&mut world, &mut client, seconds(2)), Work::Machines);
        world.release_saves();
    }
}

#[test]
fn a_step_behind_a_drop_that_a_save_holds_up_waits_for_the_store() {
    let (mut world, mut client) = with_rows(4);
    let mut other = world.client("other");
    world.saves = Some(Vec::new());
    world.send(&mut other, Request::Save);
    world.send(&mut client, Request::DropVariable("table".into()));
    let call = world.submit(&mut client, "c");
    assert_eq!(ping_after(&mut world, &mut client, seconds(11)), NO_PROGRESS);
    assert_eq!(world.reply(&client, call), None);
}

#[test]
fn a_long_step_is_honest_work_while_another_session_waits_for_the_store() {
    let (mut world, mut client) = with_rows(4);
    let mut other = world.client("other");
    world.take_launches();
    world.submit(&mut client, "long");
    world.store_is_down = true;
    world.send(&mut other, Request::Save);
    assert_eq!(ping_after(&mut world, &mut other, seconds(11)), NO_PROGRESS);
    assert_eq!(ping_after(&mut world, &mut client, seconds(60)), Work::Machines);
}

#[test]
fn a_save_that_has_not_begun_goes_with_its_client() {
    let (mut world, mut client) = busy();
    let mut other = world.client("other");
    world.saves = Some(Vec::new());
    let first = world.send(&mut client, Request::Save);
    world.run(&mut other, "c").unwrap();
    world.send(&mut other, Request::Save);
    world.input(Input::Disconnected(other.connection));
    world.release_saves();
    let Ok(Reply::Saved(saved)) = world.wait(&client, first) else { panic!("the first save failed") };
    let Ok(Reply::Checkpoints(kept)) = world.call(&mut client, Request::Checkpoints) else { panic!() };
    assert_eq!(kept.last(), Some(&saved));
}

#[test]
fn a_small_save_does_not_wait_for_one_write_that_straggles() {
    let (mut world, mut client) = busy();
    world.holds_call = |call| matches!(call, StoreCall::Create(..));
    let call = world.send(&mut client, Request::Save);
    assert_eq!(world.held_calls.len(), 1);
    world.holds_call = |_| false;
    world.pass(seconds(10));
    let outcome = world.reply(&client, call);
    assert!(matches!(outcome, Some(Ok(Reply::Saved(_)))), "{outcome:?}");
}

/// The worker's tests show that a task writes a late part again after 2 s, which is imitated here.
#[test]
fn nor_for_a_part_of_the_save_ahead_of_it() {
    let (mut world, mut client) = busy();
    let mut other = world.client("other");
    world.saves = Some(Vec::new());
    world.send(&mut other, Request::Save);
    let straggling = world.saves.take().unwrap();
    assert!(!straggling.is_empty());
    let call = world.send(&mut client, Request::Save);
    world.pass(seconds(2));
    straggling.into_iter().for_each(|(machine, order)| world.chore(machine, order));
    world.pass(seconds(8));
    let outcome = world.reply(&client, call);
    assert!(matches!(outcome, Some(Ok(Reply::Saved(_)))), "{outcome:?}");
}

#[test]
fn nor_for_an_index() {
    let (mut world, mut client) = busy();
    world.settings.most_inline_parts = 0;
    world.elect();
    world.reconnect(&mut client);
    world.run(&mut client, "c").unwrap();
    world.holds_call = |call| matches!(call, StoreCall::Job(StoreJob::WriteIndex(..)));
    let call = world.send(&mut client, Request::Save);
    assert_eq!(world.held_calls.len(), 1);
    world.holds_call = |_| false;
    world.pass(seconds(10));
    let outcome = world.reply(&client, call);
    assert!(matches!(outcome, Some(Ok(Reply::Saved(_)))), "{outcome:?}");
}

fn checkpoint_of(world: &mut World, client: &Client, call: CallId) -> Checkpoint {
    let Ok(Reply::Saved(checkpoint)) = world.wait(client, call) else { panic!("the save failed") };
    checkpoint
}

#[test]
fn saves_that_share_a_checkpoint_do_not_wait_for_a_later_one() {
    let (mut world, mut client) = busy();
    world.saves = Some(Vec::new());
    let mut step_and_save = |world: &mut World, key| {
        world.run(&mut client, key).unwrap();
        world.send(&mut client, Request::Save)
    };
    let calls = ["c", "d", "e"].map(|key| step_and_save(&mut world, key));
    world.pass(seconds(10));
    let finish_parts = |world: &mut World| {
        let parts = world.saves.replace(Vec::new()).unwrap();
        parts.into_iter().for_each(|(machine, order)| world.chore(machine, order));
        world.pass(TICK);
    };
    finish_parts(&mut world);
    let later = step_and_save(&mut world, "f");
    finish_parts(&mut world);
    let [first, second, third] = calls.map(|call| checkpoint_of(&mut world, &client, call));
    assert!(first.step < second.step && second == third, "{first:?} {second:?} {third:?}");
    assert_eq!(world.reply(&client, later), None);
}

/// Says how many checks of the store it takes to answer three saves of one step, of which so many are asked for before the first check.
fn checks_for_three_saves(early: usize) -> usize {
    let (mut world, mut client) = busy();
    world.pass(seconds(2));
    world.saves = Some(Vec::new());
    world.holds_call = |call| matches!(call, StoreCall::List(folder) if folder.starts_with("workspaces/") && folder.matches('/').count() == 2);
    let mut calls = Vec::from_iter((0..early).map(|_| world.send(&mut client, Request::Save)));
    world.release_saves();
    calls.extend((early..3).map(|_| world.send(&mut client, Request::Save)));
    let mut checks = 0;
    while !world.held_calls.is_empty() {
        checks += world.held_calls.len();
        world.release_calls();
    }
    calls.into_iter().for_each(|call| drop(checkpoint_of(&mut world, &client, call)));
    checks
}

#[test]
fn a_save_that_adds_nothing_goes_by_a_check_that_was_made_after_it_was_asked_for() {
    assert_eq!([3, 2, 1].map(checks_for_three_saves), [1, 2, 2]);
}

/// A step ends a rest, on a store whose every request takes so long. Gives its outcome and how long that took.
fn first_step_on_a_slow_store(delay: Duration) -> (Outcome, Duration) {
    let (mut world, mut client) = resting();
    world.holds_call = |_| true;
    let (began, call) = (world.now, world.submit(&mut client, "b"));
    for tick in 1.. {
        world.pass(TICK);
        if (TICK * tick).as_millis().is_multiple_of(delay.as_millis()) {
            world.release_calls();
        }
        if let Some(outcome) = world.reply(&client, call) {
            return (outcome, world.now - began);
        }
    }
    unreachable!()
}

#[test]
fn a_step_outwaits_a_manifest_that_is_slow_and_not_one_that_is_silent_or_endless() {
    let (outcome, waited) = first_step_on_a_slow_store(seconds(5));
    assert!(outcome.is_ok() && waited >= seconds(15), "{outcome:?} {waited:?}");
    for (delay, bound) in [(11, 25), (60, 13)] {
        let (outcome, waited) = first_step_on_a_slow_store(seconds(delay));
        assert!(
            matches!(outcome, Err(Error::Unavailable(_))) && waited < seconds(bound),
            "{outcome:?} {waited:?}"
        );
    }
}

#[test]
fn a_small_workspaces_scrub_lasts_for_as_long_as_its_files_come() {
    for files_come in [true, false] {
        let (mut world, mut client) = busy();
        for round in 0..14 {
            world.run(&mut client, &format!("step {round}")).unwrap();
            world.call(&mut client, Request::Save).unwrap();
        }
        world.holds_call = |call| matches!(call, StoreCall::Get(path) if path.contains("/history/"));
        let (began, call) = (world.now, world.send(&mut client, Request::Scrub));
        let mut charged = Duration::ZERO;
        while world.now - began < seconds(200) && !world.held_calls.is_empty() {
            world.pass(seconds(5));
            let progress = world.progress(&mut client);
            let own = progress.stalls.times(Scope::Only(call), &[Cause::Store]);
            charged = charged.max(own.map(|time| time.end - time.start).sum());
            if files_come {
                let held = world.held_calls.remove(0);
                let answer = world.perform_unheard(held);
                world.input(answer);
            }
        }
        assert!(world.now - began >= seconds(30));
        assert_eq!(charged < seconds(11), files_come, "{charged:?}");
        assert_eq!(matches!(world.reply(&client, call), Some(Ok(Reply::Scrubbed(_)))), files_come);
    }
}
