//! What many people's workspaces together cost the masters.

use stepwise_protocol::control::Report;
use stepwise_protocol::{StepNumber, WorkspaceId};
use stepwise_tensor::Tensor;

use super::long_turns::{add_workspaces, adding_to_all, open_with, work_of};
use super::world::{Client, PARAMETER, World, seconds};

const MIB: usize = 1 << 20;

/// Sixty workspaces of so many shards, which the next leader finds.
fn sixty_workspaces(shards: u32) -> (World, Client) {
    let mut world = World::new();
    let mut client = world.stranger("run", None);
    open_with(&mut world, &mut client, &adding_to_all(1, shards, shards as usize));
    add_workspaces(&mut world, 59);
    (world, client)
}

#[test]
fn kept_fetches_are_bounded_for_the_cluster_and_unused_workspaces_give_way() {
    let (mut world, mut client) = sixty_workspaces(2);
    let fetches = vec![Tensor::scalar(0i64); 250];
    for state in world.ledger.workspaces.values_mut() {
        (1..=32).for_each(|step| state.fetches.keep(StepNumber(step), &fetches));
    }
    let total = |world: &World| world.ledger.workspaces.values().map(|it| it.fetches.weight()).sum::<usize>();
    let own = |world: &World| world.ledger.workspaces[&WorkspaceId(0)].fetches.weight();
    assert!(total(&world) > 100 * MIB);

    world.elect();
    world.open(&mut client).unwrap();
    assert!(total(&world) <= 80 * MIB);
    let has_steps_in_flight =
        world.ledger.workspaces.values().all(|it| it.fetches.get(StepNumber(17)).is_some());
    assert!(has_steps_in_flight, "a broken connection would expire their results");
    let before = own(&world);
    world.pass(seconds(40));
    assert!(total(&world) <= before + 16 * MIB);
    assert_eq!(own(&world), before);
    assert!(world.ledger.workspaces.values().all(|it| it.fetches.get(StepNumber(32)).is_some()));
}

#[test]
fn idle_workspaces_are_not_gone_through_at_every_tick() {
    let (mut world, _) = sixty_workspaces(800);
    world.elect();
    world.pass(seconds(10));
    let looks_at_a_shard = work_of(|| world.pass(seconds(10))) / (60 * 800);
    assert!((1..25).contains(&looks_at_a_shard), "{looks_at_a_shard}, where a busy workspace has 100");
}

#[test]
fn a_rescue_that_must_begin_again_waits_for_no_nap() {
    let (mut world, _) = sixty_workspaces(2);
    world.elect();
    world.pass(seconds(10));
    world.fails_last_passes = true;
    world.report(PARAMETER, Report::Leaving);
    // As a million idle copies would.
    let cx = &mut world.coordinator.cx;
    assert!(cx.upkeep.book_nap(cx.now, 1_000_000) > Some(cx.now + seconds(15)));
    world.pass(seconds(3));
    assert!(!world.agents[PARAMETER].is_released);
    world.fails_last_passes = false;
    world.pass(seconds(3));
    assert!(world.agents[PARAMETER].is_released);
}
