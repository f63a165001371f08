use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::credentials::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, failure};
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

/// How a process protects its connections.
#[derive(Clone, Debug, Default)]
pub enum Security {
    /// Not at all: whoever can connect is trusted.
    #[default]
    Plain,
    /// By mutual TLS 1.3.
    Tls(Tls),
}

/// One holder's credentials, ready for rustls.
#[derive(Clone, Debug)]
pub struct Tls {
    /// For dialling [`Tls::server_name`]. Accepts only a node.
    pub client: Arc<ClientConfig>,
    /// For listening. Accepts users too, so ask [`Peer::from_certificates`] who came.
    pub server: Arc<ServerConfig>,
    /// Whose credentials they are.
    pub holder: Peer,
}

impl Security {
    /// Loads a node's or a user's folder, as [`credentials`](crate::credentials) makes them.
    pub fn load(folder: &Path) -> Result<Self> {
        fn read<T: PemObject>(path: &Path) -> Result<T> {
            T::from_pem_file(path).map_err(failure(path))
        }
        let certificate = read(&folder.join(CERTIFICATE_FILE))?;
        let (authority, key) = (read(&folder.join(AUTHORITY_FILE))?, read(&folder.join(KEY_FILE))?);
        Tls::new(authority, certificate, key).map(Self::Tls).map_err(failure(folder))
    }

    /// TLS if there is a folder, and otherwise plain.
    pub fn from_folder(folder: Option<&Path>) -> Result<Self> {
        folder.map_or(Ok(Self::Plain), Self::load)
    }

    /// The credentials, if there are any.
    pub fn tls(&self) -> Option<&Tls> {
        match self {
            Self::Plain => None,
            Self::Tls(tls) => Some(tls),
        }
    }

    /// Refuses a listener that is open to the network without TLS, unless the operator said `insecure`.
    pub fn check_exposure(&self, address: SocketAddr, insecure: bool) -> Result<()> {
        match self.tls() {
            Some(Tls { holder: user @ Peer::User(_), .. }) => {
                Err(Error::Denied(format!("listening takes a node's credentials, and these are for {user}")))
            }
            None if !insecure && !address.ip().to_canonical().is_loopback() => Err(Error::Exposed(address)),
            _ => Ok(()),
        }
    }
}

impl Tls {
    /// The name to dial any node by.
    pub fn server_name() -> ServerName<'static> {
        ServerName::try_from(NODE_NAME).expect("the constant is a DNS name")
    }

    fn new(
        authority: CertificateDer<'static>,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let chain = vec![certificate];
        let holder = Peer::from_certificates(Some(&chain))?;
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let (roots, provider) = (Arc::new(roots), Arc::new(provider()));

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(StoppedClock))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.resumption = rustls::client::Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(StoppedClock))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        server.send_tls13_tickets = 0;
        Ok(Self { client: Arc::new(client), server: Arc::new(server), holder })
    }
}

/// AES-128-GCM comes first because it is the cheapest per byte, and tensors cross these links.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, which we do without")]
fn provider() -> CryptoProvider {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
    CryptoProvider {
        cipher_suites: vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256],
        ..ring::default_provider()
    }
}

/// Certificates do not expire, and are checked against a fixed date: a machine whose clock jumps must not be
/// locked out of its cluster. To withdraw credentials, make new ones.
#[derive(Debug)]
struct StoppedClock;

impl TimeProvider for StoppedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_800_000_000)))
    }
}
