//! The rows of a plan's cables and sites.

use super::atlas::{Atlas, Laid, Town};
use super::columns::{
    EXPOSED, FEE, OPENED, OPENING_COST, PROTECT, SECOND_ROUTE, TOO_FAR, WAS_SERVED, to_centimetres, with_all,
    with_its_sites,
};
use super::equipment::CABINET;
use super::feed::{Feed, Stop};
use super::parts::{Part, Parts};
use super::rings::Rings;
use super::runs::{self, Lines, Run};
use super::{bill, phases, shares};
use crate::amounts::decimal;
use crate::earth;
use crate::error::{first_few, quote};
use crate::hashing::HashSet;
use crate::parallel::in_order;
use crate::read::gis::Fields;
use crate::read::gis::write::Row;
use crate::read::site::Site;
use rayon::prelude::*;

#[derive(Default)]
pub struct Rows {
    pub cables: Vec<Row>,
    /// Each cable's first edge among those that are laid.
    pub firsts: Vec<u32>,
    pub sites: Vec<Row>,
    pub extras: Extras,
}

/// What only some plans have.
#[derive(Default)]
pub struct Extras {
    pub equipment: Vec<Row>,
    pub notes: Vec<String>,
    /// Built cable that it only [taps](super::tapped).
    pub tapped: Vec<Row>,
}

/// The least place of each one's edges among those that are laid, and its row.
type Cables = (Vec<u32>, Vec<Row>);

