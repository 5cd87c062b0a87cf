use crate::exit::Exit;
use crate::input::{Input, any_rounding};
use crate::layers::Opened;
use crate::map::{Drawn, Map};
use crate::output;
use crate::plan_files::PlanFiles;
use anyhow::{Context, Result};
use api::{Answer, Status};
use maps::plan::Passed;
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
        let own = own.filter(|&own| all[own].edges.is_some());
        let pass = |own: usize| Passed::new(country.file(), &all[own]).with_context(|| fault(&args, &given));
        if let Some((own, laying)) = own.zip(own.map(pass).transpose()?.and_then(|own| country.lay(&own))) {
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
    let answer = answer.and_then(|own| own.map_or_else(|| unnamed(&given, &input), |own| Ok(Some(own))));
    let answer = answer.with_context(|| fault(&args, &given))?.with_context(|| fault(&args, &given))?;
    let (mut atlas, files) = (atlas?, &args.plan_files);
    // The checker has passed the answer, and needs the file no more.
    if let Some(Map::Whole(_, file)) = &mut atlas {
        *file = Vec::new();
    }
    maps::drop_aside(input);
    let draw = atlas.as_ref().map(|map| || map.draw_passed(&answer, files.needs_rows()));
    files.deliver_with(atlas.as_ref().is_some_and(Map::is_of_roads), draw, &answer, args.json)?;
    maps::drop_aside((atlas, answer));
    Ok(Exit::Done)
}

fn fault(args: &Args, given: &Opened) -> String {
    format!("{} holds no answer to this version of {}", given.path.display(), args.file.display())
}

/// Another solver's answer names no instance, nor does one of release 0.2. Its tree is taken, but its proof may be of another version.
fn unnamed(given: &Opened, input: &Input) -> Result<Option<Passed<'static>>> {
    let answers = if given.is_answer() { given.answers() } else { Vec::from_iter(traced(given, input)) };
    let pass = |Answer { name, cost, edges, notes, .. }| {
        let (instance, status) = (input.loaded.hash(), Status::TimeLimit);
        Passed::owning(
            &input.bytes,
            Answer { name, cost, edges, notes, instance, status, ..Answer::default() },
        )
    };
    let answers = answers.into_iter().rev().filter(|own| own.instance.is_none() && own.edges.is_some());
    let Some(answer) = answers.map(pass).reduce(Result::or).transpose()? else { return Ok(None) };
    eprintln!(
        "warning: {} does not name its instance, so its tree is shown as unproved",
        given.path.display()
    );
    Ok(Some(answer))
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
