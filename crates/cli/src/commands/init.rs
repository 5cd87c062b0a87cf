use crate::exit::Exit;
use crate::show;
use anyhow::Result;
use peer::access::{Authority, Name, Rekeyed, rekey};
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

    /// Change every secret of the fleet in DIR, and issue each valid credential anew. The old files are kept, and so are disks and jobs
    #[arg(long, conflicts_with = "sites")]
    rekey: bool,
}

pub fn run(args: Args) -> Result<Exit> {
    if args.rekey {
        let Rekeyed { backup, credentials } = rekey(&args.directory, &args.names)?;
        credentials.iter().try_for_each(|path| show::line(path.display()))?;
        show::line("Hand those out, and restart all peers together. That ends every old credential.")?;
        show::line(format!("The old files are in {}", backup.display()))?;
        return Ok(Exit::Done);
    }
    let [fleet, client, authority, certificate] =
        ["fleet.toml", "client.toml", Authority::FILE, "authority.pem"].map(|name| args.directory.join(name));
    Authority::init(&args.directory, args.sites, &args.names)?;
    show::line(format!("{}: for every peer, and nobody else", fleet.display()))?;
    show::line(format!("{}: for planners, with every right", client.display()))?;
    show::line(format!("{}: stays here, for `gridwise user` and `gridwise machine`", authority.display()))?;
    show::line(format!("{}: for curl and browsers; not secret", certificate.display()))?;
    Ok(Exit::Done)
}
