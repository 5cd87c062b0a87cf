//! `fleet.toml`: what every peer of a fleet shares.

use anyhow::{Context, Result, bail, ensure};
use api::Credential;
use protocol::Site;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};
use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const MOST_SITES: usize = 16;

/// Not `Debug`, so that it cannot be logged.
#[derive(Clone, Serialize, Deserialize)]
pub struct FleetFile {
    /// Marks the fleet's disks. It is not secret, and it stays when the keys change.
    pub id: String,
    pub sites: Vec<String>,
    secret: String,
    client_token: String,
    authority_key: String,
    authority: String,
}

impl FleetFile {
    pub fn generate(sites: Vec<String>) -> Result<Self> {
        Self::with_fresh_keys(hex::encode(rand::random::<[u8; 8]>()), sites)
    }

    /// The same fleet, with every secret changed.
    pub fn rekeyed(self) -> Result<Self> {
        Self::with_fresh_keys(self.id, self.sites)
    }

    fn with_fresh_keys(id: String, sites: Vec<String>) -> Result<Self> {
        let secret = || hex::encode(rand::random::<[u8; 32]>());
        let key = KeyPair::generate()?;
        let authority = authority(&id).self_signed(&key)?.pem();
        let authority_key = key.serialize_pem();
        Self { id, sites, secret: secret(), client_token: secret(), authority_key, authority }.checked()
    }

    pub fn read(path: &Path) -> Result<Self> {
        let file: Self = api::parse_secret_toml(path, "a fleet.toml")?;
        file.checked().with_context(|| path.display().to_string())
    }

    fn checked(self) -> Result<Self> {
        let is_name = |name: &str| {
            !name.is_empty() && name.chars().all(|letter| letter.is_alphanumeric() || "-_.".contains(letter))
        };
        ensure!((1..=MOST_SITES).contains(&self.sites.len()), "a fleet has 1 to {MOST_SITES} sites");
        for (index, site) in self.sites.iter().enumerate() {
            ensure!(is_name(site), "`{site}` is not a site's name: use letters, digits, `-`, `_` and `.`");
            ensure!(!self.sites[..index].contains(site), "site `{site}` is listed twice");
        }
        ensure!(is_name(&self.id), "the id is damaged");
        ensure!(self.secret.len() >= 32 && self.client_token.len() >= 32, "a secret is too short");
        Ok(self)
    }

    /// Writes `fleet.toml`, `client.toml` and `authority.pem`, over any that are there.
    pub fn write_to(&self, directory: &Path) -> Result<()> {
        let fleet = format!("# For peers only. Its holder can act as one.\n{}", toml::to_string(self)?);
        let client = format!("# For planners. Keep it private.\n{}", toml::to_string(&self.credential())?);
        fs::create_dir_all(directory).with_context(|| directory.display().to_string())?;
        [
            ("fleet.toml", &fleet, 0o600),
            ("client.toml", &client, 0o600),
            ("authority.pem", &self.authority, 0o644),
        ]
        .into_iter()
        .try_for_each(|(name, text, mode)| {
            let path = directory.join(name);
            replace(&path, text, mode).with_context(|| path.display().to_string())
        })
    }

    pub fn credential(&self) -> Credential {
        Credential { token: self.client_token.clone(), authority: self.authority.clone() }
    }

    pub fn site_named(&self, name: &str) -> Result<Site> {
        match self.sites.iter().position(|site| site == name) {
            Some(index) => Ok(Site::try_from(index)?),
            None => bail!("the fleet has no site `{name}`; its sites are {}", self.sites.join(", ")),
        }
    }

    /// A key for one purpose. It depends on the sites too, since peers that number them differently would
    /// disagree on what "stored at two sites" means.
    pub(crate) fn key(&self, purpose: &str) -> [u8; 32] {
        let material = [&self.secret, &self.sites.join(","), purpose].join("\n");
        blake3::derive_key("gridwise fleet key 1", material.as_bytes())
    }

    /// A fresh certificate for the API, valid for these names.
    pub(crate) fn api_identity(
        &self,
        names: Vec<String>,
    ) -> Result<(CertificateDer<'static>, PrivateKeyDer<'static>)> {
        let authority_key =
            KeyPair::from_pem(&self.authority_key).context("the authority's key is damaged")?;
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name.push(DnType::CommonName, api::SERVER_NAME);
        parameters.use_authority_key_identifier_extension = true;
        parameters.extended_key_usages = vec![rcgen::ExtendedKeyUsagePurpose::ServerAuth];
        let key = KeyPair::generate()?;
        let certificate = parameters.signed_by(&key, &Issuer::new(authority(&self.id), authority_key))?;
        Ok((certificate.into(), PrivateKeyDer::Pkcs8(key.serialize_der().into())))
    }
}

fn authority(id: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, format!("Gridwise fleet {id}"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

/// The file is never readable beyond `mode`, and never half written.
fn replace(path: &Path, text: &str, mode: u32) -> std::io::Result<()> {
    let draft = path.with_extension(format!("{:x}", rand::random::<u32>()));
    let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)
}
