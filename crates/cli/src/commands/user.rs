use crate::exit::Exit;
use crate::keys::{Keys, List, Revoke, require_new};
use crate::show;
use api::Role;
use peer::access::{Authority, Kind};
use std::path::PathBuf;

/// Give each user a credential with a role, and revoke it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a file for --client. It works at once, and no peer needs to be told
    Add {
        name: String,

        /// reader: reads everything. planner: submits, and stops and resumes its own jobs. admin: everything
        #[arg(long)]
        role: Role,

        #[command(flatten)]
        keys: Keys,

        #[arg(short, long, value_name = "FILE")]
        output: PathBuf,
    },
    /// List the credentials that were issued
    List(List),
    /// Revoke all that were issued in this name, while the fleet runs. `shared` is client.toml's
    Revoke(Revoke),
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    match args.action {
        Action::Add { name, role, keys, output } => {
            require_new(&output)?;
            Authority::write_credential(&keys.change(|authority| authority.add_user(&name, role))?, &output)?;
            show::line(format!("{}: for {name}, as {role}", output.display()))?;
            Ok(Exit::Done)
        }
        Action::List(list) => list.run(Kind::User),
        Action::Revoke(revoke) => revoke.run(Kind::User),
    }
}
