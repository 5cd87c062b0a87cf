//! What the authority signs besides certificates: users' tokens, and revocations.
//!
//! Both are one line, `WHAT.NAME.SERIAL.SIGNATURE`, with Ed25519 over all that comes before the last dot.
//! A token's `WHAT` is a role and a revocation's is not, so neither can pass for the other.

use anyhow::{Result, ensure};
use api::{Role, Serial};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

const MOST_NAME_BYTES: usize = 48;

/// The bearer of a valid token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct User {
    pub name: String,
    pub role: Role,
    pub serial: Serial,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    User,
    Machine,
}

/// Whom one credential was issued to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub kind: Kind,
    pub name: String,
    pub serial: Serial,
}

impl Kind {
    pub fn word(self) -> &'static str {
        match self {
            Self::User => "user",
            Self::Machine => "machine",
        }
    }

    /// It checks no signature.
    pub(super) fn is_revoked_by(self, revocation: &str) -> bool {
        revocation.strip_prefix("revoked-").is_some_and(|rest| rest.starts_with(self.word()))
    }
}

/// Names go into logs, labels and tokens as they are.
pub fn check_name(name: &str) -> Result<()> {
    let is_plain = name.bytes().all(|letter| letter.is_ascii_alphanumeric() || b"-_.@".contains(&letter));
    ensure!(
        is_plain && (1..=MOST_NAME_BYTES).contains(&name.len()),
        "a name is 1 to {MOST_NAME_BYTES} letters, digits, `-`, `_`, `.` and `@`"
    );
    Ok(())
}

pub struct Signer(Ed25519KeyPair);

impl Signer {
    pub fn from_seed(seed: &str) -> Option<Self> {
        Ed25519KeyPair::from_seed_unchecked(&hex::decode(seed).ok()?).ok().map(Self)
    }

    pub fn verifier(&self) -> Verifier {
        Verifier(hex::encode(self.0.public_key()))
    }

    pub fn token(&self, user: &User) -> String {
        self.sign(&user.role.to_string(), &user.name, user.serial)
    }

    pub fn revocation(&self, holder: &Holder) -> String {
        self.sign(&format!("revoked-{}", holder.kind.word()), &holder.name, holder.serial)
    }

    fn sign(&self, what: &str, name: &str, serial: Serial) -> String {
        let statement = format!("{what}.{name}.{serial}");
        format!("{statement}.{}", BASE64.encode(self.0.sign(statement.as_bytes())))
    }
}

/// The signer's public key, in hexadecimal.
#[derive(Clone, Serialize, Deserialize)]
pub struct Verifier(String);

impl Verifier {
    pub fn user(&self, token: &str) -> Option<User> {
        let (role, name, serial) = self.open(token)?;
        Some(User { name, role: role.parse().ok()?, serial })
    }

    pub fn revoked(&self, revocation: &str) -> Option<Holder> {
        let (what, name, serial) = self.open(revocation)?;
        let word = what.strip_prefix("revoked-")?;
        Some(Holder {
            kind: [Kind::User, Kind::Machine].into_iter().find(|kind| kind.word() == word)?,
            name,
            serial,
        })
    }

    fn open<'a>(&self, line: &'a str) -> Option<(&'a str, String, Serial)> {
        let (statement, signature) = line.rsplit_once('.')?;
        let key = UnparsedPublicKey::new(&ED25519, hex::decode(&self.0).ok()?);
        key.verify(statement.as_bytes(), &BASE64.decode(signature).ok()?).ok()?;
        let (what, rest) = statement.split_once('.')?;
        let (name, serial) = rest.rsplit_once('.')?;
        Some((what, name.to_owned(), serial.parse().ok()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn signer(digit: &str) -> Signer {
        Signer::from_seed(&digit.repeat(64)).unwrap()
    }

    #[test]
    fn a_token_is_good_only_as_it_was_signed() {
        let user = User { name: "a.b@example.org".into(), role: Role::Reader, serial: Serial(7) };
        let (token, verifier) = (signer("1").token(&user), signer("1").verifier());
        assert_eq!(verifier.user(&token), Some(user));
        assert_eq!(signer("2").verifier().user(&token), None);
        assert_eq!(verifier.user(&token.replace("reader", "admin")), None);
        for place in 0..token.len() {
            let mut bytes = token.clone().into_bytes();
            bytes[place] ^= 1;
            assert_eq!(verifier.user(&String::from_utf8(bytes).unwrap()), None, "{place}");
            assert_eq!(verifier.user(&token[..place]), None);
        }
    }

    #[test]
    fn a_token_is_no_revocation_and_a_revocation_no_token() {
        let (signer, name, serial) = (signer("1"), "admin".to_owned(), Serial(7));
        let holder = Holder { kind: Kind::User, name: name.clone(), serial };
        let (revocation, token) =
            (signer.revocation(&holder), signer.token(&User { name, role: Role::Admin, serial }));
        assert_eq!(signer.verifier().revoked(&revocation), Some(holder));
        assert_eq!((signer.verifier().user(&revocation), signer.verifier().revoked(&token)), (None, None));
    }
}
