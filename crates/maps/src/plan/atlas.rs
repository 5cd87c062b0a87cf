//! An instance with its legend: what each vertex and edge is on the ground.

use super::{Detail, float, shares};
use crate::earth::Position;
use crate::legend::{self, Entry, Finding, Role, Stretch};
use crate::lineage::Lineage;
use crate::place::Buildings;
use crate::roads::Recipe;
use crate::sites::Site;
use api::Decimal;
use rayon::prelude::*;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use steiner::Instance;
use steiner::format::Amount;

/// More routes between towns would only grey the map, and stall a browser.
const MOST_DRAWN_ROUTES: usize = 200_000;

/// A file that was not imported has its terminals as towns, named by number.
pub struct Atlas {
    pub(super) instance: Arc<Instance>,
    pub(super) lineage: Lineage,
    pub(super) detail: Detail,
    pub(super) is_geographic: bool,
    notes: Vec<String>,
    pub(super) towns: BTreeMap<u32, Town>,
    /// Only an import of roads has these. Edges are counted from 1, as in the legend.
    pub(super) sites: Vec<Site>,
    pub(super) findings: Vec<Finding>,
    pub(super) recipe: Option<Recipe>,
    /// Of a premise, if the prizes are that and no revenues.
    pub(super) price: Option<String>,
    pub(super) forgone: Range<usize>,
    /// Each forced edge, by the one that bears its cost.
    forced: HashMap<usize, usize>,
    pub(super) banned: Vec<Vec<Position>>,
    buildings: Buildings,
    stretches: Vec<Stretch>,
    bends: HashMap<usize, Vec<Position>>,
    /// Each [tip](crate::roads::tips), with its own site.
    tips: HashMap<u32, u32>,
}

#[derive(Clone, Default)]
pub(super) struct Town {
    pub id: String,
    pub name: String,
    pub serve: bool,
    pub is_source: bool,
    pub revenue: Option<Decimal>,
    /// Whatever that costs.
    pub is_required: bool,
    premises: Option<u32>,
}

impl Town {
    pub fn premises(&self) -> u32 {
        if self.is_source { 0 } else { self.premises.unwrap_or(1) }
    }

    pub fn numbered(kind: &str, vertex: u32) -> Self {
        Self { id: format!("#{vertex}"), name: format!("{kind} {vertex}"), ..Self::default() }
    }
}

/// An edge of an answer, found in the file.
pub(super) struct Laid {
    pub edge: usize,
    pub ends: [u32; 2],
    pub cost: Amount,
}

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

impl Atlas {
    /// `instance` is what `file` was parsed to.
    pub fn new(file: &[u8], instance: Arc<Instance>) -> Self {
        let mut atlas = Self {
            lineage: Lineage::of(file, &instance),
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
            forced: HashMap::new(),
            banned: Vec::new(),
            buildings: Buildings::default(),
            stretches: Vec::new(),
            bends: HashMap::new(),
            tips: HashMap::new(),
        };
        let mut terms = Terms::default();
        let damaged = legend::read(file)
            .map(|entry| entry.map(|entry| atlas.learn(entry, &mut terms)))
            .filter(Option::is_none)
            .count();
        if damaged > 0 {
            let note =
                "Lines of the file's legend that are damaged, so that sites or cables may not be shown";
            atlas.notes.insert(0, format!("{note}: {damaged}."));
        }
        atlas.stretches.sort_by_key(|stretch| stretch.0);
        let to_tips = Vec::from_iter(atlas.edges().filter(|(_, ends)| terms.tips.contains(&ends[1])));
        atlas.tips = to_tips.into_iter().rev().map(|(_, [site, tip])| (tip, site)).collect();
        if atlas.sites.is_empty() {
            atlas.learn_demands(&terms);
        } else if !atlas.lineage.variant_of.is_empty() || crate::stamp::fits(file) == Some(false) {
            atlas.learn_terms(&terms);
        }
        atlas
    }

