//! When certificates expire, and the clock that they are held to.

use std::time::{Duration, Instant, SystemTime};

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::time_provider::TimeProvider;
use yasna::tags::TAG_UTCTIME;
use yasna::{ASN1Result, BERReader};

/// Holders are warned for this long before a certificate expires.
pub const WARNING_PERIOD: Duration = Duration::from_secs(30 * 24 * 3600);
/// A clock that says less than this is wrong, and no certificate begins later.
const YEAR_2020: Duration = Duration::from_secs(1_577_836_800);

/// The time of day, except that it does not follow a jump forwards. A machine whose clock jumps while it runs must not
/// be locked out of its cluster.
#[derive(Debug)]
pub(crate) struct SteadyClock {
    started: Instant,
    started_at: Duration,
}

impl SteadyClock {
    pub fn new() -> Self {
        Self { started: Instant::now(), started_at: time_of_day() }
    }

    /// Since 1970.
    pub fn now(&self) -> Duration {
        (self.started_at + self.started.elapsed()).min(time_of_day())
    }
}

impl TimeProvider for SteadyClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(self.now()))
    }
}

/// The time that a user's certificate is held to, on a node whose own ends at `own_expiry`.
///
/// A jump forwards may be the correction of a clock that was behind, so it is believed. But one that passes the node's own expiry
/// would only shut everybody out.
pub(crate) fn time_for_users(steady: Duration, own_expiry: Duration) -> Duration {
    Some(time_of_day()).filter(|&now| now < own_expiry).unwrap_or(steady)
}

/// Since 1970.
pub(crate) fn time_of_day() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().max(YEAR_2020)
}

/// The end of a certificate's validity, since 1970.
pub(crate) fn expiry_of(certificate: &CertificateDer<'_>) -> ASN1Result<Duration> {
    fn read_time(reader: BERReader<'_, '_>) -> ASN1Result<i64> {
        Ok(if reader.lookahead_tag()? == TAG_UTCTIME {
            reader.read_utctime()?.datetime().unix_timestamp()
        } else {
            reader.read_generalized_time()?.datetime().unix_timestamp()
        })
    }
    /// The elements of a sequence, each still encoded.
    fn elements(sequence: &[u8]) -> ASN1Result<Vec<Vec<u8>>> {
        yasna::parse_der(sequence, |reader| reader.collect_sequence_of(|element| element.read_der()))
    }
    // A certificate starts with its body. There the validity follows the version, serial number, algorithm and issuer.
    let mut part = certificate.to_vec();
    for position in [0, 4, 1] {
        part = elements(&part)?
            .into_iter()
            .nth(position)
            .ok_or(yasna::ASN1Error::new(yasna::ASN1ErrorKind::Eof))?;
    }
    Ok(Duration::from_secs(yasna::parse_der(&part, read_time)?.max(0) as u64))
}
