//! About how many numbers the parts of a proof hold.

use proof::format::{Argument, Dual, Inequality, Method, Move, Region, Step};

use crate::tuning::NUMBERS_PER_STEP;

pub(super) fn numbers(next: &Move) -> usize {
    match next {
        Move::Bound(dual) => numbers_of_dual(dual),
        Move::Parents(offers) => offers.prices.len(),
        Move::Leaves(leaves) => 3 * leaves.len(),
        Move::Solve(argument) => numbers_of_argument(argument),
        Move::Cover(cover) => cover.rows.iter().map(|row| 2 + row.choices.len()).sum(),
        Move::Multipliers(multipliers) => 2 + 2 * multipliers.rows.len(),
        Move::Assume(_) | Move::Retract | Move::Narrow | Move::Checked(_) => 1,
    }
}

fn numbers_of_dual(dual: &Dual) -> usize {
    let in_layers: usize =
        dual.layers.iter().map(|layer| layer.vertices.len() + 2 * layer.levels.len()).sum();
    let of_inequality = |inequality: &Inequality| match inequality {
        Inequality::Cut { arcs, .. } => 2 * arcs.len(),
        Inequality::Half { premises, terms } => premises.len() + 3 * terms.len(),
        Inequality::Cases { sides, .. } | Inequality::Lemma { sides, .. } => {
            sides.iter().map(numbers_of_dual).sum()
        }
        Inequality::Use(_) => 1,
    };
    let in_inequalities = dual.inequalities.iter().map(of_inequality).sum::<usize>() + 2 * dual.prices.len();
    1 + in_layers + in_inequalities + dual.table.potentials.len() + 2 * dual.tolls.len()
}

pub(super) fn numbers_of_step(step: &Step) -> usize {
    NUMBERS_PER_STEP
        + match step {
            Step::Prune { moves, .. } | Step::Close { moves, .. } => moves.iter().map(numbers).sum(),
            Step::Delete { cases, .. } | Step::Bypass { cases, .. } => {
                cases.list.len() + cases.walks.iter().map(|walk| walk.vertices.len()).sum::<usize>()
            }
            Step::Serve { sites, paths } => sites.len() + paths.iter().map(Vec::len).sum::<usize>(),
            Step::Probe(probing) => NUMBERS_PER_STEP * probing.edits.len() + 3 * probing.streets.len(),
            Step::Keep(listing) => {
                let windows =
                    listing.windows.iter().map(|window| 2 * (window.vertices.len() + window.kept.len()));
                3 * listing.added.len() + listing.homes.len() + windows.sum::<usize>()
            }
            _ => 0,
        }
}

pub(crate) fn numbers_of_argument(argument: &Argument) -> usize {
    match &argument.method {
        Method::Steps(runs) => runs.iter().flat_map(|run| &run.steps).map(numbers_of_step).sum(),
        Method::Subsets { depths, .. } => depths.len(),
        Method::Tables { regions, order } => {
            order.len() + regions.iter().map(numbers_of_region).sum::<usize>()
        }
        Method::AllSubsets | Method::Checked(..) => 1,
    }
}

fn numbers_of_region(region: &Region) -> usize {
    2 * region.edges.len()
        + region.cases.iter().map(|case| numbers_of_argument(&case.argument)).sum::<usize>()
}

// An endgame keeps within what the checker takes.
const _: () = assert!(
    crate::tuning::CASES_MOST_DEPTH < proof::search::MOST_CASES_DEPTH as usize
        && 2 * crate::tuning::CASES_LEMMA_COPIES <= proof::search::LEMMA_COPIES
);
