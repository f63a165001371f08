//! A passing condition is waited out, and an operator's request that comes late undoes no later one.

use stepwise_program::Placer;
use stepwise_protocol::client::{Allowance, CompiledId, Error, Move, Reply, Request, Subject};
use stepwise_tensor::Tensor;

use super::world::{Agent, Client, PARAMETER, World, adding_with_copies, seconds};

const OTHER: usize = 1;

fn saved() -> (World, Client, String) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    let Ok(Reply::Saved(checkpoint)) = world.call(&mut client, Request::Save) else { panic!() };
    (world, client, checkpoint.id)
}

fn move_to(to: Option<&str>) -> Request {
    Request::Move(Move { shards: vec![("v".into(), 0)], to: to.map(Into::into) })
}

#[test]
fn a_change_of_holders_waits_for_machines_that_are_a_moment_late() {
    let counts = || vec![("v".to_string(), 4)];
    for (kind, has_election) in (0..4).flat_map(|kind| [(kind, true), (kind, false)]) {
        let (mut world, mut client, checkpoint) = saved();
        if has_election {
            [PARAMETER, OTHER].into_iter().for_each(|machine| world.agents[machine].is_silent = true);
            world.elect();
            world.open(&mut client).unwrap();
        } else {
            [PARAMETER, OTHER].into_iter().for_each(|machine| world.disconnect(machine));
        }
        let requests = [
            Request::Reshard(counts()),
            Request::RestoreOnto(checkpoint, counts()),
            move_to(None),
            move_to(Some("task-1")),
        ];
        let call = world.send(&mut client, requests[kind].clone());
        for machine in [PARAMETER, OTHER] {
            if machine == PARAMETER || has_election {
                world.pass(seconds(1) / 4);
                assert_eq!(world.reply(&client, call), None, "{:?}", requests[kind]);
            }
            world.agents[machine].is_silent = false;
            world.join(machine);
        }
        assert!(world.wait(&client, call).is_ok(), "{:?}", requests[kind]);
    }
}

#[test]
fn that_wait_adds_up_with_the_calls_other_stalls() {
    for kind in 0..3 {
        let ((mut world, mut client, checkpoint), counts) = (saved(), vec![("v".to_string(), 4)]);
        [PARAMETER, OTHER].into_iter().for_each(|machine| world.disconnect(machine));
        world.pass(seconds(3));
        let requests =
            [move_to(None), Request::RestoreOnto(checkpoint, counts.clone()), Request::Reshard(counts)];
        let call = world.send(&mut client, requests[kind].clone());
        let before = world.stalled_for(&mut client, call);
        world.pass(seconds(5));
        assert!(world.stalled_for(&mut client, call) > before + seconds(4), "{:?}", requests[kind]);
    }
}

#[test]
fn it_fails_in_time_if_they_stay_away() {
    for kind in 0..3 {
        let ((mut world, mut client, checkpoint), counts) = (saved(), vec![("v".to_string(), 4)]);
        [PARAMETER, OTHER].into_iter().for_each(|machine| world.disconnect(machine));
        let requests =
            [Request::Reshard(counts.clone()), Request::RestoreOnto(checkpoint, counts), move_to(None)];
        let outcome = world.call(&mut client, requests[kind].clone());
        assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
    }
}

#[test]
fn a_shard_may_move_to_a_copy_that_is_kept_for_a_save() {
    let mut world = World::new();
    world.agents.push(Agent::default());
    world.join(3);
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    let step = Box::new(adding_with_copies("v", Tensor::scalar(0i64), 4, 2));
    world.call(&mut client, Request::Compile(CompiledId(0), step, Placer::Cost)).unwrap();
    world.run(&mut client, "a").unwrap();
    world.saves = Some(Vec::new());
    world.send(&mut client, Request::Save);
    world.run(&mut client, "b").unwrap();
    for _ in 0..3 {
        assert_eq!(world.call(&mut client, move_to(None)), Ok(Reply::Done));
        assert_eq!(world.ledger.copies().next().unwrap().holders.len(), 3);
    }
}

#[test]
fn raises_of_copies_make_way_for_a_long_step_that_one_has_restarted() {
    let mut world = World::new();
    let (mut long, mut other) = (world.client("long"), world.client("other"));
    world.run(&mut long, "first").unwrap();
    world.take_launches();
    let call = world.submit(&mut long, "long");
    for index in 0..20 {
        for copies in [1, 2] {
            let step = Box::new(adding_with_copies(&format!("v{index}"), Tensor::scalar(0i64), 4, copies));
            let id = CompiledId(2 * index + u64::from(copies));
            world.call(&mut other, Request::Compile(id, step, Placer::Cost)).unwrap();
        }
        world.pass(seconds(2));
    }
    assert_eq!(world.reply(&long, call), None);
    let attempts = world.take_launches();
    assert!((2..=8).contains(&attempts.len()), "{}", attempts.len());
    world.stage(attempts.last().unwrap());
    world.wait(&long, call).unwrap();
    world.pass(seconds(2));
    assert!(world.ledger.copies().all(|it| it.holders.len() == it.wanted as usize));
}

#[test]
fn an_operators_request_that_comes_late_undoes_no_later_one() {
    let allow = |is_late: bool| {
        let allowance = Allowance { memory_bytes: Some(1 + u64::from(is_late)), ..Allowance::default() };
        Request::Allow(Subject::User("ada".into()), allowance)
    };
    let drain = |is_late: bool| Request::Drain("machine-0".into(), !is_late);
    for (request, unrelated) in [(&allow as &dyn Fn(bool) -> Request, drain(false)), (&drain, allow(false))] {
        let mut world = World::new();
        let [mut given_up, mut next] = [(); 2].map(|()| world.connection_of(None));
        for is_late in [true, false] {
            assert_eq!(world.call(&mut next, request(is_late)), Ok(Reply::Done));
        }
        assert_eq!(world.call(&mut given_up, unrelated), Ok(Reply::Done));
        let settings = |world: &World| (world.ledger.allowances.clone(), world.ledger.machines[0].draining);
        let before = settings(&world);
        world.send(&mut given_up, request(true));
        world.pass(seconds(1));
        assert!(settings(&world) == before && world.closed.contains(&given_up.connection));
    }
}

#[test]
fn a_session_is_not_hung_up_on_for_a_setting_that_changed_before_it_opened() {
    let mut world = World::new();
    let [mut session, mut other] = [(); 2].map(|()| world.connection_of(None));
    let drain = |is_drained| Request::Drain("machine-0".into(), is_drained);
    assert_eq!(world.call(&mut other, drain(false)), Ok(Reply::Done));
    let open = Request::Open(session.open.clone());
    world.call(&mut session, open).unwrap();

    let call = world.send(&mut session, drain(false));
    world.pass(seconds(1));
    assert!(!world.closed.contains(&session.connection));
    assert_eq!(world.wait(&session, call), Ok(Reply::Done));
}
