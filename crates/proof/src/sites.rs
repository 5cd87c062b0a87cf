//! Roots, prizes and groups, and the plain graph whose optimum bounds theirs.
//!
//! Every plan makes a tree of that graph, which costs `offset` more. So a bound on the trees is a bound on the plans.
//! A second edge at a site costs a toll, which is more than any way round, so the sites are leaves of every optimum.
//! A plan itself is priced without the graph.

use crate::rejection::{ensure, rejection};
use crate::sets::Sets;
use crate::units::Ends;
use crate::{Checked, Cost, Graph, MAX_COST, Vertex};
use std::collections::{BTreeMap, BTreeSet};

/// A file as it is written. Edges are sorted, lower end first, without loops, and only the cheapest of parallel ones.
#[derive(Clone, Default)]
pub(crate) struct Sites {
    pub vertex_count: usize,
    pub edges: Vec<(Ends, Cost)>,
    /// The roots are among them.
    pub required: BTreeSet<Vertex>,
    pub roots: BTreeSet<Vertex>,
    /// Of sites that are not required.
    pub prizes: BTreeMap<Vertex, Cost>,
    pub groups: BTreeSet<Vertex>,
}

/// What the file calls each vertex.
type Numbers<'a> = &'a dyn Fn(Vertex) -> u32;

/// Its edges may be in any order.
#[derive(Default)]
pub(crate) struct Plain {
    pub vertex_count: usize,
    pub edges: Vec<(Ends, Cost)>,
    pub terminals: Vec<Vertex>,
    /// Those that stand for groups and prizes.
    pub leaves: Vec<Vertex>,
    pub offset: Cost,
    /// On each edge of a group.
    pub toll: Cost,
}

/// The edges are sorted, lower end first.
pub(crate) fn cost_among(edges: &[(Ends, Cost)], [a, b]: Ends) -> Option<Cost> {
    edges.binary_search_by_key(&[a.min(b), a.max(b)], |&(ends, _)| ends).ok().map(|index| edges[index].1)
}

fn total(costs: impl IntoIterator<Item = Cost>) -> Cost {
    costs.into_iter().fold(0, |sum, cost| MAX_COST.min(sum + cost))
}

/// Of each leaf, of a hub that hangs, and of a line to nowhere. They are lean if ample ones would overflow.
fn tolls(leaves: Cost, has_root: bool, forest: Cost, dear: Cost, detour: impl Fn() -> Cost) -> [Cost; 3] {
    let whole = total([forest, dear]);
    let [ample, hub] = if has_root { [2, 0] } else { [10, 4] }.map(|count| MAX_COST.min(count * whole));
    if ample.saturating_mul(leaves).saturating_add(hub) < MAX_COST {
        return [ample, hub, dear];
    }
    let (counts, enough) = if has_root { ([1, 0, 0], dear) } else { ([9, 8, 1], whole) };
    let unit = enough.min(detour()).max(MAX_COST / 2 / (counts[0] * leaves + counts[1]));
    counts.map(|count| MAX_COST.min(count * unit))
}

impl Sites {
    pub fn are_plain(&self) -> bool {
        self.roots.len() < 2 && self.prizes.is_empty() && self.groups.is_empty()
    }

    /// The cost of the edges and of the prizes that they forgo, if they are a plan.
    pub fn cost_of(&self, plan: &[Ends], number: Numbers) -> Checked<Cost> {
        let forgone = self.forgone(plan, number, |site| self.prizes[&site])?;
        let cable = plan.iter().filter_map(|&ends| cost_among(&self.edges, ends));
        Ok(total(cable.chain(forgone.iter().map(|site| self.prizes[site]))))
    }

