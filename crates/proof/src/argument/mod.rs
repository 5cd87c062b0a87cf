//! Arguments that a graph has no tree below a bound. Each stands by itself, so one can hold others.

mod all_subsets;
mod bits;
pub(crate) mod components;
mod crossing;
mod nearest;
mod parallel;
mod region;
mod representatives;
mod rest;
mod side;
mod subsets;
mod tables;

pub(crate) use side::OpenSide;

use crate::format::{Argument, Method, Run};
use crate::meter::Meter;
use crate::rejection::ensure;
use crate::{Checked, Cost, Fingerprint, Graph, MAX_COST, Stop};

/// The bound that a presolve of the graph shows. It is handed in, since presolve is made of arguments in turn.
pub(crate) type Follow = fn(Graph, &[Run], Stop) -> Checked<Cost>;

pub(crate) fn check(argument: &Argument, graph: Graph, follow: Follow, stop: Stop) -> Checked {
    ensure!(argument.bound <= MAX_COST, "the bound is too high");
    let (shown, regions) = match &argument.method {
        Method::Steps(records) => (follow(graph, records, stop)?, Vec::new()),
        Method::Checked(receipts) => {
            (receipts.lower_bound(Fingerprint::of(graph.edges(), graph.terminals())), Vec::new())
        }
        // The count of work depends on the order of the sets, so a stated one is held against one thread's.
        _ => {
            let threads = if argument.work == u64::MAX { parallel::threads() } else { 1 };
            run_program(argument, &graph, threads, &mut Meter::new(argument.work, stop))?
        }
    };
    ensure!(shown >= argument.bound, "the argument shows {shown}, short of {}", argument.bound);
    regions.iter().try_for_each(|region| check_cases(region, follow, stop))
}

fn check_cases(region: &region::Region, follow: Follow, stop: Stop) -> Checked {
    region.cases().enumerate().try_for_each(|(index, (graph, argument))| {
        check(argument, graph, follow, stop).map_err(|why| why.at(format_args!("case {index}")))
    })
}

/// The least `work` with which the argument can pass. It is too little if the count is stopped.
pub fn measure(argument: &Argument, graph: &Graph, stop: Stop) -> u64 {
    let meter = &mut Meter::new(u64::MAX, stop);
    _ = run_program(argument, graph, 1, meter);
    meter.spent()
}

/// A bound, which holds if the cases of these regions do.
fn run_program(
    argument: &Argument,
    graph: &Graph,
    threads: usize,
    meter: &mut Meter,
) -> Checked<(Cost, Vec<region::Region>)> {
    Ok(match &argument.method {
        Method::Steps(_) | Method::Checked(..) => (0, Vec::new()),
        Method::AllSubsets => (all_subsets::bound(graph, meter)?, Vec::new()),
        Method::Subsets { root, depths } => {
            (subsets::bound(graph, *root, depths, argument.bound.min(MAX_COST), threads, meter)?, Vec::new())
        }
        Method::Tables { regions, order } => {
            let regions = region::disjoint(graph, regions)?;
            (tables::bound(graph, &regions, order, meter)?, regions)
        }
    })
}
