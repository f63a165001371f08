//! Plans in which machines repeat one another's parts.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::{Pure, Step};
use stepwise_planner::{Cluster, Costs, Plan, Request};
use stepwise_program::{
    Action, Backup, Cover, Exchange, ExchangeForm, Homes, Instruction, MachineId, MachinePlan, OwnersOn,
    Place, Placer, Repeats, TaskId,
};

use crate::equivalence::{odd_costs, seeds};
use crate::models::Ranker;
use crate::patch::Planned;
use crate::pipeline::Pipeline;
use crate::random_graph::{Rng, feeds};
use crate::random_trainer::{TABLE_ROWS, random_trainer};
use crate::shape::between_hosts;
use crate::sketch::Sketch;
use crate::validate::{instructions, parts};
use crate::{cluster, late, plan_with};

/// The default placer, except that owners never have machines of their own.
pub const OWNERS_WITH_REPLICAS: Placer = Placer::Exchange(Exchange {
    form: None,
    owners: None,
    owners_on: Some(OwnersOn::Replicas),
    machines: None,
    cover: None,
});

pub fn table(plan: &Plan) -> &Repeats {
    &plan.machines[&plan.root].repeats
}

/// What must hold of every plan's backups.
pub fn validate(plan: &Plan, cluster: &Cluster) {
    let Repeats { backups, excused, .. } = table(plan);
    if backups.is_empty() {
        return assert!(plan.machines.values().all(|part| part.repeats == Repeats::default()));
    }
    for (machine, part) in &plan.machines {
        assert_eq!((&part.repeats.backups, &part.repeats.excused), (backups, excused));
        assert_eq!(part.repeats.senders.len(), part.agent.receives() as usize);
        let guests = backups.iter().filter(|it| it.host == *machine).map(|it| &it.part);
        assert!(guests.eq(part.repeats.guests.keys()));
    }
    let parts = parts(plan);
    for (from, instruction) in instructions(plan) {
        if let Action::Send { to: Place::Agent(to), edge } = instruction.action {
            assert_eq!(parts[&to].repeats.senders[edge.index()], from.machine());
            let hosts = |part| table(plan).backups_of(part).map(|it| it.host).chain([part.home()]);
            for (one, other) in hosts(from.machine()).flat_map(|one| hosts(to).map(move |other| (one, other)))
            {
                assert!(one == other || to == from.machine() || plan.machines[&one].peers.contains(&other));
            }
        }
    }
    for &Backup { part, host, .. } in backups {
        let (own, guest) = (parts[&part], &plan.machines[&host].repeats.guests[&part]);
        assert!(part != host && excused.contains(&part) != part.is_post());
        assert!(!part.is_post() || host == part.home() || plan.machines[&host].peers.contains(&part.home()));
        assert!(
            own.agent == guest.agent
                && own.tasks == guest.tasks
                && own.repeats.senders == guest.repeats.senders
        );
        let has = |&index: &u16| cluster.tasks.iter().any(|task| task.id == TaskId { machine: host, index });
        assert!(guest.tasks.keys().all(has));
    }
    for &machine in excused {
        let part = &plan.machines[&machine];
        assert!(part.parent.is_some() && part.children.is_empty());
        assert!(
            table(plan).backups_of(machine).count() == 1
                || part.agent.instructions.is_empty() && part.tasks.is_empty()
        );
        others_wait_for_all_of(machine, part);
    }
    for (&post, part) in parts.iter().filter(|(id, _)| id.is_post()) {
        assert!(part.tasks.is_empty() && table(plan).backups_of(post).next().unwrap().host == post.home());
        others_wait_for_all_of(post, part);
    }
}

