//! The ciphers and exchanges of keys that TLS may use.

use rustls::crypto::{CryptoProvider, aws_lc_rs};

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
