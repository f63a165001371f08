//! Making a cluster's credentials.
//!
//! ```text
//! FOLDER/ca.key             the newest authority's key: keep it off the cluster
//! FOLDER/ca.pem             every authority that is trusted, the newest first
//! FOLDER/node/              for every master and agent
//! FOLDER/users/NAME/        for one user
//! ```
//!
//! Each subfolder stands alone, and is what [`Security::load`](crate::Security::load) takes.
//!
//! An authority is replaced in three stages, and the subfolders are handed out after each. [`add_authority`] makes everyone
//! trust the new one too, [`renew`] has it sign every certificate, and [`retire_authorities`] ends the trust in the old.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, SanType};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::Result;
use crate::ciphers::provider;
use crate::error::failure;
use crate::expiry::{expiry_of, time_of_day};
use crate::peer::{NODE_NAME, USER_PREFIX};

pub(crate) const AUTHORITY_FILE: &str = "ca.pem";
pub(crate) const CERTIFICATE_FILE: &str = "cert.pem";
pub(crate) const KEY_FILE: &str = "key.pem";
const AUTHORITY_KEY_FILE: &str = "ca.key";
const END_OF_CERTIFICATE: &str = "-----END CERTIFICATE-----";

/// How long a node's or a user's certificate lasts by default. None outlasts its authority.
pub const LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);
/// How long a new certificate authority lasts.
const AUTHORITY_LIFETIME: Duration = LIFETIME.saturating_mul(10);

/// Makes a new authority and the nodes' credentials, and returns the nodes' folder. Overwrites nothing.
pub fn create(folder: &Path) -> Result<PathBuf> {
    create_lasting(folder, LIFETIME)
}

/// Like [`create`], for a certificate that lasts this long.
pub fn create_lasting(folder: &Path, lifetime: Duration) -> Result<PathBuf> {
    refuse_holders_folder(folder)?;
    refuse_to_overwrite(&folder.join(AUTHORITY_KEY_FILE))?;
    refuse_to_overwrite(&folder.join(AUTHORITY_FILE))?;
    refuse_to_overwrite(&node_folder(folder).join(KEY_FILE))?;
    make_authority(folder, "")?;
    issue(folder, node().map_err(failure(folder))?, node_folder(folder), lifetime)
}

/// Makes credentials for one more user under the authority in `folder`, and returns the user's folder.
pub fn add_user(folder: &Path, name: &str) -> Result<PathBuf> {
    add_user_lasting(folder, name, LIFETIME)
}

/// Like [`add_user`], for a certificate that lasts this long.
pub fn add_user_lasting(folder: &Path, name: &str, lifetime: Duration) -> Result<PathBuf> {
    let user = user(folder, name)?;
    refuse_to_overwrite(&user_folder(folder, name).join(KEY_FILE))?;
    issue(folder, user, user_folder(folder, name), lifetime)
}

/// Replaces the key and the certificate of a user, or else of the nodes, and returns their folder.
pub fn renew(folder: &Path, name: Option<&str>, lifetime: Duration) -> Result<PathBuf> {
    let (holder, target) = match name {
        Some(name) => (user(folder, name)?, user_folder(folder, name)),
        None => (node().map_err(failure(folder))?, node_folder(folder)),
    };
    read(&target, CERTIFICATE_FILE)?;
    issue(folder, holder, target, lifetime)
}

/// Makes a new authority, which signs from now on, and has every holder trust it beside the old ones.
pub fn add_authority(folder: &Path) -> Result<()> {
    refuse_holders_folder(folder)?;
    make_authority(folder, &read(folder, AUTHORITY_FILE)?)?;
    hand_out_authorities(folder)
}

/// Has every holder trust only the newest authority. It refuses while the nodes' certificate is from an older one.
pub fn retire_authorities(folder: &Path) -> Result<()> {
    let all = read(folder, AUTHORITY_FILE)?;
    let newest = all.split_inclusive(END_OF_CERTIFICATE).next().unwrap_or_default().to_owned() + "\n";
    if !is_signed_by(&read(&node_folder(folder), CERTIFICATE_FILE)?, &newest) {
        return Err(failure(folder)(
            "the nodes' certificate is not from the newest authority; renew it first",
        ));
    }
    write_private(folder, AUTHORITY_FILE, &newest)?;
    hand_out_authorities(folder)
}

/// The users who have credentials in `folder`, in order.
pub fn users(folder: &Path) -> Vec<String> {
    let entries = fs::read_dir(folder.join("users")).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| entry.path().join(CERTIFICATE_FILE).exists());
    let mut names: Vec<_> = entries.filter_map(|entry| entry.file_name().into_string().ok()).collect();
    names.sort();
    names
}

/// How long the certificate in a node's or a user's folder has left.
pub fn time_left(holder: &Path) -> Result<Duration> {
    Ok(expiry_in(holder, CERTIFICATE_FILE)?.saturating_sub(time_of_day()))
}

