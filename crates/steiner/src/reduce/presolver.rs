//! Presolve in slices: when to make a draft, and what to take from another's.

use super::crew::{Crew, Trees};
use super::history::History;
use super::lot::Lot;
use super::network::Network;
use super::piece::Piece;
use super::progress::Progress;
use super::{Run, schedule};
use crate::evidence::{Derivation, Evidence, blame, checked_bound};
use crate::graph::{EdgeId, Graph};
use crate::instance::Source;
use crate::plan::{Blueprint, PartBlueprint};
use crate::race::Sharing;
use crate::tuning::{DRAFT_BYTES_PER_EDGE, DRAFT_SHRINKING, DRAFT_WORK_PER_BYTE, LEAST_DRAFT_WORK};
use crate::{Settings, Technique, bitmap};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Context, Failure, Presolved, Seat, Slice};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

pub(crate) struct Presolver {
    source: Source,
    seed: u64,
    history: Arc<History>,
    trees: Trees,
    /// What the draft that the lots come from had settled.
    fixed: Vec<EdgeId>,
    evidence: Option<Evidence>,
    /// `None` before it has begun.
    lots: Option<Vec<Lot>>,
    /// Finished lots of earlier drafts. A rival draft may have their parts again.
    finished: Vec<Lot>,
    /// The open edges and the bytes of the last draft that it made or heard of.
    last_draft: (usize, u64),
    /// The work that no draft holds.
    undrafted: u64,
}

impl Presolver {
    pub fn new(source: Source, seed: u64) -> Self {
        let edges = source.graph.edges().len();
        Self {
            source,
            seed,
            history: Arc::new(History::new(edges)),
            trees: Trees::new(),
            fixed: Vec::new(),
            evidence: None,
            lots: None,
            finished: Vec::new(),
            last_draft: (usize::MAX, DRAFT_BYTES_PER_EDGE * edges as u64),
            undrafted: 0,
        }
    }

    fn graph(&self) -> &Graph {
        &self.source.graph
    }

    /// `None` if the terminals cannot be joined.
    fn begin(&self, context: &dyn Context) -> Result<Option<Lot>, Failure> {
        let derivation = self.source.derivation()?;
        if !self.graph().is_feasible() {
            return derivation.map_or(Ok(()), |derivation| derivation.confirm_infeasible()).map(|()| None);
        }
        let trail = derivation.as_ref().map(Derivation::first_trail).unwrap_or_default();
        let mut network = Network::new(self.graph(), self.history.clone(), trail);
        if let Some(held) = context.best().and_then(|best| bitmap::tree_of(self.graph(), &best.bytes)) {
            network.remember_first_tree(&held.vertices(self.graph()));
        }
        Ok(Some(Lot::whole(Piece::new(network, self.seed), derivation)))
    }

    /// Returns whether it was interrupted.
    fn work(
        &mut self,
        lots: &mut [Lot],
        (seat, threads): (Seat, usize),
        sharing: Sharing,
        context: &mut dyn Context,
    ) -> Result<bool, Failure> {
        let derivations: Vec<_> = lots.iter().filter_map(|lot| lot.derivation.clone()).collect();
        let (draft, sequels) = (self.evidence.as_ref(), &derivations);
        let checked = self.source.file.as_ref().map(|file| move || checked_bound(file, draft, sequels));
        let checked = checked.as_ref().map(|checked| checked as _);
        let (progress, news) = Progress::new(self.graph(), self.history.clone(), &self.fixed, checked);
        let mut active = Vec::new();
        for (index, lot) in lots.iter_mut().enumerate() {
            for mut piece in lot.pieces.drain(..) {
                piece.lot = index;
                active.extend(progress.enter(piece));
            }
        }
        let (due, before, slice) =
            (self.draft_due(), self.undrafted, self.source.slice.unwrap_or(LEAST_DRAFT_WORK));
        let crew = Crew {
            graph: self.graph(),
            settings: self.settings(),
            sharing,
            trees: &self.trees,
            is_enough: &|work, edges| match sharing {
                Sharing::UnderWay { .. } => work >= slice,
                _ => seat == Seat::FIRST && due(before + work, edges),
            },
            has_failed: &|| derivations.iter().any(|derivation| derivation.rejection().is_some()),
        };
        let (pieces, is_interrupted) = crew.run(active, (progress, news), threads, context)?;
        for mut piece in pieces {
            self.undrafted += piece.work;
            lots[piece.lot].work += std::mem::take(&mut piece.work);
            lots[piece.lot].pieces.push(piece);
        }
        lots.iter_mut().try_for_each(|lot| self.redo_if_rejected(lot, context))?;
        Ok(is_interrupted)
    }

