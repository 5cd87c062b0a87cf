//! What a piece does next: whichever method would finish it soonest, at the pace last measured.
//!
//! For a reduction, that is its work over the share of the edges that it removes. The methods that prove an
//! optimum make their own forecasts, in a [`Race`]. Any change to the graph ends the race, so a reduction is also
//! charged with the work that the race would lose.

use super::piece::Piece;
use super::reduction::{Reduction, Yield, apply, tidy};
use super::{Run, degree, split};
use crate::Technique;
use crate::race::{Form, Outcome, Promise, Race, Sharing};
use crate::tuning::PRESOLVE_STEP_WORK;
use serde::{Deserialize, Serialize};
use std::sync::atomic::AtomicU64;

/// What is known of the methods on a piece. Its blocks inherit that.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Course {
    yields: [Yield; Reduction::ALL.len()],
    pub form: Form,
    /// While the piece is fit to be searched as it is.
    pub promise: Option<Promise>,
    has_begun: bool,
    knows_first_tree: bool,
    /// Until bounds are in use, mending the tree after every step would only cost time.
    keeps_a_tree: bool,
}

impl Course {
    pub fn start() -> Self {
        Self {
            yields: Reduction::ALL.map(Yield::guess),
            form: Form::default(),
            promise: None,
            has_begun: false,
            knows_first_tree: false,
            keeps_a_tree: false,
        }
    }

    /// With what the race has shown so far.
    pub fn encode(self, race: Option<&Race>) -> Vec<u8> {
        postcard::to_stdvec(&Self { form: race.map_or(self.form, Race::form), ..self }).unwrap_or_default()
    }

    /// For a part of a draft, which has a tree of its own.
    pub fn decode(bytes: &[u8]) -> Self {
        let course = postcard::take_from_bytes(bytes).ok().filter(|(_, rest)| rest.is_empty());
        Self { knows_first_tree: true, ..course.map_or_else(Self::start, |(course, _)| course) }
    }

    fn notice_change(&mut self, share: f64) {
        self.promise.take_if(|_| share > 0.0);
        self.yields.iter_mut().for_each(|known| known.notice_change(share));
    }
}

/// Takes one step, and returns its work and what became of the piece.
pub(super) fn advance(mut piece: Piece, run: Run) -> (u64, Vec<Piece>) {
    let work = AtomicU64::new(PRESOLVE_STEP_WORK);
    let run = Run { work: &work, ..run };
    piece.is_handed_over |= !run.settings.uses(Technique::Presolve);
    let mut pieces = if piece.is_finished() || run.stopped() { vec![piece] } else { step(piece, run) };
    for piece in &mut pieces {
        if piece.race.is_none() && (piece.is_finished() || piece.course.keeps_a_tree) {
            piece.snapshot();
        }
    }
    (work.into_inner(), pieces)
}

fn step(mut piece: Piece, run: Run) -> Vec<Piece> {
    if !piece.course.knows_first_tree
        && let Some(inside) = run.first_tree.get()
    {
        piece.course.knows_first_tree = true;
        piece.network.remember_first_tree(inside);
    }
    if !std::mem::replace(&mut piece.course.has_begun, true) {
        apply(&mut piece.network, run, Technique::Degree, degree::reduce);
        if std::env::var("EXP").is_ok() && piece.network.edge_count() > 10000 && !BUSY.swap(true, std::sync::atomic::Ordering::Relaxed) {
            eprintln!("fixed {}", piece.network.fixed_cost);
            piece.network.compact();
            let before = piece.network.edges().next().unwrap().1.cost;
            piece.network.with_ties_broken(&mut piece.random, |network| {
                let unit = (1u64 << (network.edges().next().unwrap().1.cost / before).ilog2()) as f64;
                crate::components::experiment(network.snapshot(), unit);
            });
            std::process::exit(0);
        }
        return vec![piece];
    }
    let racing = match &piece.race {
        Some(race) => race.forecast(run.sharing),
        None => piece.course.form.forecast(piece.network.size(), run.settings),
    };
    match best_reduction(&piece, run) {
        (reduction, forecast) if forecast < racing => {
            let edges = piece.network.edge_count();
            if !reduction.looks_first() {
                end_race(&mut piece, run);
            }
            reduce(&mut piece, reduction, Run { patience: racing, ..run });
            if piece.race.is_some() || piece.network.edge_count() == edges && reduction != Reduction::Cheap {
                return vec![piece];
            }
        }
        _ => {
            take_turn(&mut piece, run);
            return vec![piece];
        }
    }
    piece.course.keeps_a_tree |= piece.best.is_some();
    let may_split = run.settings.uses(Technique::Split) && !run.stopped();
    match may_split.then(|| split::split(&mut piece.network)).flatten() {
        Some(blocks) => piece.divide(blocks),
        None => vec![piece],
    }
}

