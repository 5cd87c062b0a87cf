//! Reads a file's legend into an atlas.

use super::atlas::{ADDED, Atlas, Town, zeros_beside};
use super::detail::Detail;
use crate::amounts::{apportion, decimal, float};
use crate::hashing::{HashMap, HashSet};
use crate::model::buildings::Buildings;
use crate::model::legend::{self, Entry, Stretch};
use crate::model::limit::Fate;
use crate::model::lineage::Lineage;
use crate::model::stamp;
use crate::price::role::Role;
use crate::read::gis::Attributes;
use crate::read::site::{self, Site};
use api::Decimal;
use std::collections::BTreeMap;
use std::sync::Arc;
use steiner::Instance;
use steiner::format::Amount;

/// What the legend says of vertices, beyond the file's own terminals and prizes.
#[derive(Default)]
struct Terms {
    /// Terminals only because a route is forced, and the revenues that they had.
    held: HashMap<u32, Option<Decimal>>,
    revenues: HashMap<u32, Decimal>,
    premises: HashMap<u32, u32>,
    required: HashSet<u32>,
    tips: HashSet<u32>,
}

fn untied(solved: &Arc<Instance>, ties: &[(u32, [u32; 2])]) -> Arc<Instance> {
    if ties.is_empty() { solved.clone() } else { solved.with_ends(ties).into() }
}

impl Atlas {
    /// `instance` is what `file` was parsed to.
    pub fn new(file: &[u8], instance: Arc<Instance>) -> Self {
        let (lineage, lacks_places) =
            (Lineage::of(file, &instance), instance.read_coordinates(file).is_err());
        let entries = legend::read(file).chain(lacks_places.then_some(None));
        Self::of(instance, lineage, entries, || stamp::fits(file) == Some(false))
    }

    /// An entry that is `None` is damaged.
    pub(super) fn of(
        instance: Arc<Instance>,
        lineage: Lineage,
        entries: impl Iterator<Item = Option<Entry>>,
        is_edited: impl FnOnce() -> bool,
    ) -> Self {
        let mut atlas = Self {
            lineage,
            numbers: None,
            zeros: 0,
            places: instance.clone(),
            solved: instance.clone(),
            ties: Vec::new(),
            instance,
            detail: Detail::default(),
            is_geographic: false,
            notes: Vec::new(),
            towns: BTreeMap::new(),
            sites: Vec::new(),
            findings: Vec::new(),
            recipe: None,
            price: None,
            forgone: 0..0,
            forced: HashMap::default(),
            banned: Vec::new(),
            buildings: Buildings::default(),
            stretches: Vec::new(),
            stretches_up_to: Vec::new(),
            bends: HashMap::default(),
            tips: HashMap::default(),
            gates: HashMap::default(),
            too_far: HashMap::default(),
            exposed: HashSet::default(),
            stand_ins: HashMap::default(),
        };
        let mut terms = Terms::default();
        let damaged = entries
            .map(|entry| entry.map(|entry| atlas.learn(entry, &mut terms)))
            .filter(Option::is_none)
            .count();
        if damaged > 0 {
            let note =
                "Lines of the file's legend that are damaged, so that sites or cables may not be shown";
            atlas.notes.insert(0, format!("{note}: {damaged}."));
        }
        let doubts =
            Vec::from_iter(atlas.instance.doubts().filter(|own| !atlas.notes.contains(own)).cloned());
        atlas.notes.extend(doubts);
        atlas.instance = untied(&atlas.solved, &atlas.ties);
        atlas.index_stretches();
        let edges = atlas.edges().take_while(|_| !terms.tips.is_empty());
        let to_tips = Vec::from_iter(edges.filter(|(_, ends)| terms.tips.contains(&ends[1])));
        atlas.tips = to_tips.into_iter().rev().map(|(_, [site, tip])| (tip, site)).collect();
        for site in &mut atlas.sites {
            let fate = site.vertex.and_then(|vertex| atlas.too_far.get(&vertex));
            site.is_too_far = fate.is_some();
            site.vertex.take_if(|_| fate == Some(&Fate::LeftOut));
        }
        if atlas.sites.is_empty() {
            atlas.learn_demands(&terms);
            // A tree that was filled in order has half-empty nodes, and a peer has little room for a plan.
            atlas.towns = atlas.towns.into_iter().collect();
        } else if !atlas.lineage.variant_of.is_empty() || is_edited() {
            atlas.learn_added_edges();
            atlas.learn_terms(&terms);
        }
        atlas
    }

