//! Streets and sites become a draft, with the legend that tells of them.

use super::draft::{Draft, Edge};
use super::graph::Graph;
use super::legend::Entry;
use super::recipe::{Recipe, edition};
use super::spare::Spare;
use super::straights::Straights;
use super::{insides, parties};
use crate::budget::Stage;
use crate::error::quote;
use crate::hashing::HashMap;
use crate::price::ground::Ground;
use crate::price::row::DROP;
use crate::price::tariffs::Price;
use crate::read::report::{Kind, Report};
use crate::read::site::{self, FORGONE_NOTE, Site};
use crate::roads::access::{self, Access};
use crate::roads::drops::SPARE_METRES;
use crate::roads::links;
use crate::roads::points::{self, Point};
use crate::roads::rules::Rules;
use crate::roads::stranded;
use crate::roads::streets::Streets;
use crate::{Budget, ImportError};
use rayon::prelude::*;
use steiner::format::{Amount, MAX_EDGES, MAX_VERTICES, Scale};
use steiner::graph::TOO_DEAR;

/// What has been read and joined, before any site has its drops.
pub(crate) struct Survey {
    pub streets: Streets,
    pub sites: Vec<Site>,
    pub ground: Ground,
    pub rules: Rules,
    pub report: Report,
    /// Where the data is from, and what was assumed in reading it.
    pub notes: Vec<String>,
    /// A variant may have nothing to serve, or no way to serve it. In an import that is a mistake.
    pub is_variant: bool,
}

pub struct Drafted {
    pub draft: Draft,
    /// What was read, skipped and joined.
    pub remarks: Vec<String>,
    pub warnings: Vec<String>,
}