    /// The sites with a prize that the edges leave out, if they are a plan.
    pub fn forgone<Prize: Ord>(
        &self,
        plan: &[Ends],
        number: Numbers,
        prize: impl Fn(Vertex) -> Prize,
    ) -> Checked<Vec<Vertex>> {
        let (mut sets, [mut is_served, mut is_group]) =
            (Sets::new(self.vertex_count), [(); 2].map(|()| vec![false; self.vertex_count]));
        self.groups.iter().for_each(|&group| is_group[group as usize] = true);
        let amiss =
            |group| rejection!("vertex {} is a group, so it has one edge if it is served", number(group));
        for &[a, b] in plan {
            ensure!(cost_among(&self.edges, [a, b]).is_some(), "the file has no such edge");
            ensure!(sets.join(a, b, 0), "the edge between {} and {} closes a cycle", number(a), number(b));
            let is_amiss = |&end: &Vertex| {
                std::mem::replace(&mut is_served[end as usize], true) && is_group[end as usize]
            };
            if let Some(group) = [a, b].into_iter().find(is_amiss) {
                return Err(amiss(group));
            }
        }
        if let Some(&group) =
            self.required.iter().find(|&&own| is_group[own as usize] && !is_served[own as usize])
        {
            return Err(amiss(group));
        }
        self.links_between_roots().for_each(|([a, b], _)| _ = sets.join(a, b, 0));
        self.required.iter().for_each(|&site| is_served[site as usize] = true);
        let mut members = (0..self.vertex_count as Vertex).filter(|&vertex| is_served[vertex as usize]);
        let home = members.next().map(|first| sets.root(first));
        if let Some(stray) = members.find(|&member| Some(sets.root(member)) != home) {
            return Err(rejection!("vertex {} is not connected to the rest of the tree", number(stray)));
        }
        if home.is_none() {
            let alone = self.prizes.keys().copied().filter(|site| !self.groups.contains(site));
            alone
                .max_by_key(|&site| prize(site))
                .into_iter()
                .for_each(|site| is_served[site as usize] = true);
        }
        Ok(self.prizes.keys().copied().filter(|&site| !is_served[site as usize]).collect())
    }

    fn links_between_roots(&self) -> impl Iterator<Item = (Ends, Cost)> {
        self.roots.iter().zip(self.roots.iter().skip(1)).map(|(&a, &b)| ([a, b], 0))
    }

    /// The steps are those of "Roots, prizes and groups" in `crates/proof/spec/certificate.md`.
    pub fn as_plain(&self) -> Plain {
        let (whole, _) = self.plain_below(Cost::MAX);
        if whole.offset < MAX_COST { whole } else { self.without_penalties().unwrap_or(whole) }
    }

    /// No optimum pays for an edge, or forgoes a prize, that costs more than all cheaper ones together, if a plan pays only those.
    pub fn without_penalties(&self) -> Option<Plain> {
        let mut costs =
            Vec::from_iter(self.edges.iter().map(|edge| edge.1).chain(self.prizes.values().copied()));
        costs.sort_unstable();
        let mut sum = 0;
        for cost in costs {
            if cost > sum
                && let (plain, true) = self.plain_below(cost)
            {
                return Some(plain);
            }
            sum = total([sum, cost]);
        }
        None
    }

