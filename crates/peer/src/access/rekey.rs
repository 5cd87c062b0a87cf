//! New keys for a fleet. Its disks, its sites, and who may use it all stay.

use super::certificates::{Name, names_of};
use super::statement::Verifier;
use super::{Authority, Issued, Kind, SHARED, files};
use anyhow::{Context, Result};
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

const FILES: [&str; 4] = [Authority::FILE, "authority.pem", "fleet.toml", "client.toml"];
const FOLDERS: [&str; 2] = ["users", "machines"];

pub struct Rekeyed {
    /// Where the old files are.
    pub backup: PathBuf,
    /// A new one for each name that had a valid credential.
    pub credentials: Vec<PathBuf>,
}

/// As much of a `fleet.toml` as any release's has.
#[derive(serde::Deserialize)]
struct Fleet {
    id: String,
    sites: Vec<String>,
    verifier: Option<Verifier>,
    #[serde(default)]
    revocations: Vec<String>,
}

/// Without `names` it keeps those that the authority had.
pub fn rekey(directory: &Path, names: &[Name]) -> Result<Rekeyed> {
    let _lock = Authority::lock(directory)?;
    let old = if directory.join(Authority::FILE).exists() {
        Authority::read(directory)
    } else {
        stand_in(directory)
    }?;
    let names =
        if names.is_empty() { names_of(&old.certificate).unwrap_or_default() } else { names.to_vec() };
    let mut new = Authority::new(Some(old.id.clone()), old.sites.clone(), &names)?;
    new.issued.extend(old.issued.iter().filter(|one| one.revoked).cloned());
    old.statements()?.iter().try_for_each(|statement| new.record(statement).map(drop))?;

    // Everything is issued before anything is written, so an error changes nothing.
    let latest = |kind, name| old.issued_to(kind, name).filter(|one| one.is_valid()).last();
    let client = latest(Kind::User, SHARED).map(|_| new.issue_shared_token());
    let fleet = latest(Kind::Machine, SHARED).map(|_| new.issue_shared_machine(&names, client.as_ref()));
    let mut machines = Vec::from_iter(fleet.transpose()?.map(|fleet| (directory.join("fleet.toml"), fleet)));
    let mut users = Vec::from_iter(client.map(|client| (directory.join("client.toml"), client)));
    for Issued { holder, role, expires, site, hosts, .. } in &old.issued {
        let path = |folder| directory.join(format!("{folder}/{}.toml", holder.name));
        let is_latest = latest(holder.kind, &holder.name).is_some_and(|one| one.holder == *holder);
        match role {
            _ if holder.name == SHARED || !is_latest => {}
            Some(role) => users.push((path("users"), new.add_user(&holder.name, *role, *expires)?)),
            None => machines
                .push((path("machines"), new.issue_machine(&holder.name, site.as_deref(), hosts.clone())?)),
        }
    }

    let backup = set_aside(directory).context("cannot back up the old keys")?;
    let credentials: Vec<_> =
        machines.iter().map(|one| &one.0).chain(users.iter().map(|one| &one.0)).cloned().collect();
    credentials
        .iter()
        .filter_map(|path| path.parent())
        .try_for_each(|folder| private_folder().create(folder))?;
    new.write_with_certificate(directory)?;
    machines.iter().try_for_each(|(path, file)| file.write(path))?;
    users.iter().try_for_each(|(path, credential)| Authority::write_credential(credential, path))?;
    Ok(Rekeyed { backup, credentials })
}

/// For an authority that is lost: one that knows what `fleet.toml` says.
fn stand_in(directory: &Path) -> Result<Authority> {
    let fleet: Fleet = api::parse_secret_toml(&directory.join("fleet.toml"), "a fleet's file")?;
    let mut authority = Authority::generate(Some(fleet.id), fleet.sites, &[])?.0;
    let mut statements = fleet.revocations.iter().filter_map(|line| fleet.verifier.as_ref()?.statement(line));
    statements.try_for_each(|statement| authority.record(&statement).map(drop))?;
    Ok(authority)
}

/// Copies first, so that a crash leaves a whole set of the old files in one place.
fn set_aside(directory: &Path) -> Result<PathBuf> {
    let backup = directory.join(format!("before-rekey-{}", crate::since_1970().as_millis()));
    private_folder().create(&backup)?;
    let present = |names: &[&'static str]| {
        Vec::from_iter(names.iter().copied().filter(|name| directory.join(name).exists()))
    };
    for name in present(&FILES) {
        files::replace(&backup.join(name), &fs::read_to_string(directory.join(name))?, files::PRIVATE)?;
    }
    fs::File::open(directory)?.sync_all()?;
    present(&FOLDERS).into_iter().try_for_each(|name| fs::rename(directory.join(name), backup.join(name)))?;
    present(&FILES[1..]).into_iter().try_for_each(|name| fs::remove_file(directory.join(name)))?;
    Ok(backup)
}

fn private_folder() -> DirBuilder {
    let mut builder = DirBuilder::new();
    builder.recursive(true).mode(0o700);
    builder
}
