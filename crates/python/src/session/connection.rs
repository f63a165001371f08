//! A [`Client`] for Python. Every wait releases the GIL and can be interrupted.

use std::collections::VecDeque;
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError, mpsc};
use std::time::Duration;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyRange, PyRangeMethods};
use stepwise_client::session::{Identity, Limits, Outcome};
use stepwise_client::{Client, Config, Pending};
use stepwise_graph::Step;
use stepwise_protocol::Rows;
use stepwise_protocol::client::{CallId, CompiledId, Error, Request, SessionId, SnapshotId, Terms};
use stepwise_protocol::parcel::Layout;
use stepwise_protocol::upload::UploadId;
use stepwise_transport::Security;

use super::feeds::Feeds;
use super::outcome::{exception, value};
use super::upload::UploadLink;
use crate::convert::to_tensor;
use crate::graph::PyStep;
use crate::signals::SIGNAL_POLL;

type Finished = (Py<PyAny>, CallId, Outcome);
/// The caller's token, the call's id, and its value or else its exception.
type PyFinished<'py> = (Py<PyAny>, u64, Option<Bound<'py, PyAny>>, Option<PyErr>);

/// One session's connection to a cluster.
///
/// Methods that take a `token` return at once, and the token comes back from `finished` with the outcome.
/// So the client's own thread never needs the GIL, and a busy interpreter cannot make it miss a ping.
#[pyclass(frozen, module = "stepwise._core")]
pub(super) struct Connection {
    client: Client,
    security: Security,
    /// What to tell the user, if the credentials expire soon.
    #[pyo3(get)]
    expiry_warning: Option<String>,
    /// The process that has the client's thread. A fork of it has none.
    owner: u32,
    /// Bounded by the client's limits, as long as `finished` is being called.
    sender: Mutex<Option<mpsc::Sender<Finished>>>,
    inbox: Mutex<Inbox>,
}

/// The outcomes that Python has not taken yet, in order.
struct Inbox {
    arrived: VecDeque<Finished>,
    receiver: mpsc::Receiver<Finished>,
}

impl Inbox {
    /// Takes in what has come, and says whether any more can.
    fn gather(&mut self) -> bool {
        loop {
            match self.receiver.try_recv() {
                Ok(finished) => self.arrived.push_back(finished),
                Err(error) => return error == mpsc::TryRecvError::Empty,
            }
        }
    }
}

