//! What travels, and in how many messages.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::ops::{
    BinaryOp, Cast, Cell, Column, DataFile, Dataset, ReadBatch, Reading, ReduceOp, Sequence,
};
use stepwise_graph::serial::Interpreter;
use stepwise_graph::{Op, Pure, Step, TaskKind, UpdateKind};
use stepwise_planner::{Cluster, Costs, Plan, Request};
use stepwise_program::{Action, ExchangeForm, Instruction, MachineId, Place, Placer, Program};
use stepwise_tensor::{DType, Tensor};

use crate::backups::OWNERS_WITH_REPLICAS;
use crate::models::Ranker;
use crate::runner::Runner;
use crate::sketch::Sketch;
use crate::validate::{instructions, programs};
use crate::{cluster, plan, plan_with};

fn towers<'a>(plan: &'a Plan, cluster: &Cluster) -> Vec<&'a Program> {
    let (programs, tasks) =
        (programs(plan), cluster.tasks.iter().filter(|task| task.spec.kind == TaskKind::Compute));
    tasks.map(|task| programs[&Place::Task(task.id)]).collect()
}

/// The number of tensors in each receive, and in each send.
fn messages(program: &Program) -> (Vec<usize>, Vec<usize>) {
    let receives = program.instructions.iter().filter(|x| x.action == Action::Receive);
    let sends = program.instructions.iter().filter(|x| matches!(x.action, Action::Send { .. }));
    (receives.map(|x| x.outputs.len()).collect(), sends.map(|x| x.inputs.len()).collect())
}

#[test]
fn a_tower_wakes_twice_and_sends_twice() {
    let cluster = cluster(80, 400, 8);
    let placer = Placer::CostWith(ExchangeForm::Striped);
    let (plan, homes) = plan_with(&Ranker::FULL.step(), &cluster, placer, &Costs::default()).unwrap();
    println!("{}\n{}", plan.forecast.text, plan.description);
    for program in towers(&plan, &cluster) {
        let (mut receives, sends) = messages(program);
        receives.sort_unstable();
        // The counter, then ten machines' rows with their map and six weights. The ids, then the losses with seven
        // gradients, of which the largest goes as its two factors.
        assert_eq!((receives, sends), (vec![1, 17], vec![1, 9]));
    }
    let sharded: Vec<_> = homes.iter().filter(|homes| homes.len() > 1).collect();
    assert_eq!(sharded, [&Vec::from_iter(cluster.tasks[..80].iter().map(|task| task.id)); 2]);
    assert!(!instructions(&plan).any(|(_, x)| matches!(x.action, Action::Collect | Action::Deal(_))));
}

#[test]
fn an_optimizers_rows_are_read_once_their_gradient_has_come_and_the_tables_at_once() {
    let cluster = cluster(80, 32, 8);
    let (plan, _) = plan(&Ranker::FULL.step(), &cluster);
    let program = programs(&plan)[&Place::Task(cluster.tasks[9].id)];
    let reads = program.instructions.iter().filter(|x| matches!(x.action, Action::ReadRows(_)));
    assert_eq!(Vec::from_iter(reads.map(|x| x.after.len())), [0, 1]);
}

