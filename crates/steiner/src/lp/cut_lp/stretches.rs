//! A round's flows as tasks: each takes a stretch of the tour, as a thread does. See `journal/dividing-the-lp.md`.

use super::CutLp;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::digraph::Arc;
use crate::lp::row::{Kind, Row};
use crate::lp::tour::{Stop, Tour};
use crate::lp::visits::{Found, Visits};
use crate::tasks::{self, Posted, Reader, block, decode};
use crate::tuning::{
    FLOW_MOST_SPEEDUP, FLOW_TASK_WORK_PER_EDGE, FLOW_TASKS, FLOW_TASKS_PER_WORKER, FLOW_TRIP_WORK,
};
use rand_pcg::Pcg64Mcg;
use search::tasks::Block;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Serialize, Deserialize)]
pub(crate) struct Stretch {
    places: Range<usize>,
    creep: f64,
    enough_for_spare: f64,
    is_first: bool,
    skims: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Cuts {
    /// Each with whether it is that of a spare group.
    cuts: Vec<(Vertex, Vec<Arc>, bool)>,
    work: u64,
}

impl Reader for Stretch {
    const KIND: &'static str = "flows";
    type Output = Cuts;
}

impl Stretch {
    pub fn run(self, blocks: &[Block], stop: &AtomicBool) -> Option<Cuts> {
        let Self { places, creep, enough_for_spare, is_first, skims } = self;
        let CutLp { digraph, chains, values, .. } = &CutLp::in_blocks(blocks)?.1;
        let stops: &Vec<Stop> = &decode(blocks.last()?.bytes()).ok()?;
        let tour = Tour {
            digraph,
            chains: chains.as_ref()?,
            rows: &[],
            tight: &[],
            values,
            creep,
            enough_for_spare,
            is_first,
            skims,
        };
        let (mut visit, mut found) = (tour.visitor(tour.flow(), stops), Found::default());
        let (mut passed, mut work) = (0, 0);
        for place in places.take_while(|_| !stop.load(Relaxed)) {
            work += visit(std::mem::replace(&mut passed, place + 1)..place, place, &mut found);
        }
        let rows =
            found.cuts.iter().map(|row| (row, false)).chain(found.missed.iter().map(|it| (&it.1, true)));
        let cut = |(row, is_spare): (&Row, bool)| match row.kind {
            Kind::Cut(sink) => Some((sink, row.plus().to_vec(), is_spare)),
            _ => None,
        };
        Some(Cuts { cuts: rows.filter_map(cut).collect(), work })
    }
}

impl CutLp {
    /// On this machine's threads, or on the fleet.
    pub(super) fn take_tour(
        &self,
        tour: &Tour,
        random: &mut Pcg64Mcg,
        (visits, quota): (&mut Visits, u64),
        effort: &mut Effort,
    ) {
        if visits.have_begun() || !self.sends_flows(effort.threads()) {
            let before = effort.spent();
            let earlier = if visits.have_begun() { self.flow_work() } else { 0 };
            tour.seek_cuts(random, (visits, quota), effort);
            self.record_flows(earlier + effort.spent() - before);
        } else if let Some(found) = self.send_flows(tour, &tour.stops(random), effort) {
            *visits = Visits::ended_with(found);
            tour.conclude(visits);
        }
    }

    /// Whether the last round's flows took this machine longer than a trip to others would.
    fn sends_flows(&self, threads: usize) -> bool {
        let longest = if self.has_long_chains() { 0 } else { self.flow_work() / FLOW_MOST_SPEEDUP };
        self.has_helpers()
            && tasks::helpers() >= threads
            && self.flow_work() / threads as u64 > longest + self.trip_work()
    }

    fn flow_work(&self) -> u64 {
        self.abroad.as_ref().map_or(0, |abroad| abroad.flow_work.load(Relaxed))
    }

    fn record_flows(&self, work: u64) {
        self.abroad.iter().for_each(|abroad| abroad.flow_work.store(work, Relaxed));
    }

    fn trip_work(&self) -> u64 {
        FLOW_TRIP_WORK[0] + FLOW_TRIP_WORK[1] * self.digraph.costs.len() as u64
    }

    /// `None` if it is interrupted. It counts about the work that this machine could have done meanwhile, since all
    /// else that the machine does is paced by that.
    fn send_flows(&self, tour: &Tour, stops: &[Stop], effort: &mut Effort) -> Option<Found> {
        let (started, [map, moment]) = (std::time::Instant::now(), self.blocks(tour.values)?);
        let count = self.flow_work() / (FLOW_TASK_WORK_PER_EDGE * self.digraph.costs.len() as u64);
        let count = (count as usize)
            .clamp(FLOW_TASKS[0], FLOW_TASKS[1])
            .min(FLOW_TASKS_PER_WORKER * tasks::workers());
        let Tour { creep, enough_for_spare, is_first, skims, .. } = *tour;
        // The tour begins along the trunk, whose sinks search the farthest.
        let start = |index: usize| index.pow(2) * stops.len() / count.pow(2);
        let stretch = |index| Stretch {
            places: start(index)..start(index + 1),
            creep,
            enough_for_spare,
            is_first,
            skims,
        };
        let mut posted = Posted::new(&[map, moment, block(&stops)], (0..count).map(stretch))?;
        let outputs = posted.finish(&|| effort.interrupted())?;
        let works = || outputs.iter().map(|output| output.work);
        let (work, longest) = (works().sum(), works().max().unwrap_or(0));
        tracing::trace!(kind = Stretch::KIND, count, took = ?started.elapsed(), work, longest, "tasks");
        self.record_flows(work);
        effort.spend(work.min((longest + self.trip_work()) * effort.threads() as u64));
        let mut found = Found::default();
        for (sink, arcs, is_spare) in outputs.into_iter().flat_map(|output| output.cuts) {
            let row = Row::new(Kind::Cut(sink), arcs, []);
            if is_spare { found.missed.push((sink, row)) } else { found.cuts.push(row) }
        }
        Some(found)
    }
}
