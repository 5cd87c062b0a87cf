//! `client.toml`: what a planner needs to use a fleet, and no more.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::path::Path;

/// Every peer's API certificate holds this name, so that a client may reach it at any address.
pub const SERVER_NAME: &str = "gridwise";

/// Not `Debug`, so that it cannot be logged.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credential {
    pub token: String,
    /// The certificate, in PEM, that peers' API certificates are checked against.
    pub authority: String,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CredentialError(pub(crate) String);

impl Credential {
    pub fn read(path: &Path) -> Result<Self, CredentialError> {
        parse_secret_toml(path, "a client.toml")
    }
}

/// The parser's own errors quote the file, so they are not passed on.
pub fn parse_secret_toml<T: DeserializeOwned>(path: &Path, expected: &str) -> Result<T, CredentialError> {
    let fault = |fault: String| CredentialError(format!("{}: {fault}", path.display()));
    let text = std::fs::read_to_string(path).map_err(|error| fault(error.to_string()))?;
    toml::from_str(&text).map_err(|_| fault(format!("not {expected} as `gridwise init` writes it")))
}
