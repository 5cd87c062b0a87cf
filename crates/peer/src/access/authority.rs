//! `authority.toml`: the keys that no peer needs, and a list of all that they have issued.

use super::certificates::{self, Name, Pem};
use super::eras::{self, LAST_CREDENTIAL, Step};
use super::fleet_file::check_fleet;
use super::key_folder::KeyFolder;
use super::revocations::OF_A_MACHINE;
use super::statement::{SHARED, Signer, Statement, User, check_name};
use super::unsettled::Unsettled;
use super::{FleetFile, Sites, files};
use anyhow::{Context, Result, ensure};
use api::{Credential, Ended, Holder, Kind, Role, Serial};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;

/// A name that was never revoked gets numbers below any date since 2004, and so below every revocation.
const FIRST_NUMBERS: std::ops::Range<u64> = 1..1 << 40;

/// Not `Debug`, so that it cannot be logged.
#[derive(Serialize, Deserialize)]
pub struct Authority {
    pub(super) id: String,
    /// Those of `gridwise init`.
    pub(super) sites: Vec<String>,
    secret: String,
    client_token_hash: String,
    signing_seed: String,
    key: String,
    pub(super) certificate: String,
    /// The last site's serial, so that they grow even if the clock goes back.
    #[serde(default)]
    clock: u64,
    /// Signed lines: revocations, and changes of the sites.
    #[serde(default)]
    statements: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "Unsettled::is_empty")]
    pub unsettled: Unsettled,
    pub(super) issued: Vec<Issued>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Issued {
    #[serde(flatten)]
    pub holder: Holder,
    pub role: Option<Role>,
    /// In seconds since 1970.
    pub expires: Option<u64>,
    pub site: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<String>,
    /// That of a machine's certificate. Older files lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    number: Option<u64>,
    pub revoked: bool,
}

impl Issued {
    fn to(holder: Holder) -> Self {
        Self {
            holder,
            role: None,
            expires: None,
            site: None,
            hosts: Vec::new(),
            number: None,
            revoked: false,
        }
    }

    fn number(&self) -> Option<u64> {
        match self.holder.kind {
            Kind::User => Some(self.holder.serial.number().unwrap_or(0)),
            Kind::Machine => self.number,
        }
    }

    pub fn is_valid(&self) -> bool {
        !self.revoked && self.expires.is_none_or(|expires| crate::since_1970().as_secs() < expires)
    }
}

/// Its files.
impl Authority {
    pub const FILE: &str = "authority.toml";

    /// New keys, which have issued nothing. With the `id` of a fleet, they are for its disks.
    pub(super) fn new(id: Option<String>, sites: Vec<String>, names: &[Name]) -> Result<Self> {
        let id = id.unwrap_or_else(|| hex::encode(rand::random::<[u8; 8]>()));
        check_fleet(&id, &sites)?;
        let [secret, signing_seed, client_token_hash] = [(); 3].map(|()| random_secret());
        let Pem { certificate, key } = certificates::new_authority(&id, names)?;
        let (clock, statements, unsettled, issued) = Default::default();
        Ok(Self {
            id,
            sites,
            secret,
            client_token_hash,
            signing_seed,
            key,
            certificate,
            clock,
            statements,
            unsettled,
            issued,
        })
    }

    /// Also returns the shared credentials.
    pub fn generate(
        id: Option<String>,
        sites: Vec<String>,
        names: &[Name],
    ) -> Result<(Self, FleetFile, Credential)> {
        let mut authority = Self::new(id, sites, names)?;
        let client = authority.issue_shared_token()?;
        let fleet = authority.issue_shared_machine(names, Some(&client))?;
        Ok((authority, fleet, client))
    }

    /// Writes a new fleet's four files.
    pub fn init(directory: &Path, sites: Vec<String>, names: &[Name]) -> Result<()> {
        let (authority, fleet, client) = Self::generate(None, sites, names)?;
        durable::create_folder(directory, 0o777).with_context(|| directory.display().to_string())?;
        let folder = KeyFolder::open(directory)?;
        if folder.was_interrupted && Self::read_held(directory)?.sites == authority.sites {
            return Ok(());
        }
        let existing = |name| Some(directory.join(name)).filter(|path| path.exists());
        if let Some(path) = existing(Self::FILE).or(existing("fleet.toml")) {
            anyhow::bail!("{} exists; to change its secrets, use --rekey", path.display());
        }
        if let Some(path) = existing("client.toml") {
            anyhow::bail!("{} exists, and is another fleet's credential", path.display());
        }
        folder.change(|new| {
            authority.write_with_certificate(new)?;
            fleet.write(&new.join("fleet.toml"))?;
            Self::write_credential(&client, &new.join("client.toml"))
        })
    }

