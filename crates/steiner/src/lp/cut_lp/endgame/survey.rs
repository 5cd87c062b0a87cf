//! Sorts the gap into places of doubt, and scattered spots at which only the duals lag.

use super::cells::Cells;
use super::whole::{Doubt, Search, Whole};
use crate::lp::place::{Ground, Ledger, Set};
use crate::tuning::{
    CASES_MOST_GROWTH, CELL_MOST_ROWS, ENDGAME_CLOSED, ENDGAME_SKIPPED_SHARE, PLACE_HOPS, PLACE_TOLERANCE,
};

/// Where all but a small part of the gap lies.
pub(super) struct Survey {
    pub gap: f64,
    /// The largest gaps come first.
    pub cores: Vec<Core>,
    /// What lies outside all cores, and the edges that have most of that.
    pub lag: f64,
    pub spots: Vec<u32>,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct Core {
    pub edges: Vec<u32>,
    pub gap: f64,
    /// The search that it goes on with.
    pub search: Option<usize>,
}

impl Survey {
    /// A core reaches so many `hops` beyond the doubt. A gap below `allowed` closes the root.
    pub fn new(whole: &Whole, allowed: f64, hops: u32) -> Self {
        let ledger = &whole.relaxation.ledger();
        let mut terms = ledger.terms();
        let mut cores = cores(whole, ledger, &terms, hops);
        // Other doubt that runs through a search's core has made the terms there.
        for Core { edges, gap, .. } in cores.iter_mut().rev() {
            *gap += edges.iter().map(|&edge| std::mem::take(&mut terms[edge as usize])).sum::<f64>();
        }
        let lag = terms.iter().sum::<f64>();
        let gap = lag + cores.iter().map(|core| core.gap).sum::<f64>();
        let all = cores.iter().map(|core| core.gap).chain(terms.iter().copied());
        let least = match gap < ENDGAME_CLOSED * allowed {
            true => f64::INFINITY,
            false => least_that_counts(all, (ENDGAME_SKIPPED_SHARE * gap).max(allowed / 4.0)),
        };
        cores.retain(|core| core.gap >= least);
        cores.sort_by(|a, b| b.gap.total_cmp(&a.gap));
        let spots = (0..).zip(&terms).filter(|pair| *pair.1 >= least).map(|pair| pair.0).collect();
        Self { gap, cores, lag, spots }
    }
}

/// Those of the searches, which have only their own gaps so far, and then those of any other doubt.
fn cores(whole: &Whole, ledger: &Ledger, terms: &[f64], hops: u32) -> Vec<Core> {
    let ground = whole.ground();
    let differs =
        |&edge: &u32| ledger.deviation(2 * edge).max(ledger.deviation(2 * edge + 1)) > PLACE_TOLERANCE;
    let (mut homes, mut cores) = (vec![u32::MAX; terms.len()], vec![]);
    for (index, search) in whole.searches.iter().enumerate() {
        let mut edges = surroundings(ground, &search.doubt, hops);
        search.core.iter().for_each(|&edge| _ = edges.insert(edge));
        edges.list.iter().for_each(|&edge| homes[edge as usize] = index as u32);
        cores.push(Core { edges: edges.list, gap: search.gap(ledger.aim), search: Some(index) });
    }
    let differing = (0..terms.len() as u32).filter(differs);
    let (used, turned) = differing.partition(|&edge| ledger.net_deviation(edge) > PLACE_TOLERANCE);
    let near = surroundings(ground, &Doubt { used, turned }, hops);
    // A long cut can tie a place to a spot far off, or to a search that has taken some of its dual.
    let stuck = whole.stuck.iter().map(|edges| Vec::from_iter(edges.iter().copied().filter(differs)));
    let (stuck, mut all_stuck) = (Vec::from_iter(stuck), ground.no_edges());
    stuck.iter().flatten().for_each(|&edge| _ = all_stuck.insert(edge));
    for edges in ground.parts(&near.list, &stuck) {
        let gap = edges.iter().map(|&edge| terms[edge as usize]).sum::<f64>();
        let is_stuck = edges.iter().any(|&edge| all_stuck.has(edge));
        let within = edges.iter().filter(|edge| differs(edge)).map(|&edge| homes[edge as usize]).min();
        let is_small_beside =
            |search: &Search| edges.len() as f64 <= CASES_MOST_GROWTH * search.core.len() as f64;
        let home = within
            .filter(|&home| whole.searches.get(home as usize).is_some_and(is_small_beside))
            .or_else(|| {
                let arcs = edges
                    .iter()
                    .filter(|&&edge| all_stuck.has(edge))
                    .flat_map(|edge| [2 * edge, 2 * edge + 1]);
                let stuck = Vec::from_iter(arcs.map(|arc| (arc, ledger.values[arc as usize])));
                let excesses =
                    whole.searches.iter().map(|search| search.cases.excess(&stuck, ledger.aim)).zip(0..);
                Some(excesses.filter(|it| it.0 > gap.abs() / 2.0).max_by(|a, b| a.0.total_cmp(&b.0))?.1)
            });
        let has_room = |&home: &u32| {
            let size = cores[home as usize].edges.len();
            !whole.relaxation.has_taps()
                || 10 * edges.len() <= size
                || edges.len() < CELL_MOST_ROWS && is_stuck && cores[home as usize].gap < gap
                || size + edges.len() < 2 * CELL_MOST_ROWS
        };
        match home.filter(has_room) {
            Some(home) => cores[home as usize].edges.extend(edges),
            None => {
                let has_stalled = hops > PLACE_HOPS || whole.has_cells();
                let cells = Cells {
                    ground,
                    ledger,
                    most_rows: CELL_MOST_ROWS,
                    seed: search::mix(ledger.rows.len() as u64),
                };
                let cells = if has_stalled { cells.of(edges) } else { vec![edges] };
                cores.extend(cells.into_iter().map(|edges| Core { edges, gap: 0.0, search: None }));
            }
        }
    }
    for Core { edges, .. } in &mut cores[..whole.searches.len()] {
        edges.sort();
        edges.dedup();
    }
    cores
}

fn surroundings(ground: Ground, doubt: &Doubt, hops: u32) -> Set {
    let mut near = ground.around(doubt.used.iter().copied(), hops);
    let along = ground.around(doubt.turned.iter().copied(), hops - 1);
    along.list.into_iter().for_each(|edge| _ = near.insert(edge));
    near
}

/// The smaller terms add up to no more than about `rest`.
fn least_that_counts(terms: impl Iterator<Item = f64>, mut rest: f64) -> f64 {
    let mut terms = Vec::from_iter(terms.filter(|&term| term > 1e-7 * rest));
    terms.sort_unstable_by(f64::total_cmp);
    let is_beyond = |term: &f64| {
        rest -= term;
        rest < 0.0
    };
    terms.into_iter().find(is_beyond).unwrap_or(f64::INFINITY)
}
