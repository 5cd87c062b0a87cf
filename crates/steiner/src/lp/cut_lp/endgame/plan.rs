//! What each place of a pass may move, so that all can be worked on at once.

use super::survey::Core;
use super::whole::Whole;
use crate::lp::chains::Chains;
use crate::lp::place::{Ledger, Set};
use crate::lp::row::Row;
use crate::tuning::{PLACE_HOME_CLAIM, PLACE_TOLERANCE};
use rustc_hash::FxHashSet;

const NOWHERE: u32 = u32::MAX;

pub(super) struct Plan {
    /// Large ones come first.
    pub places: Vec<Place>,
    /// For each edge, the place that must mend its term, and the claims of all that share its spare cost.
    homes: Vec<u32>,
    claims: Vec<f32>,
}

pub(super) struct Place {
    name: u32,
    pub core: Core,
    /// Whether a better tree has been sought here in vain.
    pub is_ripe: bool,
    /// Each with whether it gets the row's dual. A row that touches several cores starts from nothing in the others.
    pub rows: Vec<(u32, bool)>,
    /// Their list is in order.
    pub edges: Set,
}

impl Place {
    /// A guess at its share of a pass.
    pub fn weight(&self) -> usize {
        (1 + self.rows.len()) * if self.is_ripe { 4 } else { 1 }
    }
}

impl Plan {
    /// Unless the tree `is_calm`, no new place is ripe.
    pub fn new(whole: &Whole, ledger: &Ledger, cores: Vec<Core>, is_calm: bool) -> Self {
        let count = ledger.aim.len() / 2;
        let mut plan = Self { places: vec![], homes: vec![NOWHERE; count], claims: vec![0.0; count] };
        for (name, core) in (0..).zip(cores) {
            core.edges
                .iter()
                .for_each(|&edge| plan.homes[edge as usize] = plan.homes[edge as usize].min(name));
            let doubts = || core.edges.iter().filter(|&&edge| ledger.net_deviation(edge) > PLACE_TOLERANCE);
            let is_ripe = core.search.is_some()
                || is_calm
                    && 2 * doubts().filter(|&&edge| whole.sought.has(edge)).count() > doubts().count()
                    && !core.edges.iter().any(|&edge| whole.changed.has(edge));
            plan.places.push(Place { name, core, is_ripe, rows: vec![], edges: Set::default() });
        }
        plan.deal_rows(ledger);
        for mut place in std::mem::take(&mut plan.places) {
            place.edges = edges_of(whole, &place);
            place.edges.list.iter().for_each(|&edge| plan.claims[edge as usize] += plan.claim(&place, edge));
            plan.places.push(place);
        }
        plan.places.sort_by_key(|place| std::cmp::Reverse(place.weight()));
        plan
    }

    pub fn is_home(&self, place: &Place, edge: u32) -> bool {
        self.homes[edge as usize] == place.name
    }

    fn claim(&self, place: &Place, edge: u32) -> f32 {
        if self.is_home(place, edge) { PLACE_HOME_CLAIM } else { 1.0 }
    }

    /// Of what the duals leave of the edge's cost.
    pub fn share(&self, place: &Place, edge: u32) -> f64 {
        f64::from(self.claim(place, edge)) / f64::from(self.claims[edge as usize])
    }

    /// Gives each row to the places whose cores it touches, and its dual to the one that has most of its value.
    fn deal_rows(&mut self, ledger: &Ledger) {
        let (Self { places, homes, .. }, mut weights) = (self, Vec::<(u32, f64)>::new());
        for (index, row) in (0..).zip(ledger.rows) {
            for arc in row.arcs().iter().map(|&arc| arc as usize).filter(|&arc| homes[arc / 2] != NOWHERE) {
                let weight = 1e-3 + ledger.values[arc] + f64::from(ledger.aim[arc]);
                match weights.iter_mut().find(|known| known.0 == homes[arc / 2]) {
                    Some(known) => known.1 += weight,
                    None => weights.push((homes[arc / 2], weight)),
                }
            }
            let owner = weights.iter().max_by(|a, b| a.1.total_cmp(&b.1)).map(|owner| owner.0);
            weights
                .drain(..)
                .for_each(|(home, _)| places[home as usize].rows.push((index, Some(home) == owner)));
        }
    }
}

fn edges_of(whole: &Whole, Place { core, rows, .. }: &Place) -> Set {
    let (ground, cases) = (whole.ground(), core.search.map(|index| &*whole.searches[index].cases));
    let (mut edges, rows) =
        (ground.no_edges(), || rows.iter().map(|row| &whole.relaxation.rows[row.0 as usize]));
    let arcs = rows().flat_map(Row::arcs).chain(cases.iter().flat_map(|cases| &cases.arcs));
    arcs.map(|arc| arc / 2).chain(core.edges.iter().copied()).for_each(|edge| ground.take(edge, &mut edges));
    let mut sinks = ground.sinks(&ground.vertices(&core.edges).list);
    // Most sites with a reach never need a row. The whole tests them between visits.
    if ground.chains.is_some_and(Chains::are_long) {
        let served = FxHashSet::from_iter(
            rows().chain(cases.iter().flat_map(|cases| cases.rows())).filter_map(Row::sink),
        );
        sinks.retain(|sink| served.contains(sink));
    }
    ground.add_leaves(&sinks, &mut edges);
    edges.list.sort_unstable();
    edges
}
