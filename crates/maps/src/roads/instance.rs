//! Numbers the vertices and edges, prices them, and writes the file with its legend.

use super::Rules;
use super::access::{Access, Ground, SPARE_METRES};
use super::model::{self, Demand, Edge};
use super::report::{Kind, Report};
use super::streets::Streets;
use super::tariffs::{CROSSES, DROP, Price};
use crate::ImportError;
use crate::earth::{self, Position};
use crate::gis::{Attributes, Fields};
use crate::import::Imported;
use crate::legend::{self, Entry, Role, Stretch};
use crate::sites::Site;
use crate::stp::Outline;
use std::ops::Range;
use steiner::format::{Amount, MAX_EDGES, MAX_VERTICES, Scale, TOLL_PREFIX};

pub struct Parts {
    pub streets: Streets,
    pub sites: Vec<Site>,
    pub access: Vec<Access>,
    pub ground: Ground,
    pub rules: Rules,
    pub report: Report,
}

struct Graph {
    scale: Scale,
    /// The sites that are part of the problem come first.
    positions: Vec<Position>,
    vertex_of_node: Vec<Option<usize>>,
    edges: Vec<Edge>,
    legend: Vec<String>,
}

impl Parts {
    pub fn write(self, name: &str, credits: Vec<String>) -> Result<Imported, ImportError> {
        let Self { streets, sites, access, ground, rules, mut report } = self;
        let tariffs = &ground.tariffs;
        let served = || sites.iter().zip(&access).filter(|(_, access)| !access.nodes().is_empty());
        if served().next().is_none() {
            let most = rules.longest_drop;
            return Err(ImportError(format!(
                "no site to serve is within {most} m of a usable road. Are latitudes and longitudes swapped?"
            )));
        }
        let drop_price = match tariffs.of_drops(None) {
            Price::Listed(price) => price,
            Price::Dearest(price) => {
                report.add(
                    Kind::NoTariff,
                    "drops",
                    format!("no tariff is for `{DROP}`, so a metre costs {price}"),
                    None,
                );
                price
            }
            Price::Forbidden => unreachable!("such tariffs are refused"),
        };
        let scale = Scale { places: tariffs.places() };
        let (positions, vertex_of_node) =
            (served().filter_map(|(site, _)| site.at).collect(), vec![None; streets.nodes.len()]);
        let mut graph = Graph { scale, positions, vertex_of_node, edges: Vec::new(), legend: Vec::new() };
        graph.add_streets(&streets, drop_price);
        let mut demands = Vec::new();
        for (vertex, (site, access)) in served().enumerate() {
            let edges = graph.add_site(vertex, site, access, &streets, &ground, &mut report)?;
            // Cable through a site could come within reach of another from inside its rim.
            let is_leaf = rules.reach.is_some() || site.is_building || !rules.transit;
            let revenue = site.revenue.as_ref().map(|exact| {
                let revenue = revenue_units(scale, exact);
                if scale.amount(revenue) != *exact {
                    let detail = format!("its revenue of {exact} counts as {}", scale.format(revenue));
                    report.add(Kind::Rounded, &format!("site {}", site.id), detail, site.at);
                }
                revenue
            });
            demands.push(Demand { edges, is_leaf, revenue });
        }
        let metres: f64 =
            streets.pieces.iter().filter(|piece| piece.is_used).map(|piece| piece.metres()).sum();
        drop(streets);

        let Graph { positions, edges, legend, .. } = graph;
        let model = model::plain(positions.len(), edges, &demands, scale);
        let model = model.ok_or_else(|| {
            ImportError("the costs are too large to add up exactly; use a larger unit".into())
        })?;
        if model.vertices as u64 > MAX_VERTICES || model.edges.len() as u64 > MAX_EDGES {
            return Err(ImportError(
                "the network is too large; take a smaller area, or a shorter reach".into(),
            ));
        }
        let options = model.forgone.len();
        let summary = format!(
            "{} sites ({options} with a revenue, {} left out) and {:.1} km of lines, as {} vertices and {} edges.",
            sites.len(),
            sites.len() - demands.len(),
            metres / 1e3,
            model.vertices,
            model.edges.len()
        );
        let notes: Vec<_> = report.notes().into_iter().chain(terms(rules, scale, options > 0)).collect();
        let mut vertices = 1..;
        let site = |(site, access): (Site, &Access)| {
            let Site { id, name, at, revenue, attributes, .. } = site;
            let vertex = (!access.nodes().is_empty()).then(|| vertices.next()).flatten();
            let revenue =
                revenue.and_then(|revenue| scale.format(revenue_units(scale, &revenue)).parse().ok());
            Entry::Site(legend::Site { vertex, id, name, at, revenue, attributes })
        };
        let entries = [Entry::Geographic]
            .into_iter()
            .chain(notes.iter().cloned().chain(credits).map(Entry::Note))
            .chain(sites.into_iter().zip(&access).map(site))
            .chain((options > 0).then_some(Entry::Forgone(model.forgone.start + 1, options)))
            .chain(report.findings.iter().cloned().map(Entry::Finding));
        let tolls = model.tolls.iter().map(|(vertex, toll)| format!("{TOLL_PREFIX}{} {toll}", vertex + 1));
        let comments = entries.map(|entry| entry.to_string()).chain(tolls).chain(legend);
        let outline = Outline { name, vertices: model.vertices, scale, terminals: &model.terminals };
        let file = outline.file(comments, model.edges.into_iter(), positions.into_iter());
        let remarks = [summary].into_iter().chain(notes).collect();
        Ok(Imported {
            file,
            remarks,
            warnings: Vec::new(),
            obstacle: None,
            report: Some(crate::plan::report_layer(&report.findings)),
        })
    }
}