impl Survey {
    pub fn draft(self, budget: &Budget) -> Result<Drafted, ImportError> {
        let Self { mut streets, mut sites, ground, rules, mut report, notes: own_notes, is_variant } = self;
        let scale = Scale { places: ground.tariffs.places() };
        sites.iter_mut().for_each(|site| round_revenue(site, scale, &mut report));
        links::add(&mut streets, &ground, rules.snap, budget, &mut report)?;
        let (points, point_of) = points::of(&sites);
        let housed = sites.par_iter().zip(&point_of);
        let mut access = access::find(&points, housed, &mut streets, &ground, rules, budget, &mut report)?;
        access
            .par_iter_mut()
            .zip(&points)
            .for_each(|(own, site)| own.is_in_reach |= site.stays && !own.is_some());
        let served: Vec<_> = points.iter().zip(&access).filter(|(_, access)| access.is_some()).collect();
        let mut vertices = 0..;
        let vertices =
            Vec::from_iter(access.iter().map(|own| own.is_some().then(|| vertices.next()).flatten()));
        let vertices = Vec::from_iter(point_of.iter().map(|&point| vertices[point]));
        if !is_variant {
            check_reached(&sites, &vertices, rules)?;
            let left_out = sites.iter().zip(&vertices).filter(|(_, vertex)| vertex.is_none());
            stranded::refuse(left_out.map(|(site, _)| site), &streets, rules)?;
        }

        let positions = served.iter().map(|(point, _)| point.place.as_ref().map(|place| place.at)).collect();
        sites.par_iter_mut().zip(&vertices).for_each(|(site, vertex)| {
            let is_due = vertex.is_some() && !site.is_connected && !site.is_source;
            site.fee = ground.tariffs.fees.of(site.premises(), scale).filter(|_| is_due);
        });
        check_fees(&sites)?;
        let mut draft = Draft { scale, positions, ..Draft::default() };
        let others = parties::split(&mut sites, &vertices, &mut draft);
        draft.fees = site::fees(&sites);
        let protected = sites.iter().filter(|site| site.is_protected && !site.is_source && !site.is_unwanted);
        draft.protected = protected.filter_map(|site| Some(site.vertex? as usize - 1)).collect();
        let lets_through = |site: &Point, access: &Access| {
            rules.transit && !site.is_building && !(access.is_in_reach && access.drops.is_empty())
        };
        for (vertex, (site, access)) in served.iter().enumerate() {
            // The edges to a rim are no cable, so none can pass through a site that may get them.
            let has_fee = draft.fees.contains_key(&(vertex as u32 + 1)) || others.contains_key(&vertex);
            if !site.is_source() && (rules.reach.is_some() || has_fee || !lets_through(site, access)) {
                draft.groups.insert(vertex);
                draft.groups.extend(others.get(&vertex).into_iter().flatten());
            }
        }
        report_drop_price(&ground, &mut report);
        let straights = Straights::new(&draft, &ground, rules.reach);
        let mut graph = Graph::new(draft, others, &streets, &straights, budget);
        let pieces = graph.add_streets()?;
        let mut crossings = HashMap::default();
        let drops_of = |(site, access): &(&Point, &Access), budget: &Budget| {
            let drop_to = |&node: &usize| {
                Some(straights.drop(site.place.as_ref()?, access.door_to(node), streets.nodes[node], budget))
            };
            access.drops.iter().filter_map(drop_to).collect()
        };
        for ((vertex, (site, access)), drops) in
            served.iter().enumerate().zip(budget.map_spending(&served, drops_of))
        {
            budget.go_on()?;
            budget.tell(Stage::Graph, vertex, served.len());
            let start = if lets_through(site, access) { graph.passage(vertex) } else { vertex };
            crossings
                .extend(graph.add_site([vertex, start], site, access, drops?)?.map(|words| (vertex, words)));
        }
        for (site, vertex) in sites.iter().zip(&vertices) {
            if let Some(detail) = vertex.and_then(|vertex| crossings.get(&vertex)) {
                report.add(Kind::Barrier, &format!("site {}", site.id), detail, site.at);
            }
        }
        let Graph { mut draft, rims, tips, .. } = graph;
        draft.legend.extend((!tips.is_empty()).then_some(Entry::Tips(tips)));
        rims.into_iter().for_each(|ends| draft.add_edge(ends, 0));
        let warnings = ground.tariffs.hidden();
        warnings.iter().for_each(|warning| report.add(Kind::HiddenTariff, "tariffs", warning, None));
        let metres: f64 =
            streets.pieces.iter().filter(|piece| piece.is_used).map(|piece| piece.metres()).sum();
        let (spare, &Streets { tracing, is_of_this_release: taps_every_wall, spares_buildings, .. }) =
            (Some(Spare::of(&streets)), &streets);
        drop(straights);
        drop((served, point_of));
        // The legend will take their room.
        rayon::join(
            || drop(streets),
            || rayon::join(|| drop(points), || access.into_par_iter().for_each(drop)),
        );
        if draft.positions.is_empty() {
            // A file has a vertex, even with nothing to serve.
            draft.add_vertex(Some(sites.iter().find_map(|site| site.at).unwrap_or_default()));
        }
        // What follows adds costs up.
        check_size(&draft)?;
        insides::complete(&mut draft, rules.reach, budget)?;
        check_size(&draft)?;

        let kept = || sites.iter().zip(&vertices).filter(|(_, vertex)| vertex.is_some());
        let count = |is_one: fn(&Site) -> bool| kept().filter(|(site, _)| is_one(site)).count();
        let (options, sources) = (count(|site| site.prize().is_some()), count(|site| site.is_source));
        let summary = format!(
            "{} sites ({options} with a revenue, {sources} exchanges, {} left out) and {:.1} km of lines, as {} vertices and \
             {} edges.",
            sites.len(),
            sites.len() - kept().count(),
            metres / 1e3,
            draft.positions.len(),
            draft.edges.len()
        );
        let notes = [report.notes(), terms(rules, scale, options > 0), own_notes.clone()].concat();
        let Ground { areas, barriers, tariffs, .. } = ground;
        let recipe = Recipe {
            rules,
            tariffs,
            pieces,
            spare,
            areas: areas.all,
            barriers: barriers.all,
            forbidden: barriers.roads,
            edition: edition(tracing),
            taps_every_wall,
            spares_buildings,
            notes: own_notes,
        };
        let head =
            [Entry::Geographic].into_iter().chain(notes.iter().chain(&warnings).cloned().map(Entry::Note));
        let findings = report.findings.into_iter().map(|finding| Entry::Finding(finding.into()));
        put_first(
            &mut draft.legend,
            head.collect(),
            sites,
            findings.chain([Entry::Recipe(recipe.into())]).collect(),
        );
        Ok(Drafted { draft, remarks: [vec![summary], notes].concat(), warnings })
    }
}

