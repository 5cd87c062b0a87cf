//! An instance that is being made or changed, and its SteinLib file. Vertices are numbered from 0 here, and from 1 there.

use super::groups::Groups;
use super::legend::{self, Entry};
use super::limit::Routes;
use super::order;
use super::positions::Positions;
use super::recipe::Recipe;
use super::terms::Terms;
use crate::earth::Position;
use crate::error::quote;
use crate::hashing::HashMap;
use crate::read::site::{self, Demand};
use crate::{Budget, ImportError};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use steiner::Instance;
use steiner::format::{Amount, Scale};

/// So many names are listed in words.
const MOST_NAMES: usize = 5;
const BYTES_PER_VERTEX: usize = 100;

#[derive(Clone, PartialEq)]
pub enum Cost {
    /// Of the draft's scale.
    Units(u64),
    Exact(Box<Amount>),
}

#[derive(Clone)]
pub struct Edge {
    pub ends: [usize; 2],
    pub cost: Cost,
}

#[derive(Clone, Default)]
pub struct Draft {
    pub positions: Positions,
    pub edges: Vec<Edge>,
    pub scale: Scale,
    pub demands: BTreeMap<usize, Demand>,
    /// Sites that a plan reaches by one of their edges, and never passes through.
    pub groups: Groups,
    /// The fixed costs of connections, by the numbers of their sites. Those are groups, and each of their edges bears it.
    pub fees: HashMap<u32, Amount>,
    pub legend: Vec<Entry>,
    pub routes: Option<Routes>,
    pub protected: BTreeSet<usize>,
    /// The junctions that lie in a shared trench, each with its number.
    pub shared: BTreeMap<usize, u32>,
    pub terms: Terms,
}

impl Draft {
    /// `instance` is what `file` was parsed to.
    pub fn of(file: &[u8], instance: &Instance, budget: &Budget) -> Result<Self, ImportError> {
        order::ensure_legend_fits(file, instance)?;
        instance.read_coordinates(file).map_err(|error| ImportError(error.to_string()))?;
        let (graph, sites) = (instance.graph(), instance.sites());
        let own = |vertex| instance.number_of(vertex) as usize - 1;
        let edge = |(edge, number): (&steiner::graph::Edge, _)| Edge {
            ends: edge.ends.map(own),
            // The solver's units may have been rounded, or capped.
            cost: match instance.stated_cost(number) {
                stated if stated == instance.scale().amount(edge.cost) => Cost::Units(edge.cost),
                stated => Cost::Exact(stated.into()),
            },
        };
        let demands = (graph.terminals().iter().map(|&site| (own(site), Demand::Required)))
            .chain(sites.prizes.iter().map(|prize| (own(prize.site), Demand::Prize(prize.stated.clone()))))
            .chain(sites.roots.iter().map(|&root| (own(root), Demand::Root)));
        let legend: Vec<_> = legend::read(file).flatten().collect();
        let named = legend.iter().filter_map(|entry| Some(entry.named_vertex()?.0));
        let numbers = (0..graph.vertex_count() as u32).map(|vertex| instance.number_of(vertex));
        let last =
            numbers.chain(named.filter(|&number| instance.coordinates(number).is_some())).max().unwrap_or(0);
        // A line names each vertex that is in use, and a table of flags may still span them all.
        budget.spend(
            (BYTES_PER_VERTEX * last as usize).min(BYTES_PER_VERTEX * file.len() + 2 * last as usize),
        )?;
        let mut draft = Self {
            positions: (1..=last).map(|number| instance.coordinates(number)).collect(),
            edges: graph.edges().par_iter().zip(0..graph.edges().len() as u32).map(edge).collect(),
            scale: instance.scale(),
            demands: demands.collect(),
            groups: sites.groups.iter().copied().map(own).collect(),
            fees: site::fees(legend.iter().filter_map(Entry::site)),
            legend,
            routes: instance.routes().map(|routes| Routes {
                limit: routes.limit,
                lengths: routes.lengths.clone(),
                allowances: routes.allowances.iter().map(|&(site, most)| (own(site), most)).collect(),
            }),
            terms: Terms::of(instance),
            shared: instance
                .shared_trenches()
                .iter()
                .map(|&(junction, trench)| (own(junction), trench))
                .collect(),
            protected: instance.protected().iter().copied().map(own).collect(),
        };
        draft.untie();
        Ok(draft)
    }