    /// For a variant at a price for each premise, with that price. `None` if `file` is no such variant of this one's.
    ///
    /// It differs only in its terminals and its notes, and in free edges after the last. So it needs no map of its own.
    pub(crate) fn priced(&self, file: &[u8], instance: Arc<Instance>) -> Option<(Self, String)> {
        let lineage = Lineage::of(file, &instance);
        let Entry::Priced(price) = legend::read_those(&legend::head(file), "#map {\"priced\"").next()? else {
            return None;
        };
        let notes = legend::read_notes(file).collect();
        // It may be tied where this one, from release 0.6, is not.
        let is_moved = |&(edge, ends): &(usize, [u32; 2])| {
            let moved = instance.graph().edges().get(edge - 1);
            moved.map(|own| own.ends.map(|end| instance.number_of(end))) != Some(ends)
        };
        let moved =
            self.edges().take_while(|_| !self.forced.is_empty() || !self.ties.is_empty()).filter(is_moved);
        let ties = Vec::from_iter(moved.map(|(edge, ends)| (edge as u32 - 1, ends)));
        let (instance, solved) = (untied(&instance, &ties), instance);
        (lineage.variant_of.first() == self.lineage.instance.as_ref()).then(|| {
            (
                Self { instance, solved, ties, lineage, notes, price: Some(price.clone()), ..self.clone() },
                price,
            )
        })
    }

    fn learn_demands(&mut self, Terms { held, revenues, premises, required, .. }: &Terms) {
        let (graph, sites) = (self.instance.graph(), self.instance.sites());
        let prizes = sites.prizes.iter().map(|prize| (prize.site, decimal(&prize.stated)));
        for (site, revenue) in graph.terminals().iter().map(|&site| (site, None)).chain(prizes) {
            let vertex = self.instance.number_of(site);
            if held.get(&vertex) != Some(&None) && !self.gates.contains_key(&vertex) {
                let town = self.towns.entry(vertex).or_insert_with(|| Town::numbered("terminal", vertex));
                (town.serve, town.is_source) = (true, sites.roots.binary_search(&site).is_ok());
                let prize =
                    revenue.filter(|_| self.price.is_none()).or_else(|| held.get(&vertex).cloned().flatten());
                (town.is_required, town.premises) =
                    (required.contains(&vertex), premises.get(&vertex).copied());
                town.revenue = prize.or_else(|| revenues.get(&vertex).cloned());
            }
        }
        for &(root, capacity) in self.instance.exchanges().iter().flat_map(|terms| &terms.capacities) {
            let root = self.instance.number_of(root);
            let town = self.towns.get_mut(self.gates.get(&root).unwrap_or(&root));
            town.into_iter().for_each(|town| town.capacity = Some(capacity));
        }
        for town in self.towns.values_mut().filter(|town| town.opening.is_some()) {
            (town.serve, town.is_source) = (true, true);
        }
        for (vertex, town) in self.towns.iter_mut().filter(|(vertex, _)| self.too_far.contains_key(vertex)) {
            town.premises = premises.get(vertex).copied();
        }
    }

    /// Along roads the legend has these too, but not after an edit by hand.
    fn learn_terms(&mut self, Terms { held, .. }: &Terms) {
        let (sites, number) = (self.instance.sites(), |site| self.instance.number_of(site));
        let wanted = self.instance.graph().terminals().iter().map(|&site| (number(site), None));
        let prizes = sites.prizes.iter().map(|prize| (number(prize.site), Some(&prize.stated)));
        let revenues: HashMap<_, _> = wanted.chain(prizes).collect();
        let roots: HashSet<_> = sites.roots.iter().copied().map(number).collect();
        let mut counts = HashMap::<_, usize>::default();
        self.sites.iter().for_each(|site| *counts.entry(site.vertex).or_default() += 1);
        let mut shared = HashMap::<_, Vec<_>>::default();
        for site in &mut self.sites {
            let Some(vertex) = site.vertex.filter(|vertex| !held.contains_key(vertex) && site.gate.is_none())
            else {
                continue;
            };
            // The graph has only the sum of the terms of sites at one place.
            if counts[&site.vertex] > 1 && (roots.contains(&vertex) || revenues.contains_key(&vertex)) {
                if self.price.is_none() && !roots.contains(&vertex) {
                    shared.entry(vertex).or_default().push(site);
                }
                continue;
            }
            site.is_source = roots.contains(&vertex);
            match revenues.get(&vertex) {
                _ if site.is_source => {}
                Some(_) if self.price.is_some() => {}
                Some(&Some(prize)) => (site.revenue, site.is_required) = (Some(prize.clone()), false),
                Some(None) => site.is_required |= site.prize().is_some(),
                None => site.vertex = None,
            }
        }
        shared.into_iter().for_each(|(vertex, sites)| share_terms(sites, revenues[&vertex]));
    }

    /// What the legend takes for no cable leads from a site, and is free but for its fee. Any other such edge is somebody's own, and is billed.
    fn learn_added_edges(&mut self) {
        let (fees, nothing) = (site::fees(&self.sites), Amount::default());
        let sites: HashSet<_> = self.sites.iter().filter_map(|site| site.vertex).collect();
        // An anchor has no place.
        let is_a_sites = |end| sites.contains(&end) || self.places.coordinates(end).is_none();
        let is_added = |&(edge, ends): &(usize, [u32; 2])| {
            self.stretch(edge).is_none()
                && !self.forced.contains_key(&edge)
                && !self.gates.contains_key(&ends[1])
                && (self.instance.stated_cost(edge as u32 - 1) > *fees.get(&ends[0]).unwrap_or(&nothing)
                    || !is_a_sites(ends[0]))
        };
        let stretch = |(edge, _)| Stretch((edge, 1), Role::Link, ADDED.into(), Attributes::default());
        let added = Vec::from_iter(self.edges().filter(is_added).map(stretch));
        self.stretches.extend(added);
        self.index_stretches();
    }