/// In place, and a million sites at a time, since a copy of either would take gigabytes.
fn put_first(legend: &mut Vec<Entry>, head: Vec<Entry>, mut sites: Vec<Site>, rest: Vec<Entry>) {
    let mut boxed = Vec::new();
    while !sites.is_empty() {
        let last = sites.par_drain(sites.len().saturating_sub(1 << 20)..);
        boxed.push(Vec::from_par_iter(last.map(Box::new)));
        sites.shrink_to_fit();
    }
    let (count, sites) = (legend.len(), boxed.iter().map(Vec::len).sum::<usize>());
    legend.reserve_exact(head.len() + sites + rest.len());
    legend.extend(head.into_iter().chain(boxed.into_iter().rev().flatten().map(Entry::Site)).chain(rest));
    legend.rotate_left(count);
}

fn round_revenue(site: &mut Site, scale: Scale, report: &mut Report) {
    let Some(revenue) = &mut site.revenue else { return };
    let text = revenue.to_string();
    if scale.parse(&text).is_none() {
        let places = scale.places as usize;
        site.stated_revenue = Some(revenue.clone());
        *revenue = Amount::parse(&format!("{:.places$}", text.parse().unwrap_or(0.0))).unwrap_or_default();
        let detail = format!("its revenue of {text} counts as {revenue}");
        report.add(Kind::Rounded, &format!("site {}", site.id), detail, site.at);
    }
}

fn check_reached(sites: &[Site], vertices: &[Option<usize>], rules: Rules) -> Result<(), ImportError> {
    let stranded = sites.iter().zip(vertices).find(|(site, vertex)| site.is_source && vertex.is_none());
    let fault = match stranded {
        Some((site, _)) => format!("the exchange {} is not", quote(&site.name)),
        None if vertices.iter().all(Option::is_none) => "no site to serve is".into(),
        None => return Ok(()),
    };
    let most = rules.longest_drop;
    Err(ImportError(format!(
        "{fault} within {most} m of a usable road. Are latitudes and longitudes swapped?"
    )))
}

fn check_fees(sites: &[Site]) -> Result<(), ImportError> {
    let is_doubtful = |site: &&Site| site.fee.is_some() && site.may_be_connected;
    sites.iter().find(is_doubtful).map_or(Ok(()), |site| {
        Err(ImportError(format!(
            "an earlier plan's cables alone do not say whether {} has paid for its connection; import with that plan's sites as --existing too, best in one file with its cables",
            quote(&site.name)
        )))
    })
}

fn check_size(draft: &Draft) -> Result<(), ImportError> {
    let total: u128 = draft.edges.par_iter().map(|Edge { cost, .. }| u128::from(draft.units(cost))).sum();
    let fault = if total >= TOO_DEAR.into() {
        "the costs are too large to add up exactly; use a larger unit"
    } else if draft.positions.len() as u64 > MAX_VERTICES || draft.edges.len() as u64 > MAX_EDGES {
        "the network is too large; take a smaller area, or a shorter reach"
    } else {
        return Ok(());
    };
    Err(ImportError(fault.into()))
}

fn report_drop_price(ground: &Ground, report: &mut Report) {
    if let Price::Dearest(price) = ground.tariffs.of_drops(None) {
        report.add(
            Kind::NoTariff,
            "drops",
            format!("no tariff is for `{DROP}`, so a metre costs {price}"),
            None,
        );
    }
}

/// What the optimum is over (rule 12).
fn terms(rules: Rules, scale: Scale, has_revenues: bool) -> Vec<String> {
    let Rules { drops, reach, .. } = rules;
    let access = match reach {
        Some(reach) => {
            format!("Cable within {reach} m serves a site at no cost.")
        }
        None => format!(
            "A site has straight drops to up to {drops} roads, within {SPARE_METRES} m of its nearest."
        ),
    };
    let revenues = has_revenues.then(|| FORGONE_NOTE.to_owned());
    [format!("{access} Each stretch is priced to {}.", scale.format(1))].into_iter().chain(revenues).collect()
}
