//! Numbers the vertices and edges, prices them, and writes the legend.

use super::access::{self, Access};
use super::drops::SPARE_METRES;
use super::ground::{Ground, Rate};
use super::points::{self, Point};
use super::recipe::edition;
use super::report::{Kind, Report};
use super::spare::Spare;
use super::streets::Streets;
use super::tariffs::{CROSSES, DROP, Price};
use super::{Recipe, Rules, Survey, insides, links};
use crate::draft::{Draft, Edge};
use crate::earth::{self, Plane, Position};
use crate::error::quote;
use crate::gis::{Attributes, Fields};
use crate::join::Index;
use crate::legend::{Entry, RATE, Role, Stretch};
use crate::place::Place;
use crate::sites::Site;
use crate::{Budget, ImportError};
use std::collections::HashMap;
use steiner::format::{Amount, MAX_EDGES, MAX_VERTICES, Scale};
use steiner::graph::TOO_DEAR;

const BYTES_PER_RIM: usize = 800;

pub struct Drafted {
    pub draft: Draft,
    /// What was read, skipped and joined.
    pub remarks: Vec<String>,
    pub warnings: Vec<String>,
}

struct Graph<'a> {
    /// The sites that are part of the problem are its first vertices.
    draft: Draft,
    /// The other [parties](points) at a site's point.
    others: HashMap<usize, Vec<usize>>,
    streets: &'a Streets,
    ground: &'a Ground,
    vertex_of_node: Vec<Option<usize>>,
    /// The reach, and the sites that are served by cable within it.
    circles: Option<(f64, Index<usize>)>,
    /// From each site to its rim.
    rims: Vec<[usize; 2]>,
    /// Counted from 1.
    tips: Vec<usize>,
    /// The site that each stands for.
    passages: HashMap<usize, usize>,
    budget: &'a Budget<'a>,
}