/// Goes back from a part's sends to other machines, and must come to every instruction that it has.
fn others_wait_for_all_of(machine: MachineId, part: &MachinePlan) {
    let tasks = part.tasks.iter().map(|(&index, program)| (Place::Task(TaskId { machine, index }), program));
    let programs = BTreeMap::from_iter(tasks.chain([(Place::Agent(machine), &part.agent)]));
    let (mut makers, mut sends, mut pending, mut count) = (BTreeMap::new(), BTreeMap::new(), Vec::new(), 0);
    for (&place, program) in &programs {
        for (at, instruction) in program.instructions.iter().enumerate() {
            count += 1;
            makers.extend(instruction.outputs.iter().map(|&slot| ((place, slot), at)));
            match &instruction.action {
                &Action::Send { to, edge } if to.machine() == machine => {
                    _ = sends.insert((to, edge.index()), (place, at))
                }
                Action::Send { .. } => pending.push((place, at)),
                Action::Keep(_) | Action::Recall { .. } => assert!(machine.is_post(), "it has registers"),
                Action::Preview { .. } => panic!("what it gives depends on timing"),
                Action::Compute(pure) => assert!(pure.is_repeatable() || matches!(pure, Pure::ReadBatch(_))),
                action => assert!(action.shard().is_none()),
            }
        }
    }
    let mut reached = BTreeSet::new();
    while let Some((place, at)) = pending.pop() {
        if reached.insert((place, at)) {
            let Instruction { action, inputs, after, .. } = &programs[&place].instructions[at];
            let sure = if matches!(action, Action::Compute(Pure::Choose(_))) { &inputs[..1] } else { inputs };
            pending.extend(sure.iter().chain(after).map(|&slot| (place, makers[&(place, slot)])));
            pending.extend(sends.get(&(place, at)));
        }
    }
    // A keep has no output. It runs before any later instruction that waits for the same slot.
    let agents = Vec::from_iter(part.agent.instructions.iter().enumerate());
    for &(at, keep) in agents.iter().filter(|(_, it)| matches!(it.action, Action::Keep(_))) {
        let follows = |(later, it): &(usize, &Instruction)| {
            keep.needs().all(|slot| it.after.contains(&slot))
                && reached.contains(&(Place::Agent(machine), *later))
        };
        count -= usize::from(agents[at..].iter().any(follows));
    }
    assert_eq!(reached.len(), count, "a step could commit before {machine:?} has run all of it");
}

fn covered(step: &Step, cluster: &Cluster, exchange: Exchange, costs: &Costs) -> (Plan, Vec<Homes>) {
    plan_with(step, cluster, Placer::Exchange(exchange), costs).unwrap()
}

pub fn flat(cover: Cover, owners: u32) -> Exchange {
    let (form, machines) = (Some(ExchangeForm::Flat), Some(Exchange::ALL_MACHINES));
    Exchange { form, owners: Some(owners), owners_on: None, machines, cover: Some(cover) }
}

/// The plan in which each idle host runs its guest in place of the machine whose part that is.
fn on_the_hosts(plan: &Plan) -> Plan {
    let mut moved = plan.clone();
    let posts = parts(plan).into_iter().filter(|(id, _)| id.is_post());
    moved
        .machines
        .extend(posts.map(|(id, part)| (id, MachinePlan { parent: Some(id.home()), ..part.clone() }.into())));
    let last_hosts = BTreeMap::from_iter(table(plan).backups.iter().map(|backup| (backup.part, backup)));
    for backup in last_hosts.into_values().rev() {
        let takeover = stepwise_program::Takeover::new(backup.part, backup.host, &moved.machines);
        moved.machines.values_mut().for_each(|part| takeover.readdress(std::sync::Arc::make_mut(part)));
        let lost = moved.machines.remove(&backup.part).unwrap();
        let host = moved.machines.get_mut(&backup.host).unwrap();
        takeover.merge(std::sync::Arc::make_mut(host), MachinePlan::clone(&lost));
    }
    moved
}

#[test]
fn streams_equal_the_serial_run_whichever_host_runs_a_part() {
    let forms = [ExchangeForm::Direct, ExchangeForm::Striped, ExchangeForm::Flat, ExchangeForm::Nested];
    let mut paired = 0;
    for seed in seeds(60) {
        println!("seed {seed}");
        let (step, mut rng) = (random_trainer(seed), Rng(!seed));
        let cluster = cluster(2 + rng.below(8), 2 * (4 + rng.below(20)), rng.pick(&[1, 2, 3, 4]));
        let exchange = Exchange { form: Some(rng.pick(&forms)), ..flat(Cover::Pairs, 2) };
        let (plan, homes) = covered(&step, &cluster, exchange, &odd_costs(&mut rng));
        paired += usize::from(!table(&plan).backups.is_empty());
        let request = |_| (rng.below(2), feeds(&step, rng.below(30), TABLE_ROWS, &mut rng));
        let mut requests = Vec::from_iter((0..24).map(request));
        requests.sort_by_key(|(plan, _)| *plan);
        let aborts = (0..rng.pick(&[0, 1, 3])).map(|_| rng.below(24)).collect();
        let plans = [on_the_hosts(&plan), plan];
        Pipeline::new(&step, &plans, &homes).run(&requests, rng.pick(&[1, 6, 16]), aborts, &mut rng);
    }
    assert!(paired >= 30, "only {paired} plans had pairs");
}