    pub fn read(directory: &Path) -> Result<Self> {
        let _folder = KeyFolder::open(directory)?;
        Self::read_held(directory)
    }

    /// It takes in what the `fleet.toml` beside it has. That may be newer, if this file is from a backup, and an
    /// operator may have changed its token by hand.
    pub(super) fn read_held(directory: &Path) -> Result<Self> {
        let mut authority: Self = api::parse_secret_toml(&directory.join(Self::FILE), "an authority.toml")?;
        let Ok(shared) = FleetFile::read(&directory.join("fleet.toml")) else { return Ok(authority) };
        ensure!(
            shared.authority == authority.certificate,
            "{} and fleet.toml in {} have different keys. Restore both from after the last --rekey",
            Self::FILE,
            directory.display()
        );
        shared.client_token.as_ref().inspect(|token| authority.set_shared_token(token));
        authority.learn(&shared.revocations)?;
        Ok(authority)
    }

    /// The change is on the disk before its outcome is returned, so that nothing is issued which is not listed.
    pub fn change<T>(directory: &Path, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let folder = KeyFolder::open(directory)?;
        let mut authority = Self::read_held(directory)?;
        let outcome = change(&mut authority)?;
        let (shared, revocations) = (FleetFile::read(&directory.join("fleet.toml")), authority.lines()?);
        folder.change(|new| {
            if let Some(fleet) = shared.ok().filter(|fleet| fleet.revocations != revocations) {
                FleetFile { revocations, ..fleet }.write(&new.join("fleet.toml"))?;
            }
            authority.write(new)
        })?;
        Ok(outcome)
    }

    fn write(&self, directory: &Path) -> Result<()> {
        let text = format!("# For the operator alone. No peer needs it.\n{}", toml::to_string(self)?);
        let path = directory.join(Self::FILE);
        files::replace(&path, &text, files::PRIVATE).with_context(|| path.display().to_string())
    }

    pub(super) fn write_with_certificate(&self, directory: &Path) -> Result<()> {
        self.write(directory)?;
        let path = directory.join("authority.pem");
        files::replace(&path, &self.certificate, 0o644).with_context(|| path.display().to_string())
    }

    pub fn write_credential(credential: &Credential, path: &Path) -> Result<()> {
        let text = format!("# For a client. Keep it private.\n{}", toml::to_string(credential)?);
        files::replace(path, &text, files::PRIVATE).with_context(|| path.display().to_string())
    }
}

/// What it issues.
impl Authority {
    pub fn issued(&self) -> &[Issued] {
        &self.issued
    }

    pub fn issued_to(&self, kind: Kind, name: &str) -> impl Iterator<Item = &Issued> {
        self.issued.iter().filter(move |one| one.holder.kind == kind && one.holder.name == name)
    }

    /// It is marked as revoked before the fleet has heard, and that may have failed.
    pub fn may_still_work(&self, one: &Issued) -> bool {
        let last = self.ended().last(one.holder.kind, &one.holder.name);
        Issued { revoked: one.revoked && eras::has_succeeded(one.number(), last), ..one.clone() }.is_valid()
    }

    /// `expires` is in seconds since 1970.
    pub fn add_user(&mut self, name: &str, role: Role, expires: Option<u64>) -> Result<Credential> {
        check_new_name(name)?;
        let user = User { name: name.to_owned(), role, serial: self.next_number(Kind::User, name)?, expires };
        self.issued.push(Issued { role: Some(role), expires, ..Issued::to(user.holder()) });
        self.credential(self.signer()?.token(&user))
    }

    /// `hosts` are what browsers may call it. Only a fleet of one site need not be told the `site`.
    pub fn add_machine(&mut self, name: &str, site: Option<&str>, hosts: Vec<String>) -> Result<FleetFile> {
        check_new_name(name)?;
        let sites = self.sites()?;
        let site = site.or((sites.names.len() == 1).then(|| &*sites.names[0]));
        let site = site.filter(|site| sites.find(site).is_ok());
        let site = site.with_context(|| format!("--site must be one of {sites}"))?;
        let homes = self.issued_to(Kind::Machine, name).filter(|one| one.is_valid());
        if let Some(home) = homes.flat_map(|one| &one.site).find(|home| *home != site) {
            anyhow::bail!("{name} has a credential for site {home}: revoke that first");
        }
        self.issue_machine(name, Some(site), hosts)
    }

