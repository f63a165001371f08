//! What a node writes to its standard error.

use clap::ValueEnum;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum LogFormat {
    /// A line of text, ending in its fields as name=value
    Text,
    /// One JSON object a line
    Json,
}

pub fn start(filter: Targets, format: LogFormat) {
    let to_stderr = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
    let to_stderr = match format {
        LogFormat::Text => to_stderr.boxed(),
        LogFormat::Json => to_stderr.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(to_stderr).with(filter).init();
}

/// Logs the probes that this process reaches, if a test has asked for them.
pub fn start_for_probes() {
    if std::env::var("STEPWISE_LOG").is_ok_and(|filter| filter.contains("coverage=debug")) {
        start(Targets::new().with_target("coverage", tracing::Level::DEBUG), LogFormat::Text);
    }
}
