//! An operator's calls to the masters.

use std::time::{Duration, Instant};

use serde::Serialize;
use stepwise_transport::Security;

use crate::discovery::{Discovery, Until};
use crate::rejoin::{best_placed, standstill};
use crate::rpc::{Link, PeerStatus, Reply, Request};
use crate::{Error, Result};

/// How long a change is tried for: enough to ride out an election or another change.
const PATIENCE: Duration = Duration::from_secs(15);
/// The pause between two tries of a change of the masters, or two looks at how it is going.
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
    /// The version that its log has reached, if it runs in the cluster.
    pub log_version: Option<u16>,
}

/// What a master is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It leads a quorum.
    Leader,
    /// It votes.
    Follower,
    /// It runs, but its disk does not answer, so it can acknowledge nothing.
    DiskHangs,
    /// It has been admitted, and does not vote yet.
    CatchingUp,
    /// It waits to be admitted, or for the others to compare logs.
    Waiting,
    /// It does not answer.
    Unreachable,
    /// It runs a release that this one cannot talk to.
    OtherRelease,
}

/// The masters that run cannot go on by themselves, since none can show that its disk is current.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Standstill {
    /// The masters that they are waiting for.
    pub absent: Vec<String>,
    /// Whether [`Admin::resume`] would keep the log.
    pub would_keep_log: bool,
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
        let discovery = self.discovery(Until::AllAnswer).await?;
        let member_slots = match discovery.leader() {
            Some((leader, _)) => leader.member_slots(),
            None => {
                let answered = discovery.peer_statuses.iter().map(|peer_status| peer_status.address.clone());
                answered.chain(discovery.silent.iter().map(|(address, _)| address.clone())).collect()
            }
        };
        Ok(member_slots.into_iter().map(|address| describe(&discovery, address)).collect())
    }

    /// Why there is no leader, if that will last until a master comes back or an operator acts.
    pub async fn standstill(&self) -> Result<Option<Standstill>> {
        let found = standstill(&self.discovery(Until::AllAnswer).await?);
        Ok(found.map(|(absent, would_keep_log)| Standstill {
            absent: absent.into_iter().collect(),
            would_keep_log,
        }))
    }

    /// Opens a member slot. A master that runs at that address, now or later, catches up and then votes.
    pub async fn add(&self, address: &str) -> Result<()> {
        if let Ok(Reply::PeerStatus(newcomer)) =
            Link::new(address, &self.security).call(Request::PeerStatus).await
        {
            self.check_newcomer(address, &newcomer).await?;
        }
        self.tell_leader(address, true).await
    }

    /// Checks that the master which runs at this address could take a member slot there. Its idea of the members says nothing,
    /// since one that is catching up goes through those of long ago.
    async fn check_newcomer(&self, address: &str, newcomer: &PeerStatus) -> Result<()> {
        let ours = self.discovery(Until::AllAnswer).await?.peer_statuses;
        // The addresses may lead to the newcomer's own cluster as well.
        let is_ours = |history_id| {
            ours.iter().any(|one| one.history_id() == Some(history_id))
                && ours.iter().filter_map(PeerStatus::running).all(|one| one.group.history_id == history_id)
        };
        if newcomer.running().is_some_and(|running| !is_ours(running.group.history_id)) {
            return Err(Error::refused(format!(
                "the master at {address} belongs to another cluster. To add it to this one, start it with an empty folder \
                 and with this cluster's masters as its peers"
            )));
        }
        if newcomer.address != address {
            let own = &newcomer.address;
            return Err(Error::refused(format!(
                "the master at {address} advertises itself as {own}, so name it that way"
            )));
        }
        Ok(())
    }

    /// Closes a member slot, unless that would leave no quorum. The master there stops taking part.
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
        while let Err(error) = Link::new(new, &self.security).call(Request::PeerStatus).await {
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

    /// Goes on without the masters that do not answer, which must really be stopped. Unless most are there
    /// with their logs, the log is given up for a new one. Returns whether it was kept.
    pub async fn resume(&self) -> Result<bool> {
        let discovery = self.discovery(Until::AllAnswer).await?;
        match Link::new(&best_placed(&discovery).address, &self.security).call(Request::Resume).await? {
            Reply::Resumed { log_kept } => Ok(log_kept),
            _ => Err(Error::refused("the master's answer made no sense")),
        }
    }

    /// Has at least one answer.
    async fn discovery(&self, until: Until) -> Result<Discovery> {
        let mut discovery = Discovery::take(None, &self.addresses, &self.security, until).await;
        if discovery.peer_statuses.is_empty() {
            let why = discovery
                .silent
                .pop()
                .map_or(String::new(), |(address, error)| format!(" ({address}: {error})"));
            return Err(Error::refused(format!("no master answers{why}")));
        }
        Ok(discovery)
    }

    /// Asks until the leader has the member slot, or lacks it, as wanted.
    async fn tell_leader(&self, address: &str, wanted: bool) -> Result<()> {
        let began = Instant::now();
        loop {
            let outcome = match self.discovery(Until::LeaderAnswers).await?.leader() {
                Some((leader, _)) if leader.member_slots().contains(address) == wanted => Ok(()),
                Some((leader, running)) => {
                    let address = address.to_owned();
                    let request = match running.membership {
                        Some(membership) => {
                            Request::ChangeMemberSlot { address, is_wanted: wanted, membership }
                        }
                        None if wanted => Request::AddMemberSlot(address),
                        None => Request::RemoveMemberSlot(address),
                    };
                    Link::new(&leader.address, &self.security).call(request).await.map(drop)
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

fn describe(discovery: &Discovery, address: String) -> Member {
    let Some(peer_status) = discovery.at(&address) else {
        let runs = discovery.of_other_releases().any(|(other, _)| *other == address);
        let role = if runs { Role::OtherRelease } else { Role::Unreachable };
        return Member { address, role, last_index: None, log_version: None };
    };
    let Some(running) = peer_status.running() else {
        return Member {
            address,
            role: Role::Waiting,
            last_index: peer_status.old_log().map(|log| log.last.index),
            log_version: None,
        };
    };
    let role = match &running.voters[..] {
        _ if running.leads => Role::Leader,
        _ if running.is_disk_stalled => Role::DiskHangs,
        [voters] if voters.contains(&peer_status.incarnation) => Role::Follower,
        _ => Role::CatchingUp,
    };
    Member { address, role, last_index: running.last_index, log_version: Some(running.version) }
}
