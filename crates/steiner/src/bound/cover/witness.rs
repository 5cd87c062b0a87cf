//! A probe's bound in the checker's terms.
//!
//! A row of several members is the cut around them and its choices. A row of one vertex, like a floor, is a price
//! on each choice's arc to it needing another to feed it, and the checker's tolls do the rest.

use super::model::HARD;
use super::{Model, Probe, Residual};
use crate::bound::prices::whole;
use crate::bound::subgraph::Status;
use crate::evidence::Notes;
use crate::graph::Vertex;
use proof::format::{Dual, Layer};

impl Model {
    /// Notes what a lane forced and its bound, for a checker that has decided the lane's candidate.
    pub fn note(&self, residual: &Residual, probe: &Probe, notes: &Notes) {
        for forced in &probe.forced {
            notes.refute(forced.complement(), || notes.cut_off(self.root));
        }
        notes.dual(|| self.witness(residual, probe));
    }

    fn witness(&self, residual: &Residual, probe: &Probe) -> Dual {
        let unit = 1u64 << self.scale.down();
        let status = |vertex: Vertex| residual.statuses[vertex as usize];
        // A row that has left the residual is met, or else its whole penalty is in the prices.
        let mut multipliers: Vec<i64> = (self.rows.iter())
            .map(|row| {
                let is_met = row.choices.iter().any(|&choice| status(choice) == Status::In);
                if is_met || status(row.members[0]) == Status::Out { 0 } else { row.penalty }
            })
            .collect();
        for (row, &multiplier) in residual.rows.iter().zip(&probe.multipliers) {
            multipliers[row.id as usize] = whole(multiplier, row.penalty);
        }
        let mut layers = self.layers.clone();
        layers.iter_mut().flat_map(|layer| &mut layer.levels).for_each(|level| level.0 *= unit);
        let mut feeds: Vec<_> = self.raises.iter().map(|&(arc, raise)| (arc, raise as u64 * unit)).collect();
        for (row, multiplier) in self.rows.iter().zip(multipliers).filter(|&(_, multiplier)| multiplier > 0) {
            let price = multiplier as u64 * unit;
            if let [member] = row.members[..] {
                feeds.extend(row.choices.iter().map(|&choice| ([choice, member], price)));
            } else {
                let vertices = [&row.members[..], &row.choices].concat();
                layers.push(Layer {
                    sink: row.members[0],
                    levels: vec![(price, vertices.len() as u32)],
                    vertices,
                });
            }
        }
        feeds.retain(|&([tail, _], _)| status(tail) != Status::Out);
        let tolls = (0..residual.statuses.len() as Vertex).map(|vertex| (vertex, i64::MAX)).collect();
        let count = whole(probe.count_multiplier, HARD) as u64 * unit;
        Dual { root: self.root, scale: 1 << self.scale.up(), layers, tolls, feeds, count, ..Dual::default() }
    }
}