#[test]
fn a_machines_standbys_are_on_the_next_and_are_sent_only_ids_and_gradients() {
    let mut sketch = Sketch::default();
    sketch.is_copied = true;
    let (step, cluster, costs) = (&Ranker::FULL.step_in(sketch), &cluster(80, 400, 8), &Costs::default());
    let homes = &vec![None; step.graph.variables().len()];
    let request = Request {
        step,
        cluster,
        homes,
        standbys: &[],
        placer: Placer::Cost,
        costs,
        memory_limit: &Default::default(),
    };
    let (plan, homes) = stepwise_planner::plan(&request).unwrap();
    for (homes, standbys) in homes.iter().zip(&plan.standbys) {
        let next = homes.iter().map(|home| vec![MachineId((home.machine.0 + 1) % 10)]);
        assert!(standbys.iter().map(|tasks| Vec::from_iter(tasks.iter().map(|task| task.machine))).eq(next));
    }
    let has_only_the_table =
        |id: &u32| homes.iter().all(|homes| homes.len() > 1 || homes[0].machine.0 != *id);
    for id in (0..10).filter(has_only_the_table) {
        let mirrored = plan.machines[&MachineId(id)].mirrored.iter();
        let (frames, to_tasks): (Vec<_>, Vec<_>) = mirrored.partition(|(to, _)| to.machine().0 != id);
        let [&(to, edge)] = frames[..] else { panic!("not one frame") };
        assert_eq!(to_tasks.len(), 8);
        assert_eq!(plan.machines[&to.machine()].agent.instructions[edge.index()].outputs.len(), 8 * 2);
    }
}

/// A standby's machine may lack the files, or the right to read them.
#[test]
fn a_standby_is_sent_the_data_and_does_not_read_it() {
    let column = Column {
        name: "x".into(),
        dtype: DType::F32,
        cell: Cell::Vector(64),
        reading: Reading::Number,
        default: None,
    };
    let dataset = Dataset {
        folder: "/data".into(),
        files: vec![DataFile { name: "a.parquet".into(), rows: 1 << 20, footer: 0, stamp: None }],
        columns: vec![column],
        lanes: 1,
        batch_rows: 4096,
        drop_remainder: true,
        window_rows: 4096,
        sequence: Sequence::Stretches,
    };
    let mut sketch = Sketch::default();
    sketch.is_copied = true;
    let total = sketch.variable("total", &[4096, 64], 1);
    let (position, lane) = (sketch.input("position", DType::I64, &[]), sketch.constant(Tensor::scalar(0i64)));
    let batch = sketch.op(ReadBatch { dataset: dataset.into() }, &[position, lane]);
    sketch.update(total, UpdateKind::Add, &[batch]);
    let (step, cluster, costs) = (&sketch.step(&[]), &cluster(2, 0, 1), &Costs::default());
    let request = Request {
        step,
        cluster,
        homes: &[None],
        standbys: &[],
        placer: Placer::Cost,
        costs,
        memory_limit: &Default::default(),
    };
    let (plan, _) = stepwise_planner::plan(&request).unwrap();
    assert_eq!(plan.standbys[0][0].len(), 1);
    let programs = programs(&plan);
    let actions = programs.values().flat_map(|program| &program.instructions).map(|it| &it.action);
    assert_eq!(actions.filter(|action| matches!(action, Action::Compute(Pure::ReadBatch(_)))).count(), 1);
}

#[test]
fn with_a_fed_batch_the_gradient_does_not_wait_for_the_loss() {
    let cluster = cluster(8, 40, 8);
    let step = Ranker { towers: 40, rows: 9999, shards: 8, is_fed: true, ..Ranker::FULL }.step();
    let losses = step.graph.nodes().iter().find(|it| it.op == Op::Join).unwrap().inputs[0].node;
    for placer in [Placer::CostWith(ExchangeForm::Flat), Placer::Cost] {
        let (plan, _) = plan_with(&step, &cluster, placer, &Costs::default()).unwrap();
        println!("{}\n{}", plan.forecast.text, plan.description);
        // The first machine also works out the mean. Elsewhere, the losses leave with the gradients.
        for program in &towers(&plan, &cluster)[8..] {
            let mut sends = program.instructions.iter().filter(|it| matches!(it.action, Action::Send { .. }));
            let sent = &sends.next_back().unwrap().inputs;
            let mut losses =
                program.instructions.iter().filter(|it| it.node == losses && it.action != Action::Receive);
            assert!(sent.len() >= 8 && losses.any(|it| it.outputs.iter().any(|slot| sent.contains(slot))));
            assert!(placer == Placer::Cost || sent.len() == 8, "{:?}", messages(program));
        }
    }
}

