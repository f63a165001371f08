//! Meshes over real sockets. Ticks are given by hand, so nothing here depends on how fast the machine is.

use std::time::Duration;

use mio::{Events, Poll, Token};
use serde::{Deserialize, Serialize};
use stepwise_fabric::Payload;
use stepwise_fabric::remote::{LinkDelay, Mesh, MeshEvent, PeerId};
use stepwise_tensor::Tensor;
use stepwise_transport::{Security, credentials};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Parcel(Vec<Tensor>);

impl Payload for Parcel {
    fn tensors(&mut self) -> Option<&mut Vec<Tensor>> {
        Some(&mut self.0)
    }
}

fn parcel(length: usize) -> Parcel {
    Parcel(vec![Tensor::from_slice(&[length], &Vec::from_iter(0..length as i64)).unwrap()])
}

struct Node {
    id: PeerId,
    poll: Poll,
    mesh: Mesh<Parcel>,
    heard: Vec<MeshEvent<Parcel>>,
}

impl Node {
    fn new(cluster: u64, id: PeerId, security: Security) -> Self {
        let poll = Poll::new().unwrap();
        let mut mesh = Mesh::bind(([127, 0, 0, 1], 0).into(), security, poll.registry(), Token(0)).unwrap();
        mesh.identify(cluster, id);
        Self { id, poll, mesh, heard: Vec::new() }
    }

    fn want(&mut self, other: &Self) {
        self.mesh.locate(other.id, other.mesh.address().unwrap());
        self.mesh.want(&[other.id].into());
    }

    fn turn(&mut self) {
        let mut events = Events::with_capacity(16);
        self.mesh.flush();
        self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        events.iter().for_each(|event| self.mesh.ready(event));
        self.mesh.read_on();
        self.heard.extend(self.mesh.events());
    }
}

/// Two nodes that want each other, each with a small and a large message queued before they connect.
fn pair(clusters: [u64; 2], [first, second]: [Security; 2]) -> [Node; 2] {
    let (mut a, mut b) = (Node::new(clusters[0], 1, first), Node::new(clusters[1], 2, second));
    a.want(&b);
    b.want(&a);
    for length in [3, 2_000_000] {
        a.mesh.queue(2, parcel(length));
        b.mesh.queue(1, parcel(length));
    }
    [a, b]
}

fn exchange(security: Security) -> [Node; 2] {
    let mut nodes = pair([7, 7], [security.clone(), security]);
    for _ in 0..60_000 {
        if nodes.iter().all(|node| node.heard.len() >= 2) {
            break;
        }
        nodes.iter_mut().for_each(Node::turn);
    }
    for node in &mut nodes {
        let expected = [3, 2_000_000].map(|length| MeshEvent::Message(3 - node.id, parcel(length)));
        assert_eq!(std::mem::take(&mut node.heard), expected);
    }
    nodes
}

fn never_talk(mut nodes: [Node; 2]) {
    for _ in 0..40 {
        nodes.iter_mut().for_each(|node| node.mesh.tick());
        (0..3).for_each(|_| nodes.iter_mut().for_each(Node::turn));
    }
    let acceptor = &nodes[1];
    assert_eq!(acceptor.heard, [MeshEvent::Broke(1)]);
    assert!(acceptor.mesh.unreachable().eq([1]));
}

#[test]
fn messages_arrive_whole_and_in_order() {
    let folder = tempfile::tempdir().unwrap();
    exchange(Security::from_folder(None).unwrap());
    exchange(Security::load(&credentials::create(folder.path()).unwrap()).unwrap());
}

#[test]
fn a_frozen_peer_is_unreachable() {
    let [mut a, _frozen] = exchange(Security::from_folder(None).unwrap());
    (0..40).for_each(|_| a.mesh.tick());
    a.turn();
    assert_eq!(a.heard, [MeshEvent::Broke(2)]);
    assert!(a.mesh.unreachable().eq([2]));
}

#[test]
fn an_old_silence_counts_only_once_a_fresh_dial_has_had_a_moment() {
    let [mut a, _frozen] = exchange(Security::from_folder(None).unwrap());
    a.mesh.want(&[].into());
    (0..40).for_each(|_| a.mesh.tick());
    a.mesh.want(&[2].into());
    a.mesh.tick();
    assert_eq!(a.mesh.unreachable().count(), 0);
    (0..4).for_each(|_| a.mesh.tick());
    assert!(a.mesh.unreachable().eq([2]));
}

