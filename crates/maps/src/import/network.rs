//! What has been read or proposed, and its instance file.

use crate::earth::Position;
use crate::error::quote;
use crate::legend::Entry;
use crate::stp::Outline;
use disjoint::DisjointSet;
use steiner::format::Scale;

pub struct Town {
    pub id: String,
    pub name: String,
    pub position: Position,
    /// Cable may pass through a town that need not be served.
    pub serve: bool,
}

pub struct Route {
    /// Junctions are numbered after the towns.
    pub ends: [usize; 2],
    pub cost: u64,
    pub bends: Vec<Position>,
}

#[derive(Default)]
pub struct Network {
    pub towns: Vec<Town>,
    pub junctions: Vec<Position>,
    pub routes: Vec<Route>,
    pub scale: Scale,
}

impl Network {
    pub fn new(towns: Vec<Town>) -> Self {
        Self { towns, ..Self::default() }
    }

    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.towns.iter().map(|town| town.position).chain(self.junctions.iter().copied())
    }

    fn served(&self) -> impl Iterator<Item = usize> {
        (0..self.towns.len()).filter(|&town| self.towns[town].serve)
    }

    pub fn summary(&self) -> String {
        let junctions = match self.junctions.len() {
            0 => String::new(),
            count => format!(", {count} junctions"),
        };
        let (towns, served, routes) = (self.towns.len(), self.served().count(), self.routes.len());
        format!("{towns} towns ({served} to serve){junctions} and {routes} routes.")
    }

    /// The solver would only say `infeasible`. Here the towns have names.
    pub fn obstacle(&self) -> Option<String> {
        let mut sets = DisjointSet::with_len(self.positions().count());
        for route in &self.routes {
            sets.join(route.ends[0], route.ends[1]);
        }
        let homes: Vec<_> = self.served().map(|town| (sets.root_of(town), town)).collect();
        let mut sizes = vec![0; self.positions().count()];
        homes.iter().for_each(|&(home, _)| sizes[home] += 1);
        let &(mainland, anchor) = homes.iter().rev().max_by_key(|&&(home, _)| sizes[home])?;
        let &(_, stray) = homes.iter().find(|&&(home, _)| home != mainland)?;
        let [stray, anchor] = [stray, anchor].map(|town| quote(&self.towns[town].name));
        let count = homes.len() - sizes[mainland];
        Some(format!("No plan can exist: no routes lead from {stray} to {anchor}. Towns cut off: {count}."))
    }

    pub fn file(&self, name: &str, notes: &[String]) -> String {
        let edges = self.routes.iter().map(|route| (route.ends, route.cost));
        let terminals: Vec<_> = self.served().collect();
        let outline =
            Outline { name, vertices: self.positions().count(), scale: self.scale, terminals: &terminals };
        outline.file(self.legend(notes).map(|entry| entry.to_string()), edges, self.positions())
    }

    fn legend(&self, notes: &[String]) -> impl Iterator<Item = Entry> {
        let towns = self.towns.iter().zip(1..);
        let towns = towns.map(|(town, vertex)| Entry::Town(vertex, town.id.clone(), town.name.clone()));
        let bent = self.routes.iter().zip(1..).filter(|(route, _)| !route.bends.is_empty());
        let bends = bent.map(|(route, number)| Entry::Bends(number, route.bends.clone()));
        [Entry::Geographic]
            .into_iter()
            .chain(notes.iter().cloned().map(Entry::Note))
            .chain(towns)
            .chain(bends)
    }
}