#[test]
fn no_machine_has_peers_in_proportion_to_a_large_cluster() {
    let ranker = Ranker { towers: 800, shards: 200, ..Ranker::FULL };
    let (plan, _) = plan(&ranker.step(), &cluster(200, 800, 1));
    let most = plan.machines.values().map(|machine| machine.peers.len()).max().unwrap();
    assert!(most < 150, "{most} peers");
}

/// The most frames and peers that any machine has in a step of the main job.
fn busiest(parameter_tasks: usize, towers: usize, per_machine: usize, costs: &Costs) -> (usize, usize) {
    let (shards, rows) = (parameter_tasks as u32, parameter_tasks * 390_625);
    let step = Ranker { towers: towers as u32, shards, rows, ..Ranker::FULL }.step();
    let (plan, _) =
        plan_with(&step, &cluster(parameter_tasks, towers, per_machine), Placer::Cost, costs).unwrap();
    println!("{}\n{}", plan.forecast.text, plan.description);
    let mut frames = BTreeMap::<MachineId, usize>::new();
    for (from, instruction) in instructions(&plan) {
        if let (Place::Agent(from), &Action::Send { to: Place::Agent(to), .. }) = (from, &instruction.action)
        {
            [from, to].into_iter().for_each(|machine| *frames.entry(machine).or_default() += 1);
        }
    }
    let peers = plan.machines.values().map(|machine| machine.peers.len()).max();
    (frames.into_values().max().unwrap(), peers.unwrap())
}

#[test]
fn with_many_machines_the_exchange_has_a_second_level_and_none_is_a_hot_spot() {
    let (frame_seconds, frame_latency_seconds, network_bytes_per_second) = (40e-6, 1e-3, 125e6);
    let gigabit =
        Costs { frame_seconds, frame_latency_seconds, network_bytes_per_second, ..Costs::default() };
    // With frames this cheap, one level would seem the quicker.
    let cheap_frames = Costs { frame_seconds: 5e-6, ..gigabit.clone() };
    for costs in [Costs::default(), gigabit, cheap_frames] {
        for (shards, towers, per_machine) in [(80, 400, 1), (800, 4000, 5), (800, 4000, 8)] {
            let (frames, peers) = busiest(shards, towers, per_machine, &costs);
            println!("BUSIEST {shards} {towers} {per_machine}: {frames} {peers}");
            // With one level, a shard's machine has three frames for each of 400 machines or more.
            assert!(frames < 600 && peers < 200, "{frames} frames and {peers} peers for {towers} towers");
        }
    }
}

const WEIGHT_BYTES: usize = 4 * 64;

/// Every replica reads a variable twice over.
fn readers(replicas: u32, rows: usize) -> Step {
    let mut s = Sketch::default();
    let weight = s.variable("weight", &[rows, WEIGHT_BYTES / 4], 1);
    let index = s.add(Op::ReplicaIndex { replicas }, &[]);
    let (mut x, reads) = (s.op(Cast { dtype: DType::F32 }, &[index]), [s.read(weight), s.read(weight)]);
    for read in reads {
        x = s.op(BinaryOp::Mul, &[x, read]);
    }
    let sum = s.reduce(ReduceOp::Sum, x, &[0, 1], false);
    let total = s.add(Op::ReplicaSum, &[sum]);
    s.step(&[total])
}

/// The whole copies of the variable that its machine sends, and that each other machine receives.
fn copies(replicas: u32, rows: usize) -> (usize, BTreeMap<MachineId, usize>) {
    let step = readers(replicas, rows);
    let (plan, homes) = plan(&step, &cluster(1, replicas as usize, 8));
    let mut runner = Runner::new(&step, &plan, &homes, Interpreter::new());
    runner.run(&[Vec::new()]);
    let (home, bytes) = (homes[0][0].machine, rows * WEIGHT_BYTES);
    runner.received_bytes.remove(&home);
    (
        runner.sent_bytes[&home] / bytes,
        runner.received_bytes.into_iter().map(|(machine, all)| (machine, all / bytes)).collect(),
    )
}

