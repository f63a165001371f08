//! The cluster in Prometheus's text format. There are series for machines and workspaces, but not for tasks.

use std::fmt::Write;
use std::time::Duration;

use stepwise_protocol::client::MachineStatus;
use stepwise_protocol::watch::Vitals;

use crate::fleet::Condition;
use crate::monitor::State;

pub const TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// A name, which ends in `_total` for a counter, what it means, and how to read it.
type Metric<T> = (&'static str, &'static str, fn(&T) -> f64);

const OF_WORKSPACES: [Metric<Vitals>; 16] = [
    ("steps_committed_total", "Steps committed under this leader.", |it| it.latency.count() as f64),
    ("steps_lost_total", "Steps undone by rollbacks.", |it| it.status.lost_steps as f64),
    ("steps_failed_total", "Steps that failed by their own fault, under this leader.", |it| {
        it.outcomes.failed_steps as f64
    }),
    ("batches_skipped_total", "Batches skipped for not being finite, under this leader.", |it| {
        it.outcomes.skipped_batches as f64
    }),
    ("rollbacks_total", "Rollbacks that lost steps.", |it| it.rollbacks.into()),
    ("step", "The last step that stands.", |it| it.status.step.0 as f64),
    ("epoch", "Restarts of the steps in flight. It is not a pass over the data.", |it| {
        it.status.epoch.0 as f64
    }),
    (
        "steps_pending",
        "Steps submitted and not yet answered, and other calls that a fault is holding up.",
        |it| it.status.pending.into(),
    ),
    ("steps_unsaved", "Step numbers since the last checkpoint.", |it| it.unsaved_steps() as f64),
    ("checkpoints", "Checkpoints that are kept.", |it| it.checkpoints.len() as f64),
    ("variable_bytes", "The size of the variables.", |it| it.status.bytes as f64),
    ("loading_bytes", "How much of them tasks are still loading.", |it| it.status.loading_bytes as f64),
    ("saving_bytes", "What the saves under way are known to have left to write.", |it| {
        it.status.saving.map_or(0, |progress| progress.left_bytes) as f64
    }),
    ("damaged_parts", "Parts that kept checkpoints need, and that are missing or corrupt.", |it| {
        it.status.damaged_parts.into()
    }),
    ("checkpoint_damaged", "Whether a rollback would need a damaged part.", |it| {
        it.status.is_checkpoint_damaged.into()
    }),
    ("missing_copies", "Shards with fewer copies than they should have.", |it| {
        it.status.missing_copies.into()
    }),
];

const OF_MACHINES: [Metric<MachineStatus>; 9] = [
    ("machine_up", "Whether its agent answers the leader.", |it| it.up.into()),
    ("machine_spare", "Whether it is held in reserve.", |it| it.spare.into()),
    ("machine_draining", "Whether work is being kept off it.", |it| it.draining.into()),
    ("machine_tasks", "Its tasks.", |it| it.tasks.len() as f64),
    ("machine_tasks_up", "Those that can take work.", |it| {
        it.tasks.iter().filter(|task| task.up).count() as f64
    }),
    ("machine_shard_bytes", "The size of its shards.", |it| {
        it.tasks.iter().map(|task| task.shard_bytes).sum::<u64>() as f64
    }),
    ("machine_busy_seconds_total", "The time that its tasks have run instructions for.", |it| {
        it.tasks.iter().map(|task| task.busy_seconds).sum()
    }),
    ("machine_sent_bytes_total", "Bytes written to other machines.", |it| it.sent_bytes as f64),
    ("machine_received_bytes_total", "Bytes read from other machines.", |it| it.received_bytes as f64),
];

#[derive(Default)]
struct Page(String);

impl Page {
    fn title(&mut self, name: &str, kind: &str, help: &str) {
        let _ = writeln!(self.0, "# HELP stepwise_{name} {help}\n# TYPE stepwise_{name} {kind}");
    }