    pub fn add_vertex(&mut self, position: Option<Position>) -> usize {
        self.positions.push(position);
        self.positions.len() - 1
    }

    /// A site is its first end.
    pub fn add_edge(&mut self, ends: [usize; 2], units: u64) {
        self.edges.push(self.edge(ends, units));
    }

    /// The same, for whoever will add it.
    pub fn edge(&self, ends: [usize; 2], units: u64) -> Edge {
        let with = |fee| Cost::Exact(Box::new([&self.scale.amount(units), fee].into_iter().sum()));
        let cost = self.fees.get(&(ends[0] as u32 + 1)).map_or(Cost::Units(units), with);
        Edge { ends, cost }
    }

    pub fn amount(&self, cost: &Cost) -> Amount {
        match cost {
            Cost::Units(units) => self.scale.amount(*units),
            Cost::Exact(amount) => (**amount).clone(),
        }
    }

    /// Rounded down.
    pub fn units(&self, cost: &Cost) -> u64 {
        match cost {
            Cost::Units(units) => *units,
            Cost::Exact(amount) => {
                self.scale.parse_rounded(&amount.to_string()).unwrap_or(steiner::graph::TOO_DEAR)
            }
        }
    }

    /// The legend counts edges by their places, so it changes with them.
    pub fn remove_edges(&mut self, gone: &BTreeSet<usize>) {
        let gone: Vec<_> = gone.iter().map(|edge| edge + 1).collect();
        let is_kept = |number: usize| gone.binary_search(&number).is_err();
        let renumbered = |number: usize| number - gone.partition_point(|&other| other < number);
        self.legend.retain_mut(|entry| match entry {
            Entry::Bends(edge, _) => is_kept(std::mem::replace(edge, renumbered(*edge))),
            Entry::Forced(edge, stub) => {
                (*edge, *stub) = (renumbered(*edge), renumbered(*stub));
                true
            }
            Entry::Stretch(legend::Stretch((first, count), ..)) => {
                (*first, *count) =
                    (renumbered(*first), renumbered(first.saturating_add(*count)) - renumbered(*first));
                *count > 0
            }
            _ => true,
        });
        let mut numbers = 1..;
        self.edges.retain(|_| numbers.next().is_some_and(is_kept));
    }

    pub fn recipe(&self) -> Option<&Recipe> {
        self.legend.iter().find_map(|entry| if let Entry::Recipe(own) = entry { Some(&**own) } else { None })
    }

    /// It is required, and is no site.
    pub fn anchor(&self) -> Option<usize> {
        let own =
            |entry: &Entry| if let Entry::Anchor(number) = entry { number.checked_sub(1) } else { None };
        self.legend.iter().find_map(own).filter(|&vertex| vertex < self.positions.len())
    }

    pub fn those<'a>(&'a self, wanted: &'a Demand) -> impl Iterator<Item = usize> + 'a {
        self.demands.iter().filter(move |(_, demand)| *demand == wanted).map(|(&site, _)| site)
    }

    /// The first few of them.
    pub fn names(&self, vertices: &[usize]) -> String {
        let names: Vec<_> = vertices.iter().take(MOST_NAMES).map(|&vertex| self.name(vertex)).collect();
        names.join(", ") + if vertices.len() > MOST_NAMES { " and more" } else { "" }
    }

    pub fn name(&self, vertex: usize) -> String {
        let named =
            self.legend.iter().filter_map(Entry::named_vertex).find(|named| named.0 as usize == vertex + 1);
        named.map_or_else(|| format!("vertex {}", vertex + 1), |(_, _, name)| quote(name))
    }
}
