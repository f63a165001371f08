//! Which drops a rollback undoes: a restore undoes all, and a fault only those that came after a step which it undoes.

use stepwise_graph::limits::MAX_NAME_BYTES;
use stepwise_program::Placer;
use stepwise_protocol::client::{Checkpoint, CompiledId, Error, Loss, Reply, Request, Submit};
use stepwise_protocol::control::Chore;
use stepwise_protocol::{VariableId, WorkspaceId};
use stepwise_tensor::Tensor;

use super::backups::lose_log_and_agents;
use super::sharing::adding_to;
use super::world::{Client, PARAMETER, World, adding, seconds, step};

const OLD: VariableId = VariableId(1);

/// Each forces a rollback.
const FAULTS: [fn(&mut World); 2] = [|world| world.restart_task(PARAMETER), lose_log_and_agents];

fn create_u(world: &mut World, client: &mut Client) {
    world.call(client, Request::Compile(CompiledId(1), Box::new(adding_to("u")), Placer::Cost)).unwrap();
}

/// The store has parts of "v" and of "u", which is [`OLD`].
fn saved() -> (World, Client, Checkpoint) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    create_u(&mut world, &mut client);
    let Ok(Reply::Saved(checkpoint)) = world.call(&mut client, Request::SaveFull) else { panic!() };
    (world, client, checkpoint)
}

fn drop_u(world: &mut World, client: &mut Client) {
    world.call(client, Request::DropVariable("u".into())).unwrap();
}

fn id_of_u(world: &World) -> Option<VariableId> {
    world.ledger.workspaces[&WorkspaceId(0)].metadata.variable("u").map(|(id, _)| id)
}

/// Lets a fault strike, and gives the loss once the shards have been loaded.
fn suffer(world: &mut World, fault: fn(&mut World)) -> Loss {
    world.chores.clear();
    fault(world);
    world.pass(seconds(5));
    assert!(was_read_from_store(world, VariableId(0)));
    let mut newcomer = world.client("newcomer");
    let Ok(Reply::Losses(mut losses)) = world.call(&mut newcomer, Request::Losses) else { panic!() };
    losses.pop().unwrap()
}

fn was_read_from_store(world: &World, variable: VariableId) -> bool {
    let mut orders = world.chores.iter().filter(|order| order.shard.variable == variable);
    orders.any(|order| matches!(&order.chore, Chore::Load(recipe) if !recipe.saved.is_empty()))
}

#[test]
fn a_fault_undoes_no_drop_that_came_before_the_steps_it_undoes() {
    for fault in FAULTS {
        let (mut world, mut client, _) = saved();
        drop_u(&mut world, &mut client);
        create_u(&mut world, &mut client);
        let new = id_of_u(&world);
        world.run(&mut client, "b").unwrap();
        world.pass(seconds(15));
        let loss = suffer(&mut world, fault);
        assert_eq!(id_of_u(&world), new);
        assert!(loss.undone_drops.is_empty());
    }
}

#[test]
fn such_a_drop_outlasts_a_log_that_is_lost_as_soon_as_it_is_confirmed() {
    let (mut world, mut client, _) = saved();
    // This leaves the workspace wholly saved, and yet with witnesses in place of the store.
    world.run(&mut client, "b").unwrap();
    world.take_launches();
    let mut rival = world.client("rival");
    world.submit(&mut rival, "endless");
    world.call(&mut client, Request::Save).unwrap();
    drop_u(&mut world, &mut client);
    suffer(&mut world, lose_log_and_agents);
    assert_eq!(id_of_u(&world), None);
}

#[test]
fn a_drop_that_came_after_an_undone_step_is_undone_and_named() {
    for fault in FAULTS {
        let (mut world, mut client, _) = saved();
        world.run(&mut client, "b").unwrap();
        drop_u(&mut world, &mut client);
        create_u(&mut world, &mut client);
        world.pass(seconds(2));
        let loss = suffer(&mut world, fault);
        assert_eq!(id_of_u(&world), Some(OLD));
        assert!(was_read_from_store(&world, OLD));
        assert_eq!(loss.undone_drops, ["u"]);
    }
}

#[test]
fn a_restore_undoes_every_drop_and_a_later_one_is_judged_afresh() {
    let (mut world, mut client, checkpoint) = saved();
    drop_u(&mut world, &mut client);
    let Ok(Reply::Losses(losses)) = world.call(&mut client, Request::Restore(checkpoint.id)) else {
        panic!()
    };
    assert_eq!(losses[0].undone_drops, ["u"]);
    assert_eq!(id_of_u(&world), Some(OLD));
    world.acknowledge(&mut client, losses[0].generation);
    world.run(&mut client, "b").unwrap();
    drop_u(&mut world, &mut client);
    suffer(&mut world, FAULTS[0]);
    assert_eq!(id_of_u(&world), Some(OLD));
}

/// The store has parts of "v" alone.
fn saved_without_u() -> (World, Client, Checkpoint) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    let Ok(Reply::Saved(checkpoint)) = world.call(&mut client, Request::SaveFull) else { panic!() };
    (world, client, checkpoint)
}

