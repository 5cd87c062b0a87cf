//! A peer's `--fleet`: the `fleet.toml` that all share, or one machine's own. Neither can issue anything.

use super::certificates::peer_name;
use super::files;
use super::statement::{SHARED, User, Verifier};
use anyhow::{Context, Result, bail, ensure};
use api::{Role, Serial, Subject};
use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::Arc;

const MOST_SITES: usize = 16;

/// Not `Debug`, so that it cannot be logged.
#[derive(Clone, Serialize, Deserialize)]
pub struct FleetFile {
    /// Marks the fleet's disks. It is not secret, and it stays when the keys change.
    pub id: String,
    /// Those of `gridwise init`. Later changes are among the `revocations`.
    pub sites: Vec<String>,
    pub machine: String,
    /// The same on all machines. It marks tickets, and admits nobody.
    pub(super) secret: String,
    /// Only in the shared file. A machine's own has the hash.
    pub(super) client_token: Option<String>,
    pub(super) client_token_hash: Option<String>,
    pub(super) verifier: Verifier,
    /// Those that were made before this file, so that even an empty disk starts with them.
    pub(crate) revocations: Vec<String>,
    /// [Sealed retirements](super::unsettled).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) unsettled: Vec<String>,
    pub(super) key: String,
    pub(super) certificate: String,
    pub(super) authority: String,
}

impl FleetFile {
    pub fn read(path: &Path) -> Result<Self> {
        let file: Self = api::parse_secret_toml(path, "a fleet.toml")?;
        file.checked().with_context(|| path.display().to_string())
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let text = format!("# For peers only. Its holder can act as one.\n{}", toml::to_string(self)?);
        files::replace(path, &text, files::PRIVATE).with_context(|| path.display().to_string())
    }

    pub(super) fn checked(self) -> Result<Self> {
        self.checked_at(UnixTime::now())
    }

    fn checked_at(self, now: UnixTime) -> Result<Self> {
        check_fleet(&self.id, &self.sites)?;
        let secrets = [&self.secret].into_iter().chain(&self.client_token);
        ensure!(secrets.into_iter().all(|secret| secret.len() >= 32), "a secret is too short");
        let verifier =
            WebPkiServerVerifier::builder_with_provider(self.roots()?, api::cryptography()).build()?;
        let name = self.peer_name().try_into()?;
        match verifier.verify_server_cert(&self.identity()?.0, &[], &name, &[], now) {
            Ok(_) => Ok(self),
            Err(error) if format!("{error:?}").contains("NameConstraintViolation") => {
                bail!(
                    "the authority cannot vouch for those hosts: it has only the --names of `gridwise init`"
                )
            }
            Err(error) if format!("{error:?}").contains("NotValidYet") => {
                Err(api::ErrorKind::Unavailable.because("this machine's clock is not set yet").into())
            }
            Err(_) => bail!("its certificate is not of this authority and these sites"),
        }
    }

    /// Refuses a site that is not this machine's.
    pub fn check_site(&self, name: &str) -> Result<()> {
        match self.subject()?.site {
            Some(own) if own != name => {
                bail!("the credential of {} is for site {own}, not for {name}", self.machine)
            }
            _ => Ok(()),
        }
    }

    /// Whose token this is. It may have been revoked since.
    pub fn user(&self, token: &str) -> Option<User> {
        let own = self.client_token.as_ref().map(|token| blake3::hash(token.as_bytes()));
        let shared = own.or_else(|| self.client_token_hash.as_ref()?.parse().ok());
        // Hashes compare in constant time.
        if shared == Some(blake3::hash(token.as_bytes())) {
            return Some(User {
                name: SHARED.into(),
                role: Role::Admin,
                serial: Serial::of(token.as_bytes()),
                expires: None,
            });
        }
        self.verifier.user(token)
    }

    /// A key that every machine of the fleet has, for one purpose.
    pub(crate) fn key(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key("gridwise fleet key 2", [&self.secret, purpose].join("\n").as_bytes())
    }

    /// A key that only the holders of this file have.
    pub(crate) fn own_key(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key("gridwise machine key 1", [&self.key, purpose].join("\n").as_bytes())
    }

    pub fn peer_name(&self) -> String {
        peer_name(&self.sites)
    }

    /// What the machine shows to other peers, and to clients.
    pub(crate) fn identity(&self) -> Result<(CertificateDer<'static>, PrivateKeyDer<'static>)> {
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes()).ok();
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes()).ok();
        certificate.zip(key).context("its certificate or key is damaged")
    }

    pub fn serial(&self) -> Result<Serial> {
        Ok(self.subject()?.holder.serial)
    }

    pub(crate) fn subject(&self) -> Result<Subject> {
        Subject::of(&self.identity()?.0).context("its certificate is damaged")
    }

    pub(crate) fn roots(&self) -> Result<Arc<RootCertStore>> {
        api::roots(&self.authority).map(Arc::new).context("its authority is damaged")
    }
}

pub(super) fn check_fleet(id: &str, sites: &[String]) -> Result<()> {
    let is_name = |name: &str| {
        !name.is_empty() && name.chars().all(|letter| letter.is_alphanumeric() || "-_.".contains(letter))
    };
    ensure!((1..=MOST_SITES).contains(&sites.len()), "a fleet has 1 to {MOST_SITES} sites");
    for (index, site) in sites.iter().enumerate() {
        ensure!(is_name(site), "`{site}` is not a site's name: use letters, digits, `-`, `_` and `.`");
        ensure!(!sites[..index].contains(site), "site `{site}` is listed twice");
    }
    ensure!(is_name(id), "the id is damaged");
    Ok(())
}

#[test]
fn a_clock_that_is_not_set_is_no_wrong_setting() {
    let (_, fleet, _) = super::Authority::generate(None, vec!["a".into()], &[]).unwrap();
    let error = fleet.checked_at(UnixTime::since_unix_epoch(Default::default())).err().unwrap();
    assert_eq!(error.downcast_ref::<api::Error>().map(|error| error.kind), Some(api::ErrorKind::Unavailable));
}
