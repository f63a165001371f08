use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ServerConfig};

use crate::ciphers::provider;
use crate::error::failure;
use crate::expiry::{SteadyClock, WARNING_PERIOD, expiry_of};
use crate::keyring::Keyring;
use crate::peer::NODE_NAME;
use crate::{Error, Peer, Result};

/// How a process protects its connections.
#[derive(Clone, Debug, Default)]
pub enum Security {
    /// Not at all: whoever can connect is trusted. A listener at the loopback admits only its own account and root.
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
        expiry.unwrap_or_default().saturating_sub(self.keyring.time_for(chain, self.clock.now()))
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