    fn sample(&mut self, name: &str, labels: &str, value: f64) {
        let _ = match labels {
            "" => writeln!(self.0, "stepwise_{name} {value}"),
            _ => writeln!(self.0, "stepwise_{name}{{{labels}}} {value}"),
        };
    }

    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, f64)>) {
        self.title(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help);
        samples.into_iter().for_each(|(labels, value)| self.sample(name, &labels, value));
    }

    fn single(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.family(name, help, [(String::new(), value.into())]);
    }
}

fn label(name: &str, value: &str) -> String {
    format!("{name}=\"{}\"", value.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n"))
}

/// With no leader there is nothing about the cluster, rather than figures that look steady because they are old.
pub fn render(
    state: &State,
    this: &str,
    is_voter: bool,
    is_stuck: bool,
    user: Option<&str>,
    time_left: Option<Duration>,
) -> String {
    let (mut page, vitals_report) = (Page::default(), &state.vitals_report);
    page.single("has_leader", "Whether a leader has answered this master lately.", state.is_fresh());
    page.single("is_leader", "Whether this master leads.", state.is_fresh() && vitals_report.leader == this);
    page.single("is_voter", "Whether this master counts towards the quorum.", is_voter);
    page.single("is_stuck", "Whether this master's coordinator is stuck, so that it cannot lead.", is_stuck);
    if let Some(left) = time_left {
        page.single(
            "certificate_expiry_seconds",
            "How long this master's certificate has left.",
            left.as_secs() as f64,
        );
    }
    if state.is_fresh() {
        page.single("term", "The leader's term.", vitals_report.term.0 as f64);
        page.single("masters", "How many masters the cluster has.", vitals_report.masters.len() as f64);
        page.single(
            "store_failing",
            "Whether the checkpoint store is failing the leader's calls, or a save.",
            vitals_report.store_error.is_some(),
        );
        page.single(
            "workspaces_unrecoverable",
            "Workspaces in the checkpoint store that cannot be recovered.",
            vitals_report.unrecoverable.len() as f64,
        );
        workspaces(&mut page, state, user);
        machines(&mut page, state);
    }
    page.0
}

fn workspaces(page: &mut Page, state: &State, user: Option<&str>) {
    let named = |vitals: &Vitals| label("workspace", &vitals.status.name);
    for (name, help, read) in OF_WORKSPACES {
        page.family(name, help, state.workspaces(user).map(|(vitals, _)| (named(vitals), read(vitals))));
    }
    let ages =
        state.workspaces(user).filter_map(|(vitals, past)| Some((named(vitals), past.saved_seconds_ago()?)));
    page.family("checkpoint_age_seconds", "The time since the last save, if this master knows it.", ages);
    page.title("step_latency_seconds", "histogram", "From a step's arrival at the leader to its commit.");
    for (vitals, _) in state.workspaces(user) {
        let (labels, latency) = (named(vitals), &vitals.latency);
        let finite = latency.doublings().map(|(bound, count)| (bound.to_string(), count));
        for (bound, count) in finite.chain([("+Inf".into(), latency.count())]) {
            page.sample("step_latency_seconds_bucket", &format!("{labels},le=\"{bound}\""), count as f64);
        }
        page.sample("step_latency_seconds_sum", &labels, latency.seconds);
        page.sample("step_latency_seconds_count", &labels, latency.count() as f64);
    }
}

fn machines(page: &mut Page, state: &State) {
    for (name, help, read) in OF_MACHINES {
        page.family(name, help, state.fleet.latest().iter().map(|it| (label("machine", &it.name), read(it))));
    }
    let judged = state.fleet.machines(&state.vitals_report.slow_machines);
    for (name, help, condition) in [
        ("machine_slow", "Whether it answers late, or computes at half the usual speed.", Condition::Slow),
        (
            "machine_hot",
            "Whether one of its parameter tasks is at least twice as busy as most.",
            Condition::Hot,
        ),
    ] {
        let samples = judged.iter().map(|it| (label("machine", it.name), (it.condition == condition).into()));
        page.family(name, help, samples);
    }
}
