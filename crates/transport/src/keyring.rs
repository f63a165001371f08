//! One holder's credentials, which follow their files.
//!
//! Every handshake looks at whether the files have changed, so certificates and authorities are replaced with no
//! restart. Files that are missing, or only partly replaced, leave the last good credentials in use.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{DigitallySignedStruct, DistinguishedName, RootCertStore, SignatureScheme};

use crate::credentials::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, failure};
use crate::expiry::expiry_of;
use crate::{Peer, Result};

/// Each file's inode, size and time of change.
type Stamp = [Option<(u64, u64, i64, i64)>; 3];
type Verified<T> = Result<T, rustls::Error>;

#[derive(Debug)]
pub(crate) struct Keyring {
    folder: PathBuf,
    provider: Arc<CryptoProvider>,
    loaded: Mutex<(Stamp, Arc<Keys>)>,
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
    pub fn load(folder: &Path, provider: Arc<CryptoProvider>) -> Result<Self> {
        let folder = std::path::absolute(folder).map_err(failure(folder))?;
        let loaded = Mutex::new((stamp(&folder), Arc::new(Keys::read(&folder, &provider)?)));
        Ok(Self { folder, provider, loaded })
    }

    pub fn keys(&self) -> Arc<Keys> {
        let (now, mut loaded) =
            (stamp(&self.folder), self.loaded.lock().unwrap_or_else(PoisonError::into_inner));
        if std::mem::replace(&mut loaded.0, now) != now {
            match Keys::read(&self.folder, &self.provider) {
                Ok(keys) if keys.holder == loaded.1.holder => loaded.1 = Arc::new(keys),
                Ok(keys) => tracing::warn!(holder = %keys.holder, "the new credentials are somebody else's"),
                Err(error) => tracing::warn!(%error, "the credentials have changed, and cannot be used yet"),
            }
        }
        loaded.1.clone()
    }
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
        self.keys().clients.verify_client_cert(leaf, intermediates, now)
    }

    check_signatures!();
}