    /// A local step is checked as it changes the network, so a lot that has taken a false one starts again.
    fn redo_if_rejected(&self, lot: &mut Lot, context: &dyn Context) -> Result<(), Failure> {
        let Some((failure, technique)) = lot.derivation.as_ref().and_then(|own| own.rejection()) else {
            return Ok(());
        };
        let (failure, mut barred) = (Failure(format!("{failure} (seed {})", self.seed)), lot.barred.clone());
        let graph = lot.part.as_ref().map_or_else(|| self.graph().clone(), PartBlueprint::graph);
        let settings = self.settings().without(barred.iter().copied());
        barred.push(blame(failure.clone(), [*technique, Technique::Presolve], &graph, settings)?);
        *lot = match lot.part.take() {
            Some(part) => Lot::cold(part, &self.history, settings.assurance, self.seed),
            None => self.begin(context)?.ok_or(failure)?,
        };
        lot.pieces.iter_mut().for_each(|piece| piece.barred.clone_from(&barred));
        lot.barred = barred;
        Ok(())
    }

    fn settings(&self) -> Settings {
        self.source.settings
    }

    fn least_work(&self) -> u64 {
        self.source.slice.unwrap_or(LEAST_DRAFT_WORK.max(DRAFT_WORK_PER_BYTE * self.last_draft.1))
    }

    /// By the work that no draft holds, and the open edges.
    fn draft_due(&self) -> impl Fn(u64, usize) -> bool + use<> {
        let (least_work, last) = (self.least_work(), self.last_draft.0);
        move |work, edges| work >= least_work && edges < last - last / DRAFT_SHRINKING
    }

    /// The other seats would all repeat the first one's small gains, so they speak only of a lot that is finished.
    fn has_news(&self, lots: &[Lot], seat: Seat) -> bool {
        let edges = lots.iter().map(Lot::open_edges).sum();
        if seat == Seat::FIRST && self.draft_due()(self.undrafted, edges) {
            return true;
        }
        finished_work(lots).min(self.undrafted) >= self.least_work() && edges < self.last_draft.0
    }

    fn blueprint(&self, lots: &mut [Lot]) -> Result<Blueprint, Failure> {
        let (mut fixed, mut parts, mut evidence) = (self.fixed.clone(), Vec::new(), self.evidence.clone());
        lots.iter_mut().try_for_each(|lot| lot.write(&mut fixed, &mut parts, &mut evidence))?;
        Ok(Blueprint::new(self.graph(), fixed, parts, evidence))
    }

    fn slice(
        &mut self,
        lots: &mut [Lot],
        seat: Seat,
        threads: usize,
        context: &mut dyn Context,
    ) -> Result<Slice, Failure> {
        let (mut has_worked, mut is_interrupted) = (false, false);
        loop {
            let is_finished = lots.iter().flat_map(|lot| &lot.pieces).all(Piece::is_finished);
            if is_interrupted && !is_finished && context.wants_pause() {
                return Ok(Slice::Paused);
            } else if has_worked && (is_interrupted || is_finished) {
                return Ok(Slice::Done(Presolved::Plan(self.blueprint(lots)?.with_few_parts().encode()?)));
            } else if !is_finished && self.has_news(lots, seat) {
                let draft = self.blueprint(lots)?.encode()?;
                self.last_draft = (lots.iter().map(Lot::open_edges).sum(), draft.len() as u64);
                self.undrafted = 0;
                tracing::trace!(edges = self.last_draft.0, bytes = draft.len(), "draft");
                return Ok(Slice::Draft(draft));
            } else if has_worked && context.wants_pause() {
                return Ok(Slice::Paused);
            }
            (has_worked, is_interrupted) =
                (true, self.work(lots, (seat, threads), Sharing::Offered, context)?);
        }
    }
}

/// Beside the search of a plan that it has followed.
impl Presolver {
    pub(super) fn lots(&self) -> &[Lot] {
        self.lots.as_deref().unwrap_or_default()
    }

    /// Works for a slice on what has been handed over. Returns whether it was interrupted.
    pub(super) fn go_on(&mut self, horizon: f64, context: &mut dyn Context) -> Result<bool, Failure> {
        let mut lots = self.lots.take().unwrap_or_default();
        lots.iter_mut().flat_map(|lot| &mut lot.pieces).for_each(|piece| piece.is_handed_over = false);
        let is_interrupted = self.work(&mut lots, (Seat::FIRST, 1), Sharing::UnderWay { horizon }, context);
        self.lots = Some(lots);
        is_interrupted
    }

    /// The plan of all that is left.
    pub(super) fn hand_over(&mut self) -> Result<Vec<u8>, Failure> {
        let run = Run {
            settings: self.settings(),
            sharing: Sharing::Offered,
            stop: &AtomicBool::new(false),
            patience: f64::INFINITY,
            work: &AtomicU64::new(0),
            first_tree: &OnceLock::new(),
        };
        let mut lots = self.lots.take().unwrap_or_default();
        lots.iter_mut().flat_map(|lot| &mut lot.pieces).for_each(|piece| schedule::hand_over(piece, run));
        self.blueprint(&mut lots)?.with_few_parts().encode()
    }
}

fn finished_work(lots: &[Lot]) -> u64 {
    lots.iter().filter(|lot| lot.open_edges() == 0).map(|lot| lot.work).sum()
}

/// Where the lot for a part of a new draft comes from.
enum Heir {
    Lot(usize),
    /// A lot's piece that has come to be that part.
    Piece(usize, usize),
    Nobody,
}

