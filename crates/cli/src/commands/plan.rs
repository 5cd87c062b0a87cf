use crate::exit::Exit;
use crate::input::{Input, any_rounding};
use crate::layers::{Opened, fits};
use crate::output;
use crate::plan_files::PlanFiles;
use anyhow::{Context, Result};
use api::{Answer, Status};
use peer::loader::Loaded;
use std::path::PathBuf;
use steiner::format::start;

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
    let answer = answer.or_else(|| of_release_0_2(&given, &input));
    let (answer, atlas) = (answer.with_context(fault)?, atlas?);
    maps::drop_aside(input);
    args.plan_files.deliver(atlas.as_ref(), &answer, args.json)?;
    maps::drop_aside((atlas, answer));
    Ok(Exit::Done)
}

/// Those name no instance. A tree of this file that costs what it says is taken, but its proof may be of another version.
fn of_release_0_2(given: &Opened, input: &Input) -> Option<Answer> {
    let mut answers = if given.is_answer() { given.answers() } else { vec![traced(given, input)?] };
    answers.retain(|answer| answer.instance.is_none() && answer.edges.is_some() && fits(answer, input));
    let Answer { name, cost, edges, notes, .. } = answers.pop()?;
    eprintln!(
        "warning: {} does not name its instance, so its tree is shown as unproved",
        given.path.display()
    );
    Some(Answer {
        name,
        cost,
        edges,
        notes,
        instance: input.loaded.hash(),
        status: Status::TimeLimit,
        ..Answer::default()
    })
}

/// The file's edges that lie along a plan's cables, at the cost that the plan states.
fn traced(given: &Opened, input: &Input) -> Option<Answer> {
    let plan = given.plan().ok()??;
    let (stated, along) =
        (plan.unsealed_answer()?, input.loaded.atlas(&input.bytes).ok()?.edges_along(&plan).ok()?);
    let started =
        Loaded::parse(&[&start::write(along.into_iter()), &input.bytes[..]].concat(), any_rounding()).ok()?;
    Some(Answer { edges: started.edges_of_start(), ..stated })
}
