//! An upload's link against an agent that is slow to take a piece.

use std::time::{Duration, Instant};

use stepwise_client::UploadLink;
use stepwise_protocol::upload::{UploadAnswer, UploadId, UploadMessage};
use stepwise_protocol::{Piece, Rows};
use stepwise_tensor::{DType, Tensor};
use stepwise_transport::{Listener, Security};

/// A piece is given up after 12 s in which the agent takes none of it.
const SENDING_TIME: Duration = Duration::from_secs(13);
const PIECE_BYTES: usize = 64 << 20;

#[tokio::test]
async fn a_piece_is_not_given_up_while_the_agent_is_taking_it() {
    let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
    let address = listener.local_addr().to_string();
    let client = std::thread::spawn(move || {
        let mut link = UploadLink::new(address, Security::Plain, UploadId(1)).unwrap();
        let values = Tensor::zeros(DType::Bool, &[PIECE_BYTES]).unwrap();
        (link.send(Piece { rows: Rows::Range(0..PIECE_BYTES), values }), link.has_moved())
    });
    let (mut answers, mut messages) = listener.accept().await.split::<UploadAnswer, UploadMessage>();
    messages.recv().await.unwrap();
    messages.next_size().await.unwrap();
    let (began, mut taken) = (Instant::now(), 0);
    let keep_pace = |bytes, _| {
        taken += bytes;
        let due = SENDING_TIME.mul_f64(taken as f64 / PIECE_BYTES as f64);
        std::thread::sleep(due.saturating_sub(began.elapsed()));
    };
    messages.await_rest(Duration::MAX, keep_pace).await.unwrap();
    answers.send(&Err("it has all come".into())).await.unwrap();
    let (outcome, has_moved) = client.join().unwrap();
    assert!(outcome.as_ref().is_err_and(|why| why.ends_with("it has all come")), "{outcome:?}");
    assert!(has_moved.load(std::sync::atomic::Ordering::Relaxed));
}
