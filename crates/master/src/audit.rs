//! Logs who opened, shared, restored or dropped what, and every other change that is not part of training.
//!
//! Each gets two lines under the target `stepwise::audit`: one when it is asked for, and one when it is answered. A
//! leader that dies in between leaves only the first, and the change may then have been made.

use std::collections::HashMap;
use std::fmt::{
    Display, Write, {self},
};
use std::net::SocketAddr;

use stepwise_coordinator::ConnectionId;
use stepwise_protocol::client::{CallId, Error, Reply, Request};

/// The most bytes of a request that are logged.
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
            other => shortened(format_args!("{other:?}")),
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
            Err(error) => caller.log(action, &details, &shortened(format_args!("refused: {error}"))),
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

/// It stops formatting at the limit, since a request may have many megabytes and this is the leader's thread.
fn shortened(text: impl Display) -> String {
    struct Bounded(String);
    impl Write for Bounded {
        fn write_str(&mut self, more: &str) -> fmt::Result {
            let fits = more.floor_char_boundary(LONGEST_DETAILS - self.0.len());
            self.0.push_str(&more[..fits]);
            if fits == more.len() { Ok(()) } else { Err(fmt::Error) }
        }
    }
    let mut bounded = Bounded(String::new());
    // An error means only that the text was cut short.
    let _ = write!(bounded, "{text}");
    bounded.0
}
