//! The messages and the log, against what each release wrote. See Compatibility in `CONTRIBUTING.md`.

use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use stepwise_consensus::Machine;
use stepwise_encoding::{Encoding, FIRST_TAGGED_LOG_VERSION, Versions, golden, samples};
use stepwise_graph::Op;
use stepwise_ledger::{LOG_VERSION, Ledger, Record};
use stepwise_protocol::client::{self, CallId, Reply, Request};
use stepwise_protocol::control::{Command, Report};
use stepwise_protocol::upload::{UploadAnswer, UploadMessage};
use stepwise_worker::PeerMessage;

use crate::Replicated;

/// The fields of release 0.2's log that are no longer needed, or that have another name and an alias.
const DROPPED_SINCE_0_2: &[&str] = &[];
/// The operations that a later release has changed, by their file and how they begin. The changelog tells users to finish those loops first.
const CHANGED_OPERATIONS: &[(&str, &str)] = &[("10", "Pure(ReadBatch(")];

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("golden").join(name)
}

#[test]
fn every_message_is_as_its_version_had_it_and_reads_the_versions_before() {
    let (folder, versions) = (path("wire"), || Versions::OURS.range());
    golden::check::<(CallId, Request)>(&folder, "request", versions());
    golden::check::<(CallId, Result<Reply, client::Error>)>(&folder, "answer", versions());
    golden::check::<Command>(&folder, "command", versions());
    golden::check::<Report>(&folder, "report", versions());
    golden::check::<PeerMessage>(&folder, "peer-message", versions());
    golden::check::<UploadMessage>(&folder, "upload-message", versions());
    golden::check::<UploadAnswer>(&folder, "upload-answer", versions());
}

#[test]
fn the_log_is_as_its_version_had_it_and_reads_every_version_before() {
    golden::check::<Ledger>(&path("log"), "ledger", FIRST_TAGGED_LOG_VERSION..=LOG_VERSION);
    golden::check::<Record>(&path("log"), "record", FIRST_TAGGED_LOG_VERSION..=LOG_VERSION);
}

#[test]
fn every_field_and_variant_in_the_log_of_release_0_2_is_kept() {
    fn count_kept<T: Serialize + DeserializeOwned>(file: &str, layout: &str) -> usize {
        let (layouts, bytes) = (Replicated::compact_layouts().unwrap(), std::fs::read(path(file)).unwrap());
        let (mut rest, mut count) = (&bytes[..], 0);
        while !rest.is_empty() {
            let (tagged, after) = layouts.tag(layout, rest).unwrap();
            golden::assert_kept::<T>(&tagged, DROPPED_SINCE_0_2);
            (rest, count) = (after, count + 1);
        }
        count
    }
    assert_eq!(count_kept::<Ledger>("log/10/ledger.compact", "state"), 146);
    assert_eq!(count_kept::<Record>("log/10/record.compact", "record"), 198);
}

/// A key is bound to a hash of its step's operations in the compact encoding, and histories keep that hash.
#[test]
fn every_operation_that_was_ever_released_keeps_its_bytes() {
    let own = path(&format!("operations/{}", Versions::OURS.own));
    if std::env::var_os("WRITE_GOLDEN").is_some() && !own.exists() {
        let each = samples::<Op>()
            .into_iter()
            .map(|op| (format!("{op:?}"), Encoding::Compact.to_vec(&op), Encoding::Tagged.to_vec(&op)));
        std::fs::write(own, Encoding::Compact.to_vec(&Vec::from_iter(each))).unwrap();
    }
    for file in std::fs::read_dir(path("operations")).unwrap() {
        let file = file.unwrap();
        let bytes = std::fs::read(file.path()).unwrap();
        let operations: Vec<(String, Vec<u8>, Vec<u8>)> = Encoding::Compact.read(&bytes).unwrap();
        assert!(operations.len() > 100);
        for (shown, compact, tagged) in operations {
            if CHANGED_OPERATIONS
                .iter()
                .any(|&(name, start)| file.file_name() == name && shown.starts_with(start))
            {
                continue;
            }
            let op: Op = Encoding::Tagged.read(&tagged).unwrap_or_else(|error| panic!("{shown}: {error}"));
            assert!(
                Encoding::Compact.to_vec(&op) == compact,
                "{shown} has other bytes. Add operations only at the end"
            );
        }
    }
}

#[test]
fn a_launch_from_an_older_leader_may_spill() {
    use stepwise_protocol::client::Priority;
    use stepwise_protocol::step::{Launch, Tenancy, Watermark};
    use stepwise_protocol::{Epoch, PlanId, StepKey, Ticket, TraceId, Version, WorkspaceId};

    /// As protocol 12 had it.
    #[derive(Serialize)]
    struct Older {
        key: StepKey,
        plan: PlanId,
        versions: Vec<Version>,
        shard_versions: Vec<()>,
        predecessors: Vec<Ticket>,
        watermark: Watermark,
        priority: Priority,
        tenant: Tenancy,
        trace: Option<TraceId>,
    }
    let (key, plan) = (StepKey { workspace: WorkspaceId(0), epoch: Epoch(1), ticket: Ticket(1) }, PlanId(1));
    let (versions, shard_versions, predecessors, watermark, priority, tenant, trace) = Default::default();
    let older =
        Older { key, plan, versions, shard_versions, predecessors, watermark, priority, tenant, trace };
    assert!(Encoding::Tagged.read::<Launch>(&Encoding::Tagged.to_vec(&older)).unwrap().may_spill);
}
