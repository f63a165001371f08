//! Measures commits on this machine's disk: `cargo run --release --example commit_latency -- MEMBERS`.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use stepwise_consensus::{Config, Event, Leadership, Machine, Node};
use stepwise_transport::{Listener, Security};

#[derive(Clone, Default, Serialize, Deserialize)]
struct Total(u64);

/// A record is the time that it was proposed, padded to the size of a step's.
impl Machine for Total {
    type Record = (Duration, String);
    type Output = Duration;

    fn apply(&mut self, (proposed, _): &Self::Record) -> Duration {
        self.0 += 1;
        *proposed
    }
}

fn main() {
    let members = std::env::args().nth(1).map_or(3, |text| text.parse().expect("a number of members"));
    let peers: Vec<_> = (0..members).map(|member| format!("127.0.77.1:{}", 21_000 + member)).collect();
    let folder = tempfile::tempdir().expect("a temporary folder");
    let (done, finished) = std::sync::mpsc::channel();
    for address in peers.clone() {
        let (peers, folder, done) = (peers.clone(), folder.path().join(&address), done.clone());
        let config = Config {
            address,
            peers,
            are_others_stopped: false,
            folder,
            security: Security::Plain,
            compact_bytes: 8 << 20,
            newest_version: stepwise_encoding::FIRST_TAGGED_LOG_VERSION,
        };
        std::thread::spawn(move || member(config, done));
    }
    finished.recv().expect("a leader");
}

#[tokio::main(flavor = "current_thread")]
async fn member(config: Config, done: std::sync::mpsc::Sender<()>) {
    let mut listener = Listener::bind(&config.address, Security::Plain, false).await.expect("a free port");
    let node = Node::<Total>::open(config).await.expect("a data folder");
    let serve = async {
        loop {
            let (connection, node) = (listener.accept().await, node.clone());
            tokio::spawn(async move { node.serve(connection).await });
        }
    };
    let lead = async {
        let mut leadership = node.lead().await;
        for in_flight in [1, 16, 256] {
            measure(&mut leadership, in_flight).await;
        }
        done.send(())
    };
    let _ = tokio::join!(node.run(), serve, lead);
}

async fn measure(leadership: &mut Leadership<Total>, in_flight: usize) {
    let (began, span, mut waits, mut pending) = (Instant::now(), Duration::from_secs(2), Vec::new(), 0);
    while began.elapsed() < span || pending > 0 {
        while began.elapsed() < span && pending < in_flight {
            leadership.propose((began.elapsed(), "x".repeat(100)));
            pending += 1;
        }
        match leadership.next().await {
            Event::Applied(proposed) => {
                pending -= proposed.len();
                waits.extend(proposed.into_iter().map(|proposed| began.elapsed() - proposed));
            }
            Event::Ended => return println!("the leadership ended"),
            Event::Confirmed | Event::Members(_) | Event::Readable(_) => {}
        }
    }
    waits.sort();
    let at = |share: f64| waits[((waits.len() - 1) as f64 * share) as usize];
    let rate = waits.len() as f64 / span.as_secs_f64();
    println!(
        "{in_flight} in flight: {rate:.0}/s, median {:.2?}, p99 {:.2?}, max {:.2?}",
        at(0.5),
        at(0.99),
        at(1.0)
    );
}