#[test]
fn a_peer_that_sends_nothing_is_kept_for_as_long_as_it_takes_a_backlog() {
    let [mut a, mut b] = exchange(Security::from_folder(None).unwrap());
    // The second never ticks, and so sends no ping.
    std::iter::repeat_n(parcel(1_000_000), 100).for_each(|parcel| a.mesh.queue(2, parcel));
    for _ in 0..10 {
        let heard = b.heard.len();
        while b.heard.len() == heard {
            [&mut a, &mut b].into_iter().for_each(Node::turn);
            assert_eq!(a.heard, []);
        }
        a.turn();
        (0..5).for_each(|_| a.mesh.tick());
    }
    (0..100).for_each(|_| a.mesh.tick());
    a.turn();
    assert_eq!(a.heard, [MeshEvent::Broke(2)]);
}

#[test]
fn a_link_that_brings_nothing_is_given_up_in_time_though_its_peer_goes_on_taking() {
    let [mut a, mut b] = exchange(Security::from_folder(None).unwrap());
    std::iter::repeat_n(parcel(1_000_000), 100).for_each(|parcel| a.mesh.queue(2, parcel));
    for _ in 0..17 {
        let heard = b.heard.len();
        while b.heard.len() == heard && a.heard.is_empty() {
            [&mut a, &mut b].into_iter().for_each(Node::turn);
        }
        a.turn();
        (0..5).for_each(|_| a.mesh.tick());
    }
    a.turn();
    assert_eq!(a.heard.first(), Some(&MeshEvent::Broke(2)));
}

#[test]
fn another_cluster_is_refused() {
    let plain = Security::from_folder(None).unwrap();
    never_talk(pair([7, 8], [plain.clone(), plain]));
}

#[test]
fn a_user_cannot_pose_as_an_agent() {
    let folder = tempfile::tempdir().unwrap();
    let node = Security::load(&credentials::create(folder.path()).unwrap()).unwrap();
    let user = Security::load(&credentials::add_user(folder.path(), "mallory").unwrap()).unwrap();
    never_talk(pair([7, 7], [user, node]));
}

#[test]
fn a_link_that_no_plan_needs_is_closed_with_no_alarm() {
    let mut nodes = exchange(Security::from_folder(None).unwrap());
    nodes.iter_mut().for_each(|node| node.mesh.want(&[].into()));
    for tick in 0..700 {
        assert!(tick > 500 || nodes.iter().all(|node| node.mesh.links() == 1), "the next plan may want it");
        nodes.iter_mut().for_each(|node| node.mesh.tick());
        nodes.iter_mut().for_each(Node::turn);
    }
    assert!(nodes.iter().all(|node| node.mesh.links() == 0 && node.heard.is_empty()));
}

#[test]
fn both_ends_notice_a_receiver_that_stops_reading() {
    const PAUSE: Duration = Duration::from_millis(300);
    let mut nodes = exchange(Security::from_folder(None).unwrap());
    assert!(
        nodes[0].mesh.delays().any(|it| matches!(it, LinkDelay::SendQueue(2, _))),
        "they waited to connect"
    );
    // A small frame on an idle link shows the link's best latency.
    nodes[0].mesh.queue(2, parcel(1));
    while nodes[1].heard.is_empty() {
        nodes.iter_mut().for_each(Node::turn);
    }
    nodes.iter_mut().for_each(|node| drop(node.mesh.delays()));
    nodes[0].mesh.queue(2, parcel(10_000_000));
    nodes[0].turn();
    std::thread::sleep(PAUSE);
    while nodes[1].heard.len() < 2 {
        nodes.iter_mut().for_each(Node::turn);
    }
    assert!(nodes[0].mesh.delays().any(|it| matches!(it, LinkDelay::SendQueue(2, took) if took >= PAUSE)));
    assert!(nodes[1].mesh.delays().any(|it| matches!(it, LinkDelay::Arrival(1, late) if late >= PAUSE / 2)));
}

#[test]
fn a_link_is_silent_for_as_long_as_it_holds_a_frame_up_and_not_while_it_is_idle() {
    const QUIET: Duration = Duration::from_millis(700);
    let mut nodes = exchange(Security::from_folder(None).unwrap());
    let mut silences_after = |quiet_ticks, held: Duration| {
        nodes[0].mesh.queue(2, parcel(1));
        std::thread::sleep(held);
        (0..quiet_ticks).for_each(|_| nodes[1].mesh.tick());
        while nodes[1].heard.pop().is_none() {
            nodes.iter_mut().for_each(Node::turn);
        }
        Vec::from_iter(nodes[1].mesh.take_silences())
    };
    // Small frames show the link's best latency.
    (0..10).for_each(|_| assert_eq!(silences_after(0, Duration::ZERO), []));
    assert_eq!(silences_after(7, 2 * QUIET), [(1, QUIET)]);
    assert!((0..10).any(|_| silences_after(7, Duration::ZERO).is_empty()));
}
