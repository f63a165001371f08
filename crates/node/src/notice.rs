//! What an agent and whoever runs it tell each other: that it must go, by SIGTERM, and that it is ready, by a file.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use signal_hook::consts::SIGTERM;
use stepwise_protocol::control::{Backlog, Report};

/// An agent that has been given notice waits no longer than this for a leader, times the cluster's slack. The whole cluster is
/// most likely being stopped. That does not hold if shards were on their way off it, which the next leader will go on with.
const LEADER_AWAITED: Duration = Duration::from_secs(3);

pub(super) struct Notice {
    length: Duration,
    is_signalled: Arc<AtomicBool>,
    given_at: Option<Instant>,
    reminded_at: Option<Instant>,
    /// When the agent last had a leader, if it ever has.
    led_at: Option<Instant>,
    /// Whether a task has said that it is sending shards away.
    has_sent_shards: bool,
    /// Whether one has needed most of the rest of the notice for that.
    is_tight: bool,
    ready_file: Option<PathBuf>,
    is_ready: bool,
}

impl Notice {
    /// Catches SIGTERM from now on, and removes the file that an earlier agent may have left.
    pub fn new(length: Duration, ready_file: Option<PathBuf>) -> io::Result<Self> {
        if let Some(path) = &ready_file {
            let named =
                |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
            // Rule: the file itself never appears early, even for a moment. So its folder is tried with another name.
            let trial = path.with_file_name(format!(".stepwise-{:x}", super::new_incarnation()?.0));
            std::fs::write(&trial, "").and_then(|()| std::fs::remove_file(&trial)).map_err(named)?;
            if path.symlink_metadata().is_ok() {
                std::fs::remove_file(path).map_err(named)?;
            }
        }
        Ok(Self {
            length,
            is_signalled: catch_sigterm()?,
            given_at: None,
            reminded_at: None,
            led_at: None,
            has_sent_shards: false,
            is_tight: false,
            ready_file,
            is_ready: false,
        })
    }

    /// What a new leader must be told.
    pub fn report(&self) -> Option<Report> {
        match self.given_at {
            Some(_) => Some(Report::Leaving),
            None => (self.ready_file.is_some() && !self.is_ready).then_some(Report::AwaitsReadiness),
        }
    }

    /// Whether notice has been given since the last call.
    pub fn has_just_come(&mut self, now: Instant) -> bool {
        let has_come = self.given_at.is_none() && self.is_signalled.load(Ordering::Relaxed);
        if has_come {
            tracing::info!(notice = ?self.length, "draining, for SIGTERM");
            self.given_at = Some(now);
            self.set_ready(false);
        }
        has_come
    }

    /// The rest of the notice, whenever the tasks are due to be told it. They answer with their backlogs.
    pub fn reminder(&mut self, now: Instant) -> Option<Duration> {
        let time_left = self.length.saturating_sub(now - self.given_at?);
        self.reminded_at.is_none_or(|at| now - at >= Backlog::EVERY).then(|| {
            self.reminded_at = Some(now);
            time_left
        })
    }

    /// A task has said that it is sending shards away. Says whether readers must leave the link to them.
    pub fn note_backlog(&mut self, Backlog { unsent_bytes, bytes_a_second, time_left }: Backlog) -> bool {
        let sendable = bytes_a_second as f64 * time_left.as_secs_f64();
        self.has_sent_shards = true;
        self.is_tight |= unsent_bytes as f64 > Backlog::TIGHT_SHARE * sendable;
        self.is_tight
    }

    /// Whether the agent must stop without the leader's word.
    pub fn is_over(&mut self, now: Instant, has_leader: bool, slack: u32) -> bool {
        self.led_at = has_leader.then_some(now).or(self.led_at);
        let is_leaderless =
            !self.has_sent_shards && self.led_at.is_none_or(|at| now - at >= LEADER_AWAITED * slack);
        let is_over = self.given_at.is_some_and(|at| is_leaderless || now - at >= self.length);
        if is_over {
            tracing::warn!(has_leader, "stopping, though the machine may not be drained");
        }
        is_over
    }

    /// A machine that has been given notice is never ready again.
    pub fn set_ready(&mut self, is_ready: bool) {
        let is_ready = is_ready && self.given_at.is_none();
        let has_changed = std::mem::replace(&mut self.is_ready, is_ready) != is_ready;
        if let Some(path) = self.ready_file.as_ref().filter(|_| has_changed)
            && let Err(error) = if is_ready { std::fs::write(path, "") } else { std::fs::remove_file(path) }
        {
            tracing::warn!(path = %path.display(), %error, "cannot show whether the machine is ready");
        }
    }
}

/// Keeps SIGTERM from ending this process, and gives a flag that it sets.
pub(super) fn catch_sigterm() -> io::Result<Arc<AtomicBool>> {
    let flag = Arc::<AtomicBool>::default();
    signal_hook::flag::register(SIGTERM, flag.clone())?;
    Ok(flag)
}