#[test]
fn a_variable_crosses_to_each_machine_once_and_its_own_sends_no_more_for_more_readers() {
    for rows in [4, 100, 1000] {
        let ((few, _), (many, received)) = (copies(40, rows), copies(400, rows));
        assert!(many <= few, "{few} copies for 40 readers, and {many} for 400");
        assert_eq!((received.len(), BTreeSet::from_iter(received.into_values())), (50, BTreeSet::from([1])));
    }
}

#[test]
fn a_read_that_is_only_an_anchor_moves_no_data() {
    let mut s = Sketch::default();
    let table = s.variable("table", &[1000, 8], 4);
    let (x, anchor) = (s.input("x", DType::F32, &[]), s.read(table));
    s.context.constraint.near = Some(anchor.node);
    let y = s.scale(x, 2.0);
    let (plan, homes) = plan(&s.step(&[y]), &cluster(8, 8, 2));
    assert!(!instructions(&plan).any(|(_, x)| matches!(x.action, Action::Read(_))));
    let mut computing = instructions(&plan).filter(|(_, x)| matches!(x.action, Action::Compute(_)));
    assert!(computing.all(|(place, _)| homes[0].iter().any(|&home| Place::Task(home) == place)));
}

/// What the leader assumes of real machines before it has measured them.
pub fn between_hosts() -> Costs {
    Costs {
        network_bytes_per_second: 250e6,
        link_frame_seconds: 80e-6,
        frame_latency_seconds: 1e-3,
        machine_cores: Some(4),
        ..Costs::default()
    }
}

fn owners_of(model: Ranker, cluster: &Cluster, costs: &Costs) -> Option<String> {
    let (plan, _) = plan_with(&model.step(), cluster, Placer::Cost, costs).unwrap();
    println!("{}", plan.forecast.text);
    plan.description.lines().find(|line| line.starts_with("Owners")).map(String::from)
}

#[test]
fn rows_get_owners_between_hosts_whether_their_ids_are_made_or_fed() {
    let shapes = [&[6400, Ranker::FEATURES][..], &[6400, 13], &[6400]];
    for (is_fed, feed_shapes) in [(false, Vec::new()), (true, shapes.map(Into::into).to_vec())] {
        let costs = Costs { feed_shapes, ..between_hosts() };
        let owners = owners_of(Ranker { is_fed, ..Ranker::FULL }, &cluster(80, 400, 8), &costs).unwrap();
        assert!(owners.contains("'table', 'w0', 'b0'"), "{owners}");
    }
}

#[test]
fn there_are_no_owners_where_they_cannot_help() {
    let (model, cluster) =
        (Ranker { towers: 80, shards: 16, rows: 100_000, ..Ranker::FULL }, cluster(16, 80, 8));
    assert!(owners_of(model, &cluster, &between_hosts()).is_some());
    for costs in [
        Costs { shared_cores: Some(32), ..Costs::default() },
        Costs { steps_in_flight: 1, ..between_hosts() },
        Costs { runs_in_succession: false, ..between_hosts() },
    ] {
        assert_eq!(owners_of(model, &cluster, &costs), None, "{costs:?}");
    }
}

#[test]
fn the_values_of_all_variables_share_one_frame_each_way_between_two_owners() {
    let placer = Placer::CostWith(ExchangeForm::Flat);
    let model = Ranker { towers: 80, shards: 16, rows: 100_000, ..Ranker::FULL };
    let (plan, _) = plan_with(&model.step(), &cluster(16, 80, 8), placer, &between_hosts()).unwrap();
    let frames = |from: u32, to: u32| {
        let program = &plan.machines[&MachineId(from)].agent;
        let goes_there = |x: &&Instruction| matches!(x.action, Action::Send { to: it, .. } if it == Place::Agent(MachineId(to)));
        program.instructions.iter().filter(goes_there).count()
    };
    // A few pairs also carry the loss or the counter.
    let usual = |pair: &dyn Fn(u32) -> usize| (3..11).map(pair).min().unwrap();
    assert_eq!(usual(&|machine| frames(machine, 11)), 3, "ids, values and gradients");
    assert_eq!(usual(&|machine| frames(machine, 1)), 3, "all ids, owned ids, and gradients with sums");
    assert_eq!(usual(&|machine| frames(1, machine)), 2, "marks, and rows with loans");
}

