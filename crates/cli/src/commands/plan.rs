use crate::exit::Exit;
use crate::input::{Input, any_rounding};
use crate::layers::{Opened, fits};
use crate::map::Drawn;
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
    let mut given = Opened::new(&args.answer)?;
    output::ensure_usable(args.plan_files.paths(), &[&args.file, &given.path])?;
    let (mut file, mut answers) = (Input::text(&args.file)?, None);
    if args.plan_files.draws_by_districts(&file)? {
        let (country, mut all) = rayon::join(|| args.plan_files.country(file), || given.answers());
        let country = country.with_context(|| args.file.display().to_string())?;
        let own = all.iter().rposition(|answer| answer.instance.as_deref() == Some(country.hash()));
        if let Some((own, laying)) = own.and_then(|own| Some((own, country.lay(all[own].edges.as_ref()?)?))) {
            // A country's take gigabytes.
            let mut answer = all.swap_remove(own);
            answer
                .edges
                .iter_mut()
                .filter(|_| !args.json || args.plan_files.no_edges)
                .for_each(|edges| *edges = Vec::new());
            given.forget();
            let drawn = Drawn::by_districts(laying, &answer, args.plan_files.needs_rows())
                .with_context(|| fault(&args, &given))?;
            return args
                .plan_files
                .deliver_with(true, Some(|| Ok(drawn)), &answer, args.json)
                .map(|()| Exit::Done);
        }
        (file, answers) = (country.into_file(), Some(all));
    }
    let (input, answers) =
        rayon::join(|| Input::parse_map(&args.file, file), || answers.unwrap_or_else(|| given.answers()));
    let input = input?;
    let (answer, atlas) = rayon::join(
        || given.own_among(answers, &input),
        || args.plan_files.map(&input.bytes, &input.loaded, args.json),
    );
    let answer = answer.or_else(|| of_release_0_2(&given, &input));
    let (answer, atlas) = (answer.with_context(|| fault(&args, &given))?, atlas?);
    maps::drop_aside(input);
    args.plan_files.deliver(atlas.as_ref(), &answer, args.json)?;
    maps::drop_aside((atlas, answer));
    Ok(Exit::Done)
}

fn fault(args: &Args, given: &Opened) -> String {
    format!("{} holds no answer to this version of {}", given.path.display(), args.file.display())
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
