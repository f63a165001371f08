//! Logs who opened, shared, restored or dropped what, and every other change that is not part of training.
//!
//! Each gets two lines under the target `stepwise::audit`: one when it is asked for, and one when it is answered or its
//! client goes. A leader that dies in between leaves only the first, and the change may then have been made.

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
    unanswered: HashMap<CallId, Unanswered>,
}

/// The calls that wait under one number. Only a hostile client has more than one, and their answers cannot be told apart.
#[derive(Default)]
struct Unanswered {
    count: usize,
    /// The call, if it has been logged and no other has shared its number.
    logged: Option<Call>,
}

struct Call {
    action: &'static str,
    workspace: String,
    details: String,
}

impl Audit {
    pub fn connected(&mut self, id: ConnectionId, user: Option<&str>, address: SocketAddr) {
        let user = user.unwrap_or("(operator)").to_owned();
        self.0.insert(id, Caller { user, address, unanswered: HashMap::new() });
    }

    pub fn disconnected(&mut self, id: ConnectionId) {
        let Some(caller) = self.0.remove(&id) else { return };
        for asked in caller.unanswered.values().filter_map(|it| it.logged.as_ref()) {
            caller.log(asked, "unknown: the client has gone, and the change may still be made");
        }
    }

    /// Logs a request. `session_in` is the workspace in which the connection has its session, as the leader has bound it.
    pub fn asked(&mut self, id: ConnectionId, call: CallId, request: &Request, session_in: Option<&str>) {
        let Some(caller) = self.0.get_mut(&id) else { return };
        let Some(action) = action_of(request) else { return caller.await_answer(call, None) };
        let (workspace, details) = match request {
            Request::Open(open) => {
                let workspace = shortened(&open.workspace);
                let details = format!("workspace {workspace:?}, run {:?}", shortened(&open.run));
                (workspace, details)
            }
            other => (session_in.unwrap_or_default().into(), shortened(format_args!("{other:?}"))),
        };
        let asked = Call { action, workspace, details };
        caller.log(&asked, "asked");
        caller.await_answer(call, Some(asked));
    }

    /// Notes a request that was refused unread. It has an answer like any other.
    pub fn refused_unread(&mut self, id: ConnectionId, call: CallId) {
        self.0.get_mut(&id).into_iter().for_each(|caller| caller.await_answer(call, None));
    }

    pub fn answered(&mut self, id: ConnectionId, call: CallId, outcome: &Result<Reply, Error>) {
        let Some(caller) = self.0.get_mut(&id) else { return };
        let Some(asked) = caller.take_answered(call) else { return };
        match outcome {
            Ok(_) => caller.log(&asked, "done"),
            Err(error @ Error::Unconfirmed(_)) => caller.log(&asked, &format!("unknown: {error}")),
            Err(error) => caller.log(&asked, &shortened(format_args!("refused: {error}"))),
        }
    }
}

impl Caller {
    fn await_answer(&mut self, call: CallId, asked: Option<Call>) {
        let unanswered = self.unanswered.entry(call).or_default();
        unanswered.count += 1;
        if unanswered.count == 1 {
            unanswered.logged = asked;
            return;
        }
        for confused in unanswered.logged.take().into_iter().chain(asked) {
            self.log(&confused, "unknown: the client gave two calls one number");
        }
    }

    /// The logged call that an answer is for, if that is certain.
    fn take_answered(&mut self, call: CallId) -> Option<Call> {
        let unanswered = self.unanswered.get_mut(&call)?;
        unanswered.count -= 1;
        if unanswered.count > 0 { None } else { self.unanswered.remove(&call)?.logged }
    }

    fn log(&self, Call { action, workspace, details }: &Call, outcome: &str) {
        let (user, from) = (self.user.as_str(), self.address);
        tracing::info!(target: "stepwise::audit", user, %from, action, workspace, details, outcome, "audit");
    }
}

fn action_of(request: &Request) -> Option<&'static str> {
    Some(match request {
        Request::Open(_) => "open",
        Request::Share(_) => "share",
        Request::Restore(_) | Request::RestoreOnto(..) => "restore",
        Request::NameCheckpoint { .. } => "name checkpoint",
        Request::ReleaseCheckpoint(_) => "release checkpoint",
        Request::DropVariable(_) => "drop variable",
        Request::DropWorkspace => "drop workspace",
        Request::EndRun => "end run",
        Request::Reshard(_) => "reshard",
        Request::Replace(..) => "grow",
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

#[cfg(test)]
mod tests {
    use stepwise_protocol::StepNumber;
    use stepwise_protocol::client::{Open, SessionId};

    use super::*;

    #[test]
    fn a_drop_is_logged_under_the_sessions_workspace_and_not_one_that_was_refused() {
        let (mut audit, id) = (Audit::default(), ConnectionId(1));
        audit.connected(id, Some("mallory"), ([127, 0, 0, 1], 1).into());
        let decoy = Open {
            workspace: "decoy".into(),
            owner: None,
            run: String::new(),
            is_named: true,
            session: SessionId(1),
            attempt: 1,
            generation: None,
            seen: StepNumber(0),
            identity: None,
        };
        audit.asked(id, CallId(1), &Request::Open(decoy), None);
        audit.answered(id, CallId(1), &Err(Error::Invalid("a run needs a name".into())));
        audit.asked(id, CallId(2), &Request::DropWorkspace, Some("real"));
        assert_eq!(audit.0.get_mut(&id).unwrap().take_answered(CallId(2)).unwrap().workspace, "real");
    }

    #[test]
    fn no_call_is_given_the_outcome_of_another_with_its_number() {
        let (mut audit, id, call) = (Audit::default(), ConnectionId(1), CallId(7));
        audit.connected(id, Some("mallory"), ([127, 0, 0, 1], 1).into());
        let (drop, end, ping) = (Request::DropWorkspace, Request::EndRun, Request::Ping);
        let answer =
            |audit: &mut Audit| audit.0.get_mut(&id).unwrap().take_answered(call).map(|it| it.action);
        for requests in [[&drop, &ping], [&ping, &drop], [&drop, &end]] {
            requests.into_iter().for_each(|request| audit.asked(id, call, request, Some("w")));
            assert_eq!([answer(&mut audit), answer(&mut audit)], [None, None]);
        }
        audit.asked(id, call, &drop, Some("w"));
        audit.refused_unread(id, call);
        assert_eq!([answer(&mut audit), answer(&mut audit)], [None, None]);

        audit.asked(id, call, &drop, Some("w"));
        assert_eq!(
            answer(&mut audit),
            Some("drop workspace"),
            "a number that was answered may be used again"
        );
        assert!(audit.0[&id].unanswered.is_empty());
    }
}
