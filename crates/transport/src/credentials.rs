//! Making a cluster's credentials.
//!
//! ```text
//! FOLDER/ca.pem, ca.key     the authority: keep it off the cluster, it is needed only to add users
//! FOLDER/node/              for every master and agent
//! FOLDER/users/NAME/        for one user
//! ```
//!
//! Each subfolder stands alone, and is what [`Security::load`](crate::Security::load) takes.

use std::fmt::Display;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, SanType};

use crate::security::{NODE_NAME, USER_PREFIX};
use crate::{Error, Result};

pub(crate) const AUTHORITY_FILE: &str = "ca.pem";
pub(crate) const CERTIFICATE_FILE: &str = "cert.pem";
pub(crate) const KEY_FILE: &str = "key.pem";
const AUTHORITY_KEY_FILE: &str = "ca.key";

/// Makes a new authority and the nodes' credentials, and returns the nodes' folder. Overwrites nothing.
pub fn create(folder: &Path) -> Result<PathBuf> {
    let key = new_key().map_err(failure(folder))?;
    let certificate = authority().self_signed(&key).map_err(failure(folder))?;
    write_private(folder, AUTHORITY_KEY_FILE, &key.serialize_pem())?;
    write_private(folder, AUTHORITY_FILE, &certificate.pem())?;

    let mut node = named("Stepwise node");
    node.subject_alt_names = vec![SanType::DnsName(NODE_NAME.try_into().map_err(failure(folder))?)];
    node.extended_key_usages = vec![ServerAuth, ClientAuth];
    issue(folder, &node, node_folder(folder))
}

/// Makes credentials for one more user under the authority in `folder`, and returns the user's folder.
pub fn add_user(folder: &Path, name: &str) -> Result<PathBuf> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || "._-@".contains(c);
    if name.len() > 64 || !name.starts_with(|c: char| c.is_ascii_alphanumeric()) || !name.chars().all(allowed)
    {
        let rule = "a user's name is a letter or digit, then up to 63 more or any of . _ - @";
        return Err(failure(folder)(format!("'{name}' will not do: {rule}")));
    }
    let mut user = named(name);
    let uri = format!("{USER_PREFIX}{name}").try_into().map_err(failure(folder))?;
    user.subject_alt_names = vec![SanType::URI(uri)];
    user.extended_key_usages = vec![ClientAuth];
    issue(folder, &user, user_folder(folder, name))
}

/// Where [`create`] puts the nodes' credentials.
pub fn node_folder(folder: &Path) -> PathBuf {
    folder.join("node")
}

/// Where [`add_user`] puts a user's credentials.
pub fn user_folder(folder: &Path, name: &str) -> PathBuf {
    folder.join("users").join(name)
}

/// The library's default is P-384. That is no safer beside X25519 and AES-128, and its handshakes take many times as
/// long. A new leader shakes hands with every machine, and a new plan has each do so with dozens.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn named(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = rcgen::date_time_ymd(2000, 1, 1);
    params.not_after = rcgen::date_time_ymd(9999, 1, 1);
    params
}

fn authority() -> CertificateParams {
    let mut params = named("Stepwise cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn issue(folder: &Path, holder: &CertificateParams, target: PathBuf) -> Result<PathBuf> {
    let read = |name| fs::read_to_string(folder.join(name)).map_err(failure(&folder.join(name)));
    let authority_key = KeyPair::from_pem(&read(AUTHORITY_KEY_FILE)?).map_err(failure(folder))?;
    let key = new_key().map_err(failure(folder))?;
    let certificate =
        holder.signed_by(&key, &Issuer::new(authority(), authority_key)).map_err(failure(folder))?;
    write_private(&target, KEY_FILE, &key.serialize_pem())?;
    write_private(&target, CERTIFICATE_FILE, &certificate.pem())?;
    write_private(&target, AUTHORITY_FILE, &read(AUTHORITY_FILE)?)?;
    Ok(target)
}

fn write_private(folder: &Path, name: &str, text: &str) -> Result<()> {
    let path = folder.join(name);
    let write = || {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    write().map_err(failure(&path))
}

pub(crate) fn failure<E: Display>(path: &Path) -> impl FnOnce(E) -> Error {
    move |reason| Error::Credentials { path: path.to_owned(), reason: reason.to_string() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_is_on_the_curve_that_is_cheap_to_shake_hands_with() {
        let folder = tempfile::tempdir().unwrap();
        let (node, user) = (create(folder.path()).unwrap(), add_user(folder.path(), "ann").unwrap());
        for path in [folder.path().join(AUTHORITY_KEY_FILE), node.join(KEY_FILE), user.join(KEY_FILE)] {
            let key = KeyPair::from_pem(&fs::read_to_string(path).unwrap()).unwrap();
            assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
        }
    }
}
