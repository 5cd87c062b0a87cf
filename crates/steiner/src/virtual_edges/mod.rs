//! Proves the optimum of a fine-grained map by adding edges to it.
//!
//! On roads the listing of full components never ends, because bottlenecks overrate what joining two terminals is
//! worth. So a tree of *virtual edges* is laid over the terminals, each a little dearer than the LP's price for it.
//! That lowers the bottlenecks, the listing ends, and what it leaves is small enough to solve. More edges can only lower
//! the optimum, so an optimum that uses no virtual edge is the map's own. One that uses some has them made dearer.
//!
//! The LP's gap is then made up in each place where it arises, and not once for the whole map.
//! Of several optima it finds any one, so it may solve only a whole piece (rule 3).

mod margins;
mod prices;
mod pricing;
mod skeleton;
#[cfg(test)]
mod tests;
mod trials;

pub(crate) use margins::Margins;
pub(crate) use trials::{Trials, Verdict};

use crate::components::{Listing, whole_witness};
use crate::effort::Effort;
use crate::evidence::{Notes, argument};
use crate::graph::{Edge, EdgeId};
use crate::method::{Gap, Method, Turn};
use crate::part::{Part, Size};
use crate::tuning::{
    GUESS_VIRTUAL_PER_TERMINAL, LISTING_MOST_RISE, VIRTUAL_DEAR_LISTING, VIRTUAL_SAMPLE_SIZE,
    VIRTUAL_STALLED_SHRINKING,
};
use crate::{Technique, ladder, share};
use pricing::Pricing;
use search::Context;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

pub(crate) struct VirtualEdges {
    trials: Trials,
    stage: Stage,
    is_priced: bool,
    /// The least size at which a listing may be broken off for the LP.
    sample_size: usize,
    /// Raises would make the next listing dearer than the last, and the LP costs little beside that.
    wants_new_prices: bool,
    work: u64,
    /// The part of its work that went into listings, and the last one's own forecast.
    listing_work: u64,
    listing_forecast: f64,
}

enum Stage {
    /// Lists the graph with the virtual edges. Before there are any, it lists only a sample of small components.
    Listing(Option<Box<Listing>>),
    /// The LP on all that has been listed.
    Pricing(Box<Pricing>),
    Trying,
    /// The prices have yet to be tried on all the known edges.
    Untried,
    Proved(Notes),
    GaveUp,
}

impl VirtualEdges {
    pub fn new(part: Arc<Part>) -> Self {
        Self {
            trials: Trials::new(part),
            stage: Stage::Listing(None),
            is_priced: false,
            sample_size: VIRTUAL_SAMPLE_SIZE,
            wants_new_prices: false,
            work: 0,
            listing_work: 0,
            listing_forecast: 0.0,
        }
    }

    /// Whether it would be tried before the cut LP.
    pub fn fits(size: Size) -> bool {
        Self::guess(size) < rival_work(size)
    }

    pub fn guess(size: Size) -> f64 {
        ladder::work_per_edge(Technique::VirtualEdges) * size.edges as f64
            + GUESS_VIRTUAL_PER_TERMINAL * size.terminals as f64
    }

    /// Works until one listing has ended, which it shows, and its prices seem to do. It begins with the edges of a
    /// [sample](Self::sample). Returns the edges that it has listed, and the virtual ones.
    pub fn advise(
        mut self,
        sample: &[EdgeId],
        patience: f64,
        show: &mut dyn FnMut(&Listing),
        stop: &AtomicBool,
    ) -> Option<(Vec<EdgeId>, Vec<Edge>)> {
        let stopped = || stop.load(Ordering::Relaxed);
        self.trials.learn(sample);
        let effort = &mut Effort::new(0, &stopped);
        (self.stage, self.sample_size) = (self.price(effort), 2 * VIRTUAL_SAMPLE_SIZE);
        self.work = effort.spent() + 1;
        while !self.trials.was_complete || matches!(self.stage, Stage::Trying) {
            let size = Size::of(self.trials.part.graph());
            let goes_on =
                !stopped() && self.work_left() <= rival_work(size).max(Self::guess(size)).max(patience);
            (goes_on && !matches!(self.stage, Stage::GaveUp)).then_some(())?;
            let effort = &mut Effort::new(self.work, &stopped);
            self.step(effort, show, stop);
        }
        let added = self.trials.added();
        Some((self.trials.listed, added))
    }

