//! Prints what the plans of one step send and should take, a line for each placer. `scripts/plan-figures` gives it the benchmarks' steps.
//!
//! Its arguments are the step's file, a setting from [`setting`], and the placers. With `EXPLAIN` set, it also prints all that
//! `explain()` would.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use stepwise_encoding::Encoding;
use stepwise_graph::{Step, TaskKind};
use stepwise_planner::{Cluster, Costs, Plan, Request, Task};
use stepwise_program::{
    Action, Cover, Exchange, ExchangeForm, MachineId, OwnersOn, Place, Placer, TaskId, TaskSpec,
};

/// What steps were seen to lose to the machines of a crowded cloud.
const LATENESS_MS: [f64; 11] = [0.43, 0.06, 1.27, 0.22, 0.83, 0.13, 1.89, 0.33, 0.59, 1.07, 0.1];
/// Speeds like those of a crowded cloud's machines.
const SPEEDS: [f64; 25] = [
    1.0, 0.9, 0.8, 1.0, 0.58, 0.95, 0.85, 1.0, 0.7, 0.9, 1.0, 0.8, 0.33, 0.95, 0.75, 1.0, 0.85, 0.65, 0.9,
    1.0, 0.48, 0.8, 1.0, 0.7, 0.9,
];

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [file, name, placers @ ..] = &arguments[..] else { panic!("give a file, a setting and placers") };
    let step: Step = Encoding::Tagged.read(&std::fs::read(file).unwrap()).unwrap();
    let (cluster, costs) = setting(name);
    for name in placers {
        let request = Request {
            step: &step,
            cluster: &cluster,
            homes: &vec![None; step.graph.variables().len()],
            standbys: &[],
            placer: placer(name),
            costs: &costs,
            memory_limit: &Default::default(),
        };
        let began = Instant::now();
        match stepwise_planner::plan(&request) {
            Ok((plan, _)) => {
                println!("{}  {name}", figures(&plan, began.elapsed().as_secs_f64()));
                if std::env::var_os("EXPLAIN").is_some() {
                    println!(
                        "{}\n{}\n{}",
                        plan.forecast.text,
                        plan.description,
                        plan.traffic.describe(&Default::default())
                    );
                }
            }
            Err(error) => println!("{error}  {name}"),
        }
    }
}

/// `cost`, or the settings of an exchange with commas between, such as `nested,backups,idle,owners=16,machines=100`. That takes all
/// machines unless it has `free`.
fn placer(name: &str) -> Placer {
    let mut exchange = Exchange { machines: Some(Exchange::ALL_MACHINES), ..Exchange::default() };
    for word in name.split(',') {
        match word.split_once('=').unwrap_or((word, "")) {
            ("cost", _) => return Placer::Cost,
            ("wide", _) => return Placer::Wide,
            ("direct", _) => exchange.form = Some(ExchangeForm::Direct),
            ("striped", _) => exchange.form = Some(ExchangeForm::Striped),
            ("flat", _) => exchange.form = Some(ExchangeForm::Flat),
            ("nested", _) => exchange.form = Some(ExchangeForm::Nested),
            ("none", _) => exchange.cover = Some(Cover::None),
            ("pairs", _) => exchange.cover = Some(Cover::Pairs),
            ("backups", _) => exchange.cover = Some(Cover::Backups),
            ("idle", _) => exchange.owners_on = Some(OwnersOn::Idle),
            ("free", _) => exchange.machines = None,
            ("owners", count) => exchange.owners = count.parse().ok(),
            ("machines", count) => exchange.machines = count.parse().ok(),
            _ => panic!("there is no setting {word}"),
        }
    }
    Placer::Exchange(exchange)
}

fn setting(name: &str) -> (Cluster, Costs) {
    let one_host = Costs { shared_cores: Some(32), ..Costs::default() };
    let hosts = |cores, network_bytes_per_second| Costs {
        network_bytes_per_second,
        link_frame_seconds: 80e-6,
        frame_latency_seconds: 1e-3,
        machine_cores: Some(cores),
        ..Costs::default()
    };
    let crowded = |costs| Costs {
        measures: LATENESS_MS
            .map(|ms| stepwise_planner::Measure { lateness: ms / 1e3, speed: 1.0 })
            .repeat(100)
            .into(),
        ..costs
    };
    let uneven = |costs| Costs {
        measures: SPEEDS.map(|speed| stepwise_planner::Measure { lateness: 0.0, speed }).repeat(3).into(),
        ..costs
    };
    match name {
        "solo" => (cluster(&[(1, 32, 32)]), one_host),
        "box" => (cluster(&[(10, 8, 0), (50, 0, 8)]), one_host),
        "60" => (cluster(&[(10, 8, 0), (50, 0, 8)]), hosts(4, 250e6)),
        "60-crowded" => (cluster(&[(10, 8, 0), (50, 0, 8)]), crowded(hosts(4, 250e6))),
        "60-gigabit" => (cluster(&[(10, 4, 0), (50, 0, 8)]), hosts(4, 125e6)),
        "60-uneven" => (cluster(&[(10, 4, 0), (50, 0, 8)]), uneven(hosts(4, 125e6))),
        "250" => (cluster(&[(50, 16, 0), (200, 0, 16)]), crowded(hosts(2, 250e6))),
        "1000" => (cluster(&[(200, 4, 0), (800, 0, 5)]), crowded(hosts(2, 250e6))),
        "800" => (cluster(&[(160, 5, 0), (640, 0, 5)]), hosts(2, 250e6)),
        // Such as `50x16+200x16`: parameter and compute machines, each times its tasks.
        _ => match Vec::from_iter(name.split(['x', '+']).map(|it| it.parse().unwrap()))[..] {
            [holders, parameter, others, compute] => {
                (cluster(&[(holders, parameter, 0), (others, 0, compute)]), crowded(hosts(2, 250e6)))
            }
            _ => panic!("there is no setting {name}"),
        },
    }
}

