//! A plan or a draft, as it is stored and sent.

use crate::frontier::Frontier;
use crate::known::{Bound, Known};
use crate::prices::Prices;
use crate::relaxation::Saved;
use crate::rounds::Rounds;
use local::{Checkpoint, SavedNested};
use proof::format::ExchangeNode;
use rules::stored;
use search::{Failure, Solution};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::time::Duration;

/// The first byte. It also covers what a solution's bytes and a code mean.
const FORMAT: u8 = 2;

#[derive(Deserialize)]
pub struct Blueprint {
    /// Only a draft may have none.
    pub best: Option<Solution>,
    pub known: Known,
    /// A plan has none.
    pub work: Option<(Work, Guides)>,
}

/// Where presolve stands.
#[derive(Default, Serialize, Deserialize)]
pub struct Work {
    pub stage: Stage,
    /// By all the presolvers that it has passed through.
    pub spent: Duration,
    /// Whether the heuristics have had their guide.
    pub is_mended: bool,
    /// Of theirs, in vain.
    pub idle_turns: u32,
    /// Whether the relaxation's last tree broke a capacity, or needed a price to keep one.
    pub binds: bool,
    /// One thread's time for a relaxation of the root.
    pub per_round: Duration,
}

#[derive(Default, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Fresh,
    /// The plain solver bounds the root at one set of prices after another.
    Pricing(Box<Rounds>),
    /// The heuristics take turns.
    Improving,
    Searching(Frontier),
    Over,
}

/// As bitmaps: the relaxation's last tree, and the forest that is nearest to a plan.
pub type Guides = [Option<ByteBuf>; 2];

pub fn encode(
    best: Option<&Solution>,
    known: &Known,
    work: Option<(&Work, &Guides)>,
) -> Result<Vec<u8>, Failure> {
    stored::encode(FORMAT, &(best, known, work))
}

pub fn decode(bytes: &[u8]) -> Result<Blueprint, Failure> {
    if bytes.first() != Some(&1) {
        return stored::decode(FORMAT, bytes);
    }
    let (best, root, at_work): (_, Bound, Option<(ExchangeNode, Option<Checkpoint>)>) =
        stored::decode(1, bytes)?;
    let work = at_work.map(|(node, checkpoint)| {
        let saved = checkpoint.map(|own| Saved { run: SavedNested::without_proof(own), cap: None });
        let rounds = Rounds::resumed(Prices::new(node), saved);
        (Work { stage: Stage::Pricing(rounds.into()), ..Work::default() }, Guides::default())
    });
    Ok(Blueprint { best: Some(best), known: Known::of_root(root), work })
}

pub fn without_proof(bytes: &[u8]) -> Result<Vec<u8>, Failure> {
    let Blueprint { best, mut known, mut work } = decode(bytes)?;
    known.records().for_each(|record| *record = None);
    work.iter_mut().flat_map(|own| own.0.stage.rounds()).for_each(Rounds::drop_proof);
    encode(best.as_ref(), &known, work.as_ref().map(|(work, guides)| (work, guides)))
}

impl Stage {
    /// Those that are under way.
    pub fn rounds(&mut self) -> Vec<&mut Rounds> {
        match self {
            Self::Pricing(rounds) => vec![rounds],
            Self::Searching(frontier) => frontier.rounds().collect(),
            Self::Fresh | Self::Improving | Self::Over => Vec::new(),
        }
    }
}