    /// Of the edges and prizes that cost less than the limit. Sites with other prizes must be served. Also says whether
    /// there is any such plan.
    fn plain_below(&self, limit: Cost) -> (Plain, bool) {
        let won = self.prizes.iter().filter(|(_, prize)| **prize >= limit).map(|(site, _)| site);
        let required = BTreeSet::from_iter(self.required.iter().chain(won).copied());
        let prizes = || self.prizes.iter().filter(|(_, prize)| (1..limit).contains(*prize));
        let (mut lines, mut drops) =
            (Vec::from_iter(self.links_between_roots()), BTreeMap::<_, Vec<_>>::new());
        let mut is_group = vec![false; self.vertex_count];
        self.groups.iter().for_each(|&group| is_group[group as usize] = true);
        for &([a, b], cost) in self.edges.iter().filter(|edge| edge.1 < limit) {
            match [(a, b), (b, a)].into_iter().find(|&(end, _)| is_group[end as usize]) {
                Some((group, place)) => drops.entry(group).or_default().push((place, cost)),
                None => lines.push(([a, b], cost)),
            }
        }
        lines.sort_unstable_by_key(|&(_, cost)| cost);
        let mut sets = Sets::new(self.vertex_count);
        let forest = total(lines.iter().filter(|&&([a, b], _)| sets.join(a, b, 0)).map(|&(_, cost)| cost));
        let all_ways = |site: Vertex| match self.groups.contains(&site) {
            true => drops.get(&site).cloned().unwrap_or_default(),
            false => vec![(site, 0)],
        };
        let islands = |&site: &Vertex| BTreeSet::from_iter(all_ways(site).iter().map(|way| sets.root(way.0)));
        let homes = required.iter().map(islands).reduce(|homes, more| &homes & &more);
        let is_home = |place: Vertex| homes.as_ref().is_none_or(|homes| homes.contains(&sets.root(place)));
        let ways = |site: Vertex| Vec::from_iter(all_ways(site).into_iter().filter(|way| is_home(way.0)));
        lines.retain(|&([end, _], _)| is_home(end));

        let needed = Vec::from_iter(required.intersection(&self.groups).copied());
        let root = self.roots.first().or(required.difference(&self.groups).next()).copied();
        let needs_cable = !needed.is_empty() || required.len() > self.roots.len().max(1);
        let cable = needed.iter().map(|&group| total(ways(group).iter().map(|way| way.1).max()));
        let dear = total(
            prizes().map(|(_, &prize)| prize).chain(cable).chain([1, Cost::from(needs_cable) * forest]),
        );
        let leaves = needed.len() + prizes().count() + usize::from(root.is_none() && needed.is_empty());
        let detour = || {
            if homes.as_ref().is_some_and(|homes| homes.len() > 1) {
                return MAX_COST;
            }
            let mut stakes = BTreeMap::new();
            for (&site, &prize) in prizes() {
                for home in BTreeSet::from_iter(ways(site).iter().map(|way| sets.root(way.0))) {
                    stakes.entry(home).and_modify(|sum| *sum = total([*sum, prize])).or_insert(prize);
                }
            }
            let mut stakes = Vec::from_iter(stakes.into_values());
            stakes.sort_unstable();
            let radius =
                Graph::simplified(self.vertex_count, lines.iter().copied(), std::iter::empty()).radius();
            total(stakes.into_iter().rev().skip(1).chain([1, radius, radius]))
        };
        let [toll, hub_toll, to_nowhere] = tolls(leaves as Cost, root.is_some(), forest, dear, detour);

        let terminals = required.iter().copied().collect();
        let mut plain = Plain {
            vertex_count: self.vertex_count,
            edges: lines,
            terminals,
            leaves: Vec::new(),
            offset: 0,
            toll,
        };
        needed.iter().for_each(|&group| plain.add_leaf(Some(group), toll, ways(group)));
        let hub = root.unwrap_or_else(|| {
            let sites =
                needed.first().map_or_else(|| prizes().map(|(&site, _)| site).collect(), |&one| vec![one]);
            let mut places =
                BTreeSet::from_iter(sites.into_iter().flat_map(ways).map(|(place, _)| (place, 0)));
            let (hub, nowhere) = (plain.add_vertex(), plain.add_vertex());
            let lowest =
                BTreeMap::from_iter(places.iter().rev().map(|&(place, _)| (sets.root(place), place)));
            plain.edges.extend(lowest.into_values().map(|place| ([place, nowhere], to_nowhere)));
            if needed.is_empty() {
                places.insert((nowhere, 0));
                plain.add_leaf(None, toll, places.iter().copied());
            }
            plain.hang(hub, hub_toll, places);
            hub
        });
        for (&site, &prize) in prizes() {
            let own = self.groups.get(&site).copied();
            plain.add_leaf(own, toll, ways(site).into_iter().chain([(hub, prize)]));
        }
        (plain, homes.as_ref().is_none_or(|homes| !homes.is_empty()))
    }
}

impl Plain {
    fn add_vertex(&mut self) -> Vertex {
        self.vertex_count += 1;
        self.vertex_count as Vertex - 1
    }

    /// It is a new vertex, unless one is given.
    fn add_leaf(&mut self, leaf: Option<Vertex>, toll: Cost, ways: impl IntoIterator<Item = (Vertex, Cost)>) {
        let leaf = leaf.unwrap_or_else(|| self.add_vertex());
        self.leaves.push(leaf);
        self.hang(leaf, toll, ways);
    }

    fn hang(&mut self, terminal: Vertex, toll: Cost, ways: impl IntoIterator<Item = (Vertex, Cost)>) {
        self.terminals.push(terminal);
        self.offset = total([self.offset, toll]);
        self.edges.extend(ways.into_iter().map(|(place, cost)| ([place, terminal], total([toll, cost]))));
    }
}
