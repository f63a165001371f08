use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ServerConfig};

use crate::credentials::failure;
use crate::expiry::{SteadyClock, WARNING_PERIOD, expiry_of};
use crate::keyring::Keyring;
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
    keyring: Arc<Keyring>,
    clock: Arc<SteadyClock>,
}

impl Security {
    /// Loads a node's or a user's folder, as [`credentials`](crate::credentials) makes them.
    pub fn load(folder: &Path) -> Result<Self> {
        let provider = Arc::new(provider());
        let tls = Tls::new(Keyring::load(folder, provider.clone())?, provider).map_err(failure(folder))?;
        if tls.time_left().is_zero() {
            return Err(failure(folder)(
                "they have expired; an operator renews them with `stepwise credentials --renew`",
            ));
        }
        Ok(Self::Tls(tls))
    }

    /// What to tell the holder, if the certificate expires soon.
    pub fn expiry_warning(&self) -> Option<String> {
        let (tls, left) =
            self.tls().map(|tls| (tls, tls.time_left())).filter(|(_, left)| *left < WARNING_PERIOD)?;
        Some(format!(
            "the credentials of {} expire in {:.1} days; an operator renews them with `stepwise credentials --renew`",
            tls.holder,
            left.as_secs_f64() / 86_400.0
        ))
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

    /// Takes up renewed files for a handshake that is about to begin. It waits only briefly for files that hang.
    pub(crate) async fn refresh(&self) {
        self.keyring.refresh().await;
    }

    /// Begins the same, for a caller that must not wait.
    pub fn begin_refresh(&self) {
        self.keyring.request_look();
    }

    /// How long the certificate that is in use now has left.
    pub fn time_left(&self) -> Duration {
        self.keyring.keys().expiry.saturating_sub(self.clock.now())
    }

    /// The same for a peer's chain, which rustls has verified.
    pub(crate) fn time_left_for(&self, chain: Option<&[CertificateDer<'_>]>) -> Duration {
        let expiry = chain.and_then(<[_]>::first).and_then(|leaf| expiry_of(leaf).ok());
        expiry.unwrap_or_default().saturating_sub(self.clock.now())
    }

    fn new(keyring: Keyring, provider: Arc<CryptoProvider>) -> Result<Self, rustls::Error> {
        let (keyring, clock) = (Arc::new(keyring), Arc::new(SteadyClock::new()));
        // "Dangerous" is only rustls's word for a verifier of one's own. The keyring calls the standard ones.
        let mut client = ClientConfig::builder_with_details(provider.clone(), clock.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(keyring.clone())
            .with_client_cert_resolver(keyring.clone());
        client.resumption = rustls::client::Resumption::disabled();

        let mut server = ServerConfig::builder_with_details(provider, clock.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(keyring.clone())
            .with_cert_resolver(keyring.clone());
        server.send_tls13_tickets = 0;
        let holder = keyring.keys().holder.clone();
        Ok(Self { client: Arc::new(client), server: Arc::new(server), holder, keyring, clock })
    }
}

/// AES-128-GCM comes first because it is the cheapest per byte, and tensors cross these links.
///
/// A caller chooses the curve, and P-384 costs a master's one thread ten times what the others do. So it is left out.
pub(crate) fn provider() -> CryptoProvider {
    use aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256;
    CryptoProvider {
        cipher_suites: vec![aes_gcm(), TLS13_CHACHA20_POLY1305_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1],
        ..aws_lc_rs::default_provider()
    }
}

/// AWS-LC encrypts several blocks in one instruction only with AVX-512. Without that, as on a Zen 3, ring is twice as quick.
fn aes_gcm() -> rustls::SupportedCipherSuite {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        #[allow(deprecated, reason = "ring lacks only newer exchanges of keys, and those are AWS-LC's")]
        return rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    }
    aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256
}
