//! What a node writes to its standard error.

use std::io::{self, Write};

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

/// Keeps each event to one line, since users choose some of what is logged and could otherwise forge a line of the audit log.
struct OneLine<W>(W);

impl<W: Write> Write for OneLine<W> {
    /// The subscriber writes a whole event at a time.
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(event);
        let mut line = String::with_capacity(event.len());
        for letter in text.strip_suffix('\n').unwrap_or(&text).chars() {
            match letter.is_control() || matches!(letter, '\u{2028}' | '\u{2029}') {
                // This form is also JSON's.
                true => line.push_str(&format!("\\u{:04x}", u32::from(letter))),
                false => line.push(letter),
            }
        }
        line.push('\n');
        self.0.write_all(line.as_bytes()).map(|()| event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

pub fn start(filter: Targets, format: LogFormat) {
    let to_stderr = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(|| OneLine(io::stderr()));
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