#[test]
fn every_machine_has_a_backup_and_the_latest_has_the_steadiest_that_owns_nothing() {
    let lateness = |machine: u32| f64::from(machine * 7 % 60) * 1e-4;
    let costs = Costs { measures: late((0..60).map(lateness)), ..between_hosts() };
    let (step, cluster) = (Ranker::FULL.step(), cluster(80, 400, 8));
    let (plan, _) = covered(&step, &cluster, flat(Cover::Backups, 12), &costs);
    let (backups, is_owner) = (&table(&plan).backups, |it: &MachineId| owns(&plan, *it));
    let others = Vec::from_iter((10..60).map(MachineId).filter(|it| !is_owner(it)));
    let (posts, backups): (Vec<_>, Vec<_>) = backups.iter().copied().partition(|it| it.part.is_post());
    assert!(others.len() == 38 && backups.iter().map(|it| it.part.0).eq(10..60));
    let spares = BTreeSet::from_iter(posts.iter().map(|it| it.host).filter(|host| others.contains(host)));
    assert_eq!((posts.len(), spares.len()), (24, 12));
    assert!(backups.iter().all(|it| !it.is_always_awake));
    let latest = backups.iter().max_by_key(|it| lateness(it.part.0).to_bits()).unwrap();
    assert_eq!(Some(&latest.host), others.iter().min_by_key(|it| lateness(it.0).to_bits()));
    assert!(plan.description.contains("repeat the work of 50 machines when they are late"));
}

/// Machines that are as late as real ones were, a fifth of them far later than the rest. Two holders are so many seconds late.
fn crowded(holders_lateness: f64) -> Costs {
    let lateness = |machine: u32| match machine {
        3 | 7 => holders_lateness,
        _ if machine % 5 == 4 && machine > 10 => 2e-3,
        _ => f64::from(machine * 7 % 10) * 3e-5,
    };
    Costs { measures: late((0..60).map(lateness)), ..between_hosts() }
}

#[test]
fn backups_are_chosen_where_machines_stall_and_fewer_machines_where_allowed_however_late_the_holders_are() {
    let (step, cluster) = (Ranker::FULL.step(), cluster(80, 400, 8));
    let one_box = Costs { shared_cores: Some(32), ..Costs::default() };
    let (calm, homes) = plan_with(&step, &cluster, Placer::Wide, &one_box).unwrap();
    assert!(table(&calm).backups.is_empty());
    let homes = &Vec::from_iter(homes.into_iter().map(Some));
    for costs in &[0.0, 0.044].map(crowded) {
        let (step, cluster, standbys, memory_limit) = (&step, &cluster, &calm.standbys, &Default::default());
        let request = |placer| Request { step, cluster, homes, standbys, placer, costs, memory_limit };
        let [(wide, _), (free, _)] =
            [Placer::Wide, Placer::Cost].map(|it| stepwise_planner::plan(&request(it)).unwrap());
        let (recast, _) = stepwise_planner::recast(&request(Placer::Wide), &calm.precedent).unwrap();
        let (repaired, _) = stepwise_planner::repair(&request(Placer::Wide), &wide.precedent).unwrap();
        for plan in [&wide, &recast, &repaired] {
            let is_covered = |machine| table(plan).backups_of(MachineId(machine)).count() == 1;
            assert!((14..60).step_by(5).all(is_covered), "{}", plan.description);
        }
        assert!(table(&wide).backups.len() >= 36, "{}", wide.description);
        let (recast, _) = stepwise_planner::recast(&request(Placer::Cost), &free.precedent).unwrap();
        for plan in [&free, &recast] {
            let owners = plan.machines.keys().filter(|&&machine| machine.0 >= 10 && owns(plan, machine));
            assert_eq!(
                (owners.count(), table(plan).backups.len()),
                (12, 25 + 2 * 12),
                "{}",
                plan.description
            );
        }
        assert!(recast.machines == free.machines, "the same measures move nothing");
        let machines = BTreeSet::from_iter(free.precedent.spreads[0].1.iter().map(|task| task.machine));
        assert_eq!(machines.len(), 25, "{}", free.description);
    }
}

