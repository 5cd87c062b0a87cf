//! Numbers the vertices and edges, prices them, and writes the legend.

use super::access::{self, Access, Ground, SPARE_METRES};
use super::report::{Kind, Report};
use super::streets::Streets;
use super::tariffs::{CROSSES, DROP, Price};
use super::{Recipe, Rules, Survey, insides};
use crate::draft::{Draft, Edge};
use crate::earth::{self, Position};
use crate::error::quote;
use crate::gis::{Attributes, Fields};
use crate::legend::{Entry, Role, Stretch};
use crate::sites::Site;
use crate::{Budget, ImportError};
use steiner::format::{Amount, MAX_EDGES, MAX_VERTICES, Scale};
use steiner::graph::TOO_DEAR;

pub struct Drafted {
    pub draft: Draft,
    /// What was read, skipped and joined.
    pub remarks: Vec<String>,
    pub warnings: Vec<String>,
}

struct Graph<'a> {
    /// The sites that are part of the problem are its first vertices.
    draft: Draft,
    streets: &'a Streets,
    vertex_of_node: Vec<Option<usize>>,
}

impl Survey {
    pub fn draft(self, budget: &Budget) -> Result<Drafted, ImportError> {
        let Self { mut streets, mut sites, ground, rules, mut report, notes: own_notes, is_variant } = self;
        let (warnings, scale) = (ground.tariffs.warnings(), Scale { places: ground.tariffs.places() });
        warnings.iter().for_each(|warning| report.add(Kind::HiddenTariff, "tariffs", warning, None));
        sites.iter_mut().for_each(|site| round_revenue(site, scale, &mut report));
        let access = access::find(&sites, &mut streets, &ground, rules, budget, &mut report)?;
        let stay = |(site, access): (&Site, Access)| {
            if site.stays && !access.is_some() { Access::Reach(Vec::new()) } else { access }
        };
        let access: Vec<_> = sites.iter().zip(access).map(stay).collect();
        let served: Vec<_> = sites.iter().zip(&access).filter(|(_, access)| access.is_some()).collect();
        if !is_variant {
            check_reached(&sites, &access, rules)?;
        }

        let draft =
            Draft { scale, positions: served.iter().map(|(site, _)| site.at).collect(), ..Draft::default() };
        let mut graph = Graph { draft, streets: &streets, vertex_of_node: vec![None; streets.nodes.len()] };
        let pieces = graph.add_streets(drop_price(&ground, &mut report), budget)?;
        for (vertex, (site, access)) in served.iter().enumerate() {
            budget.go_on()?;
            graph.add_site(vertex, site, access, &ground, &mut report)?;
            graph.draft.demands.extend(site.demand().map(|demand| (vertex, demand)));
            // Cable through a site could come within reach of another from inside its rim.
            if !site.is_source && (rules.reach.is_some() || site.is_building || !rules.transit) {
                graph.draft.groups.insert(vertex);
            }
        }
        let cuts = streets
            .cuts_of_links()
            .filter_map(|(node, piece, along)| Some((graph.vertex_of_node[node]?, piece, along)));
        let (cuts, Graph { mut draft, .. }) = (cuts.collect(), graph);
        let metres: f64 =
            streets.pieces.iter().filter(|piece| piece.is_used).map(|piece| piece.metres()).sum();
        drop(streets);
        rules.reach.iter().try_for_each(|&reach| insides::complete(&mut draft, reach, budget))?;
        check_size(&draft)?;

        let count = |is_one: fn(&Site) -> bool| served.iter().filter(|(site, _)| is_one(site)).count();
        let (options, sources) = (count(|site| site.revenue.is_some()), count(|site| site.is_source));
        let summary = format!(
            "{} sites ({options} with a revenue, {sources} exchanges, {} left out) and {:.1} km of lines, as {} vertices and \
             {} edges.",
            sites.len(),
            sites.len() - served.len(),
            metres / 1e3,
            draft.positions.len(),
            draft.edges.len()
        );
        let notes = [report.notes(), terms(rules, scale, options > 0), own_notes.clone()].concat();
        let mut vertices = 1..;
        let site = |(site, access): (Site, &Access)| {
            Entry::Site(Site { vertex: access.is_some().then(|| vertices.next()).flatten(), ..site })
        };
        let Ground { areas, barriers, tariffs } = ground;
        let recipe = Recipe {
            rules,
            tariffs,
            pieces,
            cuts,
            areas: areas.all,
            barriers: barriers.all,
            notes: own_notes,
        };
        let head = [Entry::Geographic]
            .into_iter()
            .chain(notes.iter().chain(&warnings).cloned().map(Entry::Note))
            .chain(sites.into_iter().zip(&access).map(site))
            .chain(report.findings.into_iter().map(Entry::Finding))
            .chain([Entry::Recipe(recipe.into())]);
        draft.legend = head.chain(draft.legend).collect();
        Ok(Drafted { draft, remarks: [vec![summary], notes].concat(), warnings })
    }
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

fn check_reached(sites: &[Site], access: &[Access], rules: Rules) -> Result<(), ImportError> {
    let stranded = sites.iter().zip(access).find(|(site, access)| site.is_source && !access.is_some());
    let fault = match stranded {
        _ if !access.iter().any(Access::is_some) => "no site to serve is".into(),
        Some((site, _)) => format!("the exchange {} is not", quote(&site.name)),
        None => return Ok(()),
    };
    let most = rules.longest_drop;
    Err(ImportError(format!(
        "{fault} within {most} m of a usable road. Are latitudes and longitudes swapped?"
    )))
}

fn check_size(draft: &Draft) -> Result<(), ImportError> {
    let total: u128 = draft.edges.iter().map(|Edge { cost, .. }| u128::from(draft.units(cost))).sum();
    let fault = if total >= TOO_DEAR.into() {
        "the costs are too large to add up exactly; use a larger unit"
    } else if draft.positions.len() as u64 > MAX_VERTICES || draft.edges.len() as u64 > MAX_EDGES {
        "the network is too large; take a smaller area, or a shorter reach"
    } else {
        return Ok(());
    };
    Err(ImportError(fault.into()))
}

fn drop_price(ground: &Ground, report: &mut Report) -> f64 {
    let price = ground.tariffs.of_drops(None);
    if let Price::Dearest(price) = price {
        report.add(
            Kind::NoTariff,
            "drops",
            format!("no tariff is for `{DROP}`, so a metre costs {price}"),
            None,
        );
    }
    price.amount().unwrap_or_default()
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
    let revenues = has_revenues.then(|| crate::sites::FORGONE_NOTE.to_owned());
    [format!("{access} Each stretch is priced to {}.", scale.format(1))].into_iter().chain(revenues).collect()
}

impl Graph<'_> {
    fn vertex(&mut self, node: usize) -> usize {
        *self.vertex_of_node[node]
            .get_or_insert_with(|| self.draft.add_vertex(Some(self.streets.nodes[node])))
    }