/// How long the newest authority has left.
pub fn authority_time_left(folder: &Path) -> Result<Duration> {
    Ok(expiry_in(folder, AUTHORITY_FILE)?.saturating_sub(time_of_day()))
}

fn node() -> Result<CertificateParams, rcgen::Error> {
    let mut node = named("Stepwise node");
    node.subject_alt_names = vec![SanType::DnsName(NODE_NAME.try_into()?)];
    node.extended_key_usages = vec![ServerAuth, ClientAuth];
    Ok(node)
}

fn user(folder: &Path, name: &str) -> Result<CertificateParams> {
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
    Ok(user)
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
    params
}

fn authority() -> CertificateParams {
    let mut params = named("Stepwise cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn ending_at(mut params: CertificateParams, expiry: Duration) -> CertificateParams {
    params.not_after = rcgen::date_time_ymd(1970, 1, 1) + Duration::from_secs(expiry.as_secs());
    params
}

/// `older` holds the authorities that stay trusted. The key goes last, so that whatever signs is trusted already.
fn make_authority(folder: &Path, older: &str) -> Result<()> {
    let key = new_key().map_err(failure(folder))?;
    let params = ending_at(authority(), time_of_day() + AUTHORITY_LIFETIME);
    let certificate = params.self_signed(&key).map_err(failure(folder))?;
    write_private(folder, AUTHORITY_FILE, &(certificate.pem() + older))?;
    write_private(folder, AUTHORITY_KEY_FILE, &key.serialize_pem())
}

fn hand_out_authorities(folder: &Path) -> Result<()> {
    let authorities = read(folder, AUTHORITY_FILE)?;
    let mut holders =
        users(folder).into_iter().map(|name| user_folder(folder, &name)).chain([node_folder(folder)]);
    holders.try_for_each(|holder| write_private(&holder, AUTHORITY_FILE, &authorities))
}

fn is_signed_by(node: &str, authority: &str) -> bool {
    let verify = || {
        let [node, authority] =
            [node, authority].map(|pem| CertificateDer::from_pem_slice(pem.as_bytes()).ok());
        let (node, authority) = (node?, authority?);
        let anchors = [webpki::anchor_from_trusted_cert(&authority).ok()?];
        let algorithms = provider().signature_verification_algorithms.all;
        let (now, usage) =
            (rustls::pki_types::UnixTime::since_unix_epoch(time_of_day()), webpki::KeyUsage::server_auth());
        let node = webpki::EndEntityCert::try_from(&node).ok()?;
        node.verify_for_usage(algorithms, &anchors, &[], now, usage, None, None).ok().map(drop)
    };
    verify().is_some()
}

fn issue(folder: &Path, holder: CertificateParams, target: PathBuf, lifetime: Duration) -> Result<PathBuf> {
    let authority_key = KeyPair::from_pem(&read(folder, AUTHORITY_KEY_FILE)?).map_err(failure(folder))?;
    let left = authority_time_left(folder)?;
    if left.is_zero() {
        return Err(failure(folder)("the authority has expired; make another with --new-authority"));
    }
    let (key, holder) =
        (new_key().map_err(failure(folder))?, ending_at(holder, time_of_day() + lifetime.min(left)));
    let certificate =
        holder.signed_by(&key, &Issuer::new(authority(), authority_key)).map_err(failure(folder))?;
    write_private(&target, AUTHORITY_FILE, &read(folder, AUTHORITY_FILE)?)?;
    write_private(&target, KEY_FILE, &key.serialize_pem())?;
    write_private(&target, CERTIFICATE_FILE, &certificate.pem())?;
    Ok(target)
}

fn read(folder: &Path, name: &str) -> Result<String> {
    fs::read_to_string(folder.join(name)).map_err(failure(&folder.join(name)))
}

/// Of the first certificate in a file.
fn expiry_in(folder: &Path, name: &str) -> Result<Duration> {
    let path = folder.join(name);
    expiry_of(&CertificateDer::from_pem_file(&path).map_err(failure(&path))?).map_err(failure(&path))
}

/// Whoever runs with that folder would trust the new authority at once, and have its key.
fn refuse_holders_folder(folder: &Path) -> Result<()> {
    if [CERTIFICATE_FILE, KEY_FILE].iter().any(|name| folder.join(name).exists()) {
        return Err(failure(folder)(
            "this is a node's or a user's folder; give the authority's, which holds `node`",
        ));
    }
    Ok(())
}

fn refuse_to_overwrite(path: &Path) -> Result<()> {
    if path.exists() {
        Err(failure(path)("the file exists; to replace credentials, use --renew"))
    } else {
        Ok(())
    }
}

/// Replaces a file at one stroke, since a running process may read it at any moment.
fn write_private(folder: &Path, name: &str, text: &str) -> Result<()> {
    let (path, draft) = (folder.join(name), folder.join(format!(".{name}.{}", std::process::id())));
    let write = || {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, &path)
    };
    write().map_err(failure(&path))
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
