//! What `user`, `machine` and `site` share: the directory of `init`, lists and revocations.

use crate::exit::Exit;
use crate::remote::{address, revoked_machines, warn_if_exposed};
use crate::show;
use anyhow::{Context, Result, ensure};
use api::{Client, Credential, Revoked};
use peer::access::{Authority, Issued, Kind, NewKeys, Statement, Step};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tokio::time::timeout;

/// Enough to look for them.
const PEERS_SHOWN: usize = 8;
/// A lost copy of the authority may be one era ahead of the fleet.
const LONG_STEPS: usize = 2;
const WAIT_FOR_REFUSAL: Duration = Duration::from_secs(10);
const UNSURE: &str = "the fleet may not know of it yet, so repeat this";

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

    /// The name is not in the list, as after authority.toml was restored from a backup
    #[arg(long)]
    unlisted: bool,

    #[command(flatten)]
    keys: Keys,

    #[command(flatten)]
    fleet: Audience,
}

// The peers that are told what the authority has signed.
#[derive(clap::Args)]
pub struct Audience {
    /// Peers' --api addresses. Any that answers will do
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_PEER", value_delimiter = ',', value_parser = address)]
    peer: Vec<String>,

    /// Check the peers against this credential's authority too. Its token is not sent
    #[arg(long, value_name = "FILE", env = "GRIDWISE_CLIENT")]
    client: Option<PathBuf>,

    /// Print JSON, one object a line
    #[arg(long)]
    pub json: bool,
}

impl Keys {
    pub fn change<T>(&self, change: impl FnOnce(&mut Authority) -> Result<T>) -> Result<T> {
        warn_if_exposed(&self.keys.join(Authority::FILE));
        Authority::change(&self.keys, change)
    }

    /// A change that returns signed lines. They hold for the keys that have replaced these, too.
    pub fn declare(&self, sign: impl FnOnce(&mut Authority) -> Result<Vec<String>>) -> Result<Vec<String>> {
        let lines = self.change(sign)?;
        NewKeys::after(&self.keys)?.iter().try_for_each(|new| new.record(&lines))?;
        Ok(lines)
    }

    /// It is unsettled until it is declared or dropped, for the keys that have replaced these too.
    pub fn sign_retirement(&self, site: &str) -> Result<String> {
        let line = self.change(|authority| authority.sign_retirement(site))?;
        NewKeys::after(&self.keys)?.iter().try_for_each(|new| new.add_unsettled(&line))?;
        Ok(line)
    }

    pub fn drop_unsettled(&self, retirement: &Statement) -> Result<()> {
        NewKeys::after(&self.keys)?.iter().try_for_each(|new| new.settle(retirement))?;
        self.change(|authority| {
            authority.unsettled.settle(retirement);
            Ok(())
        })
    }

    pub fn read(&self) -> Result<Authority> {
        Authority::read(&self.keys)
    }

    pub fn are_replaced(&self) -> Result<bool> {
        Ok(!NewKeys::after(&self.keys)?.is_empty())
    }

    /// The old keys are not tried unasked, since a thief who has them could answer for the fleet.
    fn explain(&self, mut error: api::Error) -> anyhow::Error {
        let old = Vec::from_iter(NewKeys::replaced_by(&self.keys).iter().map(|it| it.display().to_string()));
        if !old.is_empty() && error.message.contains("not of this credential's fleet") {
            error.message += &format!(
                ". If the peers have yet to restart with the new keys, give --keys {}",
                old.join(" or ")
            );
        }
        error.into()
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
        let authority = self.keys.read()?;
        let mut issued = authority.issued().iter().filter(|issued| issued.holder.kind == kind);
        if self.json {
            issued.try_for_each(show::json)?;
            return Ok(Exit::Done);
        }
        let rows = issued.map(|issued| {
            let place =
                issued.role.map(|role| role.to_string()).or(issued.site.clone()).unwrap_or("any".into());
            [issued.holder.name.clone(), place, issued.holder.serial.to_string(), state(issued)]
        });
        show::table(["name", if kind == Kind::User { "role" } else { "site" }, "serial", ""], 0..0, rows)?;
        Ok(Exit::Done)
    }
}

fn state(issued: &Issued) -> String {
    let date =
        |seconds| humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
    match issued.expires {
        _ if issued.revoked => "revoked".into(),
        Some(expires) if issued.is_valid() => format!("until {}", date(expires)),
        Some(_) => "expired".into(),
        None => String::new(),
    }
}

