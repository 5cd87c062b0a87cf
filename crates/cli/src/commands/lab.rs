use crate::exit::Exit;

/// Run real peers on this machine, behind shaped links and under faults
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Up(lab::Up),
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    match args.command {
        Command::Up(up) => up.run().map(|()| Exit::Done),
    }
}
