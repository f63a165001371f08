//! Logs who opened, shared, restored or dropped what, and every other change that is not part of training.
//!
//! Each gets two lines under the target `stepwise::audit`: one when it is asked for, and one when it is answered. A
//! leader that dies in between leaves only the first, and the change may then have been made.

use std::collections::HashMap;
use std::net::SocketAddr;

use stepwise_protocol::client::{CallId, Error, Reply, Request};
use stepwise_protocol::coordinator::ConnectionId;

/// The most characters of a request that are logged.
const LONGEST_DETAILS: usize = 2000;

#[derive(Default)]
pub(crate) struct Audit(HashMap<ConnectionId, Caller>);

struct Caller {
    user: String,
    address: SocketAddr,
    workspace: String,
    /// The action and the details of each call that has been logged and not yet answered.
    unanswered: HashMap<CallId, (&'static str, String)>,
}

impl Audit {
    pub fn connected(&mut self, id: ConnectionId, user: Option<&str>, address: SocketAddr) {
        let user = user.unwrap_or("(operator)").to_owned();
        self.0.insert(id, Caller { user, address, workspace: String::new(), unanswered: HashMap::new() });
    }

    pub fn disconnected(&mut self, id: ConnectionId) {
        self.0.remove(&id);
    }

    pub fn asked(&mut self, id: ConnectionId, call: CallId, request: &Request) {
        let Some((action, caller)) =
            action_of(request).and_then(|action| Some((action, self.0.get_mut(&id)?)))
        else {
            return;
        };
        let details = match request {
            Request::Open(open) => {
                // A connection opens one session, and must not pass later calls off as another workspace's.
                if caller.workspace.is_empty() {
                    caller.workspace = shortened(&open.workspace);
                }
                format!("workspace {:?}, run {:?}", shortened(&open.workspace), shortened(&open.run))
            }
            other => shortened(&format!("{other:?}")),
        };
        caller.log(action, &details, "asked");
        caller.unanswered.insert(call, (action, details));
    }

    pub fn answered(&mut self, id: ConnectionId, call: CallId, outcome: &Result<Reply, Error>) {
        let Some(caller) = self.0.get_mut(&id) else { return };
        let Some((action, details)) = caller.unanswered.remove(&call) else { return };
        match outcome {
            Ok(_) => caller.log(action, &details, "done"),
            Err(error @ Error::Unconfirmed(_)) => caller.log(action, &details, &format!("unknown: {error}")),
            Err(error) => caller.log(action, &details, &shortened(&format!("refused: {error}"))),
        }
        if action == "open" && outcome.is_err() && !matches!(outcome, Err(Error::Invalid(_))) {
            caller.workspace.clear();
        }
    }
}

impl Caller {
    fn log(&self, action: &str, details: &str, outcome: &str) {
        let (user, from, workspace) = (self.user.as_str(), self.address, self.workspace.as_str());
        tracing::info!(target: "stepwise::audit", user, %from, action, workspace, details, outcome, "audit");
    }
}

fn action_of(request: &Request) -> Option<&'static str> {
    Some(match request {
        Request::Open(_) => "open",
        Request::Share(_) => "share",
        Request::Restore(_) | Request::RestoreOnto(..) => "restore",
        Request::DropVariable(_) => "drop variable",
        Request::DropWorkspace => "drop workspace",
        Request::EndRun => "end run",
        Request::Reshard(_) => "reshard",
        Request::Move(_) => "move",
        Request::Allow(..) => "allow",
        Request::Revoke(_) => "revoke",
        Request::Drain(..) => "drain",
        _ => return None,
    })
}

fn shortened(text: &str) -> String {
    text.chars().take(LONGEST_DETAILS).collect()
}
