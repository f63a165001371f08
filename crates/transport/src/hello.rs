//! The first bytes each way. Their layout must never change: it is how two releases tell each other apart.

use stepwise_encoding::{Encoding, Versions};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Error, Peer, Result};

const MAGIC: [u8; 5] = *b"STPWS";

/// What a connection is for. One port serves them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// A session with the leader. The only one open to users.
    Client,
    /// An agent's link to the leader.
    Agent,
    /// Replication between masters.
    Raft,
    /// An operator looking after the masters.
    Admin,
}

impl Service {
    const ALL: [Self; 4] = [Self::Client, Self::Agent, Self::Raft, Self::Admin];
}

/// A listener's answer.
#[derive(Clone, Copy)]
pub(crate) enum Verdict {
    Accepted,
    Unsupported,
    NodesOnly,
    NeedsTls,
    OtherAccount,
}

pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

pub(crate) async fn write(stream: &mut impl Stream, code: u8) -> Result<()> {
    stream.write_all(&[&MAGIC[..], &Versions::OURS.to_word().to_le_bytes(), &[code]].concat()).await?;
    Ok(stream.flush().await?)
}

/// The peer's code, and the encoding to use with it.
pub(crate) async fn read(stream: &mut impl Stream) -> Result<(u8, Encoding)> {
    let mut hello = [0; 8];
    stream.read_exact(&mut hello).await?;
    let [magic @ .., low, high, code] = hello;
    if magic != MAGIC {
        return Err(Error::Malformed("the peer is not a Stepwise process".into()));
    }
    Ok((code, Versions::OURS.agree_with(Versions::from_word(u16::from_le_bytes([low, high])))?))
}

/// The caller's half.
pub(crate) async fn ask(stream: &mut impl Stream, service: Service) -> Result<Encoding> {
    write(stream, service as u8).await?;
    let (code, encoding) = read(stream).await?;
    let reason = match code {
        code if code == Verdict::Accepted as u8 => return Ok(encoding),
        code if code == Verdict::NodesOnly as u8 => "this takes a node's credentials, not a user's",
        code if code == Verdict::NeedsTls as u8 => "the cluster uses TLS, and no credentials were given",
        code if code == Verdict::OtherAccount as u8 => {
            "the cluster belongs to another account on this machine, and without TLS it admits only that one"
        }
        _ => "the peer does not offer this service",
    };
    Err(Error::Denied(reason.into()))
}

/// The listener's half.
pub(crate) async fn answer(stream: &mut impl Stream, peer: &Peer) -> Result<(Service, Encoding)> {
    let asked = read(stream)
        .await
        .map(|(code, encoding)| (Service::ALL.into_iter().find(|s| *s as u8 == code), encoding));
    let (verdict, result) = match asked {
        Ok((Some(service), encoding)) if service == Service::Client || *peer == Peer::Node => {
            (Verdict::Accepted, Ok((service, encoding)))
        }
        Ok((Some(service), _)) => {
            (Verdict::NodesOnly, Err(Error::Denied(format!("{peer} asked for {service:?}"))))
        }
        Ok((None, _)) => (Verdict::Unsupported, Err(Error::Malformed("an unknown service".into()))),
        Err(error) => (Verdict::Unsupported, Err(error)),
    };
    let answered = write(stream, verdict as u8).await;
    result.and_then(|agreed| answered.map(|()| agreed))
}
