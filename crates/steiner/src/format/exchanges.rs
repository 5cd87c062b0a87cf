//! The Exchanges section: how many premises a root may serve, and which roots may stay closed.

use super::line::{Line, unexpected};
use super::{Fault, MAX_VERTICES, Numbering, ParseError, Sites};
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Graph, Vertex};
use std::collections::{BTreeMap, BTreeSet};

/// Each list is sorted by vertex, without repeats.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Exchanges {
    /// Of roots. Any other may serve any number.
    pub capacities: Vec<(Vertex, u32)>,
    /// Of sites and roots. Any other site has one, and any other root none.
    pub premises: Vec<(Vertex, u32)>,
    /// Roots with one edge. Its other end is a *plot*, which a plan touches only if it has that edge.
    pub gates: Vec<Vertex>,
    /// Junctions that a plan touches only on the same terms, each with its gate. They lie along a plot's drops.
    pub yards: Vec<(Vertex, Vertex)>,
}

/// Some premises that must be served, and that the exchanges which they can reach have no room for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shortfall {
    pub roots: Vec<Vertex>,
    pub premises: u64,
    pub capacity: u64,
    /// If they are those of one site, which only one of the exchanges can serve.
    pub site: Option<Vertex>,
}

impl Exchanges {
    /// Each gate, plot and yard, with its gate.
    pub fn grounds(&self, graph: &Graph) -> impl Iterator<Item = (Vertex, Vertex)> {
        let own =
            self.gates.iter().flat_map(|&gate| [(gate, gate), (graph.neighbours(gate)[0].vertex, gate)]);
        own.chain(self.yards.iter().copied())
    }

    /// One for each separate network that has one, and for each root that its own premises overfill.
    /// `required` has the sites that must be served, and the roots.
    pub fn shortfalls(
        &self,
        (vertices, edges): (usize, impl Iterator<Item = [Vertex; 2]>),
        roots: &[Vertex],
        required: impl Iterator<Item = Vertex>,
    ) -> Vec<Shortfall> {
        let (mut sets, mut networks) = (DisjointSets::new(vertices), BTreeMap::<_, (Vec<_>, u64, _)>::new());
        edges.for_each(|ends| _ = sets.join(ends));
        roots.iter().for_each(|&root| networks.entry(sets.find(root)).or_default().0.push(root));
        for site in required {
            let own = look_up(&self.premises, site).unwrap_or(roots.binary_search(&site).is_err().into());
            if let Some((_, sum, largest)) = networks.get_mut(&sets.find(site)) {
                (*sum, *largest) = (*sum + u64::from(own), Some((own, site)).max(*largest));
            }
        }
        let shortfall = |(roots, sum, largest): (Vec<Vertex>, u64, Option<(u32, Vertex)>)| {
            let all: Option<Vec<_>> = roots.iter().map(|&root| look_up(&self.capacities, root)).collect();
            let (all, (most, site)) = all.zip(largest)?;
            let (total, widest) = (all.iter().copied().map(u64::from).sum(), all.into_iter().max()?);
            match sum > total {
                true => Some(Shortfall { roots, premises: sum, capacity: total, site: None }),
                false => Some(Shortfall {
                    roots,
                    premises: most.into(),
                    capacity: widest.into(),
                    site: Some(site),
                }),
            }
        };
        let of_root = |&(root, capacity): &(Vertex, u32)| {
            let (premises, capacity) = (look_up(&self.premises, root)?.into(), capacity.into());
            Some(Shortfall { roots: vec![root], premises, capacity, site: Some(root) })
        };
        let all =
            networks.into_values().filter_map(shortfall).chain(self.capacities.iter().filter_map(of_root));
        let mut all = Vec::from_iter(all.filter(|own| own.premises > own.capacity));
        all.dedup();
        all
    }
}

impl Shortfall {
    pub fn in_words(&self, names: impl Fn(&[Vertex]) -> String) -> String {
        let Self { premises, capacity, .. } = self;
        let (roots, short) = (names(&self.roots), premises - capacity);
        match self.site {
            Some(site) => format!(
                "{} has {premises} premises, but the largest capacity that it can reach is {capacity}: {short} too few",
                names(&[site])
            ),
            None => format!(
                "{premises} premises must be served from {roots}, with a capacity of {capacity} in all: {short} too few"
            ),
        }
    }
}

fn look_up(list: &[(Vertex, u32)], vertex: Vertex) -> Option<u32> {
    list.binary_search_by_key(&vertex, |own| own.0).ok().map(|index| list[index].1)
}

#[derive(Default)]
pub(super) struct ExchangesSection {
    /// Where it opens.
    pub line: usize,
    /// For `C`, `W`, `Y` and `O`: a vertex, its line, and its count or its gate.
    lists: [Vec<(u64, usize, u32)>; 4],
}

