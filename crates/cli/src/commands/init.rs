use crate::exit::Exit;
use crate::show;
use anyhow::{Result, ensure};
use peer::access::{Authority, Name};
use std::path::PathBuf;

/// Make a fleet's secrets: fleet.toml for peers, client.toml for planners, and authority.toml to issue more
#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "DIR")]
    directory: PathBuf,

    /// The sites' names. With two or more, nothing is acknowledged until two have stored it
    #[arg(long, value_name = "NAMES", value_delimiter = ',', required_unless_present = "rekey")]
    sites: Vec<String>,

    /// Domains, addresses and subnets that browsers may know the peers by. The authority can vouch for no others
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    names: Vec<Name>,

    /// Change every secret of the fleet in DIR, which ends all its credentials. Its disks and jobs stay valid
    #[arg(long, conflicts_with = "sites")]
    rekey: bool,
}

/// What stays when the keys change. Every release's files have it.
#[derive(serde::Deserialize)]
struct Fleet {
    id: String,
    sites: Vec<String>,
}

pub fn run(args: Args) -> Result<Exit> {
    let [fleet, client, authority, certificate] =
        ["fleet.toml", "client.toml", Authority::FILE, "authority.pem"].map(|name| args.directory.join(name));
    let existing = [&authority, &fleet].into_iter().find(|path| path.exists());
    let (id, sites) = if args.rekey {
        let Fleet { id, sites } = api::parse_secret_toml(existing.unwrap_or(&fleet), "a fleet's file")?;
        (Some(id), sites)
    } else {
        if let Some(path) = existing {
            anyhow::bail!("{} exists; to change its secrets, use --rekey", path.display());
        }
        ensure!(!client.exists(), "{} exists, and is another fleet's credential", client.display());
        (None, args.sites)
    };
    Authority::init(&args.directory, id, sites, &args.names)?;
    show::line(format!("{}: for every peer, and nobody else", fleet.display()))?;
    show::line(format!("{}: for planners, with every right", client.display()))?;
    show::line(format!("{}: stays here, for `gridwise user` and `gridwise machine`", authority.display()))?;
    show::line(format!("{}: for curl and browsers; not secret", certificate.display()))?;
    Ok(Exit::Done)
}