/// Of the site at a vertex, or of one that has none.
pub type Status<'a> = &'a (dyn Fn(Option<u32>) -> &'static str + Sync);

impl Atlas {
    /// One for each row of the sites.
    pub(super) fn stops(&self, status: Status) -> Vec<Stop<'_>> {
        let served = |vertex: Option<u32>| vertex.filter(|_| status(vertex) == bill::SERVED);
        let sites = self.sites.par_iter().enumerate().map(|(row, site)| Stop {
            row,
            id: &site.id,
            vertex: served(site.vertex),
            premises: site.premises().into(),
            is_source: site.is_source,
            was_served: site.is_connected,
            fed_by: site.fed_by.as_deref(),
            fee: site.fee.as_ref().or(site.gate.and(site.opening())),
        });
        let towns = self.towns.iter().enumerate().map(|(row, (&vertex, town))| Stop {
            row,
            id: &town.id,
            vertex: served(Some(vertex)).filter(|_| town.serve),
            premises: town.premises().into(),
            is_source: town.is_source,
            was_served: town.was_served,
            fed_by: None,
            fee: town.opening.as_ref(),
        });
        if self.is_of_roads() { sites.collect() } else { towns.collect() }
    }

    /// A peer has little memory for this, so the tree is gone before the sites' rows are made.
    pub(super) fn rows(&self, laid: Vec<Laid>, status: Status) -> Rows {
        let status: Status = &|vertex| match status(vertex) {
            bill::DOES_NOT_PAY if vertex.is_some_and(|own| self.too_far.contains_key(&own)) => bill::TOO_FAR,
            status => status,
        };
        let stops = self.stops(status);
        let ((mut firsts, cables), mut of_tree, mut extras) = self.in_parts(&laid, &stops);
        extras.tapped = self.keep_tapped(&laid, &stops, &mut of_tree);
        let is_moved = |(stop, now): &(&Stop, &Fields)| {
            stop.fed_by.is_some_and(|old| now.cell("exchange").is_some_and(|new| new != old))
        };
        let moved = Vec::from_iter(stops.iter().zip(&of_tree).filter(is_moved).map(|own| quote(own.0.id)));
        extras.notes.extend((!moved.is_empty()).then(|| {
            let names = first_few(moved.iter().cloned());
            format!(
                "Built customers that move to another exchange, and need new fibre: {} ({names}).",
                moved.len()
            )
        }));
        drop(stops);
        firsts.iter_mut().for_each(|first| *first = laid[*first as usize].edge as u32);
        let connected: HashSet<u32> =
            laid.into_par_iter().filter(|_| !self.is_of_roads()).flat_map_iter(|laid| laid.ends).collect();
        let sites = match self.is_of_roads() {
            true => self
                .sites
                .par_iter()
                .zip(of_tree)
                .map(|(site, more)| {
                    site_row(
                        site,
                        status(site.vertex),
                        &self.with_rules(more, site.vertex.filter(|_| site.is_protected)),
                    )
                })
                .collect(),
            false => {
                let row = |((&vertex, town), more): ((&u32, &Town), Fields)| Row {
                    polyline: self.places.coordinates(vertex).into_iter().collect(),
                    fields: with_all(
                        town_fields(
                            town,
                            connected.contains(&vertex),
                            status(Some(vertex).filter(|&own| !self.is_left_out(own))),
                        )
                        .with(TOO_FAR, self.too_far.contains_key(&vertex).then_some(true)),
                        &self.with_rules(more, Some(vertex).filter(|_| !town.is_source)),
                    )
                    .tight(),
                };
                self.towns.iter().zip(of_tree).map(row).collect()
            }
        };
        Rows { cables, firsts, sites, extras }
    }

    fn with_rules(&self, fields: Fields, vertex: Option<u32>) -> Fields {
        match vertex.filter(|&vertex| self.is_protected(vertex)) {
            Some(vertex) => {
                fields.with(PROTECT, true).with(EXPOSED, self.exposed.contains(&vertex).then_some(true))
            }
            None => fields,
        }
    }

    /// Returns the metres of each stop's second route.
    fn mark_rings(&self, feed: &mut Feed) -> Vec<Option<f64>> {
        let rings = Rings::of(feed);
        let all = rings.second_routes();
        let second_route = |stop: &Stop| {
            stop.vertex.filter(|&vertex| self.is_geographic && self.is_protected(vertex))?;
            all[feed.node_of(stop)?]
        };
        let (metres, marks) = (feed.stops.par_iter().map(second_route).collect(), rings.is_on_one);
        feed.nodes.iter_mut().zip(marks).for_each(|(node, is_on_one)| node.is_on_a_ring = Some(is_on_one));
        metres
    }

    /// The cables, what the tree says of each stop, and any notes. Phases share their budgets, so they need the whole.
    fn in_parts(&self, laid: &[Laid], stops: &[Stop]) -> (Cables, Vec<Fields>, Extras) {
        let may_be_parted = self.is_of_roads() && self.detail.budgets().is_empty() && !self.has_rings();
        let (lines, parts) = rayon::join(
            || self.is_of_roads().then(|| Lines::of(self)),
            || may_be_parted.then(|| Parts::of(self, laid, stops)).flatten(),
        );
        let Some(Parts { all, slots }) = parts else {
            let mut feed = Feed::new(self, laid, stops);
            let second_routes = if self.has_rings() { self.mark_rings(&mut feed) } else { Vec::new() };
            let (runs, stops, extras) = self.along(&feed, lines.as_ref(), &second_routes);
            return (runs.into_iter().map(|run| (run.first as u32, run.row)).unzip(), stops, extras);
        };
        let draw = |part: Part| {
            let laid = Vec::from_iter(part.laid.iter().map(|&place| laid[place as usize].clone()));
            let stops = Vec::from_iter(part.stops.iter().map(|&place| stops[place as usize]));
            let feed = Feed::of_part(self, &laid, &stops, Some((&slots, part.vertices)));
            let (runs, of_stops, extras) = self.along(&feed, lines.as_ref(), &[]);
            let mut cables = Vec::from_iter(runs.into_iter().map(|run| (part.laid[run.first], run.row)));
            cables.shrink_to_fit();
            (cables, (Vec::from_iter(part.stops.into_iter().zip(of_stops)), extras.equipment))
        };
        let (cables, (described, equipment)): (Vec<_>, (Vec<_>, Vec<_>)) =
            all.into_par_iter().with_max_len(1).map(draw).unzip();
        drop(lines);
        let (cables, of_stops) = rayon::join(
            || interleaved(cables, laid.len()),
            || {
                let mut all = vec![Fields::default(); stops.len()];
                described.into_iter().flatten().for_each(|(place, own)| all[place as usize] = own);
                all
            },
        );
        (
            cables,
            of_stops,
            Extras { equipment: equipment.into_iter().flatten().collect(), ..Extras::default() },
        )
    }

    fn along(
        &self,
        feed: &Feed,
        lines: Option<&Lines>,
        second_routes: &[Option<f64>],
    ) -> (Vec<Run>, Vec<Fields>, Extras) {
        let (mut runs, ends) = match lines.map(|lines| runs::merge(lines, feed)) {
            Some((runs, ends)) => (runs, Some(ends)),
            None => (self.routes(feed), None),
        };
        let (mut stops, mut notes) = (vec![Fields::default(); feed.stops.len()], Vec::new());
        let equipment = self.detail.equipment.as_ref().zip(ends.as_ref());
        let mut equipment =
            equipment.map(|(own, ends)| own.equip(self, feed, &mut runs, ends)).unwrap_or_default();
        let describe = |&(number, node, ref share): &(usize, usize, _)| {
            let stop = &feed.stops[number];
            let fields = Fields::roomy()
                .with_text("exchange", feed.exchange_of(node))
                .with("route_metres", self.is_geographic.then(|| to_centimetres(feed.nodes[node].metres)))
                .with(SECOND_ROUTE, second_routes.get(number).copied().flatten().map(to_centimetres))
                .with_amount("cost_share", Some(share))
                .with_amount(FEE, stop.fee.filter(|_| !stop.is_source))
                .with(OPENED, stop.fee.filter(|_| stop.is_source).map(|_| true))
                .with(CABINET, equipment.of_stops.get(number))
                .with(
                    "served_at",
                    ends.as_ref().map(|ends| ends.id(self, feed, node)).filter(|id| *id != stop.id),
                );
            (number, fields.tight())
        };
        for (number, fields) in in_order(&shares::of(feed, &runs), describe) {
            stops[number] = fields;
        }
        let budgets = self.detail.budgets();
        if !budgets.is_empty() {
            let phases::Phases { of_runs, of_stops, of_nodes, overdrawn } =
                phases::cut(feed, &runs, &equipment.costs, &budgets);
            equipment.rows.iter_mut().for_each(|(node, row)| row.fields.set("phase", of_nodes[*node]));
            runs.iter_mut().zip(of_runs).for_each(|(run, phase)| run.row.fields.set("phase", phase));
            stops.iter_mut().zip(of_stops).for_each(|(stop, phase)| stop.set("phase", phase));
            notes.extend(overdrawn.first().map(|first| {
                format!(
                    "Phases that spend more than their budget, from phase {first} on: {}.",
                    overdrawn.len()
                )
            }));
        }
        let equipment = equipment.rows.into_iter().map(|own| own.1).collect();
        (runs, stops, Extras { equipment, notes, tapped: Vec::new() })
    }

    /// In the answer's order.
    fn routes(&self, feed: &Feed) -> Vec<Run> {
        let town = |vertex| {
            self.towns
                .get(&vertex)
                .cloned()
                .unwrap_or_else(|| Town { id: self.name_of(vertex), ..Town::numbered("junction", vertex) })
        };
        let mut edges =
            Vec::from_iter(feed.nodes.iter().enumerate().filter_map(|(end, node)| Some((node.parent?, end))));
        edges.sort_unstable_by_key(|&((_, edge), _)| edge);
        let route = |((start, edge), end): ((usize, usize), usize)| {
            let (laid, ends) = (&feed.laid[edge], [start, end].map(|node| feed.nodes[node].vertex));
            let places = ends.map(|end| *self.stand_ins.get(&end).unwrap_or(&end));
            (places[0] != places[1] || places == ends).then_some(())?;
            let ([from, to], polyline) = (places.map(town), self.towards(laid, ends[1]));
            let km =
                (self.is_geographic && !polyline.is_empty()).then(|| earth::length(&polyline).round() / 1e3);
            let fields = Fields::roomy()
                .with("kind", "cable")
                .with("from", from.id)
                .with("to", to.id)
                .with("cost", decimal(&laid.cost))
                .with("from_name", from.name)
                .with("to_name", to.name)
                .with("km", km)
                .with("status", self.stretch(laid.edge).map_or("new", |_| "existing"));
            Some(Run::new(feed, Row { polyline, fields }, edge, end))
        };
        edges.into_iter().filter_map(route).collect()
    }
}

