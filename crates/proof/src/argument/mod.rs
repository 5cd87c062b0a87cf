//! Arguments that a graph has no tree below a bound. Each stands by itself, so one can hold others.

mod all_subsets;
mod crew;
mod crossing;
mod region;
mod representatives;
mod rest;
mod side;
mod subsets;
mod tables;

pub(crate) use side::OpenSide;

use crate::allowance::Meter;
use crate::format::{Argument, Method, Run};
use crate::reduce::{Graph, Piece, Sequel};
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, Fingerprint, MAX_COST, Outline};
use std::collections::BTreeMap;

impl Argument {
    pub fn check(&self, graph: Graph) -> Checked {
        ensure!(self.bound <= MAX_COST, "the bound is too high");
        let (shown, regions) = match &self.method {
            Method::Steps(records) => (follow(graph, records)?, Vec::new()),
            Method::Checked(receipts) => {
                (receipts.lower_bound(Fingerprint::of(graph.edges(), graph.terminals())), Vec::new())
            }
            // The count of work depends on the order of the sets, so a stated one is held against one thread's.
            _ => {
                let threads = if self.work == u64::MAX { crew::threads() } else { 1 };
                self.run_program(&graph, threads, &mut Meter::new(self.work))?
            }
        };
        ensure!(shown >= self.bound, "the argument shows {shown}, short of {}", self.bound);
        regions.iter().try_for_each(region::Region::check_cases)
    }

    /// The least `work` with which [`Argument::check`] can pass.
    pub fn measure(&self, graph: &Graph) -> u64 {
        let meter = &mut Meter::new(u64::MAX);
        _ = self.run_program(graph, 1, meter);
        meter.spent()
    }

    /// A bound, which holds if the cases of these regions do.
    fn run_program(
        &self,
        graph: &Graph,
        threads: usize,
        meter: &mut Meter,
    ) -> Checked<(Cost, Vec<region::Region>)> {
        Ok(match &self.method {
            Method::Steps(_) | Method::Checked(..) => (0, Vec::new()),
            Method::AllSubsets => (all_subsets::bound(graph, meter)?, Vec::new()),
            Method::Subsets { root, depths } => {
                (subsets::bound(graph, *root, depths, self.bound.min(MAX_COST), threads, meter)?, Vec::new())
            }
            Method::Tables { regions, order } => {
                let regions = region::disjoint(graph, regions)?;
                (tables::bound(graph, &regions, order, meter)?, regions)
            }
        })
    }
}

/// The graph is piece 0 of a presolve of its own, and what the steps leave counts as free.
fn follow(graph: Graph, records: &[Run]) -> Checked<Cost> {
    let mut pieces = BTreeMap::from([(0, Piece::first(graph))]);
    for Run { piece: id, steps } in records {
        for (index, step) in steps.iter().enumerate() {
            let place = |why: crate::Rejection| why.at(format_args!("inner piece {id}, step {index}"));
            let piece = pieces.get_mut(id).ok_or_else(|| rejection!("there is no inner piece {id}"))?;
            match piece.apply(step.clone()).map_err(place)? {
                Sequel::Nothing => {}
                Sequel::Detached(new) => {
                    ensure!(pieces.insert(new.id(), *new).is_none(), "an inner piece's number is taken")
                }
                Sequel::Lemma(lemma) => lemma.check().map_err(place)?,
            }
        }
    }
    Ok(Outline(pieces.iter().map(|(&id, piece)| (id, piece.summary())).collect()).lower_bound(&[]))
}

fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}
