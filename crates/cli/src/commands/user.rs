use crate::exit::Exit;
use crate::keys::{Audience, Keys, List, Revoke, require_new};
use crate::show;
use anyhow::Context;
use api::{Credential, Role};
use peer::access::{Authority, Issued, Kind, SHARED};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// Give each user a credential with a role, and revoke it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a file for --client. It works at once. Adding a name again revokes what it had, and so takes --peer
    Add {
        name: String,

        /// reader: reads everything. planner: submits, and stops and resumes its own jobs. admin: everything
        #[arg(long)]
        role: Role,

        /// How long the token lasts, such as 12h or 90d [default: until it is revoked]
        #[arg(long, value_name = "TIME", value_parser = lifetime)]
        expires: Option<Duration>,

        #[command(flatten)]
        keys: Keys,

        #[command(flatten)]
        fleet: Audience,

        #[arg(short, long, value_name = "FILE")]
        output: PathBuf,
    },
    /// List the credentials that were issued
    List(List),
    /// Revoke all that were issued in this name, while the fleet runs. `shared` is client.toml's
    Revoke(Revoke),
}

fn lifetime(text: &str) -> anyhow::Result<Duration> {
    let time = humantime::parse_duration(text)?;
    anyhow::ensure!(
        (1..=100 * 366 * 86_400).contains(&time.as_secs()),
        "a token lasts from a second to 100 years"
    );
    Ok(time)
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    match args.action {
        Action::Add { name, role, expires, keys, fleet, output } => {
            require_new(&output)?;
            let authority = keys.read()?;
            let (stranded, delivered): (Vec<_>, Vec<_>) =
                authority.issued_to(Kind::User, &name).partition(|old| draft_of(old, &output).exists());
            // A backup or a wrong clock may take it for expired.
            let is_in_the_way = |old: &Issued| authority.may_still_work(old) || fleet.has_peers();
            if name != SHARED && delivered.into_iter().any(is_in_the_way) {
                fleet
                    .require_peers()
                    .with_context(|| format!("{name} has a token, which this would revoke"))?;
                fleet.revoke(&keys, Kind::User, &name)?;
            }
            let now = SystemTime::UNIX_EPOCH.elapsed()?;
            let expires = expires.map(|time| (now + time).as_secs());
            let issue = || issue(&keys, &name, role, expires, &output);
            let (mut credential, mut draft) = issue()?;
            // A backup may lack the name's last revocation. Revoking it again brings that.
            if fleet.refuses(&credential) {
                fleet.revoke(&keys, Kind::User, &name)?;
                let _ = fs::remove_file(draft);
                (credential, draft) = issue()?;
            }
            deliver(&credential, &draft, &output).with_context(|| output.display().to_string())?;
            stranded.into_iter().for_each(|old| drop(fs::remove_file(draft_of(old, &output))));
            let file = output.to_string_lossy();
            match fleet.json {
                true => show::json(&serde_json::json!({"name": name, "role": role, "file": file})),
                false => show::line(format!("{file}: for {name}, as {role}")),
            }?;
            Ok(Exit::Done)
        }
        Action::List(list) => list.run(Kind::User),
        Action::Revoke(revoke) => revoke.run(Kind::User),
    }
}

/// It is there from before a token is listed until it becomes the `output`. While it is, nobody has that token.
fn draft_of(issued: &Issued, output: &Path) -> PathBuf {
    output.with_file_name(format!(".gridwise-user-{}.draft", issued.holder.serial))
}

/// Lists a token, and returns it with its empty draft.
fn issue(
    keys: &Keys,
    name: &str,
    role: Role,
    expires: Option<u64>,
    output: &Path,
) -> anyhow::Result<(Credential, PathBuf)> {
    keys.change(|authority| {
        let credential = authority.add_user(name, role, expires)?;
        let draft = draft_of(authority.issued().last().context("the token is not listed")?, output);
        durable::replace(&draft, b"", 0o600).with_context(|| output.display().to_string())?;
        Ok((credential, draft))
    })
}

fn deliver(credential: &Credential, draft: &Path, output: &Path) -> anyhow::Result<()> {
    Authority::write_credential(credential, draft)?;
    fs::rename(draft, output)?;
    Ok(durable::sync_folder(durable::folder_of(output))?)
}