fn use_u(world: &mut World, client: &mut Client, key: &str) {
    let Request::Submit(submit) = step(key, 1, 0) else { unreachable!() };
    world.call(client, Request::Submit(Submit { compiled: CompiledId(1), ..submit })).unwrap();
}

fn restore(world: &mut World, client: &mut Client, checkpoint: &Checkpoint) -> Loss {
    let Ok(Reply::Losses(mut losses)) = world.call(client, Request::Restore(checkpoint.id.clone())) else {
        panic!()
    };
    world.acknowledge(client, losses[0].generation);
    losses.remove(0)
}

#[test]
fn the_successor_of_an_unsaved_variable_goes_only_if_an_undone_step_had_used_that() {
    for fault in FAULTS {
        for is_used in [false, true] {
            let (mut world, mut client, _) = saved_without_u();
            create_u(&mut world, &mut client);
            world.run(&mut client, "b").unwrap();
            if is_used {
                use_u(&mut world, &mut client, "c");
            }
            drop_u(&mut world, &mut client);
            create_u(&mut world, &mut client);
            let later = id_of_u(&world);
            assert_eq!(suffer(&mut world, fault).undone_drops, ["u"][..is_used.into()]);
            assert_eq!(id_of_u(&world), later.filter(|_| !is_used));

            // The next rollback has no such drop to undo.
            let mut client = world.client("again");
            create_u(&mut world, &mut client);
            use_u(&mut world, &mut client, "d");
            assert!(suffer(&mut world, fault).undone_drops.is_empty());
            assert!(id_of_u(&world).is_some());
        }
    }
}

#[test]
fn a_drop_is_undone_whenever_a_restore_undoes_the_step_before_it() {
    let (mut world, mut client, without) = saved_without_u();
    create_u(&mut world, &mut client);
    use_u(&mut world, &mut client, "b");
    drop_u(&mut world, &mut client);
    create_u(&mut world, &mut client);
    let later = id_of_u(&world);
    let Ok(Reply::Saved(with)) = world.call(&mut client, Request::Save) else { panic!() };
    for _ in 0..2 {
        assert_eq!(restore(&mut world, &mut client, &without).undone_drops, ["u"]);
        assert_eq!(id_of_u(&world), None);
        restore(&mut world, &mut client, &with);
        assert_eq!(id_of_u(&world), later);
    }
}

#[test]
fn a_successor_whose_first_value_may_have_no_other_copy_is_kept_under_another_name() {
    for start in [saved, saved_without_u] {
        let (mut world, mut client, _) = start();
        create_u(&mut world, &mut client);
        use_u(&mut world, &mut client, "b");
        drop_u(&mut world, &mut client);
        let large = adding("u", Tensor::from_slice(&[100_000], &vec![7i64; 100_000]).unwrap(), 100_000);
        world.call(&mut client, Request::Compile(CompiledId(1), Box::new(large), Placer::Cost)).unwrap();
        use_u(&mut world, &mut client, "c");
        let later = id_of_u(&world).unwrap();

        let loss = suffer(&mut world, FAULTS[0]);
        assert!(loss.reason.ends_with("the later 'u' is kept as 'u.replaced-1'"), "{loss:?}");
        world.acknowledge(&mut client, loss.generation);
        if id_of_u(&world).is_none() {
            use_u(&mut world, &mut client, "c");
        }
        world.pass(seconds(20));
        let kept = &world.ledger.workspaces[&WorkspaceId(0)].metadata.catalog[&later];
        assert_eq!((kept.name(), kept.is_pristine()), ("u.replaced-1", true));
        assert!(
            kept.declaration.first_value.iter().flatten().all(|part| world.store.contains_key(&part.path))
        );
    }
}

/// Makes a variable whose first value is in the store.
fn create_large(world: &mut World, client: &mut Client, name: &str) {
    let large = adding(name, Tensor::from_slice(&[100_000], &vec![7i64; 100_000]).unwrap(), 100_000);
    world.call(client, Request::Compile(CompiledId(1), Box::new(large), Placer::Cost)).unwrap();
}

fn names(world: &World) -> Vec<String> {
    let catalogs = world.ledger.workspaces.values().map(|state| &state.metadata.catalog);
    catalogs.flat_map(|it| it.values()).map(|entry| entry.name().into()).collect()
}

#[test]
fn a_successor_with_the_longest_name_is_kept_under_one_that_can_be_recovered() {
    let (mut world, mut client, _) = saved_without_u();
    let name = "é".repeat(MAX_NAME_BYTES / 2);
    create_large(&mut world, &mut client, &name);
    use_u(&mut world, &mut client, "b");
    world.call(&mut client, Request::DropVariable(name.clone())).unwrap();
    create_large(&mut world, &mut client, &name);
    world.run(&mut client, "unsaved").unwrap();
    FAULTS.into_iter().for_each(|fault| _ = suffer(&mut world, fault));
    assert!(names(&world)[1].ends_with("é.replaced-1"));
}

