//! What `user` and `machine` share: the directory of `init`, lists and revocations.

use crate::exit::Exit;
use crate::remote::{address, warn_if_exposed};
use crate::show;
use anyhow::{Context, Result, ensure};
use api::{Client, Credential};
use peer::FleetFile;
use peer::access::{Authority, Kind};
use std::path::{Path, PathBuf};

/// Enough to look for them.
const MISSING_SHOWN: usize = 8;

#[derive(clap::Args)]
pub struct Keys {
    /// The directory that `gridwise init` wrote
    #[arg(long, value_name = "DIR", env = "GRIDWISE_KEYS")]
    keys: PathBuf,
}

#[derive(clap::Args)]
pub struct List {
    #[command(flatten)]
    keys: Keys,

    /// Print JSON, one object a line
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Revoke {
    name: String,

    #[command(flatten)]
    keys: Keys,

    /// Peers' --api addresses. Any that answers will do
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_PEER", value_delimiter = ',', required = true, value_parser = address)]
    peer: Vec<String>,

    /// Check the peers against this credential's authority too. Its token is not sent
    #[arg(long, value_name = "FILE", env = "GRIDWISE_CLIENT")]
    client: Option<PathBuf>,

    /// Print JSON, one object a line
    #[arg(long)]
    json: bool,
}

impl Keys {
    pub fn change<T>(&self, change: impl FnOnce(&mut Authority) -> Result<T>) -> Result<T> {
        warn_if_exposed(&self.keys.join(Authority::FILE));
        Authority::change(&self.keys, |authority| {
            if let Ok(shared) = FleetFile::read(&self.keys.join("fleet.toml")) {
                authority.adopt_shared_token(&shared);
            }
            change(authority)
        })
    }
}

/// A slip of the hand must not cost the only copy of a secret.
pub fn require_new(path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{} exists", path.display());
    let directory = std::path::absolute(path)?.with_file_name("");
    ensure!(directory.is_dir(), "{} is not a directory", directory.display());
    Ok(())
}

impl List {
    pub fn run(self, kind: Kind) -> Result<Exit> {
        let authority = Authority::read(&self.keys.keys)?;
        let mut issued = authority.issued().iter().filter(|issued| issued.holder.kind == kind);
        if self.json {
            issued.try_for_each(show::json)?;
            return Ok(Exit::Done);
        }
        let rows = issued.map(|issued| {
            let role = issued.role.map_or("peer".into(), |role| role.to_string());
            let state = if issued.revoked { "revoked" } else { "" };
            [issued.holder.name.clone(), role, issued.holder.serial.to_string(), state.into()]
        });
        show::table(["name", "role", "serial", ""], 0..0, rows)?;
        Ok(Exit::Done)
    }
}

impl Revoke {
    pub fn run(self, kind: Kind) -> Result<Exit> {
        let other = self.client.as_deref().map(Credential::read).transpose()?;
        let (revocations, mut credential) = self.keys.change(|authority| {
            Ok((authority.revoke(kind, &self.name)?, authority.credential(String::new())))
        })?;
        credential.authority.extend(other.map(|other| other.authority));
        let client = Client::new(&credential, self.peer)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        for revocation in revocations.iter().rev() {
            let revoked = runtime
                .block_on(client.revoke(revocation))
                .context("the fleet may not know of it yet, so repeat this")?;
            if self.json {
                show::json(&revoked)?;
                continue;
            }
            show::line(format!(
                "{} ({}): revoked, and stored by {} peers",
                revoked.name, revoked.serial, revoked.peers
            ))?;
            if let count @ 1.. = revoked.missing.len() {
                let some = revoked.missing[..count.min(MISSING_SHOWN)].join(", ");
                show::line(format!("{count} did not answer, and learn of it when they return: {some}"))?;
            }
        }
        runtime.shutdown_background();
        Ok(Exit::Done)
    }
}
