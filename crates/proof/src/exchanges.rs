//! The rules for capacities and candidates. "Exchanges" in `crates/proof/spec/certificate.md` has their arguments.
//!
//! A node's *relaxation* is an ordinary file. Each plan of the node is a plan of that file, and costs there at most its
//! own cost less a constant. A root that the code names has a *layer*: a copy of the graph for its tree alone.

use crate::format::{CapacityCover, ExchangeNode};
use crate::rejection::{ensure, rejection};
use crate::sites::Sites;
use crate::terms::{Candidate, Terms};
use crate::units::Ends;
use crate::{Checked, Cost, Instance, MAX_COST, Vertex};
use receipt::{Place, Receipt, hash};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

/// A cover's terms add up to its need, or more.
pub struct Row {
    pub need: u64,
    /// Candidates by their numbers, which count if they open.
    pub candidates: Vec<(usize, u64)>,
    /// Sites with a prize, which count if they are left out.
    pub sites: Vec<(Vertex, u64)>,
}

pub struct Relaxation {
    /// Vertex `v` of layer `l` is its `l * n + v`. Layer 0 has the groups, and the roots that have none of their own.
    pub text: String,
    /// The roots of the other layers.
    pub layers: Vec<Vertex>,
    /// The edges of the gates that it counts as laid. Their plots are roots there.
    pub opened: Vec<Ends>,
    constant: i128,
    cap: Option<Cost>,
    place: Place,
}

fn parts(file: &Instance) -> Checked<(&Sites, &Terms)> {
    file.sites().zip(file.terms()).ok_or_else(|| rejection!("the file has no Exchanges section"))
}

pub fn root(file: &Instance) -> Place {
    Place::root(file.hash.iter().map(|&byte| byte.into()).fold(file.places() as u64, hash))
}

/// One root of each network.
pub fn networks(file: &Instance) -> Vec<Vertex> {
    let roots = |(sites, terms): (&Sites, &Terms)| {
        BTreeMap::from_iter(sites.roots.iter().map(|&root| (terms.networks[root as usize], root)))
    };
    parts(file).map(roots).unwrap_or_default().into_values().collect()
}

/// What the edges cost with the prizes that they forgo, if they are a plan that keeps the terms.
pub fn cost_of(file: &Instance, plan: &[Ends]) -> Checked<Cost> {
    let ((sites, terms), number) = (parts(file)?, |vertex| file.number(vertex));
    let cost = sites.cost_of(plan, &number)?;
    terms.ensure_kept(plan, &number)?;
    ensure!(cost < MAX_COST, "the plan costs too much");
    Ok(cost)
}

/// More than all edges and prizes together. No plan costs so much, so a node with this bound has none.
pub fn ceiling(file: &Instance) -> Checked<Cost> {
    let (sites, _) = parts(file)?;
    let sum = sites
        .edges
        .iter()
        .map(|own| &own.1)
        .chain(sites.prizes.values())
        .fold(1, |sum, &own| own.saturating_add(sum));
    ensure!(sum <= MAX_COST, "the costs are too large to show that there is no plan");
    Ok(sum)
}

/// A sum of whole terms that are rounded up reaches its need rounded up (Chvátal and Gomory).
pub fn row(file: &Instance, cover: &CapacityCover) -> Checked<Row> {
    let (sites, terms) = parts(file)?;
    let network = terms.networks.get(cover.within as usize).filter(|_| cover.divisor > 0);
    let network = network.ok_or_else(|| rejection!("a cover has no network, or no divisor"))?;
    let is_within = |vertex: &&Vertex| terms.networks[**vertex as usize] == *network;
    let premises = |vertex: &Vertex| u64::from(terms.premises[*vertex as usize]);
    let room = |root: &Vertex| terms.capacities.get(root).map_or(u64::MAX, |&own| own.into());
    let optional = || sites.prizes.keys().filter(|_| cover.has_optional).filter(is_within);
    let all: u64 = sites.required.iter().filter(is_within).chain(optional()).map(premises).sum();
    let is_free = |root: &&Vertex| terms.candidates.binary_search_by_key(*root, |own| own.gate).is_err();
    let lacking =
        sites.roots.iter().filter(is_within).filter(is_free).map(room).fold(all, u64::saturating_sub);
    let need = lacking.div_ceil(cover.divisor.into());
    let term = |count: u64| count.div_ceil(cover.divisor.into()).min(need);
    let candidates = terms.candidates.iter().enumerate().filter(|(_, own)| is_within(&&own.gate));
    Ok(Row {
        need,
        candidates: candidates.map(|(number, own)| (number, term(room(&own.gate)))).collect(),
        sites: optional().map(|site| (*site, term(premises(site)))).collect(),
    })
}

