//! Three masters in this process, whose coordinators the tests hold up.

use std::hash::{BuildHasher, RandomState};
use std::hint::black_box;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;

use stepwise_consensus::admin::{Admin, Role};
use stepwise_coordinator::Input;
use stepwise_graph::{Graph, Op, Pure, Step};
use stepwise_program::Placer;
use stepwise_protocol::client::{self, CallId, CompiledId, Open, Reply, Request, SessionId};
use stepwise_tensor::Tensor;
use stepwise_transport::{Security, connect};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::*;

/// How long a client waits for one answer before it looks for the leader again.
const PATIENCE: Duration = Duration::from_secs(12);

struct Masters {
    all: Vec<Arc<Master>>,
    _folder: TempDir,
}

impl Masters {
    /// They share the caller's thread for Raft, so that a busy machine pauses them all alike.
    async fn start() -> Self {
        let (folder, mut listeners, mut all) = (TempDir::new().unwrap(), Vec::new(), Vec::new());
        for _ in 0..3 {
            listeners.push(Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap());
        }
        let peers: Vec<_> = listeners.iter().map(|it| it.local_addr().to_string()).collect();
        for (index, mut listener) in listeners.into_iter().enumerate() {
            let config = MasterConfig {
                listen: peers[index].clone(),
                peers: peers.clone(),
                data: folder.path().join(index.to_string()),
                store: folder.path().join("store").display().to_string(),
                ..MasterConfig::default()
            };
            let master = open(config, &mut listener).await.unwrap();
            tokio::spawn(serve(master.clone(), listener));
            all.push(master);
        }
        Self { all, _folder: folder }
    }

    /// Waits until a master that `is_wanted` has a coordinator, and both of the others follow it.
    async fn leader(&self, is_wanted: impl Fn(&Master) -> bool) -> Arc<Master> {
        let addresses = self.all.iter().map(|master| master.address.clone()).collect();
        let (admin, began) = (Admin { addresses, security: Security::Plain }, Instant::now());
        loop {
            let members = admin.members().await.unwrap_or_default();
            let followers = members.iter().filter(|member| member.role == Role::Follower).count();
            let leader = members.iter().find(|member| member.role == Role::Leader && followers == 2);
            let master = leader.and_then(|leader| self.all.iter().find(|it| it.address == leader.address));
            if let Some(master) = master.filter(|master| master.acceptor.is_open() && is_wanted(master)) {
                return master.clone();
            }
            assert!(began.elapsed() < Duration::from_secs(120), "there is no such leader: {members:?}");
            sleep(Duration::from_millis(50)).await;
        }
    }
}

/// Blocks the thread that runs a master's coordinator, until the result is dropped.
async fn hold_up(master: &Master) -> mpsc::Sender<()> {
    let ((hold, held), (begin, begun)) = (mpsc::channel(), tokio::sync::oneshot::channel());
    master.thread.spawn(async move {
        begin.send(()).unwrap();
        _ = held.recv_timeout(Duration::from_secs(150));
    });
    begun.await.unwrap();
    hold
}

#[tokio::test]
async fn a_busy_coordinator_costs_no_election() {
    let masters = Masters::start().await;
    // A disk that stalls may cause an election too, but not every time.
    for _ in 0..5 {
        let leader = masters.leader(|_| true).await;
        let hold = hold_up(&leader).await;
        // That is twice as long as followers wait for a heartbeat.
        for _ in 0..45 {
            sleep(Duration::from_millis(100)).await;
        }
        assert!(hold.send(()).is_ok(), "Raft waited for the coordinator");
        if masters.all.iter().all(|master| master.node.leader().as_ref() == Some(&leader.address)) {
            return;
        }
    }
    panic!("each busy coordinator was deposed");
}

#[tokio::test]
async fn an_agent_is_answered_while_the_coordinator_is_busy() {
    use stepwise_protocol::control::{Command, Join, Report};

    let masters = Masters::start().await;
    let join = Join {
        name: "machine".into(),
        tasks: Vec::new(),
        health: Default::default(),
        workspaces: Vec::new(),
        memo: None,
        ..stepwise_encoding::samples::<Join>().remove(0)
    };
    // A disk that stalls may cause an election, but not every time.
    for _ in 0..5 {
        let leader = masters.leader(|_| true).await;
        let answer = async {
            let (mut reports, mut commands) =
                connect(&leader.address, Service::Agent, &Security::Plain).await?.split::<Report, Command>();
            reports.send(&Report::Join(Box::new(join.clone()))).await?;
            while !matches!(commands.recv().await?, Command::Welcome(_)) {}
            let _hold = hold_up(&leader).await;
            reports.send(&Report::Heartbeat(Default::default())).await?;
            while commands.recv().await? != Command::Pong {}
            Ok::<_, stepwise_transport::Error>(())
        };
        if let Ok(Ok(())) = timeout(PATIENCE, answer).await {
            return;
        }
    }
    panic!("the agent would have hung up");
}