    pub(super) fn issue_machine(
        &mut self,
        name: &str,
        site: Option<&str>,
        hosts: Vec<String>,
    ) -> Result<FleetFile> {
        let (number, all_hosts) = (
            self.next_number(Kind::Machine, name)?,
            [&hosts[..], &[certificates::peer_name(&self.sites)]].concat(),
        );
        let Pem { certificate, key } =
            certificates::new_machine(&self.id, &self.key, name, site, number, all_hosts)?;
        let file = FleetFile {
            id: self.id.clone(),
            sites: self.sites.clone(),
            machine: name.to_owned(),
            secret: self.secret.clone(),
            client_token: None,
            client_token_hash: Some(self.client_token_hash.clone()),
            verifier: self.signer()?.verifier(),
            revocations: self.lines()?,
            unsettled: self.unsettled.sealed(&self.signer()?),
            key,
            certificate,
            authority: self.certificate.clone(),
        }
        .checked()?;
        self.issued.push(Issued {
            site: site.map(str::to_owned),
            hosts,
            number: Some(number.0),
            ..Issued::to(file.subject()?.holder)
        });
        Ok(file)
    }

    pub(super) fn issue_shared_machine(
        &mut self,
        names: &[Name],
        client: Option<&Credential>,
    ) -> Result<FleetFile> {
        let file = self.issue_machine(SHARED, None, names.iter().flat_map(Name::hosts).collect())?;
        Ok(match client {
            Some(client) => {
                FleetFile { client_token: Some(client.token.clone()), client_token_hash: None, ..file }
            }
            None => file,
        })
    }

    pub(super) fn issue_shared_token(&mut self) -> Result<Credential> {
        let token = random_secret();
        self.set_shared_token(&token);
        self.credential(token)
    }

    fn set_shared_token(&mut self, token: &str) {
        let hash = blake3::hash(token.as_bytes()).to_string();
        if std::mem::replace(&mut self.client_token_hash, hash.clone()) != hash {
            let holder =
                Holder { kind: Kind::User, name: SHARED.into(), serial: Serial::of(token.as_bytes()) };
            self.issued.push(Issued { role: Some(Role::Admin), ..Issued::to(holder) });
        }
    }

    /// With this token, and trusting no machine that has been revoked.
    pub fn credential(&self, token: String) -> Result<Credential> {
        let machines = self.revoked().filter(|holder| holder.kind == Kind::Machine);
        Ok(Credential {
            token,
            authority: self.certificate.clone(),
            verifier: Some(self.signer()?.verifier().0),
            revocations: self.lines()?.into_iter().filter(|line| line.starts_with(OF_A_MACHINE)).collect(),
            distrusted: machines.map(|holder| holder.serial).collect(),
        })
    }

    /// It says which revocation the credential follows, and nothing of when it was issued.
    fn next_number(&self, kind: Kind, name: &str) -> Result<Serial> {
        let ended = self.ended();
        let least = ended.last(kind, name).map_or_else(|| rand::random_range(FIRST_NUMBERS), |last| last + 1);
        ensure!(
            least <= LAST_CREDENTIAL,
            "{name} has been revoked too often to be used again: choose another name"
        );
        Ok(self.unused(least, &ended))
    }

    fn unused(&self, mut number: u64, ended: &Ended) -> Serial {
        while ended.named(Serial(number)).is_some()
            || self.issued.iter().any(|one| one.number() == Some(number))
        {
            number += 1;
        }
        Serial(number)
    }

    pub(super) fn signer(&self) -> Result<Signer> {
        Signer::from_seed(&self.signing_seed).context("the authority's signing key is damaged")
    }
}

