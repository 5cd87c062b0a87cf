//! The problems that Gridwise solves. A new one is a row here.

use super::problem::{Plain, Problem, WithRule};
use search::Failure;
use search::synthetic::Synthetic;
use search::tasks::{Output, Task};
use std::sync::Arc;
use steiner::format::Rounding;
use steiner::{Assurance, Instance, Ruled, Settings};

type Read<T> = Result<Arc<T>, Failure>;
type Runner = fn(&Task, &dyn Fn() -> bool) -> Result<Option<Output>, Failure>;

/// A problem with a file format of its own.
struct Format {
    recognises: fn(&[u8]) -> bool,
    read: fn(&[u8], Settings) -> Read<dyn Problem>,
}

/// A rule that a Steiner file puts on its plans.
struct Rule {
    applies: fn(&Instance) -> bool,
    read: fn(Arc<Instance>) -> Read<dyn Ruled>,
    /// Whether its solver divides a large map into areas.
    divides: bool,
}

/// Any other file is a Steiner file.
const FORMATS: &[Format] = &[Format {
    recognises: Synthetic::is_synthetic,
    read: |file, settings| match settings.assurance {
        Assurance::Certify => Err(Failure("a synthetic tree cannot be certified".into())),
        _ => Ok(Arc::new(Synthetic::parse(file)?)),
    },
}];

/// The first that applies solves the file, so it must keep or refuse the rules below it.
const RULES: &[Rule] = &[
    Rule {
        applies: |file| file.routes().is_some(),
        read: |file| Ok(Arc::new(rules::Instance::new(file)?)),
        divides: true,
    },
    Rule {
        applies: |file| !file.protected().is_empty(),
        read: |file| Ok(Arc::new(rings::Instance::new(file)?)),
        divides: false,
    },
    Rule {
        applies: |file| file.exchanges().is_some(),
        read: |file| Ok(Arc::new(exchanges::Instance::new(file)?)),
        divides: true,
    },
];

/// Any other task goes to `rules`, which passes on those of `areas` and `steiner`.
const TASKS: &[(&str, Runner)] = &[(Synthetic::TASK, Synthetic::run_task), (rings::TASK, rings::run_task)];

/// Tasks are told apart by their kinds, since whoever runs one has no file.
pub fn run_task(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let listed = TASKS.iter().find(|(kind, _)| *kind == task.kind());
    listed.map_or(rules::run_task as Runner, |&(_, run)| run)(task, interrupted)
}

fn format_of(file: &[u8]) -> Option<&'static Format> {
    FORMATS.iter().find(|format| (format.recognises)(file))
}

pub fn parse(file: &[u8], settings: Settings, again: Option<steiner::Text>) -> Read<dyn Problem> {
    parse_with(file, settings, again, true)
}

/// It can read solutions, but a rule's could not be solved.
pub fn parse_for_trees(file: &[u8], settings: Settings) -> Read<dyn Problem> {
    parse_with(file, settings.with_assurance(Assurance::Plain), None, false)
}

fn parse_with(
    file: &[u8],
    settings: Settings,
    again: Option<steiner::Text>,
    is_to_solve: bool,
) -> Read<dyn Problem> {
    if let Some(format) = format_of(file) {
        return (format.read)(file, settings);
    }
    let instance =
        Instance::parse_without_copy(file, settings, again).map_err(|error| Failure(error.to_string()))?;
    let instance = Arc::new(instance.with_notes(maps::notes(file)));
    let Some(rule) = RULES.iter().find(|rule| (rule.applies)(&instance)) else {
        return Ok(Arc::new(Plain(instance)));
    };
    // A rule's search closes no node without the checker.
    if is_to_solve && settings.assurance == Assurance::Plain {
        drop(instance);
        return parse(file, settings.with_assurance(Assurance::Verify), None);
    }
    let (places, failure) = match (instance.scale().places, (rule.read)(instance)) {
        (_, Ok(ruled)) => return Ok(Arc::new(WithRule { ruled, divides: rule.divides })),
        (places, Err(failure)) => (places, failure),
    };
    if !failure.0.starts_with("cost overflow") {
        return Err(failure);
    }
    let with = |decimals: u32| {
        let mut coarser = settings;
        coarser.rounding = Some(Rounding::Decimals(decimals));
        let instance = Instance::parse(file, coarser).ok()?.with_notes(maps::notes(file));
        Some((decimals, (rule.read)(instance.into()).ok()?))
    };
    match (0..places).rev().find_map(with) {
        Some((_, ruled)) if settings.rounding == Some(Rounding::Auto) => {
            Ok(Arc::new(WithRule { ruled, divides: rule.divides }))
        }
        Some((decimals, _)) => Err(Failure(format!("{failure}. `--round {decimals}` would fit"))),
        None => Err(failure),
    }
}

/// See [`Instance::read`].
pub fn read(file: &[u8]) -> Read<dyn Problem> {
    if let Some(format) = format_of(file) {
        return (format.read)(file, Settings::default());
    }
    Ok(Arc::new(Plain(Instance::read(file).map_err(|error| Failure(error.to_string()))?.into())))
}
