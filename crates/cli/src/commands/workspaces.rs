//! `stepwise workspaces` and `stepwise checkpoints`.

use anyhow::{bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use serde_json::json;
use stepwise_client::{Client, Config};
use stepwise_protocol::client::{Checkpoint, Reply, Request};
use stepwise_protocol::watch::{Vitals, VitalsReport, Watch};

use super::target::{Target, show};
use crate::table::{Table, count, one_line, span};

const WORKSPACES_EXAMPLES: &str = "\
Examples:
  stepwise workspaces
  stepwise workspaces --json | jq '.workspaces[] | select(.steps_per_minute < 900) | .name'";

const CHECKPOINTS_EXAMPLES: &str = "\
Examples:
  stepwise checkpoints
  stepwise checkpoints night --json | jq -r '.checkpoints[-1].id'";

pub(super) fn vitals_report(config: Config) -> anyhow::Result<VitalsReport> {
    match Client::start(config)?.call(Request::Watch(Watch::VitalsReport, None)).wait()? {
        Reply::VitalsReport(vitals_report) => Ok(vitals_report),
        other => bail!("the leader answered with {other:?}"),
    }
}

#[derive(Args)]
#[command(after_help = WORKSPACES_EXAMPLES)]
pub struct ShowWorkspaces {
    #[command(flatten)]
    target: Target,
}

impl ShowWorkspaces {
    pub fn run(self) -> anyhow::Result<()> {
        let vitals_report = vitals_report(self.target.config()?)?;
        if self.target.json {
            let objects: Vec<_> = vitals_report.workspaces.iter().map(object).collect();
            return show(format!(
                "{}\n",
                json!({"workspaces": objects, "unrecoverable": vitals_report.unrecoverable, "recovering": vitals_report.recovering})
            ));
        }
        show(describe(&vitals_report))
    }
}

fn object(vitals: &Vitals) -> serde_json::Value {
    let mut object = json!(vitals.status);
    object["steps_per_minute"] = json!(vitals.steps_per_minute);
    object["latency_p50_seconds"] = json!(vitals.latency.quantile(0.5));
    object["latency_p99_seconds"] = json!(vitals.latency.quantile(0.99));
    object["saved_seconds_ago"] = json!(vitals.saved_seconds_ago);
    object["rollbacks"] = json!(vitals.rollbacks);
    object["last_rollback"] = json!(vitals.last_rollback);
    object
}

/// A table of the workspaces, and under it whatever is amiss with them.
pub(super) fn describe(vitals_report: &VitalsReport) -> String {
    let heading = [
        "workspace",
        "owner",
        "priority",
        "size",
        "step",
        "a minute",
        "p50",
        "p99",
        "pending",
        "saved",
        "lost",
        "epoch",
    ];
    let table = match vitals_report.workspaces.as_slice() {
        [] => "There are no workspaces that you may open.\n".into(),
        workspaces => Table::new(heading, workspaces.iter().map(row)).to_string(),
    };
    let mut notes = Vec::new();
    for Vitals { status, last_rollback, .. } in &vitals_report.workspaces {
        if status.missing_copies > 0 {
            notes.push(format!("{}: {} shards have missing copies", status.name, status.missing_copies));
        }
        if let Some(progress) = status.saving.filter(|progress| progress.left_bytes > 0) {
            let (written, left) = (ByteSize(progress.written_bytes), ByteSize(progress.left_bytes));
            notes.push(format!("{}: saving: {written} written, {left} to go", status.name));
        }
        if status.damaged_parts > 0 {
            let which = match status.is_checkpoint_damaged {
                true => "its newest checkpoint cannot be restored, so save now",
                false => "only older checkpoints need them",
            };
            notes.push(format!(
                "{}: {} checkpoint parts are damaged: {which}",
                status.name, status.damaged_parts
            ));
        }
        notes.extend(last_rollback.iter().map(|why| format!("{}: last rolled back: {why}", status.name)));
    }
    notes.extend(
        vitals_report.store_error.iter().map(|error| format!("The checkpoint store is failing: {error}")),
    );
    if let Some(bytes @ 1..) = vitals_report.reclaimable_bytes {
        notes.push(format!(
            "The checkpoint store keeps {} that an earlier release wrote and nothing needs. `stepwise store clean` frees it",
            ByteSize(bytes)
        ));
    }
    table + &lines(notes) + &describe_unrecovered(vitals_report)
}

fn describe_unrecovered(vitals_report: &VitalsReport) -> String {
    let VitalsReport { unrecoverable, recovering, .. } = vitals_report;
    let lost = unrecoverable.iter().map(|why| format!("A workspace cannot be recovered: {why}"));
    let awaited =
        recovering.iter().map(|name| format!("{name}: its history is being read from the checkpoint store"));
    lines(lost.chain(awaited))
}

fn lines(notes: impl IntoIterator<Item = String>) -> String {
    notes.into_iter().map(|note| one_line(&note) + "\n").collect()
}

fn row(vitals: &Vitals) -> [String; 12] {
    let status = &vitals.status;
    let size = match (status.bytes, status.loading_bytes) {
        (all, 0) => ByteSize(all).to_string(),
        (all, left) => format!("{} ({}% loaded)", ByteSize(all), all.saturating_sub(left) * 100 / all.max(1)),
    };
    let saved = match (&status.checkpoint, vitals.saved_seconds_ago) {
        (None, _) => "never".into(),
        (Some(checkpoint), None) => format!("step {}", count(checkpoint.step.0)),
        (Some(checkpoint), Some(ago)) => {
            format!("step {}, {} ago", count(checkpoint.step.0), span(ago))
        }
    };
    let latency = |share| vitals.latency.quantile(share).map_or("-".into(), span);
    [
        status.name.clone(),
        if status.owner.is_empty() { "-".into() } else { status.owner.clone() },
        format!("{:?}", status.priority).to_lowercase(),
        size,
        count(status.step.0),
        count(vitals.steps_per_minute.round() as u64),
        latency(0.5),
        latency(0.99),
        status.pending.to_string(),
        saved,
        count(status.lost_steps),
        status.epoch.to_string(),
    ]
}

#[derive(Args)]
#[command(after_help = CHECKPOINTS_EXAMPLES)]
pub struct ShowCheckpoints {
    /// Only this workspace's [default: every one that you may open]
    workspace: Option<String>,
    #[command(flatten)]
    target: Target,
}

impl ShowCheckpoints {
    pub fn run(self) -> anyhow::Result<()> {
        let vitals_report = vitals_report(self.target.config()?)?;
        let unrecovered = describe_unrecovered(&vitals_report);
        let mut workspaces = vitals_report.workspaces;
        let Some(wanted) = &self.workspace else {
            self.list(&workspaces)?;
            ensure!(unrecovered.is_empty(), "that is not all of them\n{}", unrecovered.trim_end());
            return Ok(());
        };
        workspaces.retain(|vitals| vitals.status.name == *wanted);
        let absence = format!("there is no workspace '{wanted}' that you may open\n{unrecovered}");
        ensure!(!workspaces.is_empty(), "{}", absence.trim_end());
        self.list(&workspaces)
    }

    fn list(&self, workspaces: &[Vitals]) -> anyhow::Result<()> {
        let found = workspaces.iter().flat_map(|of| {
            of.checkpoints.iter().map(|it| {
                let current = of.status.checkpoint.as_ref() == Some(it);
                (of.status.name.as_str(), it, current, of.damaged_checkpoints.contains(&it.id))
            })
        });
        if self.target.json {
            let object = |(name, it, current, damaged): (&str, &Checkpoint, bool, bool)| json!({"workspace": name, "id": it.id, "step": it.step, "bytes": it.bytes, "names": it.names, "ends_loop": it.ends_loop, "current": current, "damaged": damaged});
            return show(format!("{}\n", json!({"checkpoints": found.map(object).collect::<Vec<_>>()})));
        }
        let row = |(name, it, current, damaged): (&str, &Checkpoint, bool, bool)| {
            let notes = [
                (damaged, "damaged: it cannot be restored"),
                (it.ends_loop, "the end of a loop"),
                (current, "a rollback comes here"),
            ];
            let note =
                Vec::from_iter(notes.iter().filter(|(holds, _)| *holds).map(|(_, note)| *note)).join("; ");
            [
                name.into(),
                it.id.clone(),
                count(it.step.0),
                ByteSize(it.bytes).to_string(),
                it.names.join(", "),
                note,
            ]
        };
        show(Table::new(["workspace", "checkpoint", "step", "written", "names", ""], found.map(row)))
    }
}