impl Revoke {
    pub fn run(self, kind: Kind) -> Result<Exit> {
        let Self { name, unlisted, keys, fleet } = self;
        ensure!(
            unlisted || keys.read()?.issued_to(kind, &name).next().is_some(),
            "there is no {} called `{name}`. If it was added after this authority.toml was backed up, use --unlisted",
            kind.word()
        );
        fleet.revoke(&keys, kind, &name)?;
        Ok(Exit::Done)
    }
}

impl Audience {
    pub fn revoke(&self, keys: &Keys, kind: Kind, name: &str) -> Result<()> {
        self.require_peers()?;
        if kind == Kind::Machine {
            self.repeat_last_step(keys, name).context(UNSURE)?;
        }
        // Returns whether the fleet has a revocation that this copy of the authority lacked.
        let take = |step| {
            let revocations = keys.declare(|authority| authority.revoke(kind, name, step))?;
            let mut revoked = self.tell(keys, &revocations).context(UNSURE)?;
            let is_behind = keys.change(|authority| authority.learn(&std::mem::take(&mut revoked.others)))?;
            anyhow::Ok((revoked, is_behind))
        };
        let (mut revoked, mut long_steps) = (Revoked::default(), 0..LONG_STEPS);
        let mut next = Some(Step::Short);
        while let Some(step) = next {
            let is_behind;
            (revoked, is_behind) = take(step)?;
            next = if is_behind { Some(Step::Short) } else { long_steps.next().map(|_| Step::Long) };
        }
        self.report(&revoked, "revoked")
    }

    /// It may have reached nobody. If it came together with the next, every peer would take itself for late. The line
    /// before it goes along, by which one that is late sees that.
    fn repeat_last_step(&self, keys: &Keys, machine: &str) -> Result<()> {
        let authority = keys.read()?;
        if authority.issued_to(Kind::Machine, machine).any(|issued| !issued.revoked) {
            return Ok(());
        }
        let numbered = |line: String| match Statement::unchecked(&line)? {
            Statement::Revoked(holder) if holder.name == machine => Some((holder.serial.number()?, line)),
            _ => None,
        };
        let lines = authority.credential(String::new())?.revocations;
        let mut lines = Vec::from_iter(lines.into_iter().filter_map(numbered));
        lines.sort();
        let [.., (_, before), (_, last)] = &lines[..] else { return Ok(()) };
        match self.tell(keys, &[last.clone(), before.clone()]) {
            // A peer that has no quorum takes the next line too.
            Err(error) if !error.to_string().contains("holds here") => Err(error),
            _ => Ok(()),
        }
    }

    pub fn has_peers(&self) -> bool {
        !self.peer.is_empty()
    }

    pub fn require_peers(&self) -> Result<()> {
        ensure!(self.has_peers(), "the fleet must be told of this: give --peer");
        Ok(())
    }

    pub fn tell(&self, keys: &Keys, statements: &[String]) -> Result<Revoked> {
        let (authority, mut lines) = (keys.read()?, statements.to_vec());
        for new in NewKeys::after(&keys.keys)? {
            lines.extend(new.countersign(&authority, statements)?);
        }
        let reply =
            self.ask(authority.credential(String::new())?, async |client| client.revoke(&lines).await)?;
        reply.map_err(|error| keys.explain(error))
    }

    /// Whether a peer says at once that it is revoked. A fleet that is down must not stop a user from being added.
    pub fn refuses(&self, credential: &Credential) -> bool {
        let ask =
            async |client: Client| timeout(WAIT_FOR_REFUSAL, client.patience(Duration::ZERO).fleet()).await;
        let is_revoked = |error: &api::Error| {
            error.message.contains("credential of") && error.message.contains("is revoked")
        };
        self.has_peers()
            && matches!(self.ask(credential.clone(), ask), Ok(Ok(Err(error))) if is_revoked(&error))
    }

    fn ask<T>(&self, mut credential: Credential, ask: impl AsyncFnOnce(Client) -> T) -> Result<T> {
        let other = self.client.as_deref().map(Credential::read).transpose()?;
        credential.authority.extend(other.map(|other| other.authority));
        let client = Client::new(&credential, self.peer.clone(), revoked_machines())?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let outcome = runtime.block_on(ask(client));
        runtime.shutdown_background();
        Ok(outcome)
    }

    pub fn report(&self, revoked: &Revoked, what: &str) -> Result<()> {
        if self.json {
            return Ok(show::json(revoked)?);
        }
        show::line(format!("{}: {what}, and stored by {} peers", revoked.name, revoked.peers))?;
        if let count @ 1.. = revoked.missing.len() {
            let some = some(&revoked.missing);
            show::line(format!("{count} did not answer, and learn of it when they return: {some}"))?;
        }
        Ok(())
    }
}

fn some(peers: &[String]) -> String {
    peers[..peers.len().min(PEERS_SHOWN)].join(", ")
}