/// From numbers of machines, each with so many parameter and compute tasks.
fn cluster(kinds: &[(usize, usize, usize)]) -> Cluster {
    let machines = kinds.iter().flat_map(|&(count, parameter, compute)| {
        let tasks = [vec![TaskKind::Parameter; parameter], vec![TaskKind::Compute; compute]];
        std::iter::repeat_n(tasks.concat(), count)
    });
    let task = |machine: u32, index, kind| Task {
        id: TaskId { machine: MachineId(machine), index },
        spec: TaskSpec {
            name: format!("{machine}-{index}"),
            kind,
            speed: 1.0,
            disk_bytes: 0,
            memory_bytes: 3444 << 20,
        },
        used_bytes: 0,
        load: 0.0,
        spare: false,
    };
    let tasks = (0..)
        .zip(machines)
        .flat_map(|(machine, kinds)| (0..).zip(kinds).map(move |(index, kind)| task(machine, index, kind)));
    Cluster { tasks: tasks.collect(), ..Cluster::default() }
}

/// A transfer that rides with another is no frame. The busiest machine's frames and bytes are those of one direction, with its post's.
fn figures(plan: &Plan, planning_seconds: f64) -> String {
    let (mut transfers, mut messages, mut instructions) = (0, 0, 0);
    let (mut frames, mut bytes) = (BTreeMap::new(), BTreeMap::new());
    let posts =
        plan.machines.iter().filter_map(|(home, part)| Some((home, part.repeats.guests.get(&home.post())?)));
    for (&from, part) in plan.machines.iter().map(|(machine, part)| (machine, &**part)).chain(posts) {
        let programs = part.tasks.values().chain([&part.agent]);
        for instruction in programs.flat_map(|program| &program.instructions) {
            instructions += 1;
            match instruction.action {
                Action::Send { to: to @ Place::Agent(peer), edge } if peer.home() != from => {
                    transfers += 1;
                    let rides = part.riders.iter().any(|rider| (rider.0, rider.1) == (to, edge));
                    add(&mut frames, from, peer.home(), u64::from(!rides));
                }
                Action::Send { .. } => messages += 1,
                _ => {}
            }
        }
        let to_others = part.sent_bytes.iter().filter(|(to, _)| to.home() != from);
        to_others.for_each(|(to, &sent)| add(&mut bytes, from, to.home(), sent));
    }
    let holders = BTreeSet::from_iter(plan.precedent.homes.iter().flatten().map(|task| task.machine));
    let of_holders = frames.iter().filter(|((machine, _), _)| holders.contains(machine));
    let holders_frames = of_holders.map(|(_, &frames)| frames).max().unwrap_or(0);
    let links = plan.machines.values().map(|part| part.peers.len());
    let (links, most_links) = (links.clone().sum::<usize>() / 2, links.max().unwrap_or(0));
    let excused = &plan.machines[&plan.root].repeats.excused;
    let uncovered = plan.machines.keys().filter(|it| !excused.contains(it) && !holders.contains(it)).count();
    let installed = plan.machines.values().map(|part| Encoding::Compact.to_vec(&**part).len()).sum::<usize>();
    let [(frames, most_frames), (bytes, most_bytes)] =
        [frames, bytes].map(|it| (it.values().sum::<u64>() / 2, it.into_values().max().unwrap_or(0)));
    let forms = ["striped", "flat", "nested"].into_iter();
    let form = forms.into_iter().find(|it| plan.description.contains(&format!("{it} exchange")));
    format!(
        "{:8}{:9}{uncovered:10}{transfers:10}{frames:7}{most_frames:8}{holders_frames:7}{:9.1}{:8.2}{links:7}{most_links:8}{messages:9}\
         {instructions:13}{:6.1}{planning_seconds:7.2}{:9.2}{:9.2}",
        form.unwrap_or("direct"),
        plan.machines.len(),
        bytes as f64 / 1e6,
        most_bytes as f64 / 1e6,
        installed as f64 / 1e6,
        plan.forecast.seconds * 1e3,
        plan.forecast.lateness * 1e3,
    )
}

/// Counts an amount at both ends of a link, by machine and whether it is sent.
fn add(totals: &mut BTreeMap<(MachineId, bool), u64>, from: MachineId, to: MachineId, amount: u64) {
    [(from, true), (to, false)].into_iter().for_each(|end| *totals.entry(end).or_default() += amount);
}