fn best_reduction(piece: &Piece, run: Run) -> (Reduction, f64) {
    let race = piece.race.as_deref();
    let pruned = race.and_then(Race::pruning).map_or(0.0, |pruning| pruning.share);
    let stake = race.map_or(0, Race::stake) as f64;
    let forecast = |(reduction, known): (Reduction, Yield)| {
        let is_outdone = reduction == Reduction::Deep && race.and_then(Race::pruning).is_some();
        let known = if is_outdone { known.after_stronger_bound(pruned) } else { known };
        let (share, stake) =
            if reduction.looks_first() { (known.share(0.0), 0.0) } else { (known.share(pruned), stake) };
        (reduction, (known.work(piece.network.edge_count()) + stake) / share)
    };
    let allowed =
        Reduction::ALL.into_iter().zip(piece.course.yields).filter(|pair| pair.0.is_allowed(run.settings));
    allowed.map(forecast).min_by(|a, b| a.1.total_cmp(&b.1)).expect("the cheap tests are always allowed")
}

fn reduce(piece: &mut Piece, reduction: Reduction, run: Run) {
    if piece.is_solved() {
        return;
    }
    let (edges, before) = (piece.network.edge_count(), run.work());
    reduction.run(piece, run);
    let (work, removed) = (run.work() - before, 1.0 - piece.network.edge_count() as f64 / edges as f64);
    tracing::trace!(?reduction, patience = run.patience, work, edges, removed);
    piece.course.yields[reduction as usize].record(work.max(edges as u64), edges, removed);
    if let Some(larger) = reduction.larger() {
        let known = piece.course.yields[reduction as usize];
        piece.course.yields[larger as usize].expect_like(known);
    }
    piece.course.notice_change(removed);
}

fn take_turn(piece: &mut Piece, run: Run) {
    let Some(mut race) = piece.race.take().or_else(|| start_race(piece, run)) else { return };
    assert_eq!(piece.network.edge_count(), race.graph().edges().len(), "a change ends the race");
    race.lower_cutoff(piece.ceiling.saturating_sub(piece.network.fixed_cost));
    let cutoff = race.gap().cutoff;
    let (work, outcome) = race.step(run.sharing, &|| run.stopped());
    run.count(work);
    let gap = race.gap();
    if gap.cutoff < cutoff {
        piece.adopt(race.graph(), &race.tree());
    }
    piece.raise_bound(gap.bound);
    piece.course.promise = race.promise();
    match outcome {
        Outcome::Undecided => piece.race = Some(race),
        Outcome::Proved(notes) => piece.settle(&race.tree(), &notes),
        Outcome::Share => {
            (piece.race, piece.is_handed_over) = (Some(race), true);
            if run.sharing == Sharing::Offered {
                hand_over(piece, run);
            }
        }
    }
}

/// Ends the race, and leaves the piece to a search with the bound that led it.
pub(super) fn hand_over(piece: &mut Piece, run: Run) {
    let promise = piece.course.promise;
    end_race(piece, run);
    (piece.course.promise, piece.is_handed_over) = (promise, true);
}

fn start_race(piece: &mut Piece, run: Run) -> Option<Box<Race>> {
    let (graph, tree) = piece.snapshot()?;
    let bound = piece.lower_bound() - piece.network.fixed_cost;
    Some(Box::new(Race::new(
        graph,
        tree,
        bound,
        piece.course.form,
        run.settings,
        &piece.network.trail.notes(),
    )))
}

/// Keeps what the race has shown, and deletes what it has ruled out.
fn end_race(piece: &mut Piece, run: Run) {
    let Some(race) = piece.leave_race() else { return };
    let Some(pruning) = race.pruning().filter(|pruning| pruning.share > 0.0) else { return };
    let (tree, mut useful) = (race.tree(), pruning.useful.clone());
    tree.edges.iter().for_each(|&edge| useful[edge as usize] = true);
    let edges = piece.network.edge_count();
    piece.network.trail.start_pruning();
    for (edge, _) in (0..).zip(useful).filter(|&(_, useful)| !useful) {
        piece.network.delete_edge(edge);
    }
    piece.network.trail.finish_pruning(race.gap().cutoff, &pruning.notes);
    tidy(&mut piece.network, run);
    tracing::trace!(edges, left = piece.network.edge_count(), "pruned");
    piece.course.notice_change(1.0 - piece.network.edge_count() as f64 / edges as f64);
}
static BUSY: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);
