//! Cuts a district out of the map, and puts back what has become of it.

use super::cells::Cells;
use super::schedule::District;
use super::task::{Effort, Order, Outcome};
use super::wire::PackedExcerpt;
use crate::forest::Forest;
use crate::model::rejected;
use crate::network::{NONE, Network, Vertex};
use crate::stored::foreign;
use proof::routes::excerpt::{Choice, Place};
use proof::routes::{Loan, Tally};
use rayon::prelude::*;
use search::Failure;

/// Those of a district's trees and of its cells, in rising order, each with whether it is of the trees.
pub type Members = Vec<(Vertex, bool)>;

/// `owners` has each vertex's root.
pub fn members(districts: &[District], cells: &Cells, owners: &[Vertex]) -> Vec<Members> {
    const CHUNK: usize = 1 << 16;
    let homes = |own: fn(&District) -> &[u32]| {
        let last = districts.iter().filter_map(|district| own(district).last()).max();
        let mut homes = vec![NONE; last.map_or(0, |&last| last as usize + 1)];
        for (district, number) in districts.iter().zip(0..) {
            own(district).iter().for_each(|&own| homes[own as usize] = number);
        }
        move |own: u32| homes.get(own as usize).copied().unwrap_or(NONE)
    };
    let (home_of_tree, home_of_cell) = (homes(|own| &own.roots), homes(|own| &own.cells));
    let sort = |first: usize| {
        let mut members = vec![Members::new(); districts.len()];
        for (vertex, &owner) in (first..).zip(&owners[first..]).take(CHUNK) {
            let [of_tree, of_cell] = [home_of_tree(owner), home_of_cell(cells.of[vertex])];
            for district in [of_tree, if of_cell == of_tree { NONE } else { of_cell }] {
                if let Some(own) = members.get_mut(district as usize) {
                    own.push((vertex as Vertex, district == of_tree));
                }
            }
        }
        members
    };
    let chunks: Vec<_> = (0..owners.len()).into_par_iter().step_by(CHUNK).map(sort).collect();
    let join = |district: usize| chunks.iter().flat_map(|own| &own[district]).copied().collect();
    (0..districts.len()).into_par_iter().map(join).collect()
}

pub fn cut_out(
    (network, plan, tally): (&Network, &Forest, &Tally),
    members: &Members,
    cells: &[u32],
    effort: Effort,
) -> Result<(Order, Loan), Failure> {
    let in_file = Vec::from_iter(members.iter().map(|own| network.in_file(own.0)));
    let (excerpt, loan) = tally.lend(&in_file, cells).map_err(rejected)?;
    let links = members.iter().flat_map(|own| network.absence(own.0)..network.ways_in(own.0).end);
    let is_alike =
        |(place, own): (&Place, &(Vertex, bool))| place.arcs as usize == network.ways_in(own.0).len();
    let cost = |own: &Choice| own.cost;
    if !excerpt.places[1..].iter().zip(members).all(is_alike)
        || !links.map(|link| network.link(link).cost).eq(excerpt.choices[1..].iter().map(cost))
    {
        return Err(rejected(proof::Rejection("the two allow different arcs".into())));
    }
    let choice =
        |&(vertex, is_own): &(Vertex, bool)| (plan.chosen[vertex as usize] - network.absence(vertex), is_own);
    let choices = [(0, false)].into_iter().chain(members.iter().map(choice)).collect();
    Ok((Order { excerpt: PackedExcerpt::new(excerpt), choices, effort }, loan))
}

pub fn put_back(
    (network, plan, tally): (&Network, &mut Forest, &mut Tally),
    members: &Members,
    loan: &mut Loan,
    Outcome { statement, changes, .. }: Outcome,
) -> Result<(), Failure> {
    let changed = || members.iter().zip(changes.iter().skip(1)).filter(|own| *own.1 > 0);
    let fits = |(&(vertex, is_own), &change): (&(Vertex, bool), &u32)| {
        is_own && change as usize <= 1 + network.ways_in(vertex).len()
    };
    if changes.len() != 1 + members.len() || !changed().all(fits) {
        return Err(foreign());
    }
    tally.settle(loan, statement.unpack().ok_or_else(foreign)?).map_err(rejected)?;
    changed().for_each(|(own, change)| plan.chosen[own.0 as usize] = network.absence(own.0) + change - 1);
    Ok(())
}
