use crate::exit::Exit;
use crate::input::Input;
use crate::layers::Opened;
use crate::output;
use crate::plan_files::PlanFiles;
use anyhow::{Context, Result};
use std::path::PathBuf;

/// Write the plan of an answer again, in other formats or cut into phases, without solving anything
#[derive(clap::Args)]
pub struct Args {
    /// The instance
    file: PathBuf,

    /// Its answer as JSON, or a plan that was written from that
    #[arg(value_name = "ANSWER.json|PLAN")]
    answer: PathBuf,

    #[command(flatten)]
    plan_files: PlanFiles,

    /// Print the answer as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<Exit> {
    peer::Allocator::suit_maps();
    let given = Opened::new(&args.answer)?;
    output::ensure_usable(args.plan_files.paths(), &[&args.file, &given.path])?;
    let (input, answers) = rayon::join(|| Input::read_map(&args.file), || given.answers());
    let input = input?;
    let fault =
        || format!("{} holds no answer to this version of {}", given.path.display(), args.file.display());
    let (answer, atlas) = rayon::join(
        || given.own_among(answers, &input),
        || args.plan_files.atlas(&input.bytes, &input.loaded, args.json),
    );
    let (answer, atlas) = (answer.with_context(fault)?, atlas?);
    maps::drop_aside(input);
    args.plan_files.deliver(atlas.as_ref(), &answer, args.json)?;
    maps::drop_aside((atlas, answer));
    Ok(Exit::Done)
}