impl Survey {
    pub fn draft(self, budget: &Budget) -> Result<Drafted, ImportError> {
        let Self { mut streets, mut sites, ground, rules, mut report, notes: own_notes, is_variant } = self;
        let scale = Scale { places: ground.tariffs.places() };
        sites.iter_mut().for_each(|site| round_revenue(site, scale, &mut report));
        links::add(&mut streets, &ground, rules.snap, budget, &mut report)?;
        let (points, point_of) = points::of(&sites);
        let housed = || sites.iter().zip(point_of.iter().copied());
        let access = access::find(&points, housed(), &mut streets, &ground, rules, budget, &mut report)?;
        let stay = |(site, access): (&Point, Access)| {
            if site.stays && !access.is_some() { Access { is_in_reach: true, ..access } } else { access }
        };
        let access: Vec<_> = points.iter().zip(access).map(stay).collect();
        let served: Vec<_> = points.iter().zip(&access).filter(|(_, access)| access.is_some()).collect();
        let mut vertices = 0..;
        let vertices =
            Vec::from_iter(access.iter().map(|own| own.is_some().then(|| vertices.next()).flatten()));
        let vertices = Vec::from_iter(point_of.iter().map(|&point| vertices[point]));
        if !is_variant {
            check_reached(&sites, &vertices, rules)?;
        }

        let positions = served.iter().map(|(point, _)| point.place.as_ref().map(|place| place.at)).collect();
        for (site, vertex) in sites.iter_mut().zip(&vertices) {
            let is_due = vertex.is_some() && !site.is_connected && !site.is_source;
            site.fee = ground.tariffs.fees.of(site.premises(), scale).filter(|_| is_due);
        }
        let mut draft = Draft { scale, positions, ..Draft::default() };
        let others = points::split(&mut sites, &vertices, &mut draft);
        draft.fees = crate::sites::fees(&sites);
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
        let mut graph = Graph::new(draft, others, &streets, &ground, rules.reach, budget);
        let pieces = graph.add_streets()?;
        let mut crossings = Vec::new();
        for (vertex, (site, access)) in served.iter().enumerate() {
            budget.go_on()?;
            let start = if lets_through(site, access) { graph.passage(vertex) } else { vertex };
            crossings.push(graph.add_site([vertex, start], site, access)?);
        }
        for (site, vertex) in sites.iter().zip(&vertices) {
            if let Some(detail) = vertex.and_then(|vertex| crossings[vertex].as_ref()) {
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
        let (spare, tracing) = (Some(Spare::of(&streets)), streets.tracing);
        drop(streets);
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
            notes: own_notes,
        };
        let head = [Entry::Geographic]
            .into_iter()
            .chain(notes.iter().chain(&warnings).cloned().map(Entry::Note))
            .chain(sites.into_iter().map(Entry::Site))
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
    let revenues = has_revenues.then(|| crate::sites::FORGONE_NOTE.to_owned());
    [format!("{access} Each stretch is priced to {}.", scale.format(1))].into_iter().chain(revenues).collect()
}

impl<'a> Graph<'a> {
    fn new(
        draft: Draft,
        others: HashMap<usize, Vec<usize>>,
        streets: &'a Streets,
        ground: &'a Ground,
        reach: Option<f64>,
        budget: &'a Budget,
    ) -> Self {
        let sites = || draft.groups.iter().filter_map(|&site| Some(([draft.positions[site]?; 2], site)));
        let circles = reach.map(|reach| (reach, Index::new(sites()).for_wide_searches()));
        let vertex_of_node = vec![None; streets.nodes.len()];
        Self {
            draft,
            others,
            streets,
            ground,
            vertex_of_node,
            circles,
            rims: Vec::new(),
            tips: Vec::new(),
            passages: HashMap::new(),
            budget,
        }
    }

    fn vertex(&mut self, node: usize) -> usize {
        *self.vertex_of_node[node]
            .get_or_insert_with(|| self.draft.add_vertex(Some(self.streets.nodes[node])))
    }

    /// All at the point of this one, which is the first.
    fn parties(&self, site: usize) -> Vec<usize> {
        [site].iter().chain(self.others.get(&site).into_iter().flatten()).copied().collect()
    }

    /// Where cable passes through a site. For one that other cable may serve too, that is a vertex of its own.
    fn passage(&mut self, site: usize) -> usize {
        if !self.draft.groups.contains(&site) {
            return site;
        }
        let passage = self.draft.add_vertex(self.draft.positions[site]);
        self.rims.extend(self.parties(site).into_iter().map(|party| [party, passage]));
        self.passages.insert(passage, site);
        passage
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

    /// The sites that a line comes within reach of, each with the shares of the line at which it passes their rim.
    fn passed(&self, leg: [Position; 2]) -> Result<Vec<(usize, Vec<f64>)>, ImportError> {
        let Some((reach, sites)) = &self.circles else { return Ok(Vec::new()) };
        let pass =
            |site| Some((site, Plane::rim(Plane::at(self.leg([site; 2])[0]).span(leg, *reach)?).collect()));
        Ok(sites.along(leg, *reach)?.into_iter().filter_map(pass).collect())
    }

    /// Drops or links, from their first ends, which for drops are at a place. Returns what each crosses, in order.
    fn add_straights(
        &mut self,
        all: Vec<[usize; 2]>,
        place: Option<&Place>,
        role: Role,
        class: &str,
    ) -> Result<Vec<Option<&'a str>>, ImportError> {
        let mut rated = Vec::new();
        for ends in all {
            let leg = place.map_or(self.leg(ends), |place| place.drop_to(self.leg(ends)[1]));
            rated.extend(self.ground.rate(leg)?.map(|rate| (rate, ends, leg)));
        }
        rated.sort_by_key(|&(rate, ends, _)| (rate.crosses, ends));
        for alike in rated.chunk_by(|one, other| one.0 == other.0) {
            let (first, Rate { crosses, price, .. }) = (self.draft.edges.len(), alike[0].0);
            alike.iter().try_for_each(|&(_, ends, leg)| self.add_straight(ends, leg, price))?;
            self.describe(
                first,
                role,
                class,
                &Fields::default().with(CROSSES, crosses).with(RATE, crosses.map(|_| price)).into(),
            );
        }
        Ok(rated.into_iter().map(|(rate, ..)| rate.crosses).collect())
    }

    /// It is cut where it comes within reach of a site, as a road is. A drop that leads only to its own site is laid whole or
    /// not at all, so it gets a [tip](super::tips) instead. So does one that several parties share.
    fn add_straight(
        &mut self,
        mut ends: [usize; 2],
        leg: [Position; 2],
        price: f64,
    ) -> Result<(), ImportError> {
        let (mut passed, mut cuts) = (self.passed(leg)?, Vec::new());
        let own = self.parties(*self.passages.get(&ends[0]).unwrap_or(&ends[0]));
        passed.retain(|(site, _)| own.binary_search(site).is_err());
        if !self.draft.groups.contains(&ends[0]) {
            cuts.extend(passed.iter().flat_map(|(site, shares)| shares.iter().map(|&share| (share, *site))));
        } else if !passed.is_empty() || own.len() > 1 {
            passed.sort_by_key(|&(site, _)| site);
            let tip = self.draft.add_vertex(Some(leg[0]));
            self.rims
                .extend(own.iter().copied().chain(passed.iter().map(|pass| pass.0)).map(|site| [site, tip]));
            self.tips.push(tip + 1);
            ends[0] = tip;
        }
        self.budget.spend(BYTES_PER_RIM * cuts.len().max(passed.len()))?;
        cuts.sort_by(|one, other| one.0.total_cmp(&other.0).then(one.1.cmp(&other.1)));
        let (whole, mut last, mut paid) = (price * earth::metres(leg[0], leg[1]), ends[0], 0);
        for (share, site) in cuts {
            let next = self.draft.add_vertex(Some(earth::to_centimetres(earth::between(leg, share))));
            let due = self.units(whole * share);
            self.draft.add_edge([last, next], due - paid);
            self.rims.push([site, next]);
            let [middle, end] = self.leg([own[0], next]);
            if self.passages.contains_key(&ends[0])
                && self.circles.as_ref().is_some_and(|(reach, _)| Plane::at(middle).metres(end) <= *reach)
            {
                self.rims.extend(own.iter().map(|&party| [party, next]));
            }
            (last, paid) = (next, due);
        }
        self.draft.add_edge([last, ends[1]], self.units(whole) - paid);
        Ok(())
    }

    /// Returns how many edges each piece became.
    fn add_streets(&mut self) -> Result<Vec<usize>, ImportError> {
        let (streets, mut counts) = (self.streets, Vec::new());
        let used: Vec<_> = (0..streets.pieces.len()).filter(|&piece| streets.pieces[piece].is_used).collect();
        for pieces in used.chunk_by(|&one, &other| streets.pieces[one].way == streets.pieces[other].way) {
            self.budget.go_on()?;
            let (way, first) = (&streets.ways[streets.pieces[pieces[0]].way], self.draft.edges.len());
            counts.extend(pieces.iter().map(|&piece| self.add_piece(piece, way.price)));
            self.describe(first, way.role, &way.class, &way.attributes);
        }
        let links = streets.links.iter().map(|link| link.map(|node| self.vertex(node))).collect();
        self.add_straights(links, None, Role::Link, "link")?;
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

    /// Its drops begin at `start`. Returns what they cross, in words.
    fn add_site(
        &mut self,
        [vertex, start]: [usize; 2],
        point: &Point,
        access: &Access,
    ) -> Result<Option<String>, ImportError> {
        let parties = self.parties(vertex);
        self.budget.spend(BYTES_PER_RIM * (parties.len() - 1) * (access.drops.len() + access.rim.len()))?;
        let drops = Vec::from_iter(access.drops.iter().map(|&node| [start, self.vertex(node)]));
        let mut tapping = &parties[..];
        if point.is_source() {
            // They become groups only now, so that no cable within reach serves them in their exchange's stead.
            self.draft.groups.extend(&parties[1..]);
            self.rims.extend(parties[1..].iter().map(|&party| [party, vertex]));
        }
        if point.is_source() || (start != vertex && !access.is_in_reach) {
            tapping = std::slice::from_ref(&start);
        }
        for &node in &access.rim {
            let end = self.vertex(node);
            self.rims.extend(tapping.iter().map(|&own| [own, end]));
        }
        let crossed = self.add_straights(drops, point.place.as_ref(), Role::Drop, DROP)?;
        Ok(crossed.last().copied().flatten().map(|what| {
            let share = if crossed[0].is_some() { "every one" } else { "one" };
            format!("{share} of its drops crosses a {what}")
        }))
    }
}