    fn learn_demands(&mut self, Terms { held, revenues, premises, required, .. }: &Terms) {
        let (graph, sites) = (self.instance.graph(), self.instance.sites());
        let prizes = sites.prizes.iter().map(|prize| (prize.site, super::decimal(&prize.stated)));
        for (site, revenue) in graph.terminals().iter().map(|&site| (site, None)).chain(prizes) {
            let vertex = self.instance.number_of(site);
            if held.get(&vertex) != Some(&None) {
                let town = self.towns.entry(vertex).or_insert_with(|| Town::numbered("terminal", vertex));
                (town.serve, town.is_source) = (true, sites.roots.binary_search(&site).is_ok());
                let prize =
                    revenue.filter(|_| self.price.is_none()).or_else(|| held.get(&vertex).cloned().flatten());
                (town.is_required, town.premises) =
                    (required.contains(&vertex), premises.get(&vertex).copied());
                town.revenue = prize.or_else(|| revenues.get(&vertex).cloned());
            }
        }
    }

    /// Along roads the legend has these too, but not after an edit by hand.
    fn learn_terms(&mut self, Terms { held, .. }: &Terms) {
        let (sites, number) = (self.instance.sites(), |site| self.instance.number_of(site));
        let wanted = self.instance.graph().terminals().iter().map(|&site| (number(site), None));
        let prizes = sites.prizes.iter().map(|prize| (number(prize.site), Some(&prize.stated)));
        let revenues: HashMap<_, _> = wanted.chain(prizes).collect();
        let roots: HashSet<_> = sites.roots.iter().copied().map(number).collect();
        let mut counts = HashMap::<_, usize>::new();
        self.sites.iter().for_each(|site| *counts.entry(site.vertex).or_default() += 1);
        let mut shared = HashMap::<_, Vec<_>>::new();
        for site in &mut self.sites {
            let Some(vertex) = site.vertex.filter(|vertex| !held.contains_key(vertex)) else { continue };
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
                Some(None) => site.is_required |= site.revenue.is_some(),
                None => site.vertex = None,
            }
        }
        shared.into_iter().for_each(|(vertex, sites)| share_terms(sites, revenues[&vertex]));
    }

    fn learn(&mut self, entry: Entry, terms: &mut Terms) {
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
                self.sites.push(site);
            }
            Entry::Forgone(first, count) => self.forgone = first..first.saturating_add(count),
            Entry::Finding(finding) => self.findings.push(finding),
            Entry::Forced(edge, stub) => drop(self.forced.insert(stub, edge)),
            Entry::Held(vertex, revenue) => drop(terms.held.insert(vertex, revenue)),
            Entry::Revenue(vertex, revenue) => drop(terms.revenues.insert(vertex, revenue)),
            Entry::Banned(polyline) => self.banned.push(polyline),
            Entry::Premises(vertex, premises) => drop(terms.premises.insert(vertex, premises)),
            Entry::Required(vertex) => drop(terms.required.insert(vertex)),
            Entry::Priced(price) => self.price = Some(price),
            Entry::Tips(all) => terms.tips.extend(all.into_iter().map(|tip| tip as u32)),
            Entry::Recipe(recipe) => self.recipe = Some(*recipe),
            Entry::VariantOf(_) | Entry::Trend(_) | Entry::NewRules | Entry::Anchor(_) => {}
        }
    }

    /// What a reader of any plan should know, such as that the routes were only proposed.
    pub fn notes(&self) -> &[String] {
        &self.notes
    }

    /// Of a premise, if this is a variant of that instance at such a price.
    pub(crate) fn price_on(&self, original: &str) -> Option<&str> {
        let is_own = self.lineage.variant_of.first().is_some_and(|hash| hash == original);
        self.price.as_deref().filter(|_| is_own)
    }

    pub fn is_geographic(&self) -> bool {
        self.is_geographic
    }

    pub fn is_of_roads(&self) -> bool {
        !self.sites.is_empty()
    }

    pub fn has_coordinates(&self) -> bool {
        self.is_of_roads() || self.towns.keys().any(|&vertex| self.instance.coordinates(vertex).is_some())
    }

    /// Each edge, and its ends in the file's own numbers.
    pub(super) fn edges(&self) -> impl Iterator<Item = (usize, [u32; 2])> {
        (1..).zip(
            self.instance
                .graph()
                .edges()
                .iter()
                .map(|edge| edge.ends.map(|end| self.instance.number_of(end))),
        )
    }

    /// In the answer's order. An edge that the file has not is left out.
    pub(super) fn find(&self, edges: &[api::Edge]) -> Vec<Laid> {
        let mut parallel: HashMap<_, Vec<usize>> =
            edges.iter().map(|&(from, to, _)| ([from, to], Vec::new())).collect();
        for (edge, ends @ [from, to]) in self.edges() {
            for ends in [ends, [to, from]] {
                parallel.entry(ends).and_modify(|edges| edges.push(edge));
            }
        }
        let laid = |&(from, to, ref cost): &api::Edge| {
            let cost = Amount::parse(cost.as_str())?;
            let stated = cost.plus(self.instance.tolls().between(from, to));
            let is_it = |edge: &&usize| self.instance.stated_cost(**edge as u32 - 1) == stated;
            let edge = *parallel[&[from, to]].iter().find(is_it)?;
            Some(Laid { edge, ends: self.ends(edge)?, cost })
        };
        edges.par_iter().filter_map(laid).collect()
    }

    /// A forced edge has its cost again, and a site's edge is without the fixed cost of its connection.
    pub(super) fn as_built(&self, found: Vec<Laid>) -> Vec<Laid> {
        let forced: HashSet<_> = self.forced.values().collect();
        let fees = crate::sites::fees(&self.sites);
        let built = |Laid { edge, ends, mut cost }| {
            if let Some(fee) = fees.get(&ends[0]) {
                cost = Amount::parse(&cost.change_from(fee)).unwrap_or_default();
            }
            let edge = self.forced.get(&edge).copied().or((!forced.contains(&edge)).then_some(edge))?;
            Some(Laid { edge, ends: self.ends(edge)?, cost })
        };
        found.into_iter().filter_map(built).collect()
    }

    /// In the file's own numbers.
    pub(super) fn ends(&self, edge: usize) -> Option<[u32; 2]> {
        let edge = self.instance.graph().edges().get(edge.checked_sub(1)?)?;
        Some(edge.ends.map(|end| self.instance.number_of(end)))
    }

    /// `None` for an edge that is no cable, such as one that says that a site is within reach.
    pub(super) fn stretch(&self, edge: usize) -> Option<&Stretch> {
        let stretch =
            &self.stretches[self.stretches.partition_point(|stretch| stretch.0.0 <= edge).checked_sub(1)?];
        (edge - stretch.0.0 < stretch.0.1).then_some(stretch)
    }

    /// Empty if an end has no coordinates.
    pub(super) fn polyline(&self, edge: usize, ends: [u32; 2]) -> Vec<Position> {
        let [Some(from), Some(to)] = ends.map(|end| self.instance.coordinates(end)) else {
            return Vec::new();
        };
        let from = self.buildings.start(ends[0], [from, to]);
        let mut bends = self.bends.get(&edge).cloned().unwrap_or_default();
        bends.retain(|bend| ![from, to].contains(bend));
        [vec![from], bends, vec![to]].concat()
    }

    /// The same, as it runs towards one of its ends.
    pub(super) fn towards(&self, laid: &Laid, end: u32) -> Vec<Position> {
        let mut polyline = self.polyline(laid.edge, laid.ends);
        if end != laid.ends[1] {
            polyline.reverse();
        }
        polyline
    }

    pub(super) fn has_tip(&self, site: u32, tip: u32) -> bool {
        self.tips
            .get(&tip)
            .is_some_and(|&own| self.instance.coordinates(own) == self.instance.coordinates(site))
    }

    /// Every road, route and existing cable, as one MultiLineString to draw beneath a plan.
    pub fn write_roads(&self, out: impl std::io::Write) -> std::io::Result<()> {
        let mut lines: Vec<Vec<Position>> = Vec::new();
        let shows_any = self.is_of_roads() || self.instance.graph().edges().len() <= MOST_DRAWN_ROUTES;
        for (edge, ends) in self.edges().filter(|_| shows_any) {
            if self
                .stretch(edge)
                .map_or(!self.is_of_roads(), |stretch| !matches!(stretch.1, Role::Drop | Role::Link))
            {
                let polyline = self.polyline(edge, ends);
                match lines.last_mut() {
                    Some(line) if line.last() == polyline.first() => {
                        line.extend(polyline.into_iter().skip(1))
                    }
                    _ => lines.extend((!polyline.is_empty()).then_some(polyline)),
                }
            }
        }
        Ok(serde_json::to_writer(
            out,
            &geojson::Geometry::new(geojson::GeometryValue::new_multi_line_string(lines)),
        )?)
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
            for (site, revenue) in sites.into_iter().zip(shares::apportion(parts, prize.clone())) {
                (site.revenue, site.is_required) = (Some(revenue), false);
            }
        }
    }
}