#[test]
fn fifty_machines_get_a_flat_exchange_and_a_hundred_a_nested_one() {
    // Lighter towers would be put on fifty of the hundred.
    for (towers, compute_scale, form) in [(400, 1.0, "flat"), (800, 20.0, "nested")] {
        let (model, cluster) = (Ranker { towers, ..Ranker::FULL }, cluster(80, towers as usize, 8));
        let owners = owners_of(model, &cluster, &Costs { compute_scale, ..between_hosts() }).unwrap();
        assert!(owners.contains(form), "{owners}");
    }
}

/// The machines that keep something for the next step and have replicas, and the transfers between machines that ride with no other.
fn owners_and_frames(plan: &Plan) -> (usize, usize) {
    let keeps =
        |(place, it): &(Place, &Instruction)| matches!(it.action, Action::Keep(_)) && place.machine().0 >= 10;
    let frames = instructions(plan).filter(|&(from, it)| match (from, &it.action) {
        (Place::Agent(from), &Action::Send { to: to @ Place::Agent(_), edge }) => {
            !plan.machines[&from].riders.iter().any(|it| (it.0, it.1) == (to, edge))
        }
        _ => false,
    });
    (BTreeSet::from_iter(instructions(plan).filter(keeps).map(|it| it.0)).len(), frames.count())
}

#[test]
fn the_search_takes_fewer_owners_for_fewer_frames_and_a_repair_keeps_their_number() {
    let (step, cluster, costs) = (&Ranker::FULL.step(), &cluster(80, 400, 8), &between_hosts());
    let (usual, _) = plan_with(step, cluster, Placer::CostWith(ExchangeForm::Flat), costs).unwrap();
    let (plan, homes) = plan_with(step, cluster, Placer::Wide, costs).unwrap();
    let (owners, frames) = owners_and_frames(&plan);
    assert!(owners < owners_and_frames(&usual).0 && frames <= 3000, "{owners} owners and {frames} frames");
    let homes = &Vec::from_iter(homes.into_iter().map(Some));
    let request = Request {
        step,
        cluster,
        homes,
        standbys: &[],
        placer: Placer::Wide,
        costs,
        memory_limit: &Default::default(),
    };
    assert!(stepwise_planner::repair(&request, &plan.precedent).unwrap().0.machines == plan.machines);
}

#[test]
fn where_weights_are_nearly_all_that_travels_only_they_have_owners() {
    let model = Ranker { towers: 80, shards: 16, rows: 100_000, hidden: 1024, ..Ranker::FULL };
    let owners =
        owners_of(model, &cluster(16, 80, 8), &Costs { steps_in_flight: 4, ..between_hosts() }).unwrap();
    assert!(owners.contains("'w0'") && !owners.contains("'table'"), "{owners}");
}

#[test]
fn in_a_nested_exchange_only_rows_and_gradients_need_frames() {
    let placer = Placer::CostWith(ExchangeForm::Nested);
    let (plan, _) = plan_with(&Ranker::FULL.step(), &cluster(80, 400, 8), placer, &between_hosts()).unwrap();
    let leads = |from: u32, to: u32| {
        let (part, peer) = (&plan.machines[&MachineId(from)], Place::Agent(MachineId(to)));
        let lead = |instruction: &Instruction| match instruction.action {
            Action::Send { to, edge } if to == peer => {
                Some(part.riders.iter().find(|rider| (rider.0, rider.1) == (to, edge)).map(|rider| rider.2))
            }
            _ => None,
        };
        let mut leads: Vec<_> = part.agent.instructions.iter().filter_map(lead).collect();
        leads.sort_unstable();
        leads
    };
    assert_eq!(leads(45, 9), [None, Some(2), Some(6)], "gradients, owned ids and all ids");
    assert_eq!(leads(9, 45), [None, Some(5)], "rows and marks");
    assert_eq!(leads(45, 46), [None, None, Some(4)], "gradients, values and near ids");
}