/// The least length of this node's record, for the memory that its layers take.
pub fn least_bytes(file: &Instance, node: &ExchangeNode) -> Checked<u64> {
    let (sites, terms) = parts(file)?;
    let of_roots = node.code.iter().filter_map(|own| (own.0 as usize).checked_sub(terms.candidates.len()));
    let layers = BTreeSet::from_iter(of_roots.map(|own| own / sites.vertex_count)).len() + 1;
    Ok(crate::allowance::for_copies(layers as u64, (sites.vertex_count + sites.edges.len()) as u64))
}

/// What a code says.
#[derive(Default)]
struct Choices {
    opens: BTreeMap<usize, bool>,
    /// Its roots, in the order of their layers after the first.
    layers: Vec<Vertex>,
    /// The layer of each vertex that it gives to a root.
    homes: BTreeMap<Vertex, usize>,
    barred: BTreeSet<(Vertex, usize)>,
    is_overfull: bool,
}

impl Choices {
    fn of(code: &[(u32, bool)], sites: &Sites, terms: &Terms) -> Checked<Self> {
        let (mut own, roots) = (Self::default(), Vec::from_iter(terms.capacities.keys().copied()));
        for &(variable, holds) in code {
            let Some(rest) = (variable as usize).checked_sub(terms.candidates.len()) else {
                own.opens.insert(variable as usize, holds);
                continue;
            };
            let (root, vertex) =
                (roots.get(rest / sites.vertex_count), (rest % sites.vertex_count) as Vertex);
            let is_fixed =
                sites.roots.contains(&vertex) || terms.candidates.iter().any(|own| own.plot == vertex);
            let root =
                *root.filter(|_| !is_fixed).ok_or_else(|| rejection!("a code has no such variable"))?;
            if !own.layers.contains(&root) {
                own.layers.push(root);
            }
            let layer = own.layer_of(root);
            if holds {
                own.homes.insert(vertex, layer);
            } else {
                own.barred.insert((vertex, layer));
            }
        }
        own.is_overfull = own.layers.iter().any(|root| {
            let served = own.homes.iter().filter(|home| *home.1 == own.layer_of(*root)).map(|home| home.0);
            let load: u64 =
                served.chain([root]).map(|&vertex| u64::from(terms.premises[vertex as usize])).sum();
            load > terms.capacities[root].into()
        });
        Ok(own)
    }

    fn layer_of(&self, root: Vertex) -> usize {
        self.layers.iter().position(|&own| own == root).map_or(0, |index| index + 1)
    }

    fn allows(&self, vertex: Vertex, layer: usize) -> bool {
        self.homes.get(&vertex).is_none_or(|&home| home == layer) && !self.barred.contains(&(vertex, layer))
    }
}

/// The costs of opening and the prizes, with the priced covers moved into them, and what that leaves over.
fn priced(file: &Instance, node: &ExchangeNode) -> Checked<(Vec<i128>, BTreeMap<Vertex, i128>, i128)> {
    let ((sites, terms), mut constant) = (parts(file)?, 0);
    let mut openings = Vec::from_iter(terms.candidates.iter().map(|own| i128::from(own.cost)));
    let mut prizes = BTreeMap::from_iter(sites.prizes.iter().map(|(&site, &prize)| (site, prize.into())));
    for cover in node.covers.iter().filter(|own| own.price > 0) {
        let row = row(file, cover)?;
        ensure!(cover.price.saturating_mul(row.need) <= 4 * MAX_COST, "a cover's price is too high");
        let worth = |term: u64| i128::from(cover.price * term);
        constant += worth(row.need);
        row.candidates.into_iter().for_each(|(number, term)| openings[number] -= worth(term));
        row.sites.into_iter().for_each(|(site, term)| *prizes.entry(site).or_default() -= worth(term));
    }
    Ok((openings, prizes, constant))
}

