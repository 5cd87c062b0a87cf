//! `client.toml`: what a planner needs to use a fleet, and no more.

use crate::{Serial, Verifier};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Every peer's API certificate holds this name, so that a client may reach it at any address.
pub const SERVER_NAME: &str = "gridwise";

/// Not `Debug`, so that it cannot be logged.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credential {
    pub token: String,
    /// The certificates, in PEM, that peers' API certificates are checked against.
    pub authority: String,
    /// Checks revocations. Older files lack it.
    pub verifier: Option<Verifier>,
    /// Of machines, which are never shown the token.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revocations: Vec<String>,
    /// The same by serial, which is all that an older file has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub distrusted: Vec<Serial>,
}

#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error("{0}")]
    Wrong(String),
    #[error("{0}")]
    Unreadable(String, #[source] std::io::Error),
}

impl Credential {
    pub fn read(path: &Path) -> Result<Self, CredentialError> {
        parse_secret_toml(path, "a client.toml")
    }
}

/// A warning, if other users can read this secret. systemd and Kubernetes hand one over as root's, with mode 0440.
pub fn exposure(path: &Path) -> Option<String> {
    let file = std::fs::metadata(path).ok().filter(|file| file.is_file() || file.is_dir())?;
    let others = if file.uid() == 0 && file.mode() & 0o777 == 0o440 { 0o004 } else { 0o044 };
    let (path, mode) = (path.display(), file.mode() & 0o777);
    (mode & others != 0).then(|| format!("other users can read {path} (mode {mode:o}): chmod go-rwx {path}"))
}

/// The parser's own errors quote the file, so they are not passed on.
pub fn parse_secret_toml<T: DeserializeOwned>(path: &Path, expected: &str) -> Result<T, CredentialError> {
    let name = path.display();
    let text = std::fs::read_to_string(path)
        .map_err(|error| CredentialError::Unreadable(name.to_string(), error))?;
    // Line ends within a certificate would be kept, and two files' certificates are compared.
    toml::from_str(&text.replace("\r\n", "\n"))
        .map_err(|_| CredentialError::Wrong(format!("{name}: not {expected} as `gridwise init` writes it")))
}
