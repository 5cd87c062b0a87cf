//! The one rule that says whether a credential is revoked: for peers, the authority and clients.
//!
//! A revocation names one credential. If its serial is a [number](Serial::number), it also ends all of that name whose
//! numbers are no greater. A credential's number is just above the last revocation that it follows, so no clock decides.

use crate::Serial;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ring::signature::{ED25519, UnparsedPublicKey};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use x509_parser::prelude::{FromDer, X509Certificate};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    User,
    Machine,
}

impl Kind {
    pub fn word(self) -> &'static str {
        match self {
            Self::User => "user",
            Self::Machine => "machine",
        }
    }
}

/// Whom one credential was issued to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub kind: Kind,
    pub name: String,
    pub serial: Serial,
}

/// What a set of revocations ends.
#[derive(Default)]
pub struct Ended {
    serials: HashMap<Serial, Holder>,
    names: HashMap<(Kind, String), u64>,
}

impl Ended {
    pub fn add(&mut self, revoked: &Holder) {
        self.serials.insert(revoked.serial, revoked.clone());
        if let Some(number) = revoked.serial.number() {
            let last = self.names.entry((revoked.kind, revoked.name.clone())).or_default();
            *last = number.max(*last);
        }
    }

    /// `number` is 0 for a credential that has none: the shared token, and those from before 0.3.
    pub fn covers(&self, holder: &Holder, number: u64) -> bool {
        self.named(holder.serial).is_some() || self.last(holder.kind, &holder.name) >= Some(number)
    }

    /// The revocation with this very serial.
    pub fn named(&self, serial: Serial) -> Option<&Holder> {
        self.serials.get(&serial)
    }

    /// The number up to which that name's credentials are revoked.
    pub fn last(&self, kind: Kind, name: &str) -> Option<u64> {
        self.names.get(&(kind, name.to_owned())).copied()
    }
}

/// What a machine's certificate says of it.
pub struct Subject {
    pub holder: Holder,
    /// The only one that it may be in. The shared certificate names none, and nor do those from before 0.3.
    pub site: Option<String>,
    pub number: u64,
}

impl Subject {
    /// Comes before the machine's name.
    pub const PREFIX: &str = "Gridwise machine ";

    pub fn of(der: &CertificateDer) -> Option<Self> {
        let (_, certificate) = X509Certificate::from_der(der).ok()?;
        let name =
            certificate.subject().iter_common_name().next()?.as_str().ok()?.strip_prefix(Self::PREFIX)?;
        let site = certificate.subject().iter_locality().next().and_then(|site| site.as_str().ok());
        let number = u64::try_from(&certificate.serial).ok().and_then(|number| Serial(number).number());
        Some(Self {
            holder: Holder { kind: Kind::Machine, name: name.into(), serial: Serial::of_certificate(der)? },
            site: site.map(str::to_owned),
            number: number.unwrap_or(0),
        })
    }
}

/// The public key, in hexadecimal, for what the authority signs besides certificates.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Verifier(pub String);

impl Verifier {
    /// The first three parts of `WHAT.NAME.SERIAL.SIGNATURE`, if Ed25519 over them gives the last.
    pub fn open<'a>(&self, line: &'a str) -> Option<(&'a str, String, Serial)> {
        let (statement, signature) = line.rsplit_once('.')?;
        let key = UnparsedPublicKey::new(&ED25519, hex::decode(&self.0).ok()?);
        key.verify(statement.as_bytes(), &BASE64.decode(signature).ok()?).ok()?;
        Self::parts(line)
    }

    /// The same, unchecked.
    pub fn parts(line: &str) -> Option<(&str, String, Serial)> {
        let (what, rest) = line.rsplit_once('.')?.0.split_once('.')?;
        let (name, serial) = rest.rsplit_once('.')?;
        Some((what, name.to_owned(), serial.parse().ok()?))
    }
}