impl Relaxation {
    /// It lacks the edges that cost the `cap` or more. A plan with one of those costs as much, so it shows no higher bound.
    pub fn new(file: &Instance, node: &ExchangeNode, cap: Option<Cost>) -> Checked<Self> {
        let is_cheap = |cost: Cost| cap.is_none_or(|cap| cost < cap);
        let (sites, terms) = parts(file)?;
        let (choices, count) = (Choices::of(&node.code, sites, terms)?, sites.vertex_count);
        let (mut openings, prizes, mut constant) = priced(file, node)?;
        let layers = choices.layers.len() + 1;
        // The one layer that each root and each plot is in. The grounds of a closed candidate are in none.
        let mut only = BTreeMap::from_iter(sites.roots.iter().map(|&root| (root, choices.layer_of(root))));
        only.extend(terms.candidates.iter().map(|own| (own.plot, choices.layer_of(own.gate))));
        let closed = terms.grounds.iter().filter(|own| choices.opens.get(own.1) == Some(&false));
        only.extend(closed.filter(|own| !sites.roots.contains(own.0)).map(|own| (*own.0, layers)));
        let [mut is_group, mut is_special] = [(); 2].map(|()| vec![false; count]);
        sites.groups.iter().for_each(|&group| is_group[group as usize] = true);
        only.keys().chain(terms.grounds.keys()).for_each(|&vertex| is_special[vertex as usize] = true);
        let special = |vertex: Vertex| is_special[vertex as usize].then_some(vertex);
        let is_in = |vertex: Vertex, layer| match special(vertex).and_then(|own| only.get(&own)) {
            Some(&own) => own == layer,
            None => choices.allows(vertex, layer),
        };
        let copy = |vertex: Vertex, layer| {
            vertex as usize + 1 + if is_group[vertex as usize] { 0 } else { layer * count }
        };

        let (mut edges, surcharges) = (Vec::new(), BTreeMap::from_iter(node.surcharges.iter().copied()));
        for &(ends, mut cost) in sites.edges.iter().filter(|edge| is_cheap(edge.1)) {
            if let Some(&number) =
                ends.into_iter().filter_map(special).find_map(|own| terms.grounds.get(&own))
            {
                if ends.contains(&terms.candidates[number].gate) {
                    continue;
                }
                let price = surcharges.get(&ends).filter(|_| !choices.opens.contains_key(&number));
                let price = price.map_or(0, |&own| own.min(MAX_COST));
                (cost, openings[number]) = (cost + price, openings[number] - i128::from(price));
            }
            let own = (0..layers).filter(|&layer| ends.iter().all(|&end| is_in(end, layer)));
            edges.extend(own.map(|layer| (ends.map(|end| copy(end, layer)), cost.min(MAX_COST))));
        }
        let (mut roots, mut opened) = (sites.roots.clone(), Vec::new());
        for (number, &Candidate { gate, plot, cost }) in terms.candidates.iter().enumerate() {
            match (choices.opens.get(&number), openings[number]) {
                (Some(false), _) => {}
                (None, _) if !is_cheap(cost) => {}
                (None, cost @ 1..) => {
                    edges.push(([gate, plot].map(|end| copy(end, only[&gate])), cost as Cost))
                }
                (_, cost) => {
                    constant += cost;
                    roots.insert(plot);
                    opened.push([gate, plot]);
                }
            }
        }

        // With layers, a site that is no group is served through a stand-in, which is one.
        let (mut demands, mut groups) =
            (Vec::new(), Vec::from_iter(sites.groups.iter().map(|&own| copy(own, 0))));
        demands.extend(choices.homes.iter().map(|(&vertex, &layer)| (copy(vertex, layer), None)));
        let required = sites.required.difference(&sites.roots).map(|&site| (site, None));
        for (site, prize) in required.chain(prizes.into_iter().map(|(site, prize)| (site, Some(prize)))) {
            if choices.homes.contains_key(&site) {
                continue;
            }
            let stand_in = copy(site, if layers > 1 { layers } else { 0 });
            if stand_in != copy(site, 0) {
                let own = (0..layers).filter(|&layer| is_in(site, layer));
                edges.extend(own.map(|layer| ([stand_in, copy(site, layer)], 0)));
                groups.push(stand_in);
            }
            constant += prize.unwrap_or(0).min(0);
            demands.push((stand_in, prize.map(|own| own.max(0))));
        }
        // Nothing leads to the last vertex.
        let last = count * (layers + usize::from(layers > 1)) + 1;
        demands.extend(choices.is_overfull.then_some((last, None)));

        let mut text = format!("SECTION Graph\nNodes {last}\nEdges {}\n", edges.len());
        edges.iter().for_each(|([a, b], cost)| _ = writeln!(text, "E {a} {b} {cost}"));
        _ = write!(text, "END\nSECTION Terminals\nTerminals {}\n", demands.len());
        roots.iter().for_each(|&root| _ = writeln!(text, "RootP {}", copy(root, only[&root])));
        for (site, prize) in demands {
            _ = match prize {
                Some(prize) => writeln!(text, "TP {site} {prize}"),
                None => writeln!(text, "T {site}"),
            };
        }
        _ = write!(text, "END\nSECTION Groups\nGroups {}\n", groups.len());
        groups.iter().for_each(|group| _ = writeln!(text, "G {group}"));
        let place =
            node.code.iter().fold(root(file), |place, &(variable, holds)| place.child(variable, holds));
        Ok(Self { text: text + "END\nEOF\n", layers: choices.layers, opened, constant, cap, place })
    }

    /// For a bound that the checker has passed on the trees of `relaxed`, which was read from its text.
    pub fn receipt(&self, relaxed: &Instance, bound: Cost) -> Receipt {
        let own = relaxed.is_feasible().then(|| bound.saturating_sub(relaxed.offset()));
        Receipt::issue(self.place, self.add_up(own))
    }

    /// A bound on the node's plans, from one on those of its text. That is `None` if it has no plan.
    pub fn add_up(&self, bound: Option<Cost>) -> Cost {
        let most = self.cap.map_or(MAX_COST, |cap| cap.min(MAX_COST));
        bound.map_or(most, |own| (self.constant + i128::from(own)).clamp(0, most.into()) as Cost)
    }
}
