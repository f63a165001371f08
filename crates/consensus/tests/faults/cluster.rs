//! Members on real sockets and disks, each with a thread and a runtime that can be dropped or blocked.
//!
//! Whichever member leads appends numbers as fast as it can. Every acknowledgement goes into one book, by
//! position, so a lost entry shows as soon as anything else is acknowledged in its place.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use stepwise_consensus::admin::{Admin, Role};
use stepwise_consensus::{Config, Event, Machine, Node};
pub use stepwise_encoding::FIRST_TAGGED_LOG_VERSION as FIRST_VERSION;
use stepwise_transport::{Listener, Security};

#[derive(Clone, Default, Serialize, Deserialize)]
struct Numbers(Vec<u64>, Option<u16>);

impl Machine for Numbers {
    type Record = u64;
    type Output = (usize, u64);

    fn apply(&mut self, number: &u64) -> (usize, u64) {
        self.0.push(*number);
        self.1 = self.1.max(u16::try_from(*number).ok());
        (self.0.len() - 1, *number)
    }

    /// A small number raises it. The others are random, and have their top bit set.
    fn version(&self) -> u16 {
        self.1.unwrap_or(FIRST_VERSION)
    }
}

#[derive(Default)]
pub struct Book {
    pub acknowledged: BTreeMap<usize, u64>,
    pub violations: Vec<String>,
    /// Each leadership's term, member, and how many numbers it began with.
    pub leaderships: Vec<(u64, usize, usize)>,
    /// The members that think that they lead.
    pub leading: Vec<usize>,
    acknowledgements: usize,
    nodes: BTreeMap<usize, Weak<Node<Numbers>>>,
}

impl Book {
    fn compare(&mut self, position: usize, number: u64) {
        if self.acknowledged.get(&position).is_some_and(|earlier| *earlier != number) {
            self.violations.push(format!("the entry acknowledged at {position} was replaced"));
        }
    }
}

struct Process {
    /// Each message blocks the member's thread until its sender is dropped. Closing the channel kills it.
    control: tokio::sync::mpsc::UnboundedSender<mpsc::Receiver<()>>,
    thread: JoinHandle<()>,
}

pub struct Cluster {
    pub book: Arc<Mutex<Book>>,
    /// What members are told when they start.
    pub peers: Vec<String>,
    /// The version of the log that members read when they start.
    pub newest_version: u16,
    /// The start of every member's address: a loopback network to itself, so that ports can be fixed.
    network: String,
    folder: tempfile::TempDir,
    processes: BTreeMap<usize, Process>,
}

impl Cluster {
    pub fn start(size: usize) -> Self {
        let mut cluster = Self::stopped(size);
        (0..size).for_each(|member| cluster.run(member));
        cluster.await_health(size);
        cluster
    }

    pub fn stopped(size: usize) -> Self {
        let _ = tracing_subscriber::fmt().with_env_filter("stepwise=info").with_test_writer().try_init();
        let [a, b, c, ..] = random().to_le_bytes();
        let (network, folder) = (format!("127.{}.{b}.{}", a | 1, c / 2 + 1), tempfile::tempdir().unwrap());
        let mut cluster = Self {
            book: Arc::default(),
            peers: Vec::new(),
            newest_version: FIRST_VERSION,
            network,
            folder,
            processes: [].into(),
        };
        cluster.peers = (0..size).map(|member| cluster.address(member)).collect();
        cluster
    }

    pub fn address(&self, member: usize) -> String {
        format!("{}:{}", self.network, 21_000 + member)
    }

    pub fn disk(&self, member: usize) -> PathBuf {
        self.folder.path().join(member.to_string())
    }