#[test]
fn a_step_that_is_shorter_than_its_machines_stalls_has_backups_though_all_stall_alike() {
    let step = Ranker { towers: 16, shards: 4, rows: 20_000, hidden: 4, ..Ranker::FULL }.step();
    let measures = late((0..20).map(|machine| if machine < 4 { 0.0 } else { 8e-3 }));
    let costs = Costs { shared_cores: Some(32), measures, ..Costs::default() };
    let (plan, _) = plan_with(&step, &cluster(4, 16, 1), Placer::Wide, &costs).unwrap();
    assert!(plan.forecast.seconds - plan.forecast.lateness < 8e-3);
    assert_eq!(table(&plan).backups.len(), 16, "{}", plan.description);
}

#[test]
fn a_patch_keeps_the_backups_while_only_holders_change() {
    let mut sketch = Sketch::default();
    sketch.is_copied = true;
    let step = Ranker { towers: 48, shards: 12, rows: 20_000, hidden: 4, ..Ranker::FULL }.step_in(sketch);
    let placer = Placer::Exchange(flat(Cover::Backups, 2));
    let mut planned = Planned::new(step, cluster(12, 48, 4), placer, &between_hosts());
    let backups = table(&planned.plan).backups.clone();
    assert_eq!(backups.len(), 12 + 2 * 2);
    planned.patch(&[], |holders| holders.reverse()).unwrap();
    assert_eq!(table(&planned.plan).backups, backups);
    let patch = planned.lose(&[backups[0].part.0]).unwrap();
    assert!(patch.is_provisional && table(&planned.plan).backups.is_empty());
    planned.run(0, &mut Rng(1));
}

#[test]
fn a_backup_is_only_on_tasks_that_the_constraint_allows() {
    let (mut sketch, cluster) = (Sketch::default(), cluster(4, 32, 2));
    sketch.context.constraint.tasks = (8..24).map(|n| format!("compute-{n}")).collect();
    let step = Ranker { towers: 16, shards: 4, rows: 20_000, hidden: 4, ..Ranker::FULL }.step_in(sketch);
    let (plan, _) = covered(&step, &cluster, flat(Cover::Backups, 2), &between_hosts());
    assert_eq!(table(&plan).backups.len(), 8 + 2 * 2);
    assert!(table(&plan).backups.iter().all(|it| (6..14).contains(&it.host.0)));
}

fn owns(plan: &Plan, machine: MachineId) -> bool {
    let keeps =
        |part: &&MachinePlan| part.agent.instructions.iter().any(|it| matches!(it.action, Action::Keep(_)));
    [machine, machine.post()].iter().any(|id| parts(plan).get(id).is_some_and(keeps))
}

#[test]
fn backups_take_memory_and_are_given_up_before_a_step_in_flight_is() {
    let step = Ranker { towers: 16, shards: 4, rows: 20_000, ..Ranker::FULL }.step();
    let (mut cluster, costs) = (cluster(4, 16, 2), between_hosts());
    let plan = |cluster: &Cluster, cover| covered(&step, cluster, flat(cover, 2), &costs).0;
    let needs = |plan: &Plan, task| plan.model.step_memory().unwrap().by_task[&task];
    let (alone, backed) = (plan(&cluster, Cover::None), plan(&cluster, Cover::Backups));
    let Backup { part, host, .. } = table(&backed).backups[0];
    let [own, other] = [part, host].map(|machine| TaskId { machine, index: 0 });
    assert_eq!(needs(&backed, other), needs(&alone, other) + needs(&alone, own));

    cluster.tasks[4..].iter_mut().for_each(|task| task.spec.memory_bytes = 20 * needs(&alone, own));
    let (alone, backed) = (plan(&cluster, Cover::None), plan(&cluster, Cover::Backups));
    assert!(table(&backed).backups.is_empty());
    assert_eq!(backed.model.most_in_flight(), alone.model.most_in_flight());
}
