//! New keys for a fleet. Its disks, its sites, and who may use it all stay.

use super::certificates::{Name, names_of};
use super::key_folder::KeyFolder;
use super::new_keys::{NewKeys, OLD_KEYS};
use super::statement::{SHARED, Verifier};
use super::{Authority, Issued, Kind, files};
use anyhow::{Context, Result};
use std::fs;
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
    authority: String,
    #[serde(default)]
    revocations: Vec<String>,
}

/// Without `names` it keeps those that the authority had.
pub fn rekey(directory: &Path, names: &[Name]) -> Result<Rekeyed> {
    let folder = KeyFolder::open(directory)?;
    let old = if directory.join(Authority::FILE).exists() {
        Authority::read_held(directory)
    } else {
        stand_in(directory)
    }?;
    let names =
        if names.is_empty() { names_of(&old.certificate).unwrap_or_default() } else { names.to_vec() };
    let mut new = Authority::new(Some(old.id.clone()), old.sites.clone(), &names)?;
    new.issued.extend(old.issued.iter().filter(|one| one.revoked).cloned());
    new.unsettled = old.unsettled.renewed(&new.signer()?);
    old.statements()?.iter().try_for_each(|statement| new.record(statement).map(drop))?;

    // Everything is issued before anything is written, so an error changes nothing.
    let latest = |kind, name| old.issued_to(kind, name).filter(|one| one.is_valid()).last();
    let client = latest(Kind::User, SHARED).map(|_| new.issue_shared_token()).transpose()?;
    let fleet = latest(Kind::Machine, SHARED).map(|_| new.issue_shared_machine(&names, client.as_ref()));
    let mut machines = Vec::from_iter(fleet.transpose()?.map(|fleet| (PathBuf::from("fleet.toml"), fleet)));
    let mut users = Vec::from_iter(client.map(|client| (PathBuf::from("client.toml"), client)));
    for Issued { holder, role, expires, site, hosts, .. } in &old.issued {
        let path = |folder| PathBuf::from(format!("{folder}/{}.toml", holder.name));
        let is_latest = latest(holder.kind, &holder.name).is_some_and(|one| one.holder == *holder);
        match role {
            _ if holder.name == SHARED || !is_latest => {}
            Some(role) => users.push((path("users"), new.add_user(&holder.name, *role, *expires)?)),
            None => machines
                .push((path("machines"), new.issue_machine(&holder.name, site.as_deref(), hosts.clone())?)),
        }
    }

    let backup = set_aside(directory).context("cannot back up the old keys")?;
    let paths = Vec::from_iter(machines.iter().map(|one| &one.0).chain(users.iter().map(|one| &one.0)));
    folder.change(|next| {
        // A shared credential that was revoked has no successor, and its old file goes.
        for name in FILES[2..].iter().filter(|name| !paths.iter().any(|path| *path == Path::new(name))) {
            files::replace(&next.join(name), "", files::PRIVATE)?;
        }
        paths
            .iter()
            .try_for_each(|path| durable::create_folder(durable::folder_of(&next.join(path)), 0o700))?;
        new.write_with_certificate(next)?;
        machines.iter().try_for_each(|(path, file)| file.write(&next.join(path)))?;
        users
            .iter()
            .try_for_each(|(path, credential)| Authority::write_credential(credential, &next.join(path)))
    })?;
    Ok(Rekeyed { backup, credentials: paths.into_iter().map(|path| directory.join(path)).collect() })
}

/// For an authority that is lost: one that knows what `fleet.toml` says.
fn stand_in(directory: &Path) -> Result<Authority> {
    let fleet: Fleet = api::parse_secret_toml(&directory.join("fleet.toml"), "a fleet's file")?;
    let names = names_of(&fleet.authority).unwrap_or_default();
    let mut authority = Authority::generate(Some(fleet.id), fleet.sites, &names)?.0;
    let mut statements = fleet.revocations.iter().filter_map(|line| fleet.verifier.as_ref()?.statement(line));
    statements.try_for_each(|statement| authority.record(&statement).map(drop))?;
    Ok(authority)
}

/// The files are only copied, so that a rekeying that fails can be repeated from them.
fn set_aside(directory: &Path) -> Result<PathBuf> {
    // The names say which keys came later, so they grow even if the clock goes back.
    let time = |old: &PathBuf| old.file_name()?.to_str()?.strip_prefix(OLD_KEYS)?.parse::<u64>().ok();
    let last = NewKeys::replaced_by(directory).iter().filter_map(time).max().unwrap_or(0);
    let backup =
        directory.join(format!("{OLD_KEYS}{}", crate::since_1970().as_millis().max(u128::from(last) + 1)));
    durable::create_folder(&backup, 0o700)?;
    let present = |names: &[&'static str]| {
        Vec::from_iter(names.iter().copied().filter(|name| directory.join(name).exists()))
    };
    for name in present(&FILES) {
        durable::replace(&backup.join(name), &fs::read(directory.join(name))?, files::PRIVATE)?;
    }
    present(&FOLDERS).into_iter().try_for_each(|name| fs::rename(directory.join(name), backup.join(name)))?;
    durable::sync_folder(&backup)?;
    Ok(backup)
}
