//! Where the gap lies, as a pass begins.

use super::cells::Cells;
use crate::forest::Forest;
use crate::network::{LinkId, Network, Vertex};
use crate::row::feed;
use proof::routes::Tally;
use proof::routes::excerpt::{Row, SHIFT, Terms};
use search::Cost;

pub struct Survey<'a> {
    pub network: &'a Network,
    pub cells: &'a Cells,
    /// Each vertex's root.
    pub owners: Vec<Vertex>,
    pub cost: Cost,
    pub gap: Cost,
    /// Each cell's share of that. They are whole numbers, so that no order of adding changes a successor's districts.
    pub gaps: Vec<i128>,
}

impl<'a> Survey<'a> {
    pub fn new(network: &'a Network, cells: &'a Cells, plan: &Forest, tally: &Tally) -> Self {
        let cell = |link: LinkId| cells.of[network.link(link).head as usize] as usize;
        let costs = |vertices: std::ops::Range<Vertex>| {
            let mut costs = vec![0; cells.links.len()];
            for link in vertices.map(|vertex| plan.chosen[vertex as usize]) {
                costs[cell(link)] += i128::from(network.link(link).cost) << SHIFT;
            }
            costs
        };
        let of_rows = || {
            let (mut gaps, mut terms) = (Vec::from_iter(tally.bounds().map(|bound| -bound)), Vec::new());
            for row in tally.rows() {
                links_of(network, row, &mut terms);
                // The plan pays its surcharges, and its slack is spread over its terms.
                let paid = terms.iter().filter(|&&link| plan.uses(network, link));
                let paid = paid.map(|&link| gaps[cell(link)] += row.surcharge()).count();
                let slack = row.surcharge() * (1 - paid as i128);
                terms.iter().for_each(|&link| gaps[cell(link)] += slack / terms.len() as i128);
            }
            gaps
        };
        let (mut gaps, (costs, owners)) =
            rayon::join(of_rows, || (network.in_parts(network.vertices(), costs), plan.owners(network)));
        costs.iter().for_each(|part| gaps.iter_mut().zip(part).for_each(|(gap, cost)| *gap += cost));
        let cost = plan.cost(network);
        Self { network, cells, owners, cost, gap: cost.saturating_sub(tally.receipt().claim()), gaps }
    }
}

fn links_of(network: &Network, row: &Row, links: &mut Vec<LinkId>) {
    links.clear();
    match &row.terms {
        Terms::Feed(arc) => {
            links.extend(network.link_of_choice(*arc).into_iter().flat_map(|own| feed(network, own)))
        }
        Terms::Cut(site, arcs) => {
            let choices = arcs.iter().copied().chain([2 * network.file_edges as u32 + site]);
            links.extend(choices.filter_map(|choice| network.link_of_choice(choice)));
        }
    }
}