/// What it declares.
impl Authority {
    /// The first line ends all that was issued in that name, unless that follows a revocation which this file has yet
    /// to [learn](Self::learn). A short step also repeats the revocation before it, by which a peer sees that it has missed
    /// that.
    pub fn revoke(&mut self, kind: Kind, name: &str, step: Step) -> Result<Vec<String>> {
        check_name(name)?;
        let (ended, holder) = (self.ended(), |serial| Holder { kind, name: name.into(), serial });
        let last = self.issued_to(kind, name).filter_map(Issued::number).chain(ended.last(kind, name)).max();
        let mut holders = vec![holder(self.unused(step.after(last), &ended))];
        if step == Step::Short {
            holders.extend(ended.last(kind, name).map(Serial).map(holder));
        }
        holders.into_iter().map(|holder| self.record(&Statement::Revoked(holder))).collect()
    }

    pub fn sites(&self) -> Result<Sites> {
        Ok(Sites::new(&self.sites, self.statements()?))
    }

    /// One that is in use is left as it is, so that the command can be repeated.
    pub fn add_site(&mut self, name: &str) -> Result<()> {
        if self.sites()?.in_use().any(|(_, site)| site == name) {
            return Ok(());
        }
        check_fleet(&self.id, &[self.sites()?.names, vec![name.into()]].concat())?;
        let added = Statement::SiteAdded(name.into(), Serial(now().max(self.clock + 1)));
        self.record(&added).map(drop)
    }

    /// It does not [record](Self::record) it, since the fleet may yet refuse.
    pub fn sign_retirement(&mut self, name: &str) -> Result<String> {
        let sites = self.sites()?;
        ensure!(
            sites.names.iter().any(|site| site == name),
            "the fleet has no site `{name}`; its sites are {sites}"
        );
        let others = sites.in_use().filter(|&(_, site)| site != name).count();
        ensure!(others >= 2, "a fleet never shrinks below two sites: add another first");
        let line = self.signer()?.statement(&Statement::SiteRetired(name.into()));
        self.unsettled.add(&line);
        Ok(line)
    }

    /// Returns it signed.
    pub fn record(&mut self, statement: &Statement) -> Result<String> {
        let line = self.signer()?.statement(statement);
        let is_new = self.statements.insert(line.clone());
        match statement {
            Statement::Revoked(holder) => {
                let mut ended = Ended::default();
                ended.add(holder);
                for one in &mut self.issued {
                    // Without its number, a machine is known to come only before what is new.
                    let number = one.number().unwrap_or(if is_new { 0 } else { u64::MAX });
                    one.revoked |= ended.covers(&one.holder, number);
                }
            }
            Statement::SiteAdded(_, serial) => self.clock = self.clock.max(serial.number().unwrap_or(0)),
            Statement::SiteRetired(_) => self.unsettled.settle(statement),
            Statement::ForNewKeys(_) => {}
        }
        Ok(line)
    }

    /// Takes in lines that a copy of this authority has signed. Returns whether any was new.
    pub fn learn(&mut self, lines: &[String]) -> Result<bool> {
        let (verifier, known) = (self.signer()?.verifier(), self.statements.len());
        for line in lines {
            if !self.statements.contains(line)
                && let Some(statement) = verifier.statement(line)
            {
                self.record(&statement)?;
            }
        }
        Ok(self.statements.len() > known)
    }

    fn ended(&self) -> Ended {
        let mut ended = Ended::default();
        for line in &self.statements {
            if let Some(Statement::Revoked(holder)) = Statement::unchecked(line) {
                ended.add(&holder);
            }
        }
        ended
    }

    pub(super) fn statements(&self) -> Result<Vec<Statement>> {
        let verifier = self.signer()?.verifier();
        Ok(self.lines()?.iter().filter_map(|line| verifier.statement(line)).collect())
    }

    /// A file from 0.2 only marks what it has revoked.
    fn lines(&self) -> Result<Vec<String>> {
        let (signer, ended) = (self.signer()?, self.ended());
        let is_only_marked =
            |one: &&Issued| one.revoked && !ended.covers(&one.holder, one.number().unwrap_or(0));
        let marked = self.issued.iter().filter(is_only_marked);
        let marked = marked.map(|one| signer.statement(&Statement::Revoked(one.holder.clone())));
        Ok(Vec::from_iter(marked.chain(self.statements.iter().cloned()).collect::<BTreeSet<_>>()))
    }

    fn revoked(&self) -> impl Iterator<Item = &Holder> {
        self.issued.iter().filter(|issued| issued.revoked).map(|issued| &issued.holder)
    }
}

/// In milliseconds since 1970.
fn now() -> u64 {
    crate::since_1970().as_millis() as u64
}

fn random_secret() -> String {
    hex::encode(rand::random::<[u8; 32]>())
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
