//! The flags that say how to solve an instance, and the tree to start from.

use crate::input::{Input, any_rounding, read_answer, seconds, share};
use crate::layers::Opened;
use anyhow::{Context, Result, ensure};
use api::Assurance;
use maps::Atlas;
use maps::plan::{Passed, start_of};
use peer::loader::JobSettings;
use protocol::JobView;
use search::synthetic::Synthetic;
use serde_json::value::RawValue;
use std::path::{Path, PathBuf};
use std::time::Duration;
use steiner::Settings;
use steiner::format::{Amount, start};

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
    /// Either may be from an older version of the file, and is then matched by place. Edges that are gone are replaced.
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

/// Edge for edge wherever that can be told, and otherwise by place.
fn read_start(given: &Opened, input: &Input) -> Result<Vec<u8>> {
    let atlas = || input.loaded.atlas(&input.bytes);
    if !given.is_answer() {
        let (atlas, plan) = (atlas()?, given.drawing()?);
        let is_of_another = atlas.is_geographic() && atlas.answer_of(&plan).is_none();
        return Ok(match is_of_another.then(|| given.original_of(&plan)).flatten() {
            Some((old, answer)) => atlas.start_from(&old, &answer, false)?,
            None => atlas.start_along(&plan)?,
        });
    }
    let mut answers = given.answers();
    let own = answers.iter().rposition(|own| own.edges.is_some() && own.instance == input.loaded.hash());
    let is_own = own.is_some();
    let answer = own.or((answers.len() == 1).then_some(0)).map(|own| answers.swap_remove(own));
    // Whichever file it names, its tree may be one of this file's. A start that is wrong is repaired.
    if let Some((answer, instance)) = answer.zip(input.loaded.file())
        && let Some(edges) = &answer.edges
        && (is_own || Passed::new(&input.bytes, &answer).is_ok())
    {
        return Ok(start_of(edges, instance));
    }
    if let Some((old, answer)) = given.placed()
        && let Some(atlas) = Some(atlas()?).filter(Atlas::is_geographic)
    {
        return Ok(atlas.start_from(&old, &answer, false)?);
    }
    start_of_answer(given.bytes(), &input.name).with_context(|| given.path.display().to_string())
}

fn start_of_answer(text: &[u8], name: &str) -> Result<Vec<u8>> {
    #[derive(serde::Deserialize)]
    struct Tree {
        name: Option<String>,
        edges: Option<Vec<Edge>>,
    }
    #[derive(serde::Deserialize)]
    struct Edge(u32, u32, #[serde(default)] Option<Box<RawValue>>);

    let edges = read_answer(text, name, |tree: &Tree| &tree.name)?.edges.context("the answer has no tree")?;
    let amount = |cost: &RawValue| Some(Amount::parse(cost.get())?.to_string());
    let listed = |Edge(from, to, cost)| (from, to, cost.as_deref().and_then(amount).unwrap_or_default());
    Ok(start::write_with_costs(edges.into_iter().map(listed)))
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
