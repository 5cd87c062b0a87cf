//! What the authority signs besides certificates: users' tokens, revocations, and changes of the sites.
//!
//! Each is one line, `WHAT.NAME.SERIAL.SIGNATURE`, with Ed25519 over all that comes before the last dot.
//! Only a token's `WHAT` begins with a role, so no other line can pass for one.

use anyhow::{Result, ensure};
use api::{Holder, Kind, Role, Serial};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// What the machine of `fleet.toml` and the user of `client.toml` are called.
pub const SHARED: &str = "shared";

const MOST_NAME_BYTES: usize = 48;
/// Between a token's role and its end.
const UNTIL: &str = "-until-";
const FOR_NEW_KEYS: &str = "for-new-keys";

/// The bearer of a valid token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct User {
    pub name: String,
    pub role: Role,
    pub serial: Serial,
    /// In seconds since 1970.
    pub expires: Option<u64>,
}

impl User {
    /// Whether a job of this owner is theirs to stop, carry on or give another priority.
    pub fn may_steer(&self, owner: Option<&str>) -> bool {
        self.role == Role::Admin || owner == Some(&self.name)
    }
}

/// What every peer must come to hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Statement {
    /// [`api::Ended`] says what it ends.
    Revoked(Holder),
    /// The serial is a time, and gives the site its place in the list.
    SiteAdded(String, Serial),
    SiteRetired(String),
    /// A line that [the next keys](super::new_keys) have signed. It means nothing until a peer starts with those.
    ForNewKeys(String),
}

impl User {
    pub fn holder(&self) -> Holder {
        Holder { kind: Kind::User, name: self.name.clone(), serial: self.serial }
    }

    /// `None` if it never expires.
    pub fn time_left(&self) -> Option<Duration> {
        self.expires.map(|expires| Duration::from_secs(expires).saturating_sub(crate::since_1970()))
    }
}

impl Statement {
    fn words(&self) -> (String, &str, Serial) {
        match self {
            Self::Revoked(Holder { kind, name, serial }) => {
                (format!("revoked-{}", kind.word()), name, *serial)
            }
            Self::SiteAdded(name, serial) => ("added-site".into(), name, *serial),
            Self::SiteRetired(name) => ("retired-site".into(), name, Serial(0)),
            Self::ForNewKeys(line) => (FOR_NEW_KEYS.into(), line, Serial(0)),
        }
    }

    /// What a line says, whoever has signed it.
    pub fn unchecked(line: &str) -> Option<Self> {
        api::Verifier::parts(line).and_then(Self::of_parts)
    }

    /// The line within one that is [for new keys](Self::ForNewKeys), or else the line itself.
    pub fn unwrapped(line: &str) -> String {
        match Self::unchecked(line) {
            Some(Self::ForNewKeys(inner)) => inner,
            _ => line.into(),
        }
    }

    fn of_parts((what, name, serial): (&str, String, Serial)) -> Option<Self> {
        Some(match what {
            "revoked-user" => Self::Revoked(Holder { kind: Kind::User, name, serial }),
            "revoked-machine" => Self::Revoked(Holder { kind: Kind::Machine, name, serial }),
            "added-site" => Self::SiteAdded(name, serial),
            "retired-site" => Self::SiteRetired(name),
            FOR_NEW_KEYS => Self::ForNewKeys(name),
            _ => return None,
        })
    }

    /// Whether a peer that lacks this line may admit a machine that others do not, or count the sites differently.
    /// It checks no signature.
    pub(super) fn concerns_peers(line: &str) -> bool {
        !line.starts_with("revoked-user.") && !line.starts_with(FOR_NEW_KEYS)
    }
}

impl fmt::Display for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Revoked(Holder { kind, name, serial }) => {
                write!(formatter, "{} {name} {serial}", kind.word())
            }
            Self::SiteAdded(name, _) => write!(formatter, "new site {name}"),
            Self::SiteRetired(name) => write!(formatter, "site {name}"),
            Self::ForNewKeys(_) => formatter.write_str("a line for new keys"),
        }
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
        Verifier(api::Verifier(hex::encode(self.0.public_key())))
    }

    pub fn token(&self, user: &User) -> String {
        let until = user.expires.map_or(String::new(), |expires| format!("{UNTIL}{expires}"));
        self.sign(&format!("{}{until}", user.role), &user.name, user.serial)
    }

    pub fn statement(&self, statement: &Statement) -> String {
        let (what, name, serial) = statement.words();
        self.sign(&what, name, serial)
    }

    fn sign(&self, what: &str, name: &str, serial: Serial) -> String {
        let statement = format!("{what}.{name}.{serial}");
        format!("{statement}.{}", BASE64.encode(self.0.sign(statement.as_bytes())))
    }
}

/// The signer's public key.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Verifier(pub api::Verifier);

impl Verifier {
    pub fn user(&self, token: &str) -> Option<User> {
        let (what, name, serial) = self.0.open(token)?;
        let (role, expires) = match what.split_once(UNTIL) {
            Some((role, expires)) => (role, Some(expires.parse().ok()?)),
            None => (what, None),
        };
        Some(User { name, role: role.parse().ok()?, serial, expires })
    }

    pub fn statement(&self, line: &str) -> Option<Statement> {
        self.0.open(line).and_then(Statement::of_parts)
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
        let (name, expires) = ("a.b@example.org".into(), Some(1_900_000_000));
        let user = User { name, role: Role::Reader, serial: Serial(7), expires };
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
        let user = User { name: "admin".into(), role: Role::Admin, serial: Serial(7), expires: None };
        let (signer, revoked) = (signer("1"), Statement::Revoked(user.holder()));
        let (revocation, token) = (signer.statement(&revoked), signer.token(&user));
        assert_eq!(signer.verifier().statement(&revocation), Some(revoked));
        assert_eq!((signer.verifier().user(&revocation), signer.verifier().statement(&token)), (None, None));
    }
}