fn to_python(py: Python<'_>, (token, call, outcome): Finished) -> PyFinished<'_> {
    match value(py, outcome) {
        Ok(value) => (token, call.0, Some(value), None),
        Err(error) => (token, call.0, None, Some(error)),
    }
}

fn parse<T: serde::de::DeserializeOwned>(json: &str) -> PyResult<T> {
    serde_json::from_str(json).map_err(|error| PyValueError::new_err(error.to_string()))
}

/// From a `range`, or an int64 vector.
pub(super) fn to_rows(rows: &Bound<'_, PyAny>) -> PyResult<Rows> {
    Ok(match rows.cast::<PyRange>() {
        Ok(range) => Rows::Range(range.start()? as usize..range.stop()? as usize),
        Err(_) => Rows::Listed(to_tensor(rows)?),
    })
}

fn wait(py: Python<'_>, mut pending: Pending) -> PyResult<Outcome> {
    loop {
        match py.detach(|| pending.wait_for(SIGNAL_POLL)) {
            Some(outcome) => return Ok(outcome),
            None => py.check_signals()?,
        }
    }
}

impl Connection {
    /// In a fork nothing would answer, and the client's lock may be held for good.
    fn own_client(&self) -> Option<&Client> {
        (std::process::id() == self.owner).then_some(&self.client)
    }

    fn check_owner(&self, py: Python<'_>) -> PyResult<()> {
        let message = "the session was opened before this process was forked: open another with sw.connect";
        self.own_client().map(drop).ok_or_else(|| exception(py, Error::Invalid(message.into())))
    }

    fn sender(&self, py: Python<'_>) -> PyResult<mpsc::Sender<Finished>> {
        self.check_owner(py)?;
        let sender = self.sender.lock().unwrap_or_else(PoisonError::into_inner).clone();
        sender.ok_or_else(|| exception(py, Error::Invalid("the session is closed".into())))
    }

    fn reply_to(&self, py: Python<'_>, token: Py<PyAny>) -> PyResult<impl FnOnce(CallId, Outcome) + use<>> {
        let sender = self.sender(py)?;
        Ok(move |call, outcome| drop(sender.send((token, call, outcome))))
    }

    /// For a call that is waited for here. Like any other, it keeps `finished` from ending until it has its outcome.
    fn reply_here(&self, py: Python<'_>) -> PyResult<(impl FnOnce(CallId, Outcome) + use<>, Pending)> {
        let (sender, (reply, pending)) = (self.sender(py)?, Pending::new());
        let reply = move |call, outcome| {
            reply(call, outcome);
            drop(sender);
        };
        Ok((reply, pending))
    }

    fn wait_for_room(&self, py: Python<'_>) -> PyResult<()> {
        // Giving up the GIL when there is no need would cost a switch of threads for every step.
        let mut has_room = self.client.wait_for_room(Duration::ZERO);
        while !has_room {
            py.check_signals()?;
            has_room = py.detach(|| self.client.wait_for_room(SIGNAL_POLL));
        }
        Ok(())
    }
}

#[pymethods]
impl Connection {
    /// `names` are the workspace, the run and the workspace's owner. Without them it can only ask for status.
    /// `is_named` says whether the user gave the run's name.
    #[new]
    #[pyo3(signature = (masters, names, credentials, is_named = false))]
    fn new(
        py: Python<'_>,
        masters: Vec<String>,
        names: Option<(String, String, Option<String>)>,
        credentials: Option<PathBuf>,
        is_named: bool,
    ) -> PyResult<Self> {
        let security = Security::from_folder(credentials.as_deref())
            .map_err(|error| exception(py, Error::Denied(error.to_string())))?;
        let expiry_warning = security.expiry_warning();
        let session = SessionId(stepwise_client::random());
        let identity =
            names.map(|(workspace, run, owner)| Identity { workspace, owner, run, is_named, session });
        let client = Client::start(Config {
            masters,
            security: security.clone(),
            identity,
            limits: Limits::default(),
        })?;
        let (sender, receiver) = mpsc::channel();
        Ok(Self {
            client,
            security,
            expiry_warning,
            owner: std::process::id(),
            sender: Mutex::new(Some(sender)),
            inbox: Mutex::new(Inbox { arrived: VecDeque::new(), receiver }),
        })
    }

    /// Makes a request that holds no tensor, given as JSON, and waits for its reply.
    fn call<'py>(&self, py: Python<'py>, request: &str) -> PyResult<Bound<'py, PyAny>> {
        let (reply, pending) = self.reply_here(py)?;
        self.client.call_then(parse(request)?, reply);
        value(py, wait(py, pending)?)
    }

    fn start_call(&self, py: Python<'_>, token: Py<PyAny>, request: &str) -> PyResult<()> {
        self.client.call_then(parse(request)?, self.reply_to(py, token)?);
        Ok(())
    }

    /// `rows` is a `range`, or an int64 vector.
    fn start_read(
        &self,
        token: Py<PyAny>,
        snapshot: u64,
        name: String,
        rows: &Bound<'_, PyAny>,
    ) -> PyResult<()> {
        let reply = self.reply_to(rows.py(), token)?;
        let rows = to_rows(rows)?;
        self.client.call_then(Request::Read(SnapshotId(snapshot), name, rows), reply);
        Ok(())
    }

    /// Reads a few rows of the variable that has this name and layout, or gives none if that takes a snapshot.
    fn peek<'py>(
        &self,
        name: String,
        dtype: &str,
        shape: Vec<usize>,
        rows: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, layout) = (rows.py(), Layout { dtype: parse(&format!("{dtype:?}"))?, shape });
        let (request, (reply, pending)) = (Request::Peek(name, layout, to_rows(rows)?), self.reply_here(py)?);
        self.client.call_then(request, reply);
        value(py, wait(py, pending)?)
    }

    /// A link to one of the agents that the leader has named for an upload.
    fn upload_link(&self, address: String, upload: u64) -> PyResult<UploadLink> {
        let link = stepwise_client::UploadLink::new(address, self.security.clone(), UploadId(upload))?;
        let has_moved = link.has_moved();
        Ok(UploadLink(Mutex::new(link), has_moved))
    }

    /// Sends an upload's piece by way of the leader, and gives its part.
    fn upload_piece<'py>(
        &self,
        upload: u64,
        rows: &Bound<'py, PyAny>,
        values: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, request) =
            (rows.py(), Request::UploadPiece(UploadId(upload), to_rows(rows)?, to_tensor(values)?));
        self.sender(py)?;
        value(py, wait(py, self.client.call(request))?)
    }

    fn unpin(&self, snapshot: u64) {
        self.own_client().inspect(|client| client.unpin(SnapshotId(snapshot)));
    }

    /// Gives the compiled step's id, and its explanation.
    fn compile<'py>(
        &self,
        py: Python<'py>,
        step: &PyStep,
        placer: &str,
    ) -> PyResult<(u64, Bound<'py, PyAny>)> {
        self.sender(py)?;
        let (pending, id) = self.client.compile(Step::clone(&step.step), parse(placer)?);
        Ok((id.0, value(py, wait(py, pending)?)?))
    }

    fn release(&self, compiled: u64) {
        self.own_client().inspect(|client| client.release(CompiledId(compiled)));
    }

    /// Gives the step's number and its fetches. Ctrl-C cancels the step.
    #[pyo3(signature = (compiled, key, feeds, terms = None))]
    fn run<'py>(
        &self,
        py: Python<'py>,
        compiled: u64,
        key: String,
        feeds: &Feeds,
        terms: Option<(Vec<String>, String)>,
    ) -> PyResult<Bound<'py, PyAny>> {
        self.sender(py)?;
        let terms = terms_of(terms)?;
        self.wait_for_room(py)?;
        let (reply, pending) = self.reply_here(py)?;
        let call = self.client.submit_on(CompiledId(compiled), key, feeds.0.clone(), terms, reply);
        let outcome = wait(py, pending).inspect_err(|_| self.cancel(call.0))?;
        value(py, outcome.inspect_err(|_| self.client.notice(call)))
    }

    /// Gives the call's id. Blocks only while too many steps are unanswered.
    fn submit(
        &self,
        py: Python<'_>,
        token: Py<PyAny>,
        compiled: u64,
        key: String,
        feeds: &Feeds,
        terms: Option<(Vec<String>, String)>,
    ) -> PyResult<u64> {
        self.check_owner(py)?;
        let terms = terms_of(terms)?;
        self.wait_for_room(py)?;
        let reply = self.reply_to(py, token)?;
        Ok(self.client.submit_on(CompiledId(compiled), key, feeds.0.clone(), terms, reply).0)
    }

    /// Asks the leader to take a step back. The step's own outcome says whether it did.
    fn cancel(&self, call: u64) {
        self.own_client().inspect(|client| client.call_then(Request::Cancel(CallId(call)), |_, _| {}));
    }

    /// Counts a step that could not be submitted as failed for the cluster's reasons, and gives its id.
    fn fail_step(&self) -> u64 {
        self.own_client().map_or(0, |client| client.fail_step().0)
    }

    /// Has this thread's calls share one patience until `close_budget`. False if they do already.
    fn open_budget(&self) -> bool {
        self.own_client().is_some_and(Client::open_budget)
    }

    /// The time by which the session's waits are measured.
    fn awake_seconds(&self) -> f64 {
        self.own_client().map_or(0.0, |client| client.now().as_secs_f64())
    }

    /// Charges them with a stall of so many seconds, which has just ended.
    fn note_stall(&self, seconds: f64) {
        self.own_client().inspect(|client| client.note_stall(Duration::from_secs_f64(seconds.max(0.0))));
    }

    /// Whether their patience is at an end, after so many more seconds without an answer.
    fn is_spent(&self, seconds: f64) -> bool {
        self.own_client().is_some_and(|client| client.is_spent(Duration::from_secs_f64(seconds.max(0.0))))
    }

    fn close_budget(&self) {
        self.own_client().inspect(|client| client.close_budget());
    }

    /// The workspace's folder in the store.
    fn folder(&self) -> Option<String> {
        self.own_client().and_then(Client::folder)
    }

    /// The descriptor and the inode of each socket that a session of this process may have open.
    #[staticmethod]
    fn sockets() -> Vec<(RawFd, u64)> {
        stepwise_client::sockets()
    }

    /// Says that the user has seen this step fail.
    fn notice(&self, call: u64) {
        self.own_client().inspect(|client| client.notice(CallId(call)));
    }

    /// Changes whenever the user has seen a step fail for the cluster's reasons.
    fn streak(&self) -> u64 {
        self.own_client().map_or(0, Client::streak)
    }

    /// Waits for the next outcome. Gives none once the connection is sealed and all have been taken.
    fn finished<'py>(&self, py: Python<'py>) -> Option<PyFinished<'py>> {
        let inbox = || self.inbox.lock().unwrap_or_else(PoisonError::into_inner);
        let arrived = {
            let mut inbox = inbox();
            inbox.gather();
            inbox.arrived.pop_front()
        };
        let wait = || {
            let mut inbox = inbox();
            inbox.arrived.pop_front().or_else(|| inbox.receiver.recv().ok())
        };
        arrived.or_else(|| py.detach(wait)).map(|finished| to_python(py, finished))
    }

    /// Takes one call's outcome out of turn, if it has come and `finished` is not about to give it.
    fn take<'py>(&self, token: &Bound<'py, PyAny>) -> Option<PyFinished<'py>> {
        let finished = {
            let mut inbox = self.inbox.try_lock().ok()?;
            inbox.gather();
            let position = inbox.arrived.iter().position(|(other, ..)| token.is(other))?;
            inbox.arrived.remove(position)?
        };
        Some(to_python(token.py(), finished))
    }

    /// Whether the connection is sealed and every call has its outcome, taken or not.
    fn has_ended(&self) -> bool {
        self.inbox.try_lock().is_ok_and(|mut inbox| !inbox.gather())
    }

    /// Refuses new calls, and lets those under way finish.
    fn seal(&self) {
        self.sender.lock().unwrap_or_else(PoisonError::into_inner).take();
    }

    /// Refuses new calls, and fails those under way.
    fn close(&self) {
        self.seal();
        self.own_client().inspect(|client| client.close());
    }
}

fn terms_of(given: Option<(Vec<String>, String)>) -> PyResult<Terms> {
    let Some((unless, kind)) = given else { return Ok(Terms::default()) };
    let kind = serde_json::from_value(kind.into());
    Ok(Terms { unless, kind: kind.map_err(|error| PyValueError::new_err(error.to_string()))? })
}
