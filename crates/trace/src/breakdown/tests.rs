//! A made-up job whose every time is known: ten machines with replicas, and one that holds the shard.

use stepwise_graph::NodeId;
use stepwise_program::{EdgeId, MachineId, Place, Seat};

use super::*;
use crate::{Cause, Role, Span, StandIn, Timeline};

const MS: i64 = 1_000_000;
const WORKERS: u32 = 10;
const ROLES: [Role; 4] = [Role::Operation, Role::Read, Role::Write, Role::Transfer];

/// In ms: the way to a worker, its pause on arrival and its work. Then the bytes of that work.
#[derive(Clone, Copy)]
struct Worker {
    transit: i64,
    pause: i64,
    work: i64,
    bytes: u64,
}

const USUAL: Worker = Worker { transit: 2, pause: 0, work: 4, bytes: 100 };

fn agent(machine: u32) -> Place {
    Place::Agent(MachineId(machine))
}

/// The shard takes 1 ms to read and 1 to write, and the way back to it takes 2. Machine 3 is the odd one.
fn job(steps: u64, odd: Worker) -> Trace {
    let timeline = |machine| Timeline {
        roles: ROLES.into(),
        launches: (0..steps).map(|step| (step, 0)).collect(),
        ..Timeline::new(agent(machine))
    };
    let timelines = (0..=WORKERS).map(|machine| (format!("m{machine}"), timeline(machine))).collect();
    let mut trace = Trace { timelines, ..Trace::default() };
    let (mut now, mut written) = (0, Cause::Launch);
    for step in 0..steps {
        trace.steps.insert(step, Vec::new());
        trace.replicated.insert(step, [NodeId(0)].into());
        let mut add = |machine: u32, role, (start, length): (i64, i64), bytes, cause, sent| {
            let spans = &mut trace.timelines[machine as usize].1.spans;
            let label = ROLES.iter().position(|&it| it == role).unwrap() as u32;
            // A send takes a moment, which is what orders it before its receive.
            let (start, end) = (
                start * MS - i64::from(Option::is_some(&sent) && step + start as u64 > 0),
                (start + length) * MS,
            );
            spans.push(Span {
                step,
                node: NodeId(0),
                label,
                start,
                end,
                bytes,
                cause,
                sent,
                seat: Seat::OWN,
            });
            Cause::Span(spans.len() as u32 - 1)
        };
        let read = add(0, Role::Read, (now, 1), 0, written, None);
        let mut arrivals = Vec::new();
        for machine in 1..=WORKERS {
            let it = if machine == 3 { odd } else { USUAL };
            let (came, back) = (now + 1 + it.transit, EdgeId(machine));
            add(0, Role::Transfer, (now + 1, 0), 50, read, Some((agent(machine), EdgeId(0))));
            let received = add(machine, Role::Transfer, (came, 0), 50, Cause::Transfer(EdgeId(0)), None);
            let worked = add(machine, Role::Operation, (came + it.pause, it.work), it.bytes, received, None);
            add(machine, Role::Transfer, (came + it.pause + it.work, 0), 7, worked, Some((agent(0), back)));
            arrivals.push((came + it.pause + it.work + 2, back));
        }
        arrivals.sort();
        for &(time, edge) in &arrivals {
            (now, written) = (time, add(0, Role::Transfer, (time, 0), 7, Cause::Transfer(edge), None));
        }
        (written, now) = (add(0, Role::Write, (now, 1), 0, written, None), now + 1);
    }
    trace
}

fn phase<'a>(table: &'a Breakdown, name: &str) -> &'a Phase {
    table.phases.iter().find(|it| it.name == name).unwrap_or_else(|| panic!("no '{name}' in\n{table}"))
}

fn times(table: &Breakdown, name: &str) -> [i64; 3] {
    let it = phase(table, name);
    [it.half_ms, it.p90_ms, it.last_ms].map(|ms| ms.round() as i64)
}

#[test]
fn phases_and_shares_are_those_of_the_schedule() {
    let table = job(4, Worker { work: 14, ..USUAL }).breakdown().unwrap();
    assert_eq!((table.steps, table.step_ms), (3, 20.0));
    assert_eq!(times(&table, "results are sent"), [-10, -10, 0]);
    assert_eq!(times(&table, "shards have written"), [3, 3, 3]);
    assert_eq!(times(&table, "values from shards have come"), [6, 6, 6]);
    assert_eq!(times(&table, "replicas end"), [10, 10, 20]);
    assert!(phase(&table, "shards have written").of_step_before);
    assert_eq!(table.busiest_sender, Some(("m0".into(), 500)));

    let share = |group: usize, what| {
        let shares = table.time[group].shares.iter().filter(|it| it.what == what);
        (100.0 * shares.map(|it| it.share).sum::<f64>()).round() as i64
    };
    assert_eq!((table.time[0].machines, table.time[1].machines), (10, 1));
    assert_eq!(share(0, "instructions"), 40);
    assert_eq!(share(0, "values from shards on their way in"), 20);
    assert_eq!(share(0, "shards' reads and writes elsewhere"), 20);
    assert_eq!(
        (share(0, "transfers between others"), share(0, "its own transfers on their way out")),
        (18, 2)
    );
    assert_eq!((share(1, "instructions"), share(1, "replicas elsewhere")), (20, 40));
}