#[test]
fn on_one_machine_a_tower_passes_its_rows_on_without_waiting_for_its_dense_gradients() {
    let mut cluster = cluster(8, 32, 40);
    for (task, index) in cluster.tasks.iter_mut().zip(0..) {
        (task.id.machine, task.id.index) = (MachineId(0), index);
    }
    let (plan, _) =
        plan(&Ranker { towers: 32, rows: 999_999, shards: 8, is_fed: true, ..Ranker::FULL }.step(), &cluster);
    for program in towers(&plan, &cluster) {
        let is_combine = |it: &&Instruction| matches!(it.action, Action::Combine { .. });
        let sums = &program.instructions.iter().find(is_combine).expect("it routes its own rows").outputs;
        let is_send_of_sums =
            |it: &Instruction| matches!(it.action, Action::Send { .. }) && it.inputs[..] == sums[..];
        assert!(program.instructions.iter().any(is_send_of_sums), "{:?}", messages(program));
    }
}

#[test]
fn on_one_host_a_step_has_one_frame_each_way_between_two_machines_and_one_message_for_each_task() {
    let (cluster, costs) = (cluster(80, 400, 8), Costs { shared_cores: Some(32), ..Costs::default() });
    let (plan, _) = plan_with(&Ranker::FULL.step(), &cluster, Placer::Cost, &costs).unwrap();
    assert!(plan.description.contains("striped"), "{}", plan.description);
    let mut unridden = BTreeMap::<_, usize>::new();
    for (&from, part) in &plan.machines {
        for instruction in &part.agent.instructions {
            if let Action::Send { to, edge } = instruction.action
                && !part.riders.iter().any(|rider| (rider.0, rider.1) == (to, edge))
            {
                *unridden.entry((from, to)).or_default() += 1;
            }
        }
    }
    // The dense variables' own task also hears from their owners.
    let is_of_root = |to: Place| matches!(to, Place::Task(task) if task.machine == plan.root);
    assert!(unridden.iter().all(|(&(_, to), &count)| count == 1 || is_of_root(to)), "{unridden:?}");
    let frames = unridden.keys().filter(|(_, to)| matches!(to, Place::Agent(_))).count();
    assert_eq!(frames, 2 * 50 * 10 + 2 * 9);
}

/// The same, on hosts that steal time as those of a crowded cloud were seen to.
pub fn on_crowded_hosts(cores: u32) -> Costs {
    let measures = crate::late((0..1100).map(|machine| lateness_of(stolen_share(machine), cores)));
    Costs { machine_cores: Some(cores), measures, ..between_hosts() }
}

fn stolen_share(machine: u32) -> f64 {
    [0.17, 0.01, 0.45, 0.07, 0.33, 0.03, 0.56, 0.12, 0.24, 0.40, 0.02][machine as usize % 11]
}

/// What a step lost there to a machine whose host stole this share of its time.
pub fn lateness_of(stolen: f64, cores: u32) -> f64 {
    let odds = stolen / (1.0 - stolen);
    4e-3 / f64::from(cores) * (odds + odds * odds).powf(0.6)
}

/// The plan for ten times the main job.
fn tenfold(per_machine: usize, placer: Placer, costs: Costs) -> Plan {
    let model = Ranker { towers: 4000, shards: 800, rows: 1 << 24, ..Ranker::FULL };
    plan_with(&model.step(), &cluster(800, 4000, per_machine), placer, &costs).unwrap().0
}

