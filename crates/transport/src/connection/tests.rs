use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, timeout};

use super::receiver::READ_BYTES;
use super::*;
use crate::{LaneReceiver, frame};

const TICK: Duration = Duration::from_millis(100);

/// The times between the signs of life of a peer that sends a message of this size at this pace.
/// The receiver is cancelled at each tick, as an agent's is.
async fn gaps(message_bytes: usize, bytes_a_second: usize) -> Vec<Duration> {
    let ((mut near, far), mut bytes) = (tokio::io::duplex(READ_BYTES), Vec::new());
    frame::encode(&"x".repeat(message_bytes), &mut bytes).unwrap();
    tokio::spawn(async move {
        for piece in bytes.chunks(bytes_a_second / 10) {
            sleep(TICK).await;
            near.write_all(piece).await.unwrap();
        }
    });
    let receiver = Receiver::new(Box::new(far), Encoding::Compact, None);
    let mut receiver = LaneReceiver::<String>::new(receiver, |_| None);
    let (mut gaps, mut heard_at) = (Vec::new(), Instant::now());
    loop {
        let Ok(received) = timeout(TICK, receiver.recv_or_progress()).await else { continue };
        gaps.push(std::mem::replace(&mut heard_at, Instant::now()).elapsed());
        if received.unwrap().is_some() {
            return gaps;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_message_on_a_thin_link_shows_progress_every_half_second() {
    for bytes_a_second in [150_000, 40_000] {
        let longest = gaps(6_000_000, bytes_a_second).await.into_iter().max().unwrap();
        assert!(longest <= 5 * TICK, "{longest:?} at {bytes_a_second} bytes a second");
    }
}

/// Whether a message shows progress, of which too little for that can be read, since a filter drops its second piece.
async fn shows_progress_beyond_a_loss() -> bool {
    use std::io::Write;

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut near = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    near.set_nodelay(true).unwrap();
    let (far, address) = listener.accept().await.unwrap();
    let only_long_packets = [
        (libc::BPF_LD | libc::BPF_LEN, 0, 0),
        (libc::BPF_JMP | libc::BPF_JGT, 1, 1000),
        (libc::BPF_RET, 0, 0),
        (libc::BPF_RET, 0, u32::MAX),
    ];
    let filter =
        only_long_packets.map(|(code, skip, value)| socket2::SockFilter::new(code as u16, skip, 0, value));
    socket2::SockRef::from(&far).attach_filter(&filter).unwrap();
    let (service, peer, stream) = (Service::Agent, Peer::Node, Stream::Plain(far));
    let encoding = Encoding::Compact;
    let (_sender, mut receiver) =
        Connection { service, peer, address, time_left: None, number: 0, stream, encoding }
            .split::<(), String>();
    let mut bytes = Vec::new();
    frame::encode(&"x".repeat(100_000), &mut bytes).unwrap();
    for piece in [0..12_000, 12_000..12_100, 12_100..bytes.len()] {
        near.write_all(&bytes[piece]).unwrap();
    }
    matches!(timeout(Duration::from_secs(2), receiver.recv_or_progress()).await, Ok(Ok(None)))
}

#[tokio::test]
async fn what_arrives_beyond_a_lost_packet_is_progress() {
    // A sender that is paused between two pieces finds the loss first, and then sends no more.
    for _ in 0..5 {
        if shows_progress_beyond_a_loss().await {
            return;
        }
    }
    panic!("the link passed for silent");
}

#[tokio::test(start_paused = true)]
async fn a_trickle_is_a_silence() {
    let gaps = gaps(100_000, 4_000).await;
    assert!(gaps[..gaps.len() - 1].iter().all(|&gap| gap >= Duration::from_secs(4)), "{gaps:?}");
}

#[tokio::test(start_paused = true)]
async fn a_message_on_a_fast_link_shows_progress_seldom() {
    assert_eq!(gaps(200_000, 1 << 30).await.len(), 1);
    assert_eq!(gaps(900_000, 1 << 30).await.len(), 4);
}