    pub fn run(&mut self, member: usize) {
        let (address, peers, folder) = (self.address(member), self.peers.clone(), self.disk(member));
        let (security, compact_bytes) = (Security::Plain, 16 << 10);
        let newest_version = self.newest_version;
        let config = Config {
            address,
            peers,
            are_others_stopped: false,
            folder,
            security,
            compact_bytes,
            newest_version,
        };
        let (control, mut orders) = tokio::sync::mpsc::unbounded_channel::<mpsc::Receiver<()>>();
        let book = self.book.clone();
        let thread = std::thread::spawn(move || {
            let obey = async {
                while let Some(thaw) = orders.recv().await {
                    let _ = thaw.recv();
                }
            };
            block_on(async {
                tokio::select! {
                    () = live(member, config, &book) => {}
                    () = obey => {}
                }
            });
            book.lock().unwrap().leading.retain(|leader| *leader != member);
        });
        assert!(self.processes.insert(member, Process { control, thread }).is_none());
    }

    pub fn kill(&mut self, member: usize) {
        let Process { control, thread } = self.processes.remove(&member).unwrap();
        drop(control);
        thread.join().unwrap();
    }

    /// The member is frozen until the result is dropped.
    pub fn freeze(&self, member: usize) -> mpsc::Sender<()> {
        let (ice, thaw) = mpsc::channel();
        self.processes[&member].control.send(thaw).unwrap();
        ice
    }

    pub fn wipe(&self, member: usize) {
        std::fs::remove_dir_all(self.disk(member)).unwrap();
    }

    /// Copies a stopped member's disk, for [`Self::rewind`].
    pub fn back_up(&self, member: usize) {
        copy(&self.disk(member), &self.disk(member).with_extension("old"));
    }

    pub fn rewind(&self, member: usize) {
        self.wipe(member);
        copy(&self.disk(member).with_extension("old"), &self.disk(member));
    }

    pub fn admin(&self) -> Admin {
        let addresses = self.processes.keys().map(|member| self.address(*member)).collect();
        Admin { addresses, security: Security::Plain }
    }

    pub fn roles(&self) -> Vec<Role> {
        block_on(self.admin().members()).unwrap_or_default().iter().map(|member| member.role).collect()
    }

    /// What the member itself says.
    pub fn is_voter(&self, member: usize) -> bool {
        self.book.lock().unwrap().nodes[&member].upgrade().is_some_and(|node| node.is_voter())
    }

    /// The version that acknowledged entries have raised the log to.
    pub fn version(&self) -> u16 {
        let book = self.book.lock().unwrap();
        book.acknowledged
            .values()
            .filter_map(|number| u16::try_from(*number).ok())
            .max()
            .unwrap_or(FIRST_VERSION)
    }

    /// Why a member that reads only this version cannot open a stopped member's disk.
    pub fn refusal_of_disk(&self, member: usize, newest_version: u16) -> String {
        let (address, peers, folder) = (self.address(member), self.peers.clone(), self.disk(member));
        let (security, compact_bytes) = (Security::Plain, 16 << 10);
        let config = Config {
            address,
            peers,
            are_others_stopped: false,
            folder,
            security,
            compact_bytes,
            newest_version,
        };
        block_on(Node::<Numbers>::open(config)).err().expect("it is refused").to_string()
    }

    pub fn leader(&self) -> usize {
        await_some("one leader", || match self.book.lock().unwrap().leading[..] {
            [leader] => Some(leader),
            _ => None,
        })
    }

    /// Waits for more acknowledgements, and checks that nothing has been lost.
    pub fn await_progress(&self) {
        let count = || self.book.lock().unwrap().acknowledgements;
        let goal = count() + 500;
        await_some("progress", || (count() >= goal).then_some(()));
        assert_eq!(self.book.lock().unwrap().violations.first(), None);
    }

    /// Waits for this many members to vote, and then for progress.
    pub fn await_health(&self, voters: usize) {
        let votes = |role: &&Role| matches!(role, Role::Leader | Role::Follower);
        await_some("every member to vote", || {
            let roles = self.roles();
            (roles.contains(&Role::Leader) && roles.iter().filter(votes).count() == voters).then_some(())
        });
        self.await_progress();
    }

