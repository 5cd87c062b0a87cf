//! A file as the checker knows it.

use crate::listing::{Counted, Kept, Number, simplified};
use crate::network::Network;
use crate::rejection::{ensure, rejection};
use crate::sets::Sets;
use crate::sites::{Plain, Sites, cost_among};
use crate::terms::Terms;
use crate::trenches::Trenches;
use crate::units::Ends;
use crate::{Checked, Cost, Fingerprint, MAX_COST, Vertex, pieces, text};
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

/// Its graph is a plain one, which stands for any roots, prizes and groups.
#[derive(Default)]
pub struct Instance {
    pub(crate) hash: [u8; 32],
    /// The file as it is written, unless it is plain.
    sites: Option<Sites>,
    /// It is two thirds of the reading, and no bound by areas or with a longest route needs it.
    plain: OnceLock<Plain>,
    /// A longest route, which the graph knows nothing of.
    routes: Option<Arc<Network>>,
    /// Nor does it know of protected sites.
    rings: Option<Arc<Trenches>>,
    /// Nor of the exchanges' terms.
    terms: Option<Terms>,
    places: i64,
    kept: Kept,
    fingerprint: OnceLock<Fingerprint>,
}

impl Instance {
    pub fn parse(file: &[u8]) -> Checked<Self> {
        Self::parse_rounded(file, None)
    }

    /// With every cost rounded down to this many decimals. No tree of the file costs less than the optimum then.
    pub fn parse_rounded(file: &[u8], decimals: Option<u32>) -> Checked<Self> {
        let (hash, counted) = match pieces::read(file)? {
            Some((hash, listing)) => (hash, listing.finish(decimals)),
            None => {
                let text = String::from_utf8_lossy(file).to_ascii_lowercase();
                (blake3::hash(file).into(), text::read(&text)?.finish(decimals))
            }
        };
        let Counted { sites, routes, rings, terms, places, kept } =
            counted.map_err(|why| why.at("the file"))?;
        let (routes, rings) = (routes.map(Arc::new), rings.map(Arc::new));
        let instance = Self { hash, routes, rings, terms, places, kept, ..Self::default() };
        if !sites.are_plain() {
            return Ok(Self { sites: Some(sites), ..instance });
        }
        let written = instance.terms.is_some().then(|| sites.clone());
        let Sites { vertex_count, edges, required, .. } = sites;
        let plain =
            Plain { vertex_count, edges, terminals: required.into_iter().collect(), ..Plain::default() };
        Ok(Self { sites: written, plain: plain.into(), ..instance })
    }

    /// Its edges are sorted, lower end first, without loops, and only the cheapest of parallel ones.
    pub(crate) fn plain(&self) -> &Plain {
        self.plain
            .get_or_init(|| self.sites.as_ref().map(|sites| tidied(sites.as_plain())).unwrap_or_default())
    }

    /// For a file whose tolls fit, but leave no room for a plan. Only the solver knows a plan, so it chooses, and its claim
    /// tells by the hash. Either graph has every optimum.
    #[must_use]
    pub fn without_penalties(self) -> Self {
        let differs = |own: &Plain| own.offset != self.plain().offset || own.edges != self.plain().edges;
        match self
            .sites
            .as_ref()
            .filter(|own| !own.are_plain())
            .and_then(Sites::without_penalties)
            .map(tidied)
            .filter(differs)
        {
            Some(plain) => Self {
                hash: self.hash_without_penalties(),
                plain: plain.into(),
                fingerprint: OnceLock::new(),
                ..self
            },
            None => self,
        }
    }

    pub(crate) fn hash_without_penalties(&self) -> [u8; 32] {
        blake3::keyed_hash(&self.hash, b"without penalties").into()
    }

    /// The file as it is written, unless it is plain.
    pub(crate) fn sites(&self) -> Option<&Sites> {
        self.sites.as_ref()
    }

    /// What a tree costs beyond its plan.
    pub fn offset(&self) -> Cost {
        self.plain().offset
    }

    pub fn hash(&self) -> [u8; 32] {
        self.hash
    }

