//! A **pass** pulls from one neighbour the summaries that differ from this peer's own.
//!
//! It begins when a beat shows another catalog, narrows the difference down by spans of ids, and then asks for a page
//! at a time. The peer that lacks something sets the pace, so nothing is sent again while it is still being fetched.

use super::withheld;
use crate::base::job_set::Difference;
use crate::base::message::{Body, Comparison, Completeness, Differences, JobState, Reach, Source, Span};
use crate::base::outbox::Outbox;
use crate::base::tuning::{PASS_PAGE, PASS_WINDOW};
use crate::overlay::Overlay;
use crate::spread::Spread;
use crate::spread::catalog::{Catalog, lacks};
use crate::truth::{Jobs, Search};
use crate::{BlobId, JobId, PeerId, Time};
use rand::Rng;
use search::mix;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// What a neighbour had during one whole pass.
#[derive(Clone)]
pub struct Outcome {
    pub began: Time,
    pub source: Source,
    /// The jobs of which it had more than this peer, plans apart.
    pub lacking: BTreeSet<JobId>,
    /// The files and stopped jobs' plans that it had, and this peer has no memory to fetch.
    pub too_large: BTreeSet<(JobId, BlobId)>,
    /// How far its running jobs had got.
    pub reach: BTreeMap<JobId, Reach>,
    /// Otherwise that names only the plans that differ, with no nodes.
    pub has_searches: bool,
    /// Those whose searches it had [yet to offer](withheld).
    pub withheld: BTreeSet<JobId>,
}

impl Outcome {
    /// Leaves what an earlier pass found too. A busy fleet always has something newer.
    pub fn narrow_to(&mut self, first: &Self) {
        (self.began, self.has_searches) = (first.began, first.has_searches);
        self.lacking.retain(|job| first.lacking.contains(job));
        self.too_large.retain(|blob| first.too_large.contains(blob));
        self.reach.retain(|job, reach| first.reach.get(job).inspect(|&&it| *reach = reach.min(it)).is_some());
    }
}

#[derive(Default)]
pub struct Passes {
    under_way: BTreeMap<PeerId, Pass>,
    /// The jobs that passes have turned up, oldest first, each with the time at which it stops holding others back.
    fetching: VecDeque<(JobId, JobState, Time)>,
    /// When a parent last said that it was refilling.
    parent_refilled: Time,
}

struct Pass {
    /// Still to be compared. The last is next.
    spans: Vec<Span>,
    /// The open question about that span, and when it is given up.
    asked: Option<(u32, Time)>,
    has_searches: bool,
    began: Time,
    /// From the first answer on.
    so_far: Option<Outcome>,
}

impl Pass {
    /// Whether it has turned up so much that it must be paced.
    fn is_long(&self) -> bool {
        self.so_far.as_ref().is_some_and(|outcome| outcome.lacking.len() >= PASS_PAGE)
    }
}

impl Passes {
    /// Whether this peer is far behind some neighbour.
    pub fn is_refilling(&self) -> bool {
        self.under_way.values().any(Pass::is_long)
    }

    pub fn begin(&mut self, with: PeerId, has_searches: bool, out: &Outbox) {
        let pass =
            || Pass { spans: vec![Span::ALL], asked: None, has_searches, began: out.now(), so_far: None };
        self.under_way.entry(with).or_insert_with(pass);
    }

    pub fn on_comparison(
        &self,
        from: PeerId,
        Comparison { round, span, sketch, wants_reach }: Comparison,
        completeness: Completeness,
        catalog: &Catalog,
        jobs: &Jobs,
        out: &mut Outbox,
    ) {
        let (mut parts, mut summaries, mut more) = (0, Vec::new(), None);
        match catalog.digests().compare(span, sketch) {
            Difference::Parts(bits) => parts = bits,
            Difference::Jobs(differing) => {
                let mut listed =
                    differing.filter_map(|job| jobs.look_at(job, |job| catalog.listing(job, out))?);
                summaries.extend(listed.by_ref().take(PASS_PAGE));
                more = listed.next().map(|summary| summary.job);
            }
        }
        let running = jobs.running().filter(|_| wants_reach);
        let reach = running
            .filter_map(|job| {
                let is_offered = job.offer().is_some();
                let reach = if is_offered { job.plans.reach() } else { job.offered().map(Search::reach) };
                Some((job.id, reach?))
            })
            .collect();
        let source = Source { incarnation: out.config().incarnation, completeness };
        let (is_refilling, withheld) = (self.is_refilling(), withheld::own(jobs, out));
        let differences =
            Differences { round, source, is_refilling, parts, summaries, more, reach, withheld };
        out.send(from, Body::Differences(Box::new(differences)));
    }

