//! A leaf's rounds as a task. See `journal/leaves-as-tasks.md`.
//!
//! A place is one block, which a helper fetches once. A leaf then travels as what it adds to that, and comes back as
//! what the helper has added. Its duals are only suggestions (rule 6), and the parts of old rows stay at home.

use super::paused_tips::PausedTip;
use super::quota::Quota;
use super::tips::{Goal, Tip};
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::lp::chains::Chains;
use crate::lp::cut_lp::CutLp;
use crate::lp::cut_lp::state::Origin;
use crate::lp::digraph::{Arc, Digraph};
use crate::lp::row::Row;
use crate::lp::row_table::{RowTable, Written};
use crate::tasks::{self, Posted, Reader, block, decode};
use crate::tuning::{LEAF_TASK_FEWEST_ROWS, LEAF_TASK_ROUNDS, LEAF_TASKS_MOST_HELPERS};
use search::tasks::Block;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Serialize, Deserialize)]
struct Place {
    digraph: Digraph,
    has_prizes: bool,
    chains: Option<Chains>,
    feeds: bool,
    paid: Vec<f64>,
    rows: Written,
}

#[derive(Serialize, Deserialize)]
struct Leaf {
    /// What its decisions have changed in the place's graph.
    dead: Vec<Arc>,
    sinks: Vec<Vertex>,
    depth: u32,
    tip: PausedTip,
    rows: Written,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Tightening {
    goal: Goal,
    quota: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Tightened {
    tip: PausedTip,
    rows: Written,
    work: u64,
}

impl Reader for Tightening {
    const KIND: &'static str = "leaf";
    type Output = Tightened;
}

impl Origin {
    /// Of a place's `blank` LP with these `rows`, if others could help and its rounds would be worth the way.
    pub(super) fn of(
        blank: &CutLp,
        rows: impl ExactSizeIterator<Item = Row>,
    ) -> Option<std::sync::Arc<Self>> {
        (tasks::helpers() > 0 && rows.len() >= LEAF_TASK_FEWEST_ROWS).then(|| {
            let mut table = RowTable::with_names();
            table.keep(rows.map(|row| row.with_dual(0.0)));
            let CutLp { digraph, chains, feeds, steps, .. } = blank;
            let block = block(&Place {
                digraph: digraph.clone(),
                has_prizes: digraph.with_prizes.is_some(),
                chains: chains.as_deref().cloned(),
                feeds: *feeds,
                paid: steps.frozen_duals().collect(),
                rows: table.write(&[], true),
            });
            let (alive, sinks) = (digraph.alive.clone(), digraph.sinks.len());
            Self { block, rows: table.into_rows(), alive, sinks, steps: steps.clone() }.into()
        })
    }
}

impl Place {
    /// Its LP with no decisions, and its rows.
    fn read(self) -> (CutLp, Vec<Row>) {
        let Self { mut digraph, has_prizes, chains, feeds, paid, rows } = self;
        digraph.with_prizes = has_prizes.then(|| Graph::new(0, vec![], vec![]).into());
        let own = CutLp::with_rows(digraph, None, feeds, vec![]);
        let steps = own.steps.beside(paid, chains.as_ref());
        (CutLp { steps, chains: chains.map(Into::into), is_place: true, ..own }, rows.read(&[]).into_rows())
    }
}

impl Tightening {
    pub fn run(self, blocks: &[Block], stop: &AtomicBool) -> Option<Tightened> {
        let [place, leaf] = blocks else { return None };
        let (blank, dealt) = place.decoded(|bytes| decode(bytes).ok().map(Place::read))?.as_ref()?;
        let Leaf { dead, sinks, depth, tip, rows } = decode(leaf.bytes()).ok()?;
        let stopped = || stop.load(Relaxed);
        let effort = &mut Effort::new(u64::MAX, &stopped).on_threads(1);
        let mut own = CutLp { rows: rows.read(dealt).into_rows(), ..blank.clone() };
        own.kill(dead, effort);
        sinks.iter().for_each(|&sink| own.digraph.required[sink as usize] = true);
        own.digraph.sinks.extend(sinks);
        let known = std::mem::take(&mut own.rows);
        let (mut tip, mut table) = (tip.resume(own, depth, &known), RowTable::with_names());
        tip.tighten(self.goal, &Quota::of(self.quota), effort);
        let tip = PausedTip::new(&tip, &mut table);
        Some(Tightened { tip, rows: table.write(&known, false), work: effort.spent() })
    }
}

/// How many leaves of this one's place can be tightened at once.
pub(super) fn width(tip: &Tip, effort: &Effort) -> usize {
    let helpers = if tip.relaxation.origin.is_some() { tasks::helpers() } else { 0 };
    effort.threads() + helpers.min(LEAF_TASKS_MOST_HELPERS)
}

/// On other machines too, if there are more than threads here.
pub(super) fn tighten_all(tips: Vec<&mut Tip>, goal: Goal, quota: &Quota, effort: &mut Effort) {
    let (mut away, mut here): (Vec<_>, Vec<_>) =
        tips.into_iter().partition(|tip| tip.relaxation.origin.is_some() && tasks::helpers() > 0);
    here.extend(away.drain(..effort.threads().saturating_sub(here.len()).min(away.len())));
    let (blocks, known): (Vec<_>, Vec<_>) = effort.share(&away, |tip, _| send(tip)).into_iter().unzip();
    let goal = Goal { rounds: if away.is_empty() { goal.rounds } else { LEAF_TASK_ROUNDS }, ..goal };
    let order = |blocks| (blocks, Tightening { goal, quota: quota.left() });
    let posted = (!away.is_empty()).then(|| Posted::with_own_blocks(blocks.into_iter().map(order))).flatten();
    effort.share(here, |tip, effort| tip.tighten(goal, quota, effort));
    let Some(outputs) = posted.and_then(|mut posted| posted.finish(&|| effort.interrupted())) else { return };
    effort.share(away.into_iter().zip(known).zip(outputs), |((tip, known), output), effort| {
        let steps = origin(tip).steps.clone();
        let blank = CutLp { steps, ..tip.relaxation.clone() };
        *tip = output.tip.resume(blank, tip.depth, &output.rows.read(&known).into_rows());
        quota.spend(output.work);
        effort.spend(output.work);
    });
}

fn origin(tip: &Tip) -> &Origin {
    tip.relaxation.origin.as_ref().expect("only such leaves are sent")
}

/// Its blocks, and the rows that its helper will know.
fn send(tip: &Tip) -> (Vec<Block>, Vec<Row>) {
    let (digraph, origin, mut table) = (&tip.relaxation.digraph, origin(tip), RowTable::with_names());
    let has_died = |&arc: &Arc| origin.alive[arc as usize] && !digraph.alive[arc as usize];
    let leaf = Leaf {
        dead: (0..digraph.alive.len() as Arc).filter(has_died).collect(),
        sinks: digraph.sinks[origin.sinks..].to_vec(),
        depth: tip.depth,
        tip: PausedTip::new(tip, &mut table),
        rows: table.write(&origin.rows, true),
    };
    (vec![origin.block.clone(), block(&leaf)], table.into_rows())
}
