//! One holder's credentials, which follow their files.
//!
//! Every handshake has the files looked at, so certificates and authorities are replaced with no restart. That happens on
//! another thread, since a file system can hang. Files that hang, are missing, or are only partly replaced leave the last good
//! credentials in use.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{DigitallySignedStruct, DistinguishedName, RootCertStore, SignatureScheme};
use tokio::sync::watch;

use crate::credentials::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE};
use crate::error::failure;
use crate::expiry::{expiry_of, time_for_users};
use crate::{Peer, Result};

/// How long a handshake waits for a look at the credentials' files. None waits for a look that has already taken longer.
const LOOK_PATIENCE: Duration = Duration::from_secs(1);
/// How long the first reading of the credentials' files may take.
const LOAD_PATIENCE: Duration = Duration::from_secs(20);

/// Each file's inode, size and time of change.
type Stamp = [Option<(u64, u64, i64, i64)>; 3];
type Verified<T> = Result<T, rustls::Error>;

#[derive(Debug)]
pub(crate) struct Keyring {
    folder: PathBuf,
    provider: Arc<CryptoProvider>,
    state: Mutex<State>,
    /// The last request that a finished look has served.
    served: watch::Sender<u64>,
}

#[derive(Debug)]
struct State {
    keys: Arc<Keys>,
    /// That of the files when they were last read successfully.
    read: Stamp,
    /// That of the files when the log was last told that they cannot be used.
    logged: Option<Stamp>,
    /// How many looks have been asked for.
    requests: u64,
    /// When the look that is under way began, if one is.
    looking_since: Option<Instant>,
}

#[derive(Debug)]
pub(crate) struct Keys {
    pub holder: Peer,
    /// Since 1970.
    pub expiry: Duration,
    own: Arc<CertifiedKey>,
    servers: Arc<WebPkiServerVerifier>,
    clients: Arc<dyn ClientCertVerifier>,
}

impl Keyring {
    /// The time that a peer's chain is held to, when the steady clock shows this.
    pub fn time_for(&self, chain: Option<&[CertificateDer<'_>]>, steady: Duration) -> Duration {
        match Peer::from_certificates(chain) {
            Ok(Peer::User(_)) => time_for_users(steady, self.keys().expiry),
            _ => steady,
        }
    }

    pub fn load(folder: &Path, provider: Arc<CryptoProvider>) -> Result<Self> {
        let folder = std::path::absolute(folder).map_err(failure(folder))?;
        let ((sender, outcome), place, its_provider) = (mpsc::channel(), folder.clone(), provider.clone());
        spawn(move || drop(sender.send((stamp(&place), Keys::read(&place, &its_provider)))))
            .map_err(failure(&folder))?;
        let (read, keys) = outcome
            .recv_timeout(LOAD_PATIENCE)
            .map_err(|_| failure(&folder)("the folder does not answer"))?;
        let state = State { keys: Arc::new(keys?), read, logged: None, requests: 0, looking_since: None };
        Ok(Self { folder, provider, state: Mutex::new(state), served: watch::Sender::new(0) })
    }

    /// The last good ones. This never touches the files.
    pub fn keys(&self) -> Arc<Keys> {
        self.state().keys.clone()
    }

    /// Returns once the keys are as new as the files were at the call, unless the files are slow to answer.
    pub async fn refresh(self: &Arc<Self>) {
        if let Some(request) = self.request_look() {
            let mut served = self.served.subscribe();
            let _ = tokio::time::timeout(LOOK_PATIENCE, served.wait_for(|&served| served >= request)).await;
        }
    }

    /// Has the files looked at, by at most one thread at a time. Gives the request's number, if it is worth waiting for.
    pub fn request_look(self: &Arc<Self>) -> Option<u64> {
        let (mut state, keyring) = (self.state(), self.clone());
        state.requests += 1;
        if state.looking_since.is_none() {
            spawn(move || keyring.serve_requests()).ok()?;
            state.looking_since = Some(Instant::now());
        }
        state.looking_since.filter(|since| since.elapsed() < LOOK_PATIENCE).map(|_| state.requests)
    }

    fn serve_requests(&self) {
        loop {
            let request = self.state().requests;
            self.look();
            self.served.send_replace(request);
            let mut state = self.state();
            state.looking_since = (state.requests > request).then(Instant::now);
            if state.looking_since.is_none() {
                return;
            }
        }
    }

    /// A read that fails may have failed for a passing reason, so the next look tries again.
    fn look(&self) {
        let now = stamp(&self.folder);
        if self.state().read == now {
            return;
        }
        let trouble = match Keys::read(&self.folder, &self.provider) {
            Ok(keys) if keys.holder == self.keys().holder => {
                let mut state = self.state();
                (state.keys, state.read) = (Arc::new(keys), now);
                return;
            }
            Ok(keys) => format!("they are for {}", keys.holder),
            Err(error) => error.to_string(),
        };
        if self.state().logged.replace(now) != Some(now) {
            tracing::warn!(error = trouble, "the credentials have changed, and cannot be used yet");
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn spawn(work: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    std::thread::Builder::new().name("credentials".into()).spawn(work).map(drop)
}

fn stamp(folder: &Path) -> Stamp {
    [AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE].map(|name| {
        let file = folder.join(name).metadata().ok()?;
        Some((file.ino(), file.size(), file.ctime(), file.ctime_nsec()))
    })
}

impl Keys {
    fn read(folder: &Path, provider: &Arc<CryptoProvider>) -> Result<Self> {
        let [authorities, certificate, key] =
            [AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE].map(|it| folder.join(it));
        let chain = vec![CertificateDer::from_pem_file(&certificate).map_err(failure(&certificate))?];
        let key = PrivateKeyDer::from_pem_file(&key).map_err(failure(&key))?;
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_file_iter(&authorities).map_err(failure(&authorities))? {
            roots.add(authority.map_err(failure(&authorities))?).map_err(failure(&authorities))?;
        }
        let roots = Arc::new(roots);
        let servers = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        let clients = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        Ok(Self {
            holder: Peer::from_certificates(Some(&chain)).map_err(failure(folder))?,
            expiry: expiry_of(&chain[0]).map_err(failure(&certificate))?,
            own: Arc::new(CertifiedKey::from_der(chain, key, provider).map_err(failure(folder))?),
            servers: servers.build().map_err(failure(&authorities))?,
            clients: clients.build().map_err(failure(&authorities))?,
        })
    }
}

impl ResolvesServerCert for Keyring {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.keys().own.clone())
    }
}

impl ResolvesClientCert for Keyring {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.keys().own.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// What checking a server and checking a client have in common.
macro_rules! check_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Verified<HandshakeSignatureValid> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Verified<HandshakeSignatureValid> {
            let algorithms = &self.provider.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.provider.signature_verification_algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for Keyring {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Verified<ServerCertVerified> {
        self.keys().servers.verify_server_cert(leaf, intermediates, name, ocsp_response, now)
    }

    check_signatures!();
}

impl ClientCertVerifier for Keyring {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Verified<ClientCertVerified> {
        let now = self.time_for(Some(std::slice::from_ref(leaf)), Duration::from_secs(now.as_secs()));
        // X.509 counts the second in which a certificate ends as valid, but its connection would have no time left.
        let now = UnixTime::since_unix_epoch(now + Duration::from_secs(1));
        self.keys().clients.verify_client_cert(leaf, intermediates, now)
    }

    check_signatures!();
}