    pub fn routes(&self) -> Option<&Arc<Network>> {
        self.routes.as_ref()
    }

    pub fn rings(&self) -> Option<&Arc<Trenches>> {
        self.rings.as_ref()
    }

    pub fn has_capacities(&self) -> bool {
        self.terms.as_ref().is_some_and(|terms| !terms.capacities.is_empty())
    }

    pub(crate) fn terms(&self) -> Option<&Terms> {
        self.terms.as_ref()
    }

    pub(crate) fn places(&self) -> i64 {
        self.places
    }

    /// The vertex that the file calls `number`.
    pub fn vertex(&self, number: u32) -> Option<Vertex> {
        self.kept.vertex(number)
    }

    /// What the file calls a vertex, which must be in range.
    pub fn number(&self, vertex: Vertex) -> u32 {
        self.kept.number(vertex)
    }

    /// Reads a plan's cost that is written in the file's units, as that of its tree.
    pub fn parse_cost(&self, text: &str) -> Checked<Cost> {
        let text = text.to_ascii_lowercase();
        let number = text::number(&text)?;
        let cost = number.in_units(self.places);
        ensure!(-number.1 <= self.places && cost < MAX_COST, "a cost does not fit the file's units");
        // A rule's plan pays no tolls, so it may fit where its tree would not.
        Ok(cost + self.offset())
    }

    /// What the tree costs that stands for these of the file's edges, if they are a plan.
    pub fn cost_of_plan(&self, plan: &[Ends]) -> Checked<Cost> {
        let Some(sites) = &self.sites else { return self.cost_of(plan) };
        let cost = sites.cost_of(plan, &|vertex| self.number(vertex))? + self.offset();
        ensure!(cost < MAX_COST, "the plan costs too much");
        Ok(cost)
    }

    /// The edges of a tree that are the file's own.
    pub fn plan_of(&self, tree: &[Ends]) -> Vec<Ends> {
        let Some(sites) = &self.sites else { return tree.to_vec() };
        let is_written = |ends: &Ends| {
            let toll = Cost::from(ends.iter().any(|end| sites.groups.contains(end))) * self.plain().toll;
            cost_among(&sites.edges, *ends)
                .is_some_and(|cost| cost_among(&self.plain().edges, *ends) == Some(cost + toll))
        };
        tree.iter().copied().filter(is_written).collect()
    }

    /// The cost of edges that form one tree with all the terminals.
    pub fn cost_of(&self, tree: &[Ends]) -> Checked<Cost> {
        let mut sets = Sets::new(self.plain().vertex_count);
        let mut members = self.plain().terminals.clone();
        let mut total = 0;
        for &[a, b] in tree {
            let name = || format!("edge {}-{}", u64::from(a) + 1, u64::from(b) + 1);
            total += cost_among(&self.plain().edges, [a, b])
                .ok_or_else(|| rejection!("the file has no {}", name()))?;
            ensure!(sets.join(a, b, 0), "{} closes a cycle", name());
            members.push(a);
            ensure!(total < MAX_COST, "the tree costs too much");
        }
        ensure!(sets.holds_together(&members), "the edges do not join all the terminals in one tree");
        Ok(total)
    }

    pub(crate) fn fingerprint(&self) -> Fingerprint {
        let terminals = || BTreeSet::from_iter(self.plain().terminals.iter().copied()).into_iter();
        *self.fingerprint.get_or_init(|| Fingerprint::of(self.plain().edges.iter().copied(), terminals()))
    }

    pub fn is_feasible(&self) -> bool {
        if let Some(rings) = self.rings() {
            return rings.is_feasible();
        }
        let mut sets = Sets::new(self.plain().vertex_count);
        for &([a, b], _) in &self.plain().edges {
            sets.join(a, b, 0);
        }
        sets.holds_together(&self.plain().terminals)
            && self.routes().is_none_or(|routes| routes.is_feasible())
    }
}

fn tidied(plain: Plain) -> Plain {
    Plain { edges: simplified(plain.edges), ..plain }
}