impl ExchangesSection {
    pub fn opening_at(line: usize) -> Self {
        Self { line, ..Self::default() }
    }

    /// Of a file that has no lines, and no capacities. Each gate and each yard comes with its gate, and they count from 0.
    pub fn of(grounds: impl Iterator<Item = [Vertex; 2]>) -> Option<Self> {
        let line = |[own, gate]: [Vertex; 2]| (u64::from(own) + 1, 0, gate.saturating_add(1));
        let (gates, yards): (Vec<_>, Vec<_>) = grounds.map(line).partition(|own| own.0 == u64::from(own.2));
        (gates.len() + yards.len() > 0)
            .then(|| Self { line: 0, lists: [Vec::new(), Vec::new(), yards, gates] })
    }

    pub fn has_capacities(&self) -> bool {
        !self.lists[0].is_empty()
    }

    pub fn read(&mut self, number: usize, keyword: &[u8], line: &mut Line) -> Result<(), Fault> {
        let kind = [b"c", b"w", b"y", b"o"].iter().position(|own| keyword.eq_ignore_ascii_case(*own));
        let kind = kind.ok_or_else(|| unexpected("C, W, O, Y or END", Some(keyword)))?;
        let vertex = line.integer("a vertex")?;
        let count = if kind < 3 { line.integer("a whole number")? } else { 0 };
        let count =
            count.try_into().map_err(|_| Fault::TooLarge { what: "premises", limit: u32::MAX.into() })?;
        if self.lists[kind].len() as u64 == MAX_VERTICES {
            return Err(Fault::TooLarge { what: "lines of one kind", limit: MAX_VERTICES });
        }
        self.lists[kind].push((vertex, number, count));
        line.end()
    }

    pub fn finish(
        self,
        graph: &Graph,
        sites: &Sites,
        numbering: &Numbering,
    ) -> Result<Exchanges, ParseError> {
        if sites.roots.is_empty() {
            return Err(ParseError { line: self.line, fault: Fault::Missing("a RootP line") });
        }
        let is_root = |vertex| sites.roots.binary_search(&vertex).is_ok();
        let is_site = |vertex| {
            graph.is_terminal(vertex) || sites.prizes.binary_search_by_key(&vertex, |own| own.site).is_ok()
        };
        let list = |mut lines: Vec<(u64, usize, u32)>, fits: &mut dyn FnMut(Vertex) -> bool, what| {
            lines.sort_unstable();
            if let Some(pair) = lines.windows(2).find(|pair| pair[0].0 == pair[1].0) {
                return Err(ParseError { line: pair[1].1, fault: Fault::Repeated("this vertex") });
            }
            let own = |(number, line, count): (u64, usize, u32)| {
                let vertex = number.try_into().ok().and_then(|number| numbering.vertex_of(number));
                let own = vertex.filter(|&vertex| fits(vertex)).map(|vertex| (vertex, count));
                own.ok_or(ParseError { line, fault: Fault::IsNot { vertex: number, what } })
            };
            lines.into_iter().map(own).collect::<Result<Vec<_>, _>>()
        };
        let [capacities, premises, yards, gates] = self.lists;
        let premises = list(premises, &mut |vertex| is_site(vertex), "a site or a root")?;
        let mut plots = BTreeSet::new();
        let mut is_gate = |gate| {
            let &[only] = graph.neighbours(gate) else { return false };
            let is_apart = |other| other == gate || !is_root(other) && !plots.contains(&other);
            is_root(gate)
                && look_up(&premises, gate).unwrap_or(0) == 0
                && !is_site(only.vertex)
                && !sites.is_group(only.vertex)
                && graph.neighbours(only.vertex).iter().all(|next| is_apart(next.vertex))
                && plots.insert(only.vertex)
        };
        let gate = "a root with no premises and one edge, to a vertex that is no site and is next to no other exchange";
        let gates = Vec::from_iter(list(gates, &mut is_gate, gate)?.into_iter().map(|own| own.0));
        let gate_of = |number| numbering.vertex_of(number).filter(|own| gates.binary_search(own).is_ok());
        if let Some(&(_, line, number)) = yards.iter().find(|own| gate_of(own.2).is_none()) {
            return Err(ParseError { line, fault: Fault::IsNot { vertex: number.into(), what: "a gate" } });
        }
        let mut is_yard = |own| !is_site(own) && !sites.is_group(own) && !plots.contains(&own);
        let yards = list(yards, &mut is_yard, "a junction")?.into_iter();
        Ok(Exchanges {
            capacities: list(capacities, &mut |vertex| is_root(vertex), "a root")?,
            yards: yards.filter_map(|(yard, gate)| Some((yard, gate_of(gate)?))).collect(),
            premises,
            gates,
        })
    }
}