    fn leg(&self, ends: [usize; 2]) -> [Position; 2] {
        ends.map(|end| self.draft.positions[end].unwrap_or_default())
    }

    fn units(&self, amount: f64) -> u64 {
        (amount * 10f64.powi(self.draft.scale.places as i32)).round() as u64
    }

    /// For the edges from `first` on.
    fn describe(&mut self, first: usize, role: Role, class: &str, attributes: &Attributes) {
        if first < self.draft.edges.len() {
            let edges = (first + 1, self.draft.edges.len() - first);
            self.draft.legend.push(Entry::Stretch(Stretch(
                edges,
                role,
                class.to_owned(),
                attributes.clone(),
            )));
        }
    }

    fn add_straight(&mut self, ends: [usize; 2], price: f64) {
        let [from, to] = self.leg(ends);
        self.draft.add_edge(ends, self.units(price * earth::metres(from, to)));
    }

    /// Returns how many edges each piece became.
    fn add_streets(&mut self, drop_price: f64, budget: &Budget) -> Result<Vec<usize>, ImportError> {
        let (streets, mut counts) = (self.streets, Vec::new());
        let used: Vec<_> = (0..streets.pieces.len()).filter(|&piece| streets.pieces[piece].is_used).collect();
        for pieces in used.chunk_by(|&one, &other| streets.pieces[one].way == streets.pieces[other].way) {
            budget.go_on()?;
            let (way, first) = (&streets.ways[streets.pieces[pieces[0]].way], self.draft.edges.len());
            counts.extend(pieces.iter().map(|&piece| self.add_piece(piece, way.price)));
            self.describe(first, way.role, &way.class, &way.attributes);
        }
        let first = self.draft.edges.len();
        for link in &streets.links {
            let ends = link.map(|node| self.vertex(node));
            self.add_straight(ends, drop_price);
        }
        self.describe(first, Role::Link, "link", &Attributes::default());
        Ok(counts)
    }

    /// Only the running total is rounded, so a piece costs the same however it is cut.
    fn add_piece(&mut self, piece: usize, price: f64) -> usize {
        let (polyline, metres) = (&self.streets.pieces[piece].polyline, self.streets.pieces[piece].metres());
        let stops: Vec<_> = self.streets.stops(piece, 0.0..=metres).collect();
        let mut bends = polyline[1..polyline.len() - 1].iter().peekable();
        for pair in stops.windows(2) {
            let ends = [pair[0].0, pair[1].0].map(|node| self.vertex(node));
            let [from, to] = [pair[0].1, pair[1].1].map(|along| self.units(price * along));
            self.draft.add_edge(ends, to.saturating_sub(from));
            let passed = std::iter::from_fn(|| bends.next_if(|bend| bend.1 <= pair[1].1));
            let passed: Vec<_> = passed.map(|bend| bend.0).collect();
            if !passed.is_empty() {
                self.draft.legend.push(Entry::Bends(self.draft.edges.len(), passed));
            }
        }
        stops.len() - 1
    }

    fn add_site(
        &mut self,
        vertex: usize,
        site: &Site,
        access: &Access,
        ground: &Ground,
        report: &mut Report,
    ) -> Result<(), ImportError> {
        let mut drops = Vec::new();
        for &node in access.nodes() {
            let ends = [vertex, self.vertex(node)];
            match access {
                Access::Reach(_) => self.draft.add_edge(ends, 0),
                Access::Drops(_) => drops.push((ground.barriers.across(self.leg(ends))?, ends)),
            }
        }
        drops.sort_unstable();
        for alike in drops.chunk_by(|one, other| one.0 == other.0) {
            let (first, crosses) = (self.draft.edges.len(), alike[0].0);
            let Some(price) = ground.tariffs.of_drops(crosses).amount() else { continue };
            alike.iter().for_each(|&(_, ends)| self.add_straight(ends, price));
            self.describe(first, Role::Drop, DROP, &Fields::default().with(CROSSES, crosses).into());
        }
        if let Some(&(Some(what), _)) = drops.last() {
            let share = if drops[0].0.is_some() { "every one" } else { "one" };
            report.add(
                Kind::Barrier,
                &format!("site {}", site.id),
                format!("{share} of its drops crosses a {what}"),
                site.at,
            );
        }
        Ok(())
    }
}