    /// Checks that no one leads, for longer than any election takes.
    pub fn expect_standstill(&self) {
        await_some("the leader to step down", || self.book.lock().unwrap().leading.is_empty().then_some(()));
        let leaderships = self.book.lock().unwrap().leaderships.len();
        std::thread::sleep(Duration::from_secs(4));
        assert_eq!(self.book.lock().unwrap().leaderships.len(), leaderships);
    }

    /// Once no one leads: forgets what was acknowledged, lets `resume` act, and expects an empty state.
    pub fn expect_new_history_id(&mut self, resume: impl FnOnce(&mut Self)) {
        *self.book.lock().unwrap() = Book::default();
        resume(self);
        self.await_progress();
        assert_eq!(self.book.lock().unwrap().leaderships[0].2, 0);
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for Process { control, thread } in std::mem::take(&mut self.processes).into_values() {
            drop(control);
            let _ = thread.join();
        }
    }
}

async fn live(member: usize, config: Config, book: &Mutex<Book>) {
    let mut listener = Listener::bind(&config.address, Security::Plain, false).await.unwrap();
    let node = Node::<Numbers>::open(config).await.unwrap();
    book.lock().unwrap().nodes.insert(member, Arc::downgrade(&node));
    let serve = async {
        loop {
            let (connection, node) = (listener.accept().await, node.clone());
            tokio::spawn(async move { node.serve(connection).await });
        }
    };
    let lead = async {
        loop {
            append(member, &node, book).await;
        }
    };
    tokio::join!(node.run(), serve, lead);
}

async fn append(member: usize, node: &Node<Numbers>, book: &Mutex<Book>) {
    let mut leadership = node.lead().await;
    {
        let (mut book, numbers) = (book.lock().unwrap(), &leadership.state.0);
        numbers.iter().enumerate().for_each(|(position, number)| book.compare(position, *number));
        if book.leaderships.iter().any(|(term, other, _)| *term == leadership.term && *other != member) {
            book.violations.push(format!("term {} had two leaders", leadership.term));
        }
        book.leaderships.push((leadership.term, member, numbers.len()));
        book.leading.push(member);
    }
    (0..4).for_each(|_| leadership.propose(random()));
    leadership.confirm();
    loop {
        match leadership.next().await {
            Event::Applied(outputs) => {
                let mut book = book.lock().unwrap();
                for (position, number) in outputs {
                    book.compare(position, number);
                    book.acknowledged.insert(position, number);
                    book.acknowledgements += 1;
                    leadership.propose(random());
                }
            }
            Event::Readable(version) => leadership.propose(version.into()),
            Event::Confirmed | Event::Members(_) => {}
            Event::Ended => return book.lock().unwrap().leading.retain(|leader| *leader != member),
        }
    }
}

fn random() -> u64 {
    RandomState::new().hash_one(0) | 1 << 63
}

pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

pub fn await_some<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// It starts no `cp`, since a child holds every test's listeners until it has begun its program, and a member could not restart.
pub fn copy(from: &Path, to: &Path) {
    // A killed member's writer is a thread of this process, and may still be deleting spent segments.
    await_some("a folder that keeps its files", || {
        let _ = std::fs::remove_dir_all(to);
        copy_once(from, to).inspect_err(|it| assert_eq!(it.kind(), std::io::ErrorKind::NotFound)).ok()
    });
}

fn copy_once(from: &Path, to: &Path) -> std::io::Result<()> {
    std::fs::create_dir(to)?;
    for entry in from.read_dir()? {
        let name = entry?.file_name();
        let (from, to) = (from.join(&name), to.join(&name));
        if from.is_dir() {
            copy_once(&from, &to)?;
        } else {
            std::fs::copy(from, to)?;
        }
    }
    Ok(())
}