    /// Returns the outcome if that ends a pass.
    pub fn on_differences(
        &mut self,
        from: PeerId,
        answer: Differences,
        spread: &mut Spread,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) -> Option<Outcome> {
        let Differences { round, source, is_refilling, parts, summaries, more, reach, mut withheld } = answer;
        if is_refilling && overlay.is_parent(from, out) {
            self.parent_refilled = out.now();
        }
        // Even an answer that comes too late for its pass is news.
        let (mut lacking, mut too_large, mut plans) = (Vec::new(), Vec::new(), Vec::new());
        let stopped = reach.iter().filter(|&&(job, reach)| withheld::misses_stop(job, reach, jobs));
        withheld.extend(stopped.map(|&(job, _)| job));
        for summary in summaries.into_iter().take(PASS_PAGE) {
            let (job, state) = (summary.job, summary.state);
            plans.extend(state.plan.map(|plan| (job, Reach { plan, nodes: 0, exact_nodes: 0 })));
            spread.on_listing(from, summary, jobs, overlay, out);
            if jobs.get(job).is_none_or(|job| lacks(job, state)) {
                self.fetching.push_back((job, state, out.now() + out.timing.silence()));
            }
            withheld
                .extend(jobs.get(job).filter(|mine| withheld::misses_forgetting(mine, state)).map(|_| job));
            match jobs.get(job) {
                Some(mine) if !lacks(mine, JobState { plan: None, ..state }) => {
                    let file = (state.has_file && !mine.file.is_held()).then_some(mine.spec.file);
                    let plan = state.kept.filter(|&kept| mine.declines(kept)).map(|kept| kept.plan.id);
                    if !mine.verdict().mark().is_forgotten() {
                        too_large.extend(file.into_iter().chain(plan).map(|blob| (job, blob)));
                    }
                }
                _ => lacking.push(job),
            }
        }

        let pass = self.under_way.get_mut(&from)?;
        pass.asked.take_if(|(asked, _)| *asked == round)?;
        let span = pass.spans.pop()?;
        // Passes run side by side. If each has an order of its own, it finds much mended by the others.
        let mut parts = Vec::from_iter(span.parts(parts));
        parts.sort_by_key(|part| mix(part.first.short() ^ mix(from.rank()) ^ out.me().rank()));
        pass.spans.extend(parts.into_iter().chain(more.map(|job| span.from(job))));
        let (began, has_searches) = (pass.began, pass.has_searches);
        let outcome = pass.so_far.get_or_insert_with(|| {
            let (lacking, too_large, withheld) = Default::default();
            let reach = reach.into_iter().collect();
            Outcome { began, source, lacking, too_large, reach, has_searches, withheld }
        });
        outcome.withheld.extend(withheld);
        outcome.lacking.extend(lacking);
        outcome.too_large.extend(too_large);
        plans.into_iter().for_each(|(job, reach)| _ = outcome.reach.entry(job).or_insert(reach));
        outcome.source.completeness = outcome.source.completeness.min(source.completeness);
        if outcome.source.incarnation != source.incarnation {
            self.under_way.remove(&from);
            return None;
        }
        if pass.spans.is_empty() { self.under_way.remove(&from)?.so_far } else { None }
    }

    /// A pass that is given up begins again at the next beat, and skips what it had already brought.
    pub fn advance(&mut self, catalog: &Catalog, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        while self
            .fetching
            .pop_front_if(|(job, state, until)| {
                out.now() > *until || jobs.look_at(*job, |job| !lacks(job, *state)) == Some(true)
            })
            .is_some()
        {}
        self.under_way.retain(|&peer, pass| {
            overlay.is_linked(peer) && pass.asked.is_none_or(|(_, deadline)| out.now() < deadline)
        });
        let turn = self.next_to_refill_from(overlay, out);
        for (&peer, pass) in &mut self.under_way {
            if let (None, Some(&span)) = (pass.asked, pass.spans.last())
                && (!pass.is_long() || turn == Some(peer))
            {
                let (round, wants_reach) = (out.rng.random(), pass.has_searches && pass.so_far.is_none());
                pass.asked = Some((round, out.now() + out.timing.silence()));
                let sketch = catalog.digests().sketch(span);
                out.send(peer, Body::Comparison(Box::new(Comparison { round, span, sketch, wants_reach })));
            }
        }
    }

    /// A long history comes from one neighbour, at home if possible, and enters a site through one gateway.
    fn next_to_refill_from(&self, overlay: &Overlay, out: &Outbox) -> Option<PeerId> {
        let long = self.under_way.iter().filter(|(_, pass)| pass.is_long()).map(|(&peer, _)| peer);
        let nearest = long.min_by_key(|&peer| out.is_abroad(peer))?;
        // A parent that has only just begun has yet to say so.
        let began = if overlay.place() == 0 { Time::ZERO } else { self.under_way[&nearest].began };
        let is_coming =
            out.is_abroad(nearest) && out.since(self.parent_refilled.max(began)) < out.timing.silence();
        (self.fetching.len() < PASS_WINDOW && !is_coming).then_some(nearest)
    }
}