#[test]
fn on_hundreds_of_machines_all_relay_alike_and_dense_stripes_share_the_frames_of_rows() {
    let plan = tenfold(
        16,
        Placer::CostWith(ExchangeForm::Striped),
        Costs { machine_cores: Some(2), ..between_hosts() },
    );
    assert!(plan.description.contains("striped"), "{}", plan.description);
    let sent = |machine| plan.machines[&MachineId(machine)].sent_bytes.values().sum::<u64>();
    // The last group is short.
    let sent = Vec::from_iter((50..298).map(sent));
    assert!(sent.iter().all(|&bytes| bytes < sent[0] * 11 / 10 && bytes > sent[0] * 9 / 10), "{sent:?}");
    let part = &plan.machines[&MachineId(100)];
    let needs_a_frame = |it: &&Instruction| match it.action {
        Action::Send { to: to @ Place::Agent(_), edge } => {
            !part.riders.iter().any(|it| (it.0, it.1) == (to, edge))
        }
        _ => false,
    };
    // Gradients and rows for the seven others of its group, and sums for a set of holders.
    assert_eq!(part.agent.instructions.iter().filter(needs_a_frame).count(), 7 + 7 + 6);
}

#[test]
fn light_replicas_leave_most_of_a_thousand_machines_out_and_heavy_ones_do_not() {
    let plan = tenfold(5, Placer::Cost, on_crowded_hosts(2));
    assert!((200..350).contains(&plan.machines.len()), "{}", plan.description);
    assert!(plan.machines.keys().all(|machine| stolen_share(machine.0) < 0.2));
    let costs = Costs { compute_scale: 1000.0, ..on_crowded_hosts(2) };
    let step = Ranker { towers: 1200, ..Ranker::FULL }.step();
    assert_eq!(plan_with(&step, &cluster(80, 1200, 4), Placer::Cost, &costs).unwrap().0.machines.len(), 320);
}

#[test]
fn replicas_go_on_the_machines_whose_hosts_steal_least_and_a_repair_leaves_them_there() {
    let (step, cluster, costs) = (&Ranker::FULL.step(), &cluster(80, 400, 8), &on_crowded_hosts(4));
    let (plan, homes) = plan_with(step, cluster, OWNERS_WITH_REPLICAS, costs).unwrap();
    let (used, idle): (Vec<_>, Vec<_>) = (10..60).partition(|&id| plan.machines.contains_key(&MachineId(id)));
    let share = |&id: &u32| stolen_share(id);
    assert!(used.len() == 25 && used.iter().all(|it| idle.iter().all(|other| share(it) <= share(other))));
    let homes = &Vec::from_iter(homes.into_iter().map(Some));
    let request = Request {
        step,
        cluster,
        homes,
        standbys: &[],
        placer: OWNERS_WITH_REPLICAS,
        costs,
        memory_limit: &Default::default(),
    };
    let (repaired, _) = stepwise_planner::repair(&request, &plan.precedent).unwrap();
    assert!(repaired.machines == plan.machines);

    let mut left = cluster.clone();
    left.tasks.retain(|task| task.id.machine.0 != used[0]);
    let (repaired, _) =
        stepwise_planner::repair(&Request { cluster: &left, ..request }, &plan.precedent).unwrap();
    let new = repaired.machines.keys().filter(|it| !plan.machines.contains_key(it)).map(|it| share(&it.0));
    assert!(new.eq(idle.iter().map(share).reduce(f64::min)), "the steadiest of the idle takes over");
}

