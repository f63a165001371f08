//! Where clients and agents come in: to the coordinator if there is one here, or else to be sent on.

use std::time::Duration;

use stepwise_protocol::client::{CallId, Error, Request};
use stepwise_protocol::control::{Command, Report};
use stepwise_transport::{Connection, Service};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};

use crate::Master;
use crate::link::Answer;

/// While no leader is known, a caller is kept waiting this long: it hears sooner so than by calling again.
const HOLD: Duration = Duration::from_millis(250);
/// How often a master that is keeping a caller waiting looks whether a leader is known yet.
const POLL: Duration = Duration::from_millis(10);
/// A redirected caller has this long to ask and to hang up.
const REDIRECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Acceptor(watch::Sender<Option<mpsc::Sender<Connection>>>);

impl Acceptor {
    /// Callers go to this receiver until it is dropped.
    pub fn open(&self) -> mpsc::Receiver<Connection> {
        let (sender, arrivals) = mpsc::channel(64);
        self.0.send_replace(Some(sender));
        arrivals
    }

    pub fn is_open(&self) -> bool {
        self.0.borrow().as_ref().is_some_and(|entrance| !entrance.is_closed())
    }
}

pub(crate) async fn receive(master: &Master, connection: Connection) {
    let deadline = Instant::now() + HOLD;
    let leader = loop {
        let entrance = master.acceptor.0.borrow().clone();
        if let Some(entrance) = entrance
            && let Ok(permit) = entrance.reserve().await
        {
            return permit.send(connection);
        }
        let leader = master.node.leader();
        if leader.as_ref().is_some_and(|leader| *leader != master.address) || Instant::now() >= deadline {
            break leader;
        }
        tokio::time::sleep(POLL).await;
    };
    let _ = timeout(REDIRECT_TIMEOUT, redirect(connection, leader)).await;
}

/// Leaves the hanging up to the caller, since closing on unread bytes could destroy the answer on its way.
async fn redirect(connection: Connection, leader: Option<String>) -> stepwise_transport::Result<()> {
    if connection.service == Service::Agent {
        let (mut sender, mut receiver) = connection.split::<Command, Report>();
        sender.send(&Command::Redirect(leader)).await?;
        loop {
            receiver.recv().await?;
        }
    }
    let (mut sender, mut receiver) = connection.split::<Answer, (CallId, Request)>();
    loop {
        // Only the call's number matters, so no request is decoded or kept.
        let call: CallId = receiver.peek().await?;
        receiver.skip().await?;
        sender.send(&(call, Err(Error::NotLeader(leader.clone())))).await?;
    }
}
