//! An operator's calls to the masters.

use std::time::{Duration, Instant};

use serde::Serialize;
use stepwise_transport::Security;

use crate::rejoin::{Survey, Until};
use crate::rpc::{Link, Reply, Request, Standing};
use crate::{Error, Result};

/// How long a change is tried for: enough to ride out an election or another change.
const PATIENCE: Duration = Duration::from_secs(15);
const RETRY: Duration = Duration::from_millis(100);

/// One master.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Member {
    /// Where it is.
    pub address: String,
    /// What it is doing.
    pub role: Role,
    /// The index of the last entry in its log.
    pub last_index: Option<u64>,
}

/// What a master is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It leads a quorum.
    Leader,
    /// It votes.
    Follower,
    /// It has been admitted, and does not vote yet.
    CatchingUp,
    /// It waits to be admitted, or for the others to compare logs.
    Waiting,
    /// It does not answer.
    Unreachable,
}

/// A cluster's masters, reached through any of them.
pub struct Admin {
    /// Where to start looking.
    pub addresses: Vec<String>,
    /// A node's credentials, if the cluster uses any.
    pub security: Security,
}

impl Admin {
    /// The leader's masters, or without a leader all that can be heard of, in order of address.
    pub async fn members(&self) -> Result<Vec<Member>> {
        let survey = self.survey(Until::AllAnswer).await?;
        let seats = match survey.leader() {
            Some((leader, _)) => leader.seats(),
            None => {
                let answered = survey.standings.iter().map(|standing| standing.address.clone());
                answered.chain(survey.silent.iter().map(|(address, _)| address.clone())).collect()
            }
        };
        Ok(seats.into_iter().map(|address| describe(survey.at(&address), address)).collect())
    }

    /// Opens a seat. A master that runs at that address, now or later, catches up and then votes.
    pub async fn add(&self, address: &str) -> Result<()> {
        self.tell_leader(address, true).await
    }

    /// Closes a seat, unless that would leave no quorum. The master there stops taking part.
    pub async fn remove(&self, address: &str) -> Result<()> {
        if !self.members().await?.iter().any(|member| member.address == address) {
            return Err(Error::refused(format!("{address} is not one of the cluster's masters")));
        }
        self.tell_leader(address, false).await
    }

    /// Adds the master running at `new`, waits until it votes, and then removes `old`.
    pub async fn replace(&self, old: &str, new: &str) -> Result<()> {
        if old == new || !self.members().await?.iter().any(|member| member.address == old) {
            return Err(Error::refused(format!("{old} must be one of the masters, and differ from {new}")));
        }
        let began = Instant::now();
        while let Err(error) = Link::new(new, &self.security).call(Request::Standing).await {
            if began.elapsed() > PATIENCE {
                return Err(Error::refused(format!("start a master at {new} first ({error})")));
            }
            tokio::time::sleep(RETRY).await;
        }
        self.add(new).await?;
        let mut last_progress = Instant::now();
        while last_progress.elapsed() < PATIENCE {
            match self.members().await?.iter().find(|member| member.address == new).map(|member| member.role)
            {
                Some(Role::Leader | Role::Follower) => return self.remove(old).await,
                Some(Role::CatchingUp) => last_progress = Instant::now(),
                _ => {}
            }
            tokio::time::sleep(RETRY).await;
        }
        Err(Error::refused(format!("{new} was added but has not joined, so {old} was not removed")))
    }

    /// Goes on without the masters that do not answer, which must really be stopped. Unless all are there
    /// after all, the log is given up for a new one. Returns whether it was kept.
    pub async fn resume(&self) -> Result<bool> {
        let survey = self.survey(Until::AllAnswer).await?;
        match Link::new(&survey.standings[0].address, &self.security).call(Request::Resume).await? {
            Reply::Resumed { log_kept } => Ok(log_kept),
            _ => Err(Error::refused("the master's answer made no sense")),
        }
    }

    /// Has at least one answer.
    async fn survey(&self, until: Until) -> Result<Survey> {
        let mut survey = Survey::take(None, &self.addresses, &self.security, until).await;
        if survey.standings.is_empty() {
            let why = survey
                .silent
                .pop()
                .map_or(String::new(), |(address, error)| format!(" ({address}: {error})"));
            return Err(Error::refused(format!("no master answers{why}")));
        }
        Ok(survey)
    }

    /// Asks until the leader has the seat, or lacks it, as wanted.
    async fn tell_leader(&self, address: &str, wanted: bool) -> Result<()> {
        let began = Instant::now();
        loop {
            let outcome = match self.survey(Until::LeaderAnswers).await?.leader() {
                Some((leader, _)) if leader.seats().contains(address) == wanted => Ok(()),
                Some((leader, _)) => {
                    let request = if wanted { Request::AddSeat } else { Request::RemoveSeat };
                    Link::new(&leader.address, &self.security)
                        .call(request(address.to_owned()))
                        .await
                        .map(drop)
                }
                None => Err(Error::refused("the masters have no leader")),
            };
            if outcome.is_ok() || began.elapsed() > PATIENCE {
                return outcome;
            }
            tokio::time::sleep(RETRY).await;
        }
    }
}

fn describe(standing: Option<&Standing>, address: String) -> Member {
    let Some(standing) = standing else {
        return Member { address, role: Role::Unreachable, last_index: None };
    };
    let Some(running) = standing.running() else {
        return Member {
            address,
            role: Role::Waiting,
            last_index: standing.remains().map(|log| log.last.index),
        };
    };
    let role = match &running.voters[..] {
        _ if running.leads => Role::Leader,
        [voters] if voters.contains(&standing.life) => Role::Follower,
        _ => Role::CatchingUp,
    };
    Member { address, role, last_index: running.last_index }
}