/// What the optimum is over (rule 12).
fn terms(rules: Rules, scale: Scale, has_revenues: bool) -> Vec<String> {
    let Rules { drops, reach, .. } = rules;
    let access = match reach {
        Some(reach) => format!("Cable within {reach} m serves a site at no cost."),
        None => format!(
            "A site has straight drops to up to {drops} roads, within {SPARE_METRES} m of its nearest."
        ),
    };
    let revenues = has_revenues.then(|| "The cost includes the revenue of sites left unserved.".to_owned());
    [format!("{access} Each stretch is priced to {}.", scale.format(1))].into_iter().chain(revenues).collect()
}

fn units(scale: Scale, amount: f64) -> u64 {
    (amount * 10f64.powi(scale.places as i32)).round() as u64
}

fn revenue_units(scale: Scale, revenue: &Amount) -> u64 {
    let text = revenue.to_string();
    scale.parse(&text).unwrap_or_else(|| units(scale, text.parse().unwrap_or(f64::INFINITY)))
}

impl Graph {
    fn vertex(&mut self, streets: &Streets, node: usize) -> usize {
        *self.vertex_of_node[node].get_or_insert_with(|| {
            self.positions.push(streets.nodes[node]);
            self.positions.len() - 1
        })
    }

    /// For the edges from `first` on.
    fn describe(&mut self, first: usize, role: Role, class: &str, attributes: &Attributes) {
        if first < self.edges.len() {
            let stretch =
                Stretch((first + 1, self.edges.len() - first), role, class.to_owned(), attributes.clone());
            self.legend.push(Entry::Stretch(stretch).to_string());
        }
    }

    fn add_straight(&mut self, ends: [usize; 2], price: f64) {
        let metres = earth::metres(self.positions[ends[0]], self.positions[ends[1]]);
        self.edges.push((ends, units(self.scale, price * metres)));
    }

    fn add_streets(&mut self, streets: &Streets, drop_price: f64) {
        let used: Vec<_> = (0..streets.pieces.len()).filter(|&piece| streets.pieces[piece].is_used).collect();
        for pieces in used.chunk_by(|&one, &other| streets.pieces[one].way == streets.pieces[other].way) {
            let (way, first) = (&streets.ways[streets.pieces[pieces[0]].way], self.edges.len());
            pieces.iter().for_each(|&piece| self.add_piece(streets, piece, way.price));
            self.describe(first, way.role, &way.class, &way.attributes);
        }
        let first = self.edges.len();
        for link in &streets.links {
            let ends = link.map(|node| self.vertex(streets, node));
            self.add_straight(ends, drop_price);
        }
        self.describe(first, Role::Link, "link", &Attributes::default());
    }

    /// Only the running total is rounded, so a piece costs the same however it is cut.
    fn add_piece(&mut self, streets: &Streets, piece: usize, price: f64) {
        let (course, metres) = (&streets.pieces[piece].course, streets.pieces[piece].metres());
        let stops: Vec<_> = streets.stops(piece, 0.0..=metres).collect();
        let mut bends = course[1..course.len() - 1].iter().peekable();
        for pair in stops.windows(2) {
            let ends = [pair[0].0, pair[1].0].map(|node| self.vertex(streets, node));
            let [from, to] = [pair[0].1, pair[1].1].map(|along| units(self.scale, price * along));
            self.edges.push((ends, to.saturating_sub(from)));
            let passed = std::iter::from_fn(|| bends.next_if(|bend| bend.1 <= pair[1].1));
            let passed: Vec<_> = passed
                .map(|bend| bend.0)
                .filter(|at| ends.iter().all(|&end| self.positions[end] != *at))
                .collect();
            if !passed.is_empty() {
                self.legend.push(Entry::Bends(self.edges.len(), passed).to_string());
            }
        }
    }

    /// Returns its edges.
    fn add_site(
        &mut self,
        vertex: usize,
        site: &Site,
        access: &Access,
        streets: &Streets,
        ground: &Ground,
        report: &mut Report,
    ) -> Result<Range<usize>, ImportError> {
        let first = self.edges.len();
        let mut drops = Vec::new();
        for &node in access.nodes() {
            let ends = [vertex, self.vertex(streets, node)];
            match access {
                Access::Reach(_) => self.edges.push((ends, 0)),
                Access::Drops(_) => {
                    drops.push((ground.barriers.across(ends.map(|end| self.positions[end]))?, ends))
                }
            }
        }
        drops.sort_unstable();
        for alike in drops.chunk_by(|one, other| one.0 == other.0) {
            let (first, crosses) = (self.edges.len(), alike[0].0);
            let (Price::Listed(price) | Price::Dearest(price)) = ground.tariffs.of_drops(crosses) else {
                continue;
            };
            alike.iter().for_each(|&(_, ends)| self.add_straight(ends, price));
            self.describe(first, Role::Drop, DROP, &Fields::default().with(CROSSES, crosses).into());
        }
        if let Some(&(Some(what), _)) = drops.last() {
            let share = if drops[0].0.is_some() { "every one" } else { "one" };
            let detail = format!("{share} of its drops crosses a {what}");
            report.add(Kind::Barrier, &format!("site {}", site.id), detail, site.at);
        }
        Ok(first..self.edges.len())
    }
}
