//! `authority.toml`: the keys that no peer needs, and a list of all that they have issued.

use super::certificates::{self, Name, Pem};
use super::fleet_file::check_fleet;
use super::statement::{Holder, Kind, Signer, User, check_name};
use super::{FleetFile, SHARED, files};
use anyhow::{Context, Result, ensure};
use api::{Credential, Role, Serial};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::path::Path;

/// Not `Debug`, so that it cannot be logged.
#[derive(Serialize, Deserialize)]
pub struct Authority {
    id: String,
    sites: Vec<String>,
    secret: String,
    client_token_hash: String,
    signing_seed: String,
    key: String,
    certificate: String,
    issued: Vec<Issued>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Issued {
    #[serde(flatten)]
    pub holder: Holder,
    pub role: Option<Role>,
    pub revoked: bool,
}

impl Authority {
    pub const FILE: &str = "authority.toml";

    /// Also returns the shared credentials. With the `id` of a fleet, these are new keys for its disks.
    pub fn generate(
        id: Option<String>,
        sites: Vec<String>,
        names: &[Name],
    ) -> Result<(Self, FleetFile, Credential)> {
        let id = id.unwrap_or_else(|| hex::encode(rand::random::<[u8; 8]>()));
        check_fleet(&id, &sites)?;
        let [secret, signing_seed, token] = [(); 3].map(|()| hex::encode(rand::random::<[u8; 32]>()));
        let Pem { certificate, key } = certificates::new_authority(&id, names)?;
        let client_token_hash = blake3::hash(token.as_bytes()).to_string();
        let mut authority =
            Self { id, sites, secret, client_token_hash, signing_seed, key, certificate, issued: Vec::new() };
        authority.note(Kind::User, SHARED, Serial::of(token.as_bytes()), Some(Role::Admin));
        let machine = authority.issue_machine(SHARED, None, names.iter().flat_map(Name::hosts).collect())?;
        let fleet = FleetFile { client_token: Some(token.clone()), client_token_hash: None, ..machine };
        let client = authority.credential(token);
        Ok((authority, fleet, client))
    }

    /// Writes a new fleet's four files, over any that are there.
    pub fn init(directory: &Path, id: Option<String>, sites: Vec<String>, names: &[Name]) -> Result<()> {
        let (authority, fleet, client) = Self::generate(id, sites, names)?;
        fs::create_dir_all(directory).with_context(|| directory.display().to_string())?;
        authority.write(directory)?;
        fleet.write(&directory.join("fleet.toml"))?;
        Self::write_credential(&client, &directory.join("client.toml"))?;
        let path = directory.join("authority.pem");
        files::replace(&path, &authority.certificate, 0o644).with_context(|| path.display().to_string())
    }

    pub fn read(directory: &Path) -> Result<Self> {
        Ok(api::parse_secret_toml(&directory.join(Self::FILE), "an authority.toml")?)
    }

    /// The change is on the disk before its outcome is returned, so that nothing is issued which cannot be revoked.
    pub fn change<T>(directory: &Path, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let lock = File::open(directory).and_then(|lock| lock.lock().map(|()| lock));
        let _lock = lock.with_context(|| directory.display().to_string())?;
        let mut authority = Self::read(directory)?;
        let before = authority.revocations()?;
        let outcome = change(&mut authority)?;
        authority.write(directory)?;
        let (shared, revocations) = (directory.join("fleet.toml"), authority.revocations()?);
        if let Some(fleet) = FleetFile::read(&shared).ok().filter(|_| revocations != before) {
            FleetFile { revocations, ..fleet }.write(&shared)?;
        }
        Ok(outcome)
    }

    fn write(&self, directory: &Path) -> Result<()> {
        let text = format!("# For the operator alone. No peer needs it.\n{}", toml::to_string(self)?);
        let path = directory.join(Self::FILE);
        files::replace(&path, &text, files::PRIVATE).with_context(|| path.display().to_string())
    }

    pub fn write_credential(credential: &Credential, path: &Path) -> Result<()> {
        let text = format!("# For a client. Keep it private.\n{}", toml::to_string(credential)?);
        files::replace(path, &text, files::PRIVATE).with_context(|| path.display().to_string())
    }

    pub fn issued(&self) -> &[Issued] {
        &self.issued
    }

    pub fn add_user(&mut self, name: &str, role: Role) -> Result<Credential> {
        check_new_name(name)?;
        let user = User { name: name.to_owned(), role, serial: Serial(rand::random()) };
        self.note(Kind::User, name, user.serial, Some(role));
        Ok(self.credential(self.signer()?.token(&user)))
    }

    /// `hosts` are what browsers may call it. Only a fleet of one site need not be told the `site`.
    pub fn add_machine(&mut self, name: &str, site: Option<&str>, hosts: Vec<String>) -> Result<FleetFile> {
        check_new_name(name)?;
        let site =
            self.sites.iter().find(|one| site.map_or(self.sites.len() == 1, |site| *one == site)).cloned();
        let site = site.with_context(|| format!("--site must be one of {}", self.sites.join(", ")))?;
        self.issue_machine(name, Some(&site), hosts)
    }