#[tokio::test]
async fn stuck_coordinators_pass_the_lead_on_and_their_masters_go_on_voting() {
    let masters = Masters::start().await;
    let leader = masters.leader(|_| true).await;
    let healthy = masters.all.iter().find(|master| master.address != leader.address).unwrap();
    let mut holds = Vec::new();
    for master in masters.all.iter().filter(|master| master.address != healthy.address) {
        holds.push(hold_up(master).await);
    }
    masters.leader(|master| master.address == healthy.address).await;

    holds.clear();
    let _hold = hold_up(healthy).await;
    masters.leader(|master| master.address != healthy.address).await;
}

/// Waits until the answer to a request for one of a master's pages has this text.
async fn await_page(master: &Master, path: &str, text: &str) {
    let began = Instant::now();
    loop {
        let (mut socket, mut page) = (TcpStream::connect(&master.address).await.unwrap(), String::new());
        let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
        _ = socket.write_all(request.as_bytes()).await;
        _ = socket.read_to_string(&mut page).await;
        if page.contains(text) {
            return;
        }
        assert!(began.elapsed() < Duration::from_secs(120), "{page}");
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_master_whose_coordinator_is_stuck_does_not_look_healthy() {
    let masters = Masters::start().await;
    let master = masters.leader(|_| true).await;
    let hold = hold_up(&master).await;
    await_page(&master, "/healthz", "503 Service Unavailable").await;
    await_page(&master, "/readyz", "coordinator is stuck").await;
    await_page(&master, "/metrics", "stepwise_is_stuck 1").await;
    drop(hold);
    await_page(&master, "/healthz", "200 OK").await;
    await_page(&master, "/readyz", "200 OK").await;
}

/// Stands for a bug that some request sets off, as the coordinator ends its handling of it.
pub(crate) enum Poison {
    Panic,
    Spin,
    Overflow,
    Allocate,
}

/// The variable that names the poison for a process that may die.
const POISON: &str = "STEPWISE_TEST_POISON";

/// While this is set, a coordinator that has been poisoned goes on spinning.
static IS_SPINNING: AtomicBool = AtomicBool::new(true);

impl Poison {
    pub fn of(input: &Input) -> Option<Self> {
        match input {
            Input::Request(_, _, Request::DropVariable(name)) if name == "panic" => Some(Self::Panic),
            Input::Request(_, _, Request::DropVariable(name)) if name == "spin" => Some(Self::Spin),
            Input::Request(_, _, Request::DropVariable(name)) if name == "overflow" => Some(Self::Overflow),
            Input::Request(_, _, Request::DropVariable(name)) if name == "allocate" => Some(Self::Allocate),
            _ => None,
        }
    }

    pub fn of_planner() -> Option<Self> {
        std::env::var(POISON).is_ok_and(|poison| poison == "planner").then(|| Self::Overflow)
    }
}

impl Drop for Poison {
    fn drop(&mut self) {
        match self {
            Self::Panic => panic!("poisoned"),
            Self::Spin => {
                while IS_SPINNING.load(Relaxed) {
                    std::hint::spin_loop();
                }
            }
            Self::Overflow => _ = recurse(u64::MAX),
            Self::Allocate => drop(black_box(Vec::<u8>::with_capacity(1 << 60))),
        }
    }
}

fn recurse(depth: u64) -> u64 {
    if depth == 0 { 0 } else { black_box(recurse(black_box(depth - 1))) }
}

/// Opens a session at a master, and makes one call. Gives the first error or the last answer, or none if the connection ends or stays silent.
async fn call(master: &Master, workspace: &str, request: Request) -> Option<Result<Reply, client::Error>> {
    let open = Open {
        workspace: workspace.into(),
        owner: None,
        run: "run".into(),
        is_named: false,
        session: SessionId(RandomState::new().hash_one(0)),
        attempt: 1,
        generation: None,
        seen: Default::default(),
        identity: None,
    };
    let connection = connect(&master.address, Service::Client, &Security::Plain).await.ok()?;
    let (mut sender, mut receiver) = connection.split::<(CallId, Request), link::Answer>();
    sender.send(&(CallId(1), Request::Open(open))).await.ok()?;
    if let (_, Err(error)) = timeout(PATIENCE, receiver.recv()).await.ok()?.ok()? {
        return Some(Err(error));
    }
    sender.send(&(CallId(2), request)).await.ok()?;
    Some(timeout(PATIENCE, receiver.recv()).await.ok()?.ok()?.1)
}

/// Makes a call at each leader in turn, as a client that never gives up would, until it is answered or barred. Gives the reason for a bar.
async fn insist(masters: &Masters, workspace: &str, request: Request) -> Result<Reply, String> {
    let began = Instant::now();
    loop {
        assert!(began.elapsed() < Duration::from_secs(300), "no leader answers");
        let leader = masters.leader(|_| true).await;
        match call(&leader, workspace, request.clone()).await {
            Some(Ok(reply)) => return Ok(reply),
            Some(Err(client::Error::Unavailable(why))) if why.contains("kept out") => return Err(why),
            _ => {}
        }
    }
}

async fn assert_is_barred_alone(masters: &Masters, poison: &str) {
    let refusal = insist(masters, "hostile", Request::DropVariable(poison.into())).await;
    assert!(refusal.is_err_and(|why| why.contains("'hostile'")));
    insist(masters, "honest", Request::Variables).await.unwrap();
}

/// Asks for the workspace "hostile" until the outcome `is_wanted`.
async fn await_bar(masters: &Masters, is_wanted: impl Fn(Result<Reply, String>) -> bool) {
    let began = Instant::now();
    while !is_wanted(insist(masters, "hostile", Request::Variables).await) {
        assert!(began.elapsed() < Duration::from_secs(300), "the bar does not change");
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_request_on_which_two_leaders_have_stuck_is_refused_by_the_last() {
    let masters = Masters::start().await;
    assert_is_barred_alone(&masters, "spin").await;
    await_bar(&masters, |outcome| outcome.unwrap_err().contains("that are stuck")).await;
    IS_SPINNING.store(false, Relaxed);
    await_bar(&masters, |outcome| outcome.is_ok()).await;
}

#[tokio::test]
async fn a_request_on_which_two_leaders_have_panicked_is_refused_by_the_next() {
    let masters = Masters::start().await;
    assert_is_barred_alone(&masters, "panic").await;
    await_bar(&masters, |outcome| outcome.is_ok()).await;
}

/// The request that sets off this process's poison, if it has been started to die of one.
fn deadly_request() -> Option<Request> {
    let poison = std::env::var(POISON).ok()?;
    let no_core = rustix::process::Rlimit { current: Some(0), maximum: Some(0) };
    rustix::process::setrlimit(rustix::process::Resource::Core, no_core).unwrap();
    if poison != "planner" {
        return Some(Request::DropVariable(poison));
    }
    let mut graph = Graph::default();
    let one = graph.add(Op::Pure(Pure::Constant(Tensor::scalar(1i64))), &[], Default::default()).unwrap();
    let step = Step::prune(&graph, &[], &[one.into()], &[]).unwrap();
    Some(Request::Compile(CompiledId(0), Box::new(step), Placer::Cost))
}

/// Runs a test again, in a process that may die.
fn poisoned(test: &str, poison: &str, folder: &TempDir) -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args([test, "--nocapture"]).env(POISON, poison).env("TMPDIR", folder.path());
    command
}

#[tokio::test]
async fn a_leader_that_aborts_names_whom_it_was_working_for() {
    if let Some(request) = deadly_request() {
        _ = insist(&Masters::start().await, "hostile", request).await;
        return;
    }
    for poison in ["overflow", "allocate", "planner"] {
        let (test, folder) = ("a_leader_that_aborts_names_whom_it_was_working_for", TempDir::new().unwrap());
        let output = poisoned(test, poison, &folder).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.signal(), Some(libc::SIGABRT), "{said}");
        assert!(said.contains(r#"was working for Workspace("hostile")"#), "{said}");
    }
}

#[tokio::test]
async fn a_lone_master_that_has_aborted_twice_refuses_the_request_when_it_is_started_again() {
    const ADDRESS: &str = "STEPWISE_TEST_ADDRESS";
    if let Some(request) = deadly_request() {
        let (listen, folder) = (std::env::var(ADDRESS).unwrap(), std::env::temp_dir());
        let mut listener = Listener::bind(&listen, Security::Plain, false).await.unwrap();
        let (data, store) = (folder.join("data"), folder.join("store").display().to_string());
        let config = MasterConfig { listen, data, store, ..MasterConfig::default() };
        let master = open(config, &mut listener).await.unwrap();
        tokio::spawn(serve(master.clone(), listener));
        let began = Instant::now();
        while !matches!(
            call(&master, "hostile", request.clone()).await,
            Some(Err(client::Error::Unavailable(why))) if why.contains("kept out")
        ) {
            assert!(began.elapsed() < Duration::from_secs(300), "it neither dies nor refuses");
            sleep(Duration::from_millis(50)).await;
        }
        return;
    }
    // Nothing else uses this host, so the port stays free between two of the master's lives.
    let [a, b, ..] = RandomState::new().hash_one(0).to_le_bytes();
    let address =
        std::net::TcpListener::bind(format!("127.{}.{b}.2:0", a | 1)).unwrap().local_addr().unwrap();
    let test = "a_lone_master_that_has_aborted_twice_refuses_the_request_when_it_is_started_again";
    let folder = TempDir::new().unwrap();
    // On a busy machine the first bars may be over before the request comes.
    for deaths in 0..8 {
        let output = poisoned(test, "overflow", &folder).env(ADDRESS, address.to_string()).output().unwrap();
        if output.status.success() {
            return assert!(deaths >= 2);
        }
        assert_eq!(
            output.status.signal(),
            Some(libc::SIGABRT),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
    }
    panic!("it dies of the request every time");
}

#[tokio::test]
async fn a_run_of_elections_bars_nobody() {
    let masters = Masters::start().await;
    for _ in 0..4 {
        insist(&masters, "honest", Request::Variables).await.unwrap();
        let leader = masters.leader(|_| true).await;
        tokio::join!(call(&leader, "honest", Request::Variables), leader.node.give_up_the_lead());
    }
    insist(&masters, "honest", Request::Variables).await.unwrap();
}
