use crate::exit::Exit;
use crate::keys::{Keys, List, Revoke, require_new};
use crate::show;
use peer::access::Kind;
use std::path::PathBuf;

/// Give each machine a credential of its own, and revoke it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a file for one peer's --fleet. It works at once, and no other peer needs to be told
    Add {
        name: String,

        /// The only site that it can start in. A fleet of one site needs none
        #[arg(long, value_name = "NAME")]
        site: Option<String>,

        /// What browsers may call it. They must be within the --names of `gridwise init`
        #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
        hosts: Vec<String>,

        #[command(flatten)]
        keys: Keys,

        #[arg(short, long, value_name = "FILE")]
        output: PathBuf,
    },
    /// List the credentials that were issued
    List(List),
    /// Shut a machine out, while the rest run on. `shared` is every peer that uses fleet.toml
    Revoke(Revoke),
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    match args.action {
        Action::Add { name, site, hosts, keys, output } => {
            require_new(&output)?;
            keys.change(|authority| authority.add_machine(&name, site.as_deref(), hosts))?.write(&output)?;
            show::line(format!("{}: for the peer on {name}, and nobody else", output.display()))?;
            Ok(Exit::Done)
        }
        Action::List(list) => list.run(Kind::Machine),
        Action::Revoke(revoke) => revoke.run(Kind::Machine),
    }
}
