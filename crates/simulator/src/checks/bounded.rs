//! Promise 5: every call ends within 30 seconds. No honest work here takes long.

use std::time::Duration;

use super::{Verdict, require};
use crate::history::Call;

const BOUND: Duration = Duration::from_secs(30);

pub fn check(history: &[Call], now: Duration) -> Verdict {
    for call in history {
        let waited = call.ended.unwrap_or(now) - call.began;
        require!(waited <= BOUND, "bounded", "{call} waited {waited:.1?}");
    }
    Ok(())
}
