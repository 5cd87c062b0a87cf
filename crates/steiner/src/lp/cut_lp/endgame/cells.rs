//! Cuts a large place into cells, where the duals tie its doubts together least.
//!
//! Within one search the doubts of its districts would multiply.

use crate::disjoint_sets::DisjointSets;
use crate::lp::digraph::Arc;
use crate::lp::place::Ledger;
use crate::tuning::{CELL_LEAST_TIE, CELL_MOST_ROWS};
use rustc_hash::FxHashMap;

const NOWHERE: u32 = u32::MAX;

type Ties = FxHashMap<[u32; 2], f64>;

/// Each of the `edges` is in one.
pub(super) fn cells(ledger: &Ledger, edges: Vec<u32>) -> Vec<Vec<u32>> {
    let Some(chains) = ledger.chains.filter(|chains| chains.are_long() && edges.len() > CELL_MOST_ROWS)
    else {
        return vec![edges];
    };
    let (mut streets, count) = (vec![NOWHERE; ledger.aim.len() / 2], chains.count() / 2);
    for &edge in &edges {
        streets[edge as usize] = chains.chain_of(2 * edge).map_or(NOWHERE, |chain| chain / 2);
    }
    let (sizes, ties) = weigh(ledger, &streets, count);
    if sizes.iter().sum::<usize>() <= CELL_MOST_ROWS {
        return vec![edges];
    }
    let (mut sets, mut cells) = (gather(sizes, ties), FxHashMap::<u32, Vec<u32>>::default());
    for edge in edges.into_iter().filter(|&edge| streets[edge as usize] != NOWHERE) {
        cells.entry(sets.find(streets[edge as usize])).or_default().push(edge);
    }
    cells.into_values().collect()
}

/// The rows of each of so many streets, and the duals that tie them together.
fn weigh(ledger: &Ledger, streets: &[u32], count: usize) -> (Vec<usize>, Ties) {
    let (mut sizes, mut ties) = (vec![0; count], Ties::default());
    let street = |arc: Arc| streets[arc as usize / 2];
    for row in ledger.rows {
        let arcs = || row.arcs().iter().copied().filter(|&arc| street(arc) != NOWHERE);
        let weight = |&arc: &Arc| (ledger.deviation(arc) + ledger.values[arc as usize]).to_bits();
        let Some(own) = arcs().max_by_key(weight).map(street) else { continue };
        sizes[own as usize] += 1;
        for arc in arcs() {
            tie(&mut ties, [own, street(arc)], row.dual * (ledger.deviation(arc) + CELL_LEAST_TIE));
        }
    }
    (sizes, ties)
}

fn tie(ties: &mut Ties, [one, other]: [u32; 2], weight: f64) {
    if one != other {
        *ties.entry([one.min(other), one.max(other)]).or_default() += weight;
    }
}

/// Joins those with the strongest ties for their size, a third of the pairs at a time, while any two fit in a cell.
fn gather(mut sizes: Vec<usize>, mut ties: Ties) -> DisjointSets {
    let mut sets = DisjointSets::new(sizes.len());
    while !ties.is_empty() {
        let strength = |(&pair, weight): (&[u32; 2], &f64)| {
            (weight / (1.0 + sizes[pair[0] as usize].min(sizes[pair[1] as usize]) as f64), pair)
        };
        let (mut pairs, mut has_moved) =
            (Vec::from_iter(ties.iter().map(strength)), vec![false; sizes.len()]);
        pairs.sort_by(|a, b| b.0.total_cmp(&a.0));
        for &(_, mut pair) in &pairs[..pairs.len().div_ceil(3)] {
            pair.sort_by_key(|&own| sizes[own as usize]);
            let [small, large] = pair.map(|own| sets.find(own) as usize);
            let size = sizes[small] + sizes[large];
            if !has_moved[pair[0] as usize] && small != large && size <= CELL_MOST_ROWS {
                sets.join(pair);
                sizes[sets.find(pair[0]) as usize] = size;
                pair.into_iter().for_each(|own| has_moved[own as usize] = true);
            }
        }
        for (pair, weight) in std::mem::take(&mut ties) {
            tie(&mut ties, pair.map(|own| sets.find(own)), weight);
        }
        ties.retain(|pair, _| sizes[pair[0] as usize] + sizes[pair[1] as usize] <= CELL_MOST_ROWS);
    }
    sets
}
