//! Plans in which idle machines repeat the work of those that have replicas.

use std::collections::BTreeSet;

use stepwise_graph::{Step, TaskKind};
use stepwise_planner::{Cluster, Costs, Plan, Request, Task, repair};
use stepwise_program::{
    Action, Choices, Cover, ExchangeForm, Homes, Instruction, MachineId, Place, Placer, Precedent, TaskId,
};

use crate::equivalence::{odd_costs, seeds};
use crate::models::Ranker;
use crate::pipeline::Pipeline;
use crate::random_graph::{Rng, feeds};
use crate::random_trainer::{TABLE_ROWS, random_trainer};
use crate::shape::between_hosts;
use crate::validate::{instructions, validate};
use crate::{cluster, plan_with};

/// Plans a step on a cluster, and then again with twins on as many compute machines more.
fn with_twins(step: &Step, cluster: &Cluster, form: ExchangeForm, costs: &Costs) -> ([Plan; 2], Vec<Homes>) {
    let (alone, homes) = plan_with(step, cluster, Placer::CostWith(form), costs).unwrap();
    let (mut doubled, machines) = (cluster.clone(), cluster.tasks[cluster.tasks.len() - 1].id.machine.0 + 1);
    let twin = |task: &Task| Task {
        id: TaskId { machine: MachineId(task.id.machine.0 + machines), ..task.id },
        ..task.clone()
    };
    doubled.tasks.extend(cluster.tasks.iter().filter(|task| task.spec.kind == TaskKind::Compute).map(twin));
    let request = Request {
        step,
        cluster: &doubled,
        homes: &Vec::from_iter(homes.iter().cloned().map(Some)),
        standbys: &alone.standbys,
        placer: Placer::Cost,
        costs,
        memory_limit: &Default::default(),
    };
    let choices = Choices { cover: Cover::Pairs, ..alone.precedent.choices };
    let (twinned, _) =
        repair(&request, &Precedent { choices, ..Precedent::clone(&alone.precedent) }).unwrap();
    validate(&twinned, step, &doubled, &homes);
    ([twinned, alone], homes)
}

fn has_a_shared_receive(plan: &Plan) -> bool {
    let mut receives = BTreeSet::new();
    instructions(plan)
        .any(|(_, it)| matches!(it.action, Action::Send { to, edge } if !receives.insert((to, edge))))
}

#[test]
fn streams_equal_the_serial_run_whichever_twin_is_heard_first() {
    let forms = [ExchangeForm::Direct, ExchangeForm::Striped, ExchangeForm::Flat, ExchangeForm::Nested];
    let mut twinned = 0;
    for seed in seeds(40) {
        println!("seed {seed}");
        let (step, mut rng) = (random_trainer(seed), Rng(!seed));
        let cluster = cluster(2 + rng.below(8), 4 + rng.below(20), rng.pick(&[1, 2, 3, 4]));
        let (plans, homes) = with_twins(&step, &cluster, rng.pick(&forms), &odd_costs(&mut rng));
        twinned += usize::from(has_a_shared_receive(&plans[0]));
        let request =
            |_| (usize::from(rng.below(10) == 0), feeds(&step, rng.below(30), TABLE_ROWS, &mut rng));
        let requests = Vec::from_iter((0..24).map(request));
        let aborts = (0..rng.pick(&[0, 1, 3])).map(|_| rng.below(24)).collect();
        Pipeline::new(&step, &plans, &homes).run(&requests, rng.pick(&[1, 6, 16]), aborts, &mut rng);
    }
    assert!(twinned >= 30, "only {twinned} plans had twins");
}

#[test]
fn towers_go_on_while_a_machine_that_has_a_twin_and_owns_nothing_is_stalled() {
    let step = Ranker { towers: 32, shards: 6, rows: 20_000, hidden: 4, ..Ranker::FULL }.step();
    let (cluster, requests) = (cluster(6, 32, 2), vec![(0, Vec::new()); 48]);
    let ([twinned, alone], homes) = with_twins(&step, &cluster, ExchangeForm::Flat, &between_hosts());
    let keeps = |it: &Instruction| matches!(it.action, Action::Keep(_));
    let (owners, others): (Vec<_>, Vec<_>) = (3..19)
        .map(MachineId)
        .partition(|machine| alone.machines[machine].agent.instructions.iter().any(keeps));
    assert!(others.len() >= 4, "{owners:?}");
    let (watched, plans) = (Place::Task(TaskId { machine: owners[0], index: 0 }), [twinned, alone]);
    for stalled in others {
        let [with_twins, without] = [0, 1].map(|at| {
            Pipeline::new(&step, &plans[at..=at], &homes).run_with_a_stall(
                &requests,
                16,
                (stalled, 24),
                watched,
            )
        });
        assert!(with_twins >= 10 && without <= 2, "{with_twins} and {without} steps without {stalled:?}");
    }
}
