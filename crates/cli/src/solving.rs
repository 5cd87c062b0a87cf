//! The flags that say how to solve an instance, and the tree to start from.

use crate::input::{Input, any_rounding, read_answer, seconds, share};
use crate::layers::{self, Opened};
use anyhow::{Context, Result, ensure};
use api::Assurance;
use peer::loader::JobSettings;
use protocol::JobView;
use search::synthetic::Synthetic;
use std::path::{Path, PathBuf};
use std::time::Duration;
use steiner::Settings;
use steiner::format::start;

/// What `solve` and `submit` share.
#[derive(clap::Args)]
pub struct Solving {
    /// Stop unproved after this long
    #[arg(long, value_name = "SECONDS", env = "GRIDWISE_TIME_LIMIT", value_parser = seconds)]
    pub time_limit: Option<Duration>,

    /// Stop unproved once the bounds are this close, such as 0.01 or 1%
    #[arg(long, env = "GRIDWISE_GAP", value_parser = share)]
    pub gap: Option<f64>,

    /// Switch techniques off, such as `heuristics`. That costs time, never the optimum
    #[arg(long, value_name = "TECHNIQUES", value_delimiter = ',')]
    pub without: Vec<String>,

    /// Search with costs rounded down to this many decimals. `auto` rounds only a file that does not fit as it is
    ///
    /// The answer says so. Its cost and its lower bound are still for the file's own costs. With prizes it keeps a few
    /// decimals more, so that their errors together stay below one of the last.
    #[arg(long, value_name = "DECIMALS")]
    pub round: Option<String>,

    /// Start from the tree of an earlier answer, or from a plan's --gpkg or --geojson. The new answer is no worse
    ///
    /// A plan is matched by place, and an answer by its edges' ends, so either may be from an older version of the file.
    /// Edges that are gone are replaced.
    #[arg(long, value_name = "ANSWER.json|PLAN")]
    pub start: Option<PathBuf>,

    #[command(flatten)]
    verifying: Verifying,
}

#[derive(clap::Args)]
pub struct Verifying {
    /// Check every step of the search as it goes. This is the default
    #[arg(long)]
    verify: bool,

    /// Take the solver's word, which is somewhat faster
    #[arg(long, env = "GRIDWISE_NO_VERIFY", value_parser = clap::builder::BoolishValueParser::new())]
    no_verify: bool,
}

impl Verifying {
    pub fn assurance(&self) -> Assurance {
        if self.no_verify && !self.verify { Assurance::Plain } else { Assurance::Verify }
    }
}

impl Solving {
    pub fn open_start(&self) -> Result<Option<Opened>> {
        self.start.as_deref().map(Opened::new).transpose()
    }

    pub fn settings(&self) -> JobSettings {
        JobSettings {
            without: self.without.clone(),
            assurance: self.verifying.assurance(),
            round: self.round.clone(),
            ..JobSettings::default()
        }
    }
}

/// `text` is the file's, if that cannot be read again.
pub fn read_with_start(
    path: &Path,
    text: Option<Vec<u8>>,
    settings: Settings,
    answer: Option<&Opened>,
) -> Result<Input> {
    let text = text.map_or_else(|| Input::text(path), Ok)?;
    Input::parse(path, with_start(path, text, answer)?, settings)
}

pub fn text_with_start(path: &Path, answer: Option<&Opened>) -> Result<Vec<u8>> {
    let length = std::fs::metadata(path).map_or(0, |file| file.len());
    anyhow::ensure!(
        length <= api::MAX_FILE_BYTES as u64,
        "{}: on a fleet {}",
        path.display(),
        api::Upload::too_large()
    );
    let text = Input::text(path)?;
    ensure!(
        maps::Form::of(&text) != maps::Form::Pieces || text.len() <= protocol::MAX_PACKED_BYTES,
        "{}: on a fleet a file in pieces may be {} GiB at most",
        path.display(),
        protocol::MAX_PACKED_BYTES >> 30
    );
    with_start(path, text, answer)
}

/// The tree of `answer` takes the place of any that the file has in front.
fn with_start(path: &Path, mut bytes: Vec<u8>, answer: Option<&Opened>) -> Result<Vec<u8>> {
    let Some(answer) = answer else { return Ok(bytes) };
    ensure!(!Synthetic::is_synthetic(&bytes), "{}: a synthetic tree cannot be given a start", path.display());
    bytes.drain(..start::split(&bytes).0.len());
    let mut bare = Input::parse(path, bytes, any_rounding())?;
    let given = read_start(answer, &bare)?;
    bare.bytes.splice(..0, given);
    Ok(bare.bytes)
}

/// By place, unless it is about this very file, or is an answer that has no places.
fn read_start(given: &Opened, input: &Input) -> Result<Vec<u8>> {
    if let Some(edges) = given.own_answer(input).and_then(|answer| answer.edges) {
        return Ok(start::write(edges.into_iter().map(|(from, to, _)| [from, to])));
    }
    let by_numbers =
        || start_of_answer(given.bytes(), &input.name).with_context(|| given.path.display().to_string());
    let Some(plan) = given.plan()? else { return by_numbers() };
    let atlas = input.loaded.atlas(&input.bytes)?;
    // The tree of an answer that names no instance may still be one of this file's, and is then best left as it is.
    let fits = given.answers().iter().any(|answer| layers::fits(answer, input));
    if given.is_answer() && (fits || !atlas.is_geographic()) {
        return by_numbers();
    }
    Ok(start::write(atlas.edges_along(&plan)?.into_iter()))
}

fn start_of_answer(text: &[u8], name: &str) -> Result<Vec<u8>> {
    #[derive(serde::Deserialize)]
    struct Tree {
        name: Option<String>,
        edges: Option<Vec<Ends>>,
    }
    #[derive(serde::Deserialize)]
    struct Ends(u32, u32, #[serde(default)] serde::de::IgnoredAny);

    let edges = read_answer(text, name, |tree: &Tree| &tree.name)?.edges.context("the answer has no tree")?;
    Ok(start::write(edges.iter().map(|&Ends(from, to, _)| [from, to])))
}

/// No plan costs less than nothing, so that needs no search. Only a certificate does.
pub fn proved_if_free(view: JobView, settings: &JobSettings) -> JobView {
    // The tolls of an old file are only its own word.
    let is_free = |&cost: &u64| cost == 0 || (settings.is_new_kind && settings.units.gap(cost, 0) == 0.0);
    let cost = view.best.as_ref().map(|best| best.cost).filter(is_free);
    match cost.filter(|_| settings.assurance != Assurance::Certify) {
        Some(lower_bound) => JobView { status: protocol::Status::Optimal, lower_bound, ..view },
        None => view,
    }
}
