use crate::exit::Exit;
use crate::keys::{Audience, Keys};
use crate::show;
use peer::access::Statement;

/// Add sites to a running fleet, or retire one that is lost for good. Jobs and disks stay
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write new sites into fleet.toml and later machines' files. The fleet learns of them from the first such peer
    Add {
        #[arg(required = true, value_delimiter = ',')]
        names: Vec<String>,

        #[command(flatten)]
        keys: Keys,
    },
    /// Stop waiting for a site, and shut its machines out. Two others must remain
    Retire {
        name: String,

        #[command(flatten)]
        keys: Keys,

        #[command(flatten)]
        fleet: Audience,
    },
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    match args.action {
        Action::Add { names, keys } => {
            anyhow::ensure!(
                !keys.are_replaced()?,
                "--rekey has replaced these keys, and the new files would lack the site: restart the peers with those, and add it then"
            );
            keys.change(|authority| names.iter().try_for_each(|name| authority.add_site(name)))?;
            show::line(format!("The sites are now {}.", keys.read()?.sites()?))?;
            show::line("Start the new peers with fleet.toml as it is now, or with new files of their own.")?;
        }
        Action::Retire { name, keys, fleet } => {
            fleet.require_peers()?;
            let line = keys.sign_retirement(&name)?;
            let (retired, retirement) = (fleet.tell(&keys, &[line]), Statement::SiteRetired(name));
            let kind =
                retired.as_ref().err().and_then(|error| Some(error.downcast_ref::<api::Error>()?.kind));
            if kind == Some(api::ErrorKind::Refused) {
                keys.drop_unsettled(&retirement)?;
            }
            let retired = retired?;
            keys.declare(|authority| Ok(vec![authority.record(&retirement)?]))?;
            fleet.report(&retired, "retired")?;
        }
    }
    Ok(Exit::Done)
}
