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
    Run(lab::Run),
    Record(lab::Record),
    Report(lab::Report),
    Time(lab::Time),
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let passed = match args.command {
        Command::Up(up) => up.run().map(|()| true),
        Command::Run(run) => run.run(),
        Command::Record(record) => record.run().map(|()| true),
        Command::Report(report) => report.run(),
        Command::Time(time) => time.run().map(|()| true),
    };
    Ok(if passed? { Exit::Done } else { Exit::CheckFailed })
}
