//! Candidates for the encoding of messages, on the main job's. Count instructions with callgrind's
//! `--toggle-collect='*measured*' --dump-after='*measured*'`.
use serde::{Serialize, de::DeserializeOwned};
use stepwise_encoding::{Encoding, samples};
use stepwise_ledger::{Ledger, Record, LogPosition, change::*};
use stepwise_program::Placer;
use stepwise_protocol::{*, control::*, step::*};
use stepwise_tensor::{Tensor, DType};
use crate::models::Ranker;

#[inline(never)]
fn measured(work: &mut dyn FnMut()) { work(); std::hint::black_box(0); }

fn compare<T: Serialize + DeserializeOwned + PartialEq>(name: &str, value: &T) {
    let one = |codec: &str, write: &dyn Fn() -> Vec<u8>, read: &dyn Fn(&[u8]) -> Option<T>| {
        let (mut bytes, mut back) = (Vec::new(), None);
        measured(&mut || bytes = write());
        measured(&mut || back = read(&bytes));
        println!("# {name} | {codec} | {} | {}", bytes.len(), back.as_ref() == Some(value));
    };
    one("postcard", &|| Encoding::Compact.to_vec(value), &|b| Encoding::Compact.read(b).ok());
    one("cbor4ii", &|| Encoding::Tagged.to_vec(value), &|b| Encoding::Tagged.read(b).ok());
    one("minicbor-serde", &|| minicbor_serde::to_vec(value).unwrap(), &|b| minicbor_serde::from_slice(b).ok());
    one("rmp-serde named", &|| rmp_serde::to_vec_named(value).unwrap(), &|b| rmp_serde::from_slice(b).ok());
    one("postbag slim", &|| postbag::to_slim_vec(value).unwrap(), &|b| postbag::from_slim_slice(b).ok());
    one("postbag full", &|| postbag::to_full_vec(value).unwrap(), &|b| postbag::from_full_slice(b).ok());
}

#[test]
#[ignore = "a benchmark"]
fn report_encodings() {
    let step = Ranker::FULL.step();
    let cluster = crate::cluster(80, 400, 8);
    let homes = vec![None; step.graph.variables().len()];
    let costs = &crate::shape::between_hosts();
    let request = stepwise_planner::Request { step: &step, cluster: &cluster, homes: &homes, standbys: &[], placer: Placer::Cost, costs, memory_limit: &Default::default() };
    let (plan, _) = stepwise_planner::plan(&request).unwrap();
    println!("{} nodes, {} variables, {} machines", step.graph.nodes().len(), homes.len(), plan.machines.len());
    compare("graph", &step);
    compare("graph of 27,000", &crate::models::irregular(27_000, 16, false));
    compare("plans", &plan.machines);
    let version = Version { epoch: Epoch(3), ticket: Ticket(100_000) };
    let mut launch = samples::<Launch>().remove(0);
    (launch.versions, launch.predecessors) = (vec![version; homes.len()], vec![Ticket(100_000); 2]);
    compare("launch", &Command::Launch(launch.clone(), vec![]));
    compare("outcome", &Report::Staged(launch.key, vec![Tensor::zeros(DType::F32, &[]).unwrap()]));
    let mut commit = samples::<Commit>().remove(0);
    (commit.writes, commit.kept) = ((0..homes.len()).map(|i| VariableId(i as _)).collect(), vec![Tensor::zeros(DType::F32, &[]).unwrap()]);
    let follows = LogPosition { position: 100_000, author: u64::MAX };
    compare("commit", &Record { follows, author: u64::MAX, changes: vec![Change::In(WorkspaceId(1), Edit::Commit(commit))] });
}

#[test]
#[ignore = "it describes the log's types"]
fn describe_the_log() {
    fn dump<T: Serialize>(name: &str, values: Vec<T>) {
        println!("{name}: {}", values.len());
        std::fs::write(format!("/tmp/pb/{name}.compact"), values.iter().flat_map(|it| Encoding::Compact.to_vec(it)).collect::<Vec<u8>>()).unwrap();
    }
    dump("ledgers", crate::traced::samples::<Ledger>());
    dump("records", crate::traced::samples::<Record>());
    dump("steps", samples::<stepwise_graph::Step>());
}