    fn issue_machine(&mut self, name: &str, site: Option<&str>, mut hosts: Vec<String>) -> Result<FleetFile> {
        hosts.push(certificates::peer_name(&self.sites));
        let Pem { certificate, key } = certificates::new_machine(&self.id, &self.key, name, site, hosts)?;
        let file = FleetFile {
            id: self.id.clone(),
            sites: self.sites.clone(),
            machine: name.to_owned(),
            secret: self.secret.clone(),
            client_token: None,
            client_token_hash: Some(self.client_token_hash.clone()),
            verifier: self.signer()?.verifier(),
            revocations: self.revocations()?,
            key,
            certificate,
            authority: self.certificate.clone(),
        }
        .checked()?;
        self.note(Kind::Machine, name, file.serial()?, None);
        Ok(file)
    }

    /// Takes note of the token that `fleet.toml` has now, which an operator may have changed by hand.
    pub fn adopt_shared_token(&mut self, fleet: &FleetFile) {
        let Some(token) = &fleet.client_token else { return };
        let hash = blake3::hash(token.as_bytes()).to_string();
        if std::mem::replace(&mut self.client_token_hash, hash.clone()) != hash {
            self.note(Kind::User, SHARED, Serial::of(token.as_bytes()), Some(Role::Admin));
        }
    }

    /// Returns a revocation for each credential that was ever issued in that name.
    pub fn revoke(&mut self, kind: Kind, name: &str) -> Result<Vec<String>> {
        let (signer, mut revocations) = (self.signer()?, Vec::new());
        for issued in self.issued.iter_mut().filter(|one| one.holder.kind == kind && one.holder.name == name)
        {
            issued.revoked = true;
            revocations.push(signer.revocation(&issued.holder));
        }
        ensure!(!revocations.is_empty(), "there is no {} called `{name}`", kind.word());
        Ok(revocations)
    }

    /// With this token, and trusting no machine that has been revoked.
    pub fn credential(&self, token: String) -> Credential {
        let machines = self.revoked().filter(|holder| holder.kind == Kind::Machine);
        let distrusted = machines.map(|holder| holder.serial).collect();
        Credential { token, authority: self.certificate.clone(), distrusted }
    }

    fn revocations(&self) -> Result<Vec<String>> {
        let signer = self.signer()?;
        Ok(self.revoked().map(|holder| signer.revocation(holder)).collect())
    }

    fn revoked(&self) -> impl Iterator<Item = &Holder> {
        self.issued.iter().filter(|issued| issued.revoked).map(|issued| &issued.holder)
    }

    fn note(&mut self, kind: Kind, name: &str, serial: Serial, role: Option<Role>) {
        self.issued.push(Issued {
            holder: Holder { kind, name: name.to_owned(), serial },
            role,
            revoked: false,
        });
    }

    fn signer(&self) -> Result<Signer> {
        Signer::from_seed(&self.signing_seed).context("the authority's signing key is damaged")
    }
}

fn check_new_name(name: &str) -> Result<()> {
    ensure!(name != SHARED, "`{SHARED}` is the name of fleet.toml and client.toml");
    check_name(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn authority(names: &[&str]) -> (Authority, FleetFile, Credential) {
        let names: Vec<_> = names.iter().map(|name| name.parse().unwrap()).collect();
        Authority::generate(None, vec!["a".into()], &names).unwrap()
    }

    /// `add_machine` signs whatever it is asked to, and then checks the certificate as a client would.
    #[test]
    fn the_authority_vouches_for_no_name_that_it_was_not_given() {
        let (mut authority, ..) = authority(&["grid.example.org", "10.1.0.0/16"]);
        for (host, is_valid) in [
            ("n1.grid.example.org", true),
            ("10.1.2.3", true),
            ("example.org", false),
            ("offgrid.example.org", false),
            ("10.2.0.1", false),
            ("2001:db8::1", false),
        ] {
            assert_eq!(authority.add_machine("n1", None, vec![host.into()]).is_ok(), is_valid, "{host}");
        }
    }

    #[test]
    fn a_machine_holds_no_key_of_the_authority_and_no_token() {
        let (mut authority, shared, client) = authority(&[]);
        let machine = authority.add_machine("n1", None, Vec::new()).unwrap();
        let [own, shared] = [&machine, &shared].map(|file| toml::to_string(file).unwrap());
        for secret in [authority.key.lines().nth(2).unwrap(), &authority.signing_seed] {
            assert!(!own.contains(secret) && !shared.contains(secret));
        }
        assert!(!own.contains(&client.token));
        assert_eq!(machine.user(&client.token).unwrap().name, SHARED);
        assert_eq!(machine.user(&authority.client_token_hash), None);
    }
}