    fn index_stretches(&mut self) {
        if !self.stretches.is_sorted_by_key(|stretch| stretch.0) {
            self.stretches.sort_by_key(|stretch| stretch.0);
        }
        let (mut firsts, mut count) = (self.stretches.iter().map(|stretch| stretch.0.0).peekable(), 0);
        let up_to = |edge| {
            count += std::iter::from_fn(|| firsts.next_if(|&first| first <= edge)).count() as u32;
            count
        };
        let edges = if self.stretches.is_empty() { 0 } else { self.instance.graph().edges().len() };
        self.stretches_up_to = (0..=edges).map(up_to).collect();
    }

    fn learn(&mut self, entry: Entry, terms: &mut Terms) {
        self.zeros = self.zeros.max(zeros_beside(&entry));
        match entry {
            Entry::Geographic => self.is_geographic = true,
            Entry::Note(note) => self.notes.push(note),
            Entry::Town(vertex, id, name) => {
                drop(self.towns.insert(vertex, Town { id, name, ..Town::default() }))
            }
            Entry::Bends(edge, bends) => drop(self.bends.insert(edge, bends)),
            Entry::Stretch(stretch) => self.stretches.push(stretch),
            Entry::Site(site) => {
                self.buildings.add(&site);
                self.gates.extend(site.gate.zip(site.vertex));
                self.sites.push(*site);
            }
            Entry::Forgone(first, count) => self.forgone = first..first.saturating_add(count),
            Entry::Finding(finding) => self.findings.push(*finding),
            Entry::Tied(edge, ends) => {
                let is_an_edge = (1..=self.solved.graph().edges().len()).contains(&edge);
                self.ties.extend(is_an_edge.then(|| (edge as u32 - 1, ends)))
            }
            Entry::Forced(edge, stub) => drop(self.forced.insert(stub, edge)),
            Entry::Held(vertex, revenue) => drop(terms.held.insert(vertex, revenue)),
            Entry::Live(_, held) => terms.held.extend(held.into_iter().map(|vertex| (vertex, None))),
            Entry::Revenue(vertex, revenue) => drop(terms.revenues.insert(vertex, revenue)),
            Entry::Banned(polyline) => self.banned.push(polyline),
            Entry::Premises(vertex, premises) => drop(terms.premises.insert(vertex, premises)),
            Entry::Required(vertex) => drop(terms.required.insert(vertex)),
            Entry::Gate(town, gate, cost) => {
                self.gates.insert(gate, town);
                self.towns.entry(town).or_default().opening = Amount::parse(cost.as_str());
            }
            Entry::WasServed(vertex) => self.towns.entry(vertex).or_default().was_served = true,
            Entry::Priced(price) => self.price = Some(price),
            Entry::Tips(all) => terms.tips.extend(all.into_iter().map(|tip| tip as u32)),
            Entry::Recipe(recipe) => self.recipe = Some(recipe.into()),
            Entry::TooFar(vertex, fate) => drop(self.too_far.insert(vertex, fate)),
            Entry::Severed(pairs) => self.stand_ins.extend(pairs.into_iter().map(|[new, old]| (new, old))),
            Entry::Exposed(vertices) => self.exposed.extend(vertices),
            Entry::VariantOf(_)
            | Entry::Trend(_)
            | Entry::NewRules
            | Entry::Anchor(_)
            | Entry::Added(_)
            | Entry::Stated(_)
            | Entry::MaxRoute(_) => {}
        }
    }
}

/// Makes sites at one place agree with their vertex, which has a prize or is required. A new prize is split as the old one was.
fn share_terms(mut sites: Vec<&mut Site>, prize: Option<&Amount>) {
    sites.iter_mut().for_each(|site| site.is_source = false);
    let sum: Option<Amount> = sites.iter().map(|site| site.prize()).sum();
    match prize {
        _ if prize == sum.as_ref() => {}
        None => sites.into_iter().for_each(|site| site.is_required = true),
        Some(prize) => {
            let old = Vec::from_iter(sites.iter().map(|site| site.revenue.as_ref().map_or(0.0, float)));
            let all: f64 = old.iter().sum();
            let part = |own: &f64| if all > 0.0 { own / all } else { 1.0 / old.len() as f64 };
            let parts = old.iter().map(|own| float(prize) * part(own)).collect();
            for (site, revenue) in sites.into_iter().zip(apportion(parts, prize.clone())) {
                (site.revenue, site.is_required) = (Some(revenue), false);
            }
        }
    }
}