#[test]
fn the_last_machine_is_named_with_its_reason() {
    let cases = [
        (Worker { work: 14, ..USUAL }, "it was slower at as much work"),
        (Worker { work: 14, bytes: 350, ..USUAL }, "it had more work"),
        (Worker { transit: 12, ..USUAL }, "a transfer from m0 was slow"),
        (Worker { pause: 10, ..USUAL }, "it was paused, or had no core"),
    ];
    for (odd, why) in cases {
        let table = job(4, odd).breakdown().unwrap();
        let last = Laggard { machine: "m3".into(), steps: 3, behind_ms: 10.0, why: why.into() };
        assert_eq!(phase(&table, "replicas end").last_machines, [last]);
    }
}

#[test]
fn a_lone_step_is_timed_from_its_launch_and_one_that_failed_is_blamed() {
    let mut trace = job(1, Worker { work: 14, ..USUAL });
    trace.uncommitted.insert(0, "failed".into());
    let table = trace.breakdown().unwrap();
    assert_eq!((table.zero, times(&table, "shards have written")), ("the launch", [20; 3]));
    assert_eq!(phase(&table, "replicas end").last_machines[0].why, "the step failed or was interrupted");
    assert_eq!(Trace::default().breakdown(), None);
}

#[test]
fn clocks_that_are_far_apart_change_no_phase() {
    let mut trace = job(4, Worker { work: 14, ..USUAL });
    for (at, (_, timeline)) in trace.timelines.iter_mut().enumerate() {
        let offset = (at as i64 * 7 % 11 - 5) * 30 * MS;
        timeline.spans.iter_mut().for_each(|it| (it.start, it.end) = (it.start + offset, it.end + offset));
        timeline.launches.iter_mut().for_each(|(_, time)| *time += offset);
    }
    trace.align_clocks();
    let table = trace.breakdown().unwrap();
    assert_eq!((times(&table, "replicas end"), times(&table, "shards have written")), ([10, 10, 20], [3; 3]));
}

#[test]
fn a_machine_whose_backup_was_quicker_moves_no_clock_and_is_not_the_last() {
    let (mut trace, late) = (job(4, USUAL), job(4, Worker { pause: 3, ..USUAL }));
    let (part, host, seat) = (MachineId(3), MachineId(4), Seat(1));
    let wanted = trace.breakdown().unwrap();
    // The third machine's punctual work becomes that of a guest on the fourth, and it does its own too late.
    let punctual = std::mem::replace(&mut trace.timelines[3].1.spans, late.timelines[3].1.spans.clone());
    let hosts = &mut trace.timelines[4].1;
    let first = hosts.spans.len() as u32;
    let moved = |cause| if let Cause::Span(at) = cause { Cause::Span(first + at) } else { cause };
    hosts.spans.extend(punctual.into_iter().map(|span| Span { seat, cause: moved(span.cause), ..span }));
    hosts.guests = (0..4).map(|step| (step, seat, part)).collect();
    trace.timelines[0].1.stand_ins =
        (0..4).map(|step| StandIn { step, edge: EdgeId(3), part, host }).collect();

    let spans = trace.timelines[0].1.spans.clone();
    trace.align_clocks();
    assert_eq!(trace.timelines[0].1.spans, spans);
    let table = trace.breakdown().unwrap();
    assert_eq!(table.step_ms, wanted.step_ms);
    assert_eq!(times(&table, "replicas end"), times(&wanted, "replicas end"));
    assert!(trace.last_path().iter().all(|leg| trace.place(leg.span) != agent(3)));
    let receives = trace.spans().filter(|(_, span)| matches!(span.cause, Cause::Transfer(_)));
    assert_eq!(trace.senders().len(), receives.count());
}

#[test]
fn a_send_that_only_a_needless_run_has_taken_was_in_vain_too() {
    let (mut trace, part, post) = (job(1, USUAL), MachineId(3), MachineId(3).post());
    trace.timelines[0].1.stand_ins = vec![StandIn { step: 0, edge: EdgeId(3), part, host: MachineId(4) }];
    let own = &mut trace.timelines[3].1;
    let (last, seat, edge) = (own.spans[own.spans.len() - 1], Seat(1), EdgeId(7));
    own.spans.push(Span { sent: Some((Place::Agent(post), edge)), ..last });
    own.spans.push(Span { sent: None, cause: Cause::Transfer(edge), seat, ..last });
    own.guests.push((0, seat, post));
    let (senders, on_the_third) = (trace.senders(), trace.spans().filter(|it| trace.place(it.0) == agent(3)));
    assert_eq!(trace.spans_in_vain(&senders), on_the_third.map(|(id, _)| id).collect());
}
