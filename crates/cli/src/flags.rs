//! Parsers for the flags that several commands have.

use std::time::Duration;

pub fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}
