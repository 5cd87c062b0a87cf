use crate::exit::Exit;
use crate::saves::{Place, SavedRun};
use crate::show;
use anyhow::{Result, ensure};

/// List the unfinished runs of `solve` that are saved on this machine, or drop them
#[derive(clap::Args)]
pub struct Args {
    /// Delete these runs. The start of a name will do, if it is only one run's
    #[arg(long, value_name = "RUN", num_args = 1..)]
    drop: Vec<String>,

    /// Delete every run that is not searching now
    #[arg(long, conflicts_with = "drop")]
    drop_all: bool,

    #[command(flatten)]
    place: Place,

    /// Print the runs that are left as JSON, one a line
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<Exit> {
    let runs = args.place.runs();
    for name in &args.drop {
        ensure!(!name.is_empty(), "--drop needs the name of a run");
        let count = runs.iter().filter(|saved| saved.run.starts_with(name)).count();
        ensure!(count == 1, "`{name}` names {count} saved runs");
    }
    for saved in runs {
        if args.drop.iter().any(|name| saved.run.starts_with(name)) {
            saved.delete()?;
        } else if args.drop_all {
            saved.delete().unwrap_or_else(|error| eprintln!("{error:#}"));
        }
    }
    let left = args.place.runs();
    if args.json {
        left.iter().try_for_each(show::json)?;
    } else {
        show::table(
            ["run", "nodes", "seconds", "bytes", "days old", "file"],
            1..5,
            left.into_iter().map(row),
        )?;
    }
    Ok(Exit::Done)
}

fn row(saved: SavedRun) -> [String; 6] {
    [
        saved.run,
        saved.nodes.map_or("-".into(), |nodes| nodes.to_string()),
        saved.seconds.map_or("-".into(), |seconds| format!("{seconds:.0}")),
        saved.bytes.to_string(),
        saved.days_old.to_string(),
        saved.file.unwrap_or_default(),
    ]
}
