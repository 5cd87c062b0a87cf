//! The number that names a credential.

use rustls::pki_types::CertificateDer;
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// Names one credential. It is not secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Serial(pub u64);

impl Serial {
    pub fn of(credential: &[u8]) -> Self {
        let hash = blake3::derive_key("gridwise serial 1", credential);
        Self(u64::from_be_bytes(std::array::from_fn(|index| hash[index])))
    }

    /// Since 0.3 the authority numbers what it signs in order. Hashes and the random serials of 0.2 are far larger.
    pub fn number(self) -> Option<u64> {
        (self.0 < 1 << 43).then_some(self.0)
    }

    /// It goes by the key, since anyone can change the bytes of an ECDSA signature and leave it valid.
    pub fn of_certificate(certificate: &CertificateDer) -> Option<Self> {
        Some(Self::of(&ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info()))
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for Serial {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

impl TryFrom<String> for Serial {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Serial> for String {
    fn from(serial: Serial) -> Self {
        serial.to_string()
    }
}
