//! With capacities no two exchanges share cable, so a plan could feed the ends of a forced route from two, and leave the route
//! out. So the route is contracted: the other edges at its ends all lead to one of them. The legend keeps their true ends.

use super::draft::Draft;
use super::legend::Entry;
use crate::ImportError;
use crate::hashing::{HashMap, HashSet};
use crate::read::site::Demand;
use disjoint::DisjointSet;

impl Draft {
    /// It is the last change before the draft is written. It fails if forced routes join two exchanges.
    pub fn tie(&mut self) -> Result<(), ImportError> {
        let ends = |edge: usize| Some(self.edges.get(edge.checked_sub(1)?)?.ends);
        let (mut routes, mut stubs) = (Vec::new(), HashSet::default());
        for entry in self.legend.iter().take_while(|_| !self.terms.capacities.is_empty()) {
            if let Entry::Forced(edge, stub) = *entry
                && edge != stub
            {
                routes.extend(ends(edge));
                stubs.insert(stub);
            }
        }
        if routes.is_empty() {
            return Ok(());
        }
        let mut sets = DisjointSet::with_len(self.positions.len());
        routes.iter().for_each(|&[from, to]| _ = sets.join(from, to));
        // A candidate's plot and its gate are one exchange.
        let gates =
            self.legend.iter().filter_map(Entry::gate).map(|ends| ends.map(|end| end as usize - 1).into());
        let roots = self.those(&Demand::Root).map(|root| (root, root));
        let plots = self.plots().into_iter().map(|(gate, plot)| (plot, gate));
        let exchanges = HashMap::<_, _>::from_iter(gates.chain(plots).chain(roots));
        let mut knots = HashMap::default();
        for &end in routes.iter().flatten() {
            let knot = knots.entry(sets.root_of(end)).or_insert(end);
            match [*knot, end].map(|own| exchanges.get(&own)) {
                [Some(one), Some(other)] if one != other => {
                    let [one, other] = [*knot, end].map(|own| self.name(own));
                    let why = "and where there are capacities no two share cable";
                    return Err(ImportError(format!(
                        "forced routes would join the exchanges {one} and {other}, {why}"
                    )));
                }
                [first, Some(&root)] if first.is_none() || root == end => *knot = end,
                _ => {}
            }
        }
        for (edge, number) in self.edges.iter_mut().zip(1..).filter(|own| !stubs.contains(&own.1)) {
            let (old, new) = (edge.ends, edge.ends.map(|end| *knots.get(&sets.root_of(end)).unwrap_or(&end)));
            if new != old && new[0] != new[1] {
                // No plan has an edge between two exchanges, and no file may.
                let is_dead = new.iter().all(|end| exchanges.contains_key(end));
                edge.ends =
                    if is_dead { [old[usize::from(exchanges.contains_key(&old[0]))]; 2] } else { new };
                self.legend.push(Entry::Tied(number, old.map(|end| end as u32 + 1)));
            }
        }
        Ok(())
    }

    pub(super) fn untie(&mut self) {
        let count = self.positions.len();
        self.legend.retain(|entry| {
            let &Entry::Tied(number, ends) = entry else { return true };
            let ends = ends.map(|end| (end as usize).wrapping_sub(1));
            let edge =
                self.edges.get_mut(number.wrapping_sub(1)).filter(|_| ends.iter().all(|&end| end < count));
            edge.into_iter().for_each(|edge| edge.ends = ends);
            false
        });
    }
}