    /// Lists the small components that the first LP gets. Returns false if that would be too much.
    pub fn sample(listing: &mut Listing, stop: &dyn Fn() -> bool) -> bool {
        let may_go_on = |listing: &Listing| listing.forecast() <= listing.guess_of(Technique::CutLp);
        (0..VIRTUAL_SAMPLE_SIZE).all(|_| grow(listing, stop) && may_go_on(listing))
    }

    /// Grows a listing with tried prices to its end. Returns false if that would take more than the cut LP, and than `patience`.
    pub fn complete(listing: &mut Listing, patience: f64, stop: &dyn Fn() -> bool) -> bool {
        while !listing.is_complete()
            && listing.forecast() < listing.guess_of(Technique::CutLp).max(patience)
            && grow(listing, stop)
        {}
        listing.is_complete()
    }

    fn step(&mut self, effort: &mut Effort, show: &mut dyn FnMut(&Listing), stop: &AtomicBool) {
        let (work, spent) = (self.work, effort.spent());
        self.stage = match std::mem::replace(&mut self.stage, Stage::GaveUp) {
            Stage::Listing(under_way) => self.list(under_way, effort, show, stop).unwrap_or(Stage::GaveUp),
            Stage::Pricing(mut pricing) => {
                match effort.to_the_end(|effort| pricing.advance(&self.trials.known.graph, effort)) {
                    None => Stage::Pricing(pricing),
                    Some(joins) => {
                        (self.trials.margins, self.is_priced) = (Margins::new(joins), true);
                        Stage::Untried
                    }
                }
            }
            Stage::Untried => {
                self.trials.try_prices();
                Stage::Trying
            }
            Stage::Trying => match self.trials.advance(effort, stop) {
                None => Stage::Trying,
                Some(Verdict::TryAgain) => Stage::Untried,
                Some(Verdict::ListAgain) if std::mem::take(&mut self.wants_new_prices) => self.price(effort),
                Some(Verdict::ListAgain) => Stage::Listing(None),
                Some(Verdict::Proved(listing, rest)) => {
                    let (part, stop) = (&self.trials.part, || stop.load(Ordering::Relaxed));
                    Stage::Proved(argument::relaxation(
                        part.graph(),
                        (listing, rest),
                        part.settings().assurance,
                        &stop,
                    ))
                }
            },
            ended => ended,
        };
        self.work = work + effort.spent() - spent;
    }

    /// Adds one size to the listing. `None` if that would be too much.
    fn list(
        &mut self,
        under_way: Option<Box<Listing>>,
        effort: &mut Effort,
        show: &mut dyn FnMut(&Listing),
        stop: &AtomicBool,
    ) -> Option<Stage> {
        let (part, added) = (self.trials.part.clone(), self.trials.added());
        let before = under_way.as_ref().map_or(0, |listing| listing.work());
        let mut listing = under_way.or_else(|| Listing::new(part.graph(), &added).map(Box::new))?;
        let has_grown = grow(&mut listing, &|| stop.load(Ordering::Relaxed));
        effort.spend(listing.work() - before);
        self.work += listing.work() - before;
        self.listing_work += listing.work() - before;
        self.listing_forecast = listing.forecast();
        has_grown.then_some(())?;
        let sizes = listing.label_counts().count();
        let is_sampled = sizes >= self.sample_size && (!self.is_priced || self.is_stalled(&listing));
        if !listing.is_complete() && !is_sampled {
            return Some(Stage::Listing(Some(listing)));
        }
        let union = listing.union(&|_| true);
        tracing::trace!(labels = ?Vec::from_iter(listing.label_counts()), work = listing.work(), edges = union.len(), "listed");
        if listing.is_complete() {
            show(&listing);
            self.wants_new_prices = listing.work() > VIRTUAL_DEAR_LISTING * self.other_work();
            self.trials.try_listing(whole_witness(part.graph(), &added, &union), &union);
            return Some(Stage::Trying);
        }
        self.trials.learn(&union);
        self.sample_size = 2 * sizes;
        Some(self.price(effort))
    }