#[test]
fn a_successor_whose_name_is_already_cut_short_is_given_another() {
    let name = format!("{}.replaced-1", "x".repeat(MAX_NAME_BYTES - ".replaced-1".len()));
    let (mut world, mut client, _) = saved_without_u();
    create_large(&mut world, &mut client, &name);
    world.call(&mut client, Request::SaveFull).unwrap();
    use_u(&mut world, &mut client, "b");
    world.call(&mut client, Request::DropVariable(name.clone())).unwrap();
    create_large(&mut world, &mut client, &name);
    world.run(&mut client, "unsaved").unwrap();
    suffer(&mut world, FAULTS[0]);
    assert_eq!(names(&world), ["v", &name, &name.replace("-1", "-2")]);
}

#[test]
fn a_successor_takes_no_name_that_an_undone_step_had_used() {
    let (mut world, mut client, _) = saved();
    use_u(&mut world, &mut client, "b");
    drop_u(&mut world, &mut client);
    create_large(&mut world, &mut client, "u");
    create_large(&mut world, &mut client, "u.replaced-1");
    use_u(&mut world, &mut client, "c");
    world.call(&mut client, Request::DropVariable("u.replaced-1".into())).unwrap();
    world.run(&mut client, "unsaved").unwrap();
    assert_eq!(suffer(&mut world, FAULTS[0]).undone_drops, ["u", "u.replaced-1"]);
    assert_eq!(names(&world), ["v", "u", "u.replaced-2"]);
}

#[test]
fn a_successor_is_kept_if_the_only_checkpoint_that_has_it_went_with_the_store() {
    let (mut world, mut client, _) = saved_without_u();
    create_u(&mut world, &mut client);
    use_u(&mut world, &mut client, "b");
    drop_u(&mut world, &mut client);
    create_large(&mut world, &mut client, "u");
    let (later, backup) = (id_of_u(&world), world.store.clone());
    use_u(&mut world, &mut client, "c");
    let Ok(Reply::Saved(with)) = world.call(&mut client, Request::SaveFull) else { panic!() };
    let complete = world.store.clone();
    world.put_back(backup);
    (0..3).for_each(|machine| world.reboot(machine));
    world.resume(world.ledger.clone());
    world.pass(seconds(20));
    assert_eq!(names(&world), ["v", "u.replaced-1"]);

    // It has its name again if that checkpoint comes back and is restored.
    world.put_back(complete);
    world.pass(seconds(20));
    let mut client = world.client("again");
    restore(&mut world, &mut client, &with);
    assert_eq!((names(&world).len(), id_of_u(&world)), (2, later));
}

#[test]
fn a_lost_log_undoes_a_drop_whose_step_an_unfinished_save_had_put_in_the_store() {
    let (mut world, mut client, _) = saved_without_u();
    create_u(&mut world, &mut client);
    use_u(&mut world, &mut client, "b");
    drop_u(&mut world, &mut client);
    create_u(&mut world, &mut client);
    world.saves = Some(Vec::new());
    let mut saver = world.client("saver");
    world.send(&mut saver, Request::SaveFull);
    world.run(&mut client, "c").unwrap();
    world.pass(seconds(11));
    world.saves = None;
    assert_eq!(suffer(&mut world, lose_log_and_agents).undone_drops, ["u"]);
    assert_eq!(id_of_u(&world), None);
}

#[test]
fn a_drop_that_directly_follows_a_save_under_way_stands() {
    let (mut world, mut client, _) = saved_without_u();
    create_u(&mut world, &mut client);
    world.saves = Some(Vec::new());
    let mut saver = world.client("saver");
    let save = world.send(&mut saver, Request::SaveFull);
    let drop = world.send(&mut client, Request::DropVariable("u".into()));
    world.pass(seconds(1));
    world.release_saves();
    world.wait(&saver, save).unwrap();
    world.wait(&client, drop).unwrap();
    world.run(&mut client, "b").unwrap();
    assert!(suffer(&mut world, FAULTS[0]).undone_drops.is_empty());
}

#[test]
fn a_session_that_has_yet_to_hear_of_a_loss_makes_no_variable_under_a_name_that_it_freed() {
    for is_being_planned in [false, true] {
        let (mut world, mut client, checkpoint) = saved_without_u();
        create_u(&mut world, &mut client);
        use_u(&mut world, &mut client, "b");
        drop_u(&mut world, &mut client);
        let compile = |name| Request::Compile(CompiledId(2), Box::new(adding_to(name)), Placer::Cost);
        world.plans = Some(Vec::new());
        let early = is_being_planned.then(|| world.send(&mut client, compile("u")));
        let mut operator = world.client("operator");
        let loss = restore(&mut world, &mut operator, &checkpoint);
        world.release_plans();
        let call = early.unwrap_or_else(|| world.send(&mut client, compile("u")));
        assert!(matches!(world.wait(&client, call), Err(Error::StepsLost(_))));
        world.call(&mut client, compile("other")).unwrap();
        assert_eq!(id_of_u(&world), None);

        world.acknowledge(&mut client, loss.generation);
        world.call(&mut client, compile("u")).unwrap();
    }
}
