//! The model and a probe's multipliers in the checker's terms. It keeps a residual of its own, and narrows that in step.

use super::grain::HARD;
use super::model::Row;
use super::{Model, Probe, Residual};
use crate::evidence::Notes;
use proof::format::{self, Bundle, Cover, Move, Multipliers};
use std::sync::Arc;

impl Model {
    /// Must come before the other notes of a node that is made from the model.
    pub fn state(&mut self, notes: &Notes) {
        notes.push(|| {
            let stated = self.stated.take().filter(|stated| stated.rows.len() == self.rows.len());
            let cover = stated.unwrap_or_else(|| Arc::new(self.as_cover()));
            Move::Cover(self.stated.insert(cover).clone())
        });
    }

    /// Notes a lane's bound, for a checker that has decided the lane's candidate.
    pub fn note(&self, residual: &Residual, probe: &Probe, notes: &Notes) {
        if !probe.forced.is_empty() {
            notes.push(|| Move::Narrow);
        }
        notes.push(|| {
            // Each is written, and kept only if it counts, which spares a branch that cannot be predicted.
            let (mut rows, mut kept) = (vec![(0, 0); residual.rows.len()], 0);
            for (row, &multiplier) in residual.rows.iter().zip(&probe.multipliers) {
                rows[kept] = (row.id, self.grain.count(multiplier));
                kept += usize::from(rows[kept].1 > 0);
            }
            rows.truncate(kept);
            Move::Multipliers(Multipliers {
                unit: self.grain.size() << self.scale.down(),
                count: self.grain.count(probe.count_multiplier),
                rows,
            })
        });
    }

    /// A floor is a price on a raised arc's needing another to feed it.
    fn as_cover(&self) -> Cover {
        let amount = |scaled: i64| (scaled as u64) << self.scale.down();
        let mut layers = self.layers.clone();
        layers.iter_mut().flat_map(|layer| &mut layer.levels).for_each(|level| level.0 <<= self.scale.down());
        let row = |row: &Row| format::Row {
            members: row.members.clone(),
            choices: row.choices.clone(),
            bundles: row.arcs.clone(),
            penalty: (row.penalty < HARD).then(|| amount(row.penalty)),
        };
        let bundles = self.dear_arcs.iter().zip(&self.tails_of_dear_arcs);
        Cover {
            root: self.root,
            scale: 1 << self.scale.up(),
            layers,
            feeds: self.raises.iter().map(|&(arc, raise)| (arc, amount(raise))).collect(),
            rows: self.rows.iter().map(row).collect(),
            bundles: (bundles.map(|(arc, tails)| Bundle {
                head: arc.ends[1],
                tails: tails.clone(),
                price: amount(arc.price),
            }))
            .collect(),
        }
    }
}