#[test]
fn by_default_the_steadiest_own_and_the_next_have_the_replicas_and_a_repair_leaves_them_there() {
    let (step, cluster, costs) = (&Ranker::FULL.step(), &cluster(80, 400, 8), &on_crowded_hosts(4));
    let (plan, homes) = plan_with(step, cluster, Placer::Cost, costs).unwrap();
    let has_replicas =
        |plan: &Plan, id: u32| plan.precedent.spreads[0].1.iter().any(|task| task.machine.0 == id);
    let owns = |id: u32| plan.precedent.hubs.iter().any(|hub| hub.machine.0 == id && hub.ends == 12);
    let mut machines = Vec::from_iter(10..60);
    machines.sort_by_key(|&id| (!owns(id), !has_replicas(&plan, id), stolen_share(id).to_bits()));
    assert!(machines.is_sorted_by_key(|&id| stolen_share(id)));
    assert!(owns(machines[11]) && !has_replicas(&plan, machines[11]) && !owns(machines[12]));
    assert!(has_replicas(&plan, machines[36]) && !has_replicas(&plan, machines[37]));

    let (homes, memory_limit) = (&Vec::from_iter(homes.into_iter().map(Some)), &Default::default());
    let request = Request { step, cluster, homes, standbys: &[], placer: Placer::Cost, costs, memory_limit };
    assert!(stepwise_planner::repair(&request, &plan.precedent).unwrap().0.machines == plan.machines);
    let mut left = cluster.clone();
    left.tasks.retain(|task| task.id.machine.0 != machines[12]);
    let (repaired, _) =
        stepwise_planner::repair(&Request { cluster: &left, ..request }, &plan.precedent).unwrap();
    let new = machines.iter().filter(|&&id| has_replicas(&repaired, id) && !has_replicas(&plan, id));
    assert!(
        new.map(|&id| stolen_share(id)).eq([stolen_share(machines[37])]),
        "the steadiest idle one, and no owner"
    );
}

#[test]
fn a_new_table_leaves_out_the_third_of_holders_that_stall_most_unless_the_plan_is_to_be_wide() {
    let step = Ranker { towers: 64, shards: 160, rows: 1 << 20, ..Ranker::FULL }.step();
    let (cluster, costs) = (cluster(160, 64, 4), on_crowded_hosts(2));
    let (_, homes) = plan_with(&step, &cluster, Placer::Cost, &costs).unwrap();
    let holdings = Vec::from_iter(homes[0].chunk_by(|a, b| a.machine == b.machine));
    assert_eq!(holdings.len(), 27);
    assert!(holdings.iter().all(|it| it.len() <= 6 && stolen_share(it[0].machine.0) < 0.5));
    let (wide, _) = plan_with(&step, &cluster, Placer::Wide, &costs).unwrap();
    assert_eq!(wide.machines.values().map(|part| part.tasks.len()).sum::<usize>(), 160 + 64);
}

#[test]
fn of_ten_holders_two_at_most_are_left_out_and_only_if_they_stand_out() {
    let (step, cluster) = (Ranker::FULL.step(), cluster(80, 400, 8));
    let left_out = |lateness: [f64; 10]| {
        let costs = Costs { measures: crate::late(lateness.map(|ms| ms * 1e-3)), ..between_hosts() };
        let (_, homes) = plan_with(&step, &cluster, Placer::Cost, &costs).unwrap();
        let (used, unsteady) = (
            BTreeSet::from_iter(homes.iter().flat_map(|it| it.iter()).map(|task| task.machine.0)),
            stepwise_planner::unsteady_holders(&cluster, &costs),
        );
        let left = Vec::from_iter((0..10).filter(|machine| !used.contains(machine)));
        assert!(left.iter().all(|&it| unsteady.contains(&MachineId(it))), "levelling would undo it");
        left
    };
    assert_eq!(left_out([2.2, 0.1, 0.0, 0.1, 0.2, 0.0, 1.5, 0.3, 0.1, 3.0]), [0, 9]);
    assert_eq!(left_out([0.8, 0.1, 0.0, 0.1, 0.2, 0.0, 0.1, 0.3, 0.1, 3.0]), [9]);
    assert_eq!(left_out([2.2, 1.1, 1.0, 1.1, 1.2, 1.0, 1.5, 1.3, 1.1, 3.0]), [0; 0]);
}
