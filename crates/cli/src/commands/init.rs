use crate::exit::Exit;
use crate::show;
use anyhow::{Result, ensure};
use peer::FleetFile;
use std::path::PathBuf;

/// Make a fleet's secrets: fleet.toml for peers, and client.toml for planners
#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "DIR")]
    directory: PathBuf,

    /// The sites' names. With two or more, nothing is acknowledged until two have stored it
    #[arg(long, value_name = "NAMES", value_delimiter = ',', required_unless_present = "rekey")]
    sites: Vec<String>,

    /// Change every secret of the fleet in DIR. Its disks and jobs stay valid
    #[arg(long, conflicts_with = "sites")]
    rekey: bool,
}

pub fn run(args: Args) -> Result<Exit> {
    let [path, client, authority] =
        ["fleet.toml", "client.toml", "authority.pem"].map(|name| args.directory.join(name));
    let fleet = if args.rekey {
        FleetFile::read(&path)?.rekeyed()?
    } else {
        ensure!(!path.exists(), "{} exists; to change its secrets, use --rekey", path.display());
        ensure!(!client.exists(), "{} exists, and is another fleet's credential", client.display());
        FleetFile::generate(args.sites)?
    };
    fleet.write_to(&args.directory)?;
    show::line(format!("{}: for every peer, and nobody else", path.display()))?;
    show::line(format!("{}: for planners", client.display()))?;
    show::line(format!("{}: for curl and browsers; not secret", authority.display()))?;
    Ok(Exit::Done)
}