fn heirs(parts: &[PartBlueprint], lots: &mut [Lot]) -> Vec<Heir> {
    let now: Vec<Vec<_>> =
        lots.iter_mut().map(|lot| lot.pieces.iter_mut().map(Piece::blueprint).collect()).collect();
    let mut known = rustc_hash::FxHashMap::default();
    for (index, (lot, pieces)) in lots.iter().zip(&now).enumerate() {
        for (place, piece) in pieces.iter().enumerate() {
            known.extend(piece.as_ref().map(|piece| (piece.identity(), Heir::Piece(index, place))));
        }
        known.extend(lot.part.as_ref().map(|part| (part.identity(), Heir::Lot(index))));
    }
    parts.iter().map(|part| known.remove(&part.identity()).unwrap_or(Heir::Nobody)).collect()
}

impl search::Presolver for Presolver {
    fn run(&mut self, seat: Seat, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        self.source.start.take().into_iter().for_each(|start| context.offer(start));
        let mut lots = match self.lots.take() {
            Some(lots) => lots,
            None => match self.begin(context)? {
                Some(lot) => vec![lot],
                None => return Ok(Slice::Done(Presolved::Infeasible)),
            },
        };
        let slice = self.slice(&mut lots, seat, threads, context);
        self.lots = Some(lots);
        slice
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        let Blueprint { fixed, parts, evidence, .. } =
            Blueprint::decode(self.graph(), draft, self.settings())?;
        let open_edges = |part: &PartBlueprint| if part.is_ripe { 0 } else { part.edges.len() };
        self.last_draft = (parts.iter().map(open_edges).sum(), draft.len() as u64);
        let current = self.lots.as_ref().map(Vec::len);
        let mut lots = self.lots.take().unwrap_or_default();
        lots.append(&mut self.finished);
        let heirs = heirs(&parts, &mut lots);
        let is_unknown = |(_, heir): &(_, &Heir)| matches!(heir, Heir::Nobody);
        let unknown: usize =
            parts.iter().zip(&heirs).filter(is_unknown).map(|(part, _)| open_edges(part)).sum();
        if let Some(current) = current.filter(|_| unknown > worth_of_the_rest(&lots, &heirs)) {
            self.finished = lots.split_off(current);
            self.lots = Some(lots);
            return Ok(());
        }
        if heirs.iter().any(|heir| matches!(heir, Heir::Nobody)) {
            self.trees.forget();
        }
        let mut old: Vec<_> = lots.into_iter().map(Remains::of).collect();
        let (assurance, mut random) = (self.settings().assurance, Pcg64Mcg::seed_from_u64(self.seed));
        let inherit = |(part, heir): (PartBlueprint, Heir)| {
            let piece = match heir {
                Heir::Lot(index) => match old[index].take_lot() {
                    Some(lot) => return Lot { part: Some(part), ..lot },
                    None => None,
                },
                Heir::Piece(index, place) => old[index].pieces.get_mut(place).and_then(Option::take),
                Heir::Nobody => None,
            };
            match piece {
                Some(piece) => Lot::warm(part, piece, assurance),
                None => Lot::cold(part, &self.history, assurance, random.random()),
            }
        };
        let lots: Vec<Lot> = parts.into_iter().zip(heirs).map(inherit).collect();
        self.undrafted = self.undrafted.max(finished_work(&lots));
        self.lots = Some(lots);
        let is_worth_keeping = |lot: &Lot| lot.part.is_some() && lot.open_edges() == 0 && lot.work > 0;
        self.finished = old.iter_mut().filter_map(Remains::take_lot).filter(is_worth_keeping).collect();
        (self.fixed, self.evidence) = (fixed, evidence);
        Ok(())
    }
}

/// How many edges of a cold start are no worse than the open pieces that have no heir. A long race counts for much.
fn worth_of_the_rest(lots: &[Lot], heirs: &[Heir]) -> usize {
    let worth = |piece: &Piece| {
        let is_warm = piece.race.as_ref().is_some_and(|race| race.stake() > LEAST_DRAFT_WORK);
        piece.open_edges() / if is_warm { 2 } else { 1 }
    };
    let of_lot = |lot: &Lot| lot.pieces.iter().map(worth).sum::<usize>();
    let inherited = heirs.iter().map(|heir| match *heir {
        Heir::Lot(index) => of_lot(&lots[index]),
        Heir::Piece(index, place) => worth(&lots[index].pieces[place]),
        Heir::Nobody => 0,
    });
    lots.iter().map(of_lot).sum::<usize>().saturating_sub(inherited.sum())
}

/// A lot that is being handed down, whole or piece by piece.
struct Remains {
    lot: Option<Lot>,
    pieces: Vec<Option<Piece>>,
}

impl Remains {
    fn of(mut lot: Lot) -> Self {
        Self { pieces: lot.pieces.drain(..).map(Some).collect(), lot: Some(lot) }
    }

    /// `None` if any of it is gone.
    fn take_lot(&mut self) -> Option<Lot> {
        let lot = self.lot.take_if(|_| self.pieces.iter().all(Option::is_some))?;
        Some(Lot { pieces: self.pieces.drain(..).flatten().collect(), ..lot })
    }
}
