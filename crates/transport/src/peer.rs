//! Who holds a certificate, and how the certificate says so.

use rustls::pki_types::CertificateDer;

use crate::{Error, Result};

/// The name in every node's certificate and in no user's. Addresses play no part, so nodes can move.
pub(crate) const NODE_NAME: &str = "node.stepwise.invalid";
/// A user's certificate holds this and then the user's name, as a URI.
pub(crate) const USER_PREFIX: &str = "stepwise:user:";

/// Who is at the other end of a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    /// A master, an agent or their operator. Without TLS, everyone is.
    Node,
    /// The user with this name.
    User(String),
}

impl Peer {
    /// The holder of a chain that rustls has verified, as `peer_certificates` gives it.
    pub fn from_certificates(chain: Option<&[CertificateDer<'_>]>) -> Result<Self> {
        let nameless = || Error::Denied("the peer's certificate names neither a node nor a user".into());
        let leaf = chain.and_then(<[_]>::first).ok_or_else(nameless)?;
        let leaf = webpki::EndEntityCert::try_from(leaf).map_err(|_| nameless())?;
        if let Some(name) = leaf.valid_uri_names().find_map(|uri| uri.strip_prefix(USER_PREFIX)) {
            return Ok(Self::User(name.to_owned()));
        }
        let is_node = leaf.valid_dns_names().any(|name| name == NODE_NAME);
        is_node.then_some(Self::Node).ok_or_else(nameless)
    }
}

impl std::fmt::Display for Peer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Node => f.write_str("a node"),
            Self::User(name) => write!(f, "user '{name}'"),
        }
    }
}