    fn price(&self, effort: &mut Effort) -> Stage {
        Stage::Pricing(effort.to_the_end(|effort| Pricing::new(&self.trials.known.graph, effort).into()))
    }

    /// That of the LPs and the trials.
    fn other_work(&self) -> u64 {
        self.work - self.listing_work
    }

    /// A listing that does not shrink has met components that undercut the prices, since the LP has not seen them.
    fn is_stalled(&self, listing: &Listing) -> bool {
        let [last, before] = [0, 1].map(|back| listing.label_counts().nth_back(back).unwrap_or(0));
        !self.trials.was_complete
            && last as f64 >= VIRTUAL_STALLED_SHRINKING * before as f64
            && listing.label_counts().all(|count| count <= 2 * last)
            && listing.work() > self.other_work()
    }

    /// Once its work beside the listings is far beyond its guess, it is solving graphs as hard as the map itself, over and over.
    fn work_left(&self) -> f64 {
        let (guess, rest) = (Self::guess(Size::of(self.trials.part.graph())), self.other_work() as f64);
        (guess - self.work as f64).max(self.listing_forecast).max(rest * (rest / guess).powi(3))
    }
}

/// Where there is no race, it gives up once it would lose to the cut LP.
fn rival_work(size: Size) -> f64 {
    ladder::work_per_edge(Technique::CutLp) * size.edges as f64
}

/// A size cannot be paused, so it may take no more than all the listings were guessed to.
fn grow(listing: &mut Listing, stop: &dyn Fn() -> bool) -> bool {
    let most_work = listing.work() + listing.guess_of(Technique::VirtualEdges) as u64;
    listing.grow(LISTING_MOST_RISE, &|work| work < most_work && !stop())
}

impl Method for VirtualEdges {
    fn run(&mut self, budget: u64, context: &mut dyn Context) -> Turn {
        let part = self.trials.part.clone();
        if let Some(best) = context.best().filter(|_| context.cutoff() < self.trials.cutoff) {
            self.trials.best = part.tree_of(&best.bytes).unwrap_or_default().vertices(part.graph());
            self.trials.cutoff = context.cutoff();
        }
        let cutoff = self.trials.cutoff;
        let advance = |stop: &AtomicBool| {
            let stopped = || stop.load(Ordering::Relaxed);
            let effort = &mut Effort::new(budget, &stopped);
            while effort.remains() && !stopped() && !matches!(self.stage, Stage::Proved(..) | Stage::GaveUp) {
                self.step(effort, &mut |_| {}, stop);
            }
        };
        if share::aside(share::threads(), advance, &|| context.interrupted()).is_err() {
            return Turn::GaveUp;
        }
        if self.trials.cutoff < cutoff {
            part.offer(&self.trials.best, context);
        }
        context.raise_bound(self.trials.bound);
        match std::mem::replace(&mut self.stage, Stage::GaveUp) {
            Stage::Proved(notes) => Turn::Proved(notes),
            Stage::GaveUp => Turn::GaveUp,
            stage => {
                self.stage = stage;
                Turn::Paused
            }
        }
    }

    fn work(&self) -> u64 {
        self.work
    }

    fn forecast(&self, _: Gap) -> f64 {
        self.work_left()
    }
}
