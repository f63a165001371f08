use std::fmt::Display;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// The result of anything in this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a connection could not be made or kept.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The operating system said so.
    #[error(transparent)]
    Io(std::io::Error),
    /// The peer hung up.
    #[error("the connection was closed")]
    Closed,
    /// The peer did not finish the handshake in time.
    #[error("the peer did not answer in time")]
    TimedOut,
    /// The bytes are not a frame, or the frame is not the message expected.
    #[error("malformed message: {0}")]
    Malformed(String),
    /// The message is larger than a frame may be.
    #[error("a message of {0} bytes is over the limit of 1 GiB")]
    TooLarge(usize),
    /// The peer runs a release that this one cannot talk to.
    #[error(transparent)]
    Version(#[from] stepwise_encoding::Incompatible),
    /// The peer runs another release, and has sent a sound frame whose message this one does not understand.
    #[error("a message from another release cannot be read: {0}")]
    Unreadable(String),
    /// Too much of the message is outside arrays and text.
    #[error("the message has too many parts")]
    TooIntricate,
    /// One side does not accept the other's credentials, or its lack of them.
    #[error("{0}")]
    Denied(String),
    /// A credentials file could not be read or written.
    #[error("credentials at {}: {reason}", path.display())]
    Credentials {
        /// The file or folder.
        path: PathBuf,
        /// What was wrong.
        reason: String,
    },
    /// Anyone on the network could use this listener.
    #[error("refusing to listen on {0} without TLS: give credentials, or pass --insecure")]
    Exposed(SocketAddr),
}

impl Error {
    /// Whether the same attempt will fail again until a person changes something.
    pub fn is_permanent(&self) -> bool {
        matches!(self, Self::Version(_) | Self::Denied(_) | Self::Credentials { .. } | Self::Exposed(_))
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        use rustls::AlertDescription as Alert;
        use rustls::CertificateError as Flaw;
        use rustls::Error as Tls;
        match error.get_ref().and_then(|inner| inner.downcast_ref::<Tls>()) {
            Some(Tls::InvalidCertificate(Flaw::Expired | Flaw::ExpiredContext { .. })) => {
                Self::Denied("the peer's credentials have expired".into())
            }
            Some(Tls::AlertReceived(Alert::CertificateExpired)) => Self::Denied(
                "these credentials have expired; renew them with `stepwise credentials --renew`".into(),
            ),
            Some(tls @ (Tls::InvalidCertificate(_) | Tls::NoCertificatesPresented)) => {
                Self::Denied(format!("the peer's credentials are not this cluster's ({tls})"))
            }
            Some(Tls::AlertReceived(
                alert @ (Alert::UnknownCA
                | Alert::BadCertificate
                | Alert::DecryptError
                | Alert::CertificateRequired),
            )) => Self::Denied(format!("the peer refused these credentials ({alert:?})")),
            _ if error.kind() == std::io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

/// Blames a file or a folder of credentials.
pub(crate) fn failure<E: Display>(path: &Path) -> impl FnOnce(E) -> Error {
    move |reason| Error::Credentials { path: path.to_owned(), reason: reason.to_string() }
}
