//! A connection that carries an upload's pieces to one agent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use stepwise_protocol::upload::{UploadAnswer, UploadId, UploadMessage};
use stepwise_protocol::{Part, Piece};
use stepwise_transport::{
    Delivery, Receiver, Security, Sender, Service, {self as transport},
};
use tokio::runtime::Runtime;

/// How long an upload waits to connect to an agent, and then to send its first message.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// How long one piece may take to become durable, from when the agent last took more of it, before another agent should be tried.
const PIECE_TIMEOUT: Duration = Duration::from_secs(12);

/// It connects when it is first used, and again after any failure.
pub struct UploadLink {
    runtime: Runtime,
    address: String,
    security: Security,
    id: UploadId,
    ends: Option<(Sender<UploadMessage>, Receiver<UploadAnswer>, Delivery)>,
    has_moved: Arc<AtomicBool>,
}

impl UploadLink {
    /// A link to the agent at this address, which the leader has named for this upload.
    pub fn new(address: String, security: Security, id: UploadId) -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self { runtime, address, security, id, ends: None, has_moved: Arc::default() })
    }

    /// A flag that is set whenever the agent takes more of a piece that is slow to send.
    pub fn has_moved(&self) -> Arc<AtomicBool> {
        self.has_moved.clone()
    }

    /// Connects, unless it is connected. An error names the agent.
    pub fn connect(&mut self) -> Result<(), String> {
        if self.ends.is_none() {
            let connect = transport::connect(&self.address, Service::Client, &self.security);
            let connection = self.wait(CONNECT_TIMEOUT, connect)?;
            let (delivery, (mut sender, receiver)) = (connection.delivery(), connection.split());
            // It goes now, since the agent waits only seconds for it and the first piece may be slow to read.
            self.wait(CONNECT_TIMEOUT, sender.send(&UploadMessage::Begin(self.id)))?;
            self.ends = Some((sender, receiver, delivery));
        }
        Ok(())
    }

    /// Sends a piece, and blocks until it is in the store. An error names the agent.
    pub fn send(&mut self, Piece { rows, values }: Piece) -> Result<Part, String> {
        self.connect()?;
        let (mut sender, mut receiver, mut delivery) = self.ends.take().expect("it has just connected");
        let exchange = async {
            sender.send(&UploadMessage::Piece(rows, values)).await?;
            receiver.recv().await
        };
        let stall = async {
            while tokio::time::timeout(PIECE_TIMEOUT, delivery.progress()).await.is_ok() {
                self.has_moved.store(true, Relaxed);
            }
        };
        let answer = self.runtime.block_on(async {
            tokio::select! {
                biased;
                answer = exchange => answer,
                () = stall => Err(transport::Error::TimedOut),
            }
        });
        let answer = answer.map_err(|error| self.describe(error))?;
        self.ends = Some((sender, receiver, delivery));
        answer.map_err(|why| self.describe(why))
    }

    fn wait<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = transport::Result<T>>,
    ) -> Result<T, String> {
        let outcome = self.runtime.block_on(async { tokio::time::timeout(limit, work).await });
        outcome.unwrap_or(Err(transport::Error::TimedOut)).map_err(|error| self.describe(error))
    }

    fn describe(&self, why: impl std::fmt::Display) -> String {
        format!("the agent at {} did not take the values: {why}", self.address)
    }
}
