//! Streets and sites become a draft, with the legend that tells of them.

use super::batch::Given;
use super::draft::{Draft, Edge};
use super::graph::Graph;
use super::legend::Entry;
use super::recipe::{Recipe, edition};
use super::spare::Spare;
use super::straights::Straights;
use super::{insides, openings, parties};
use crate::budget::Stage;
use crate::error::quote;
use crate::parallel::{self, drop_aside};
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

const SITES_AT_ONCE: usize = 1 << 18;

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
        site::keep_customers(&mut sites);
        let is_too_fine =
            |site: &&mut Site| site.revenue.as_ref().is_some_and(|own| own.units(scale).is_none());
        for site in Vec::from_par_iter(sites.par_iter_mut().filter(is_too_fine)) {
            round_revenue(site, scale, &mut report);
        }
        links::add(&mut streets, &ground, rules.snap, budget, &mut report)?;
        let (points, point_of) = points::of(&sites);
        let housed = sites.par_iter().zip(&point_of);
        let mut access = access::find(&points, housed, &mut streets, &ground, rules, budget, &mut report)?;
        access
            .par_iter_mut()
            .zip(&points)
            .for_each(|(own, site)| own.is_in_reach |= site.stays && !own.is_some());
        let served: Vec<_> = points.par_iter().zip(&access).filter(|(_, access)| access.is_some()).collect();
        let mut next = 0..;
        let of_points = Vec::from_iter(access.iter().map(|own| own.is_some().then(|| next.next()).flatten()));
        let vertices = Vec::from_par_iter(point_of.into_par_iter().map(|point| of_points[point]));
        drop(of_points);
        if !is_variant {
            check_reached(&sites, &vertices, rules)?;
            let left_out = sites.iter().zip(&vertices).filter(|(_, vertex)| vertex.is_none());
            stranded::refuse(left_out.map(|(site, _)| site), &streets, rules)?;
        }

        streets.drop_index();
        budget.tell(Stage::Streets, 0, 1);
        let positions = Vec::from_par_iter(
            served.par_iter().map(|(point, _)| point.place.as_ref().map(|place| place.at)),
        );
        let positions = positions.into_iter().collect();
        sites.par_iter_mut().zip(&vertices).for_each(|(site, vertex)| {
            let is_due = vertex.is_some() && !site.is_connected && !site.is_source;
            site.fee = ground.tariffs.fees.of(site.premises(), scale).filter(|_| is_due);
        });
        check_fees(&sites)?;
        let mut draft = Draft { scale, positions, ..Draft::default() };
        let others = parties::split(&mut sites, &vertices, &mut draft);
        draft.fees = site::fees(Vec::from_par_iter(sites.par_iter().filter(|site| site.fee.is_some())));
        let protected =
            sites.par_iter().filter(|site| site.is_protected && !site.is_source && !site.is_unwanted);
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
        let (mut graph, pieces) =
            Graph::of_streets(Given { sites: draft, others, straights: &straights }, &streets, budget)?;
        let metres: f64 =
            streets.pieces.iter().filter(|piece| piece.is_used).map(|piece| piece.metres()).sum();
        let measures_spots = streets.measures_spots;
        let (spare, &Streets { tracing, is_of_this_release: taps_every_wall, spares_buildings, .. }) =
            (Some(Spare::of(&streets)), &streets);
        // The drops and the legend will take the room of what is done with.
        let nodes = std::mem::take(&mut streets.nodes);
        drop_aside(streets);
        let crossings = graph.add_sites(&served, &nodes, lets_through, budget)?;
        drop(served);
        drop(nodes);
        rayon::join(|| parallel::drop_all(points), || parallel::drop_all(access));
        for (site, vertex) in sites.iter().zip(&vertices) {
            if let Some(detail) = vertex.and_then(|vertex| crossings.get(&vertex)) {
                report.add(Kind::Barrier, &format!("site {}", site.id), detail, site.at);
            }
        }
        let mut draft = graph.into_draft();
        let warnings = ground.tariffs.hidden();
        warnings.iter().for_each(|warning| report.add(Kind::HiddenTariff, "tariffs", warning, None));
        drop(straights);
        if draft.positions.is_empty() {
            // A file has a vertex, even with nothing to serve.
            draft.add_vertex(Some(sites.iter().find_map(|site| site.at).unwrap_or_default()));
        }
        // What follows adds costs up.
        check_size(&draft)?;
        insides::complete(&mut draft, rules.reach, budget)?;
        let gates =
            Vec::from_iter(openings::add_gates(&mut sites, &mut draft).then(|| openings::NOTE.to_owned()));
        check_size(&draft)?;

        let kept = || sites.par_iter().zip(&vertices).filter(|(_, vertex)| vertex.is_some());
        let count = |is_one: fn(&Site) -> bool| kept().filter(|(site, _)| is_one(site)).count();
        let (options, sources) = (count(|site| site.prize().is_some()), count(|site| site.is_source));
        let summary = format!(
            "{} sites ({options} with a revenue, {sources} exchange{}, {} left out) and {:.1} km of lines, as {} vertices and \
             {} edges.",
            sites.len(),
            if sources == 1 { "" } else { "s" },
            sites.len() - kept().count(),
            metres / 1e3,
            draft.positions.len(),
            draft.edges.len()
        );
        let notes = [report.notes(), terms(rules, scale, options > 0), gates, own_notes.clone()].concat();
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
            measures_spots,
            notes: own_notes,
        };
        // From the end, so that neither the sites nor the entries are ever there twice.
        let legend = &mut draft.legend;
        parallel::reverse(legend);
        legend.reserve_exact(2 + notes.len() + warnings.len() + sites.len() + report.findings.len());
        legend.push(Entry::Recipe(recipe.into()));
        legend.extend(report.findings.into_iter().rev().map(|finding| Entry::Finding(finding.into())));
        while !sites.is_empty() {
            let last = sites.par_drain(sites.len().saturating_sub(SITES_AT_ONCE)..).rev();
            legend.par_extend(last.map(|site| Entry::Site(site.into())));
            sites.shrink_to_fit();
        }
        legend
            .extend(notes.iter().chain(&warnings).rev().cloned().map(Entry::Note).chain([Entry::Geographic]));
        parallel::reverse(legend);
        Ok(Drafted { draft, remarks: [vec![summary], notes].concat(), warnings })
    }
}

fn round_revenue(site: &mut Site, scale: Scale, report: &mut Report) {
    let Some(revenue) = &mut site.revenue else { return };
    let text = revenue.to_string();
    let places = scale.places as usize;
    site.stated_revenue = Some(revenue.clone());
    *revenue = Amount::parse(&format!("{:.places$}", text.parse().unwrap_or(0.0))).unwrap_or_default();
    let detail = format!("its revenue of {text} counts as {revenue}");
    report.add(Kind::Rounded, &format!("site {}", site.id), detail, site.at);
}

fn check_reached(sites: &[Site], vertices: &[Option<usize>], rules: Rules) -> Result<(), ImportError> {
    let stranded = sites.iter().zip(vertices).find(|(site, vertex)| vertex.is_none() && site.is_source);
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
    sites.par_iter().find_first(is_doubtful).map_or(Ok(()), |site| {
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