/// In the order of their keys, which differ, are below `most`, and rise in each list.
fn interleaved(lists: Vec<Vec<(u32, Row)>>, most: usize) -> Cables {
    let mut owners = vec![None; most];
    for (list, number) in lists.iter().zip(0u32..) {
        list.iter().for_each(|&(key, _)| owners[key as usize] = Some(number));
    }
    let count = lists.iter().map(Vec::len).sum();
    let mut rows = (Vec::with_capacity(count), Vec::with_capacity(count));
    let mut lists = Vec::from_iter(lists.into_iter().map(Vec::into_iter));
    rows.extend(owners.into_iter().flatten().filter_map(|list| lists[list as usize].next()));
    rows
}

fn town_fields(town: &Town, is_connected: bool, status: &str) -> Fields {
    let serve = town.serve || status == bill::LEFT_OUT;
    Fields::default()
        .with("kind", "town")
        .with("town", &town.id)
        .with("name", &town.name)
        .with("serve", serve)
        .with("connected", is_connected)
        .with("status", serve.then_some(status))
        .with("revenue", &town.revenue)
        .with("source", town.is_source.then_some(true))
        .with_amount(OPENING_COST, town.opening.as_ref())
        .with("capacity", town.capacity)
        .with("required", town.is_required.then_some(true))
        .with("premises", serve.then(|| town.premises()))
        .with(
            WAS_SERVED,
            (town.was_served && serve && (!town.is_source || town.revenue.is_some())).then_some(true),
        )
}

fn site_row(site: &Site, status: &str, of_tree: &Fields) -> Row {
    let fields = Fields::roomy()
        .with_text("kind", "site")
        .with_text("site", &*site.id)
        .with_text("name", &*site.name)
        .with("served", status == bill::SERVED)
        .with_text("status", status)
        .with_amount("revenue", site.revenue.as_ref())
        .with("source", site.is_source.then_some(true))
        .with_amount(OPENING_COST, site.opening_cost.as_ref().filter(|_| site.is_source))
        .with("capacity", site.capacity.filter(|_| site.is_source))
        .with("required", site.is_required.then_some(true))
        .with("premises", site.premises())
        .with(TOO_FAR, site.is_too_far.then_some(true))
        .with(WAS_SERVED, (site.is_connected && (!site.is_source || site.revenue.is_some())).then_some(true));
    let fields = with_its_sites(with_all(fields, of_tree), &site.attributes.fields());
    Row { polyline: site.at.into_iter().collect(), fields: fields.tight() }
}
