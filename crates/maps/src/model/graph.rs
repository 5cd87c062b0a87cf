//! Numbers the vertices and edges of streets and drops, and prices them.

use super::draft::Draft;
use super::legend::{Entry, Stretch};
use super::straights::{Straight, Straights};
use crate::earth::{self, Plane, Position};
use crate::hashing::HashMap;
use crate::price::ground::Rate;
use crate::price::role::Role;
use crate::price::row::{CROSSES, DROP, LINK};
use crate::read::gis::{Attributes, Fields, RATE};
use crate::roads::access::Access;
use crate::roads::points::Point;
use crate::roads::streets::Streets;
use crate::{Budget, ImportError};

const BYTES_PER_RIM: usize = 800;

pub struct Graph<'a> {
    /// The sites that are part of the problem are its first vertices.
    pub(super) draft: Draft,
    /// The other [parties](super::parties) at a site's point.
    others: HashMap<usize, Vec<usize>>,
    streets: &'a Streets,
    straights: &'a Straights<'a>,
    vertex_of_node: Vec<Option<u32>>,
    /// From each site to its rim.
    pub(super) rims: Vec<[usize; 2]>,
    /// Counted from 1.
    pub(super) tips: Vec<usize>,
    /// The site that each stands for.
    passages: HashMap<usize, usize>,
    budget: &'a Budget<'a>,
}

impl<'a> Graph<'a> {
    pub(super) fn new(
        draft: Draft,
        others: HashMap<usize, Vec<usize>>,
        streets: &'a Streets,
        straights: &'a Straights<'a>,
        budget: &'a Budget,
    ) -> Self {
        let vertex_of_node = vec![None; streets.nodes.len()];
        Self {
            draft,
            others,
            streets,
            straights,
            vertex_of_node,
            rims: Vec::new(),
            tips: Vec::new(),
            passages: HashMap::default(),
            budget,
        }
    }

    fn vertex(&mut self, node: usize) -> usize {
        *self.vertex_of_node[node]
            .get_or_insert_with(|| self.draft.add_vertex(Some(self.streets.nodes[node])) as u32)
            as usize
    }

    /// All at the point of this one, which is the first.
    fn parties(&self, site: usize) -> Vec<usize> {
        [site].iter().chain(self.others.get(&site).into_iter().flatten()).copied().collect()
    }

    /// Where cable passes through a site. For one that other cable may serve too, that is a vertex of its own.
    pub(super) fn passage(&mut self, site: usize) -> usize {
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
    fn describe(&mut self, first: usize, role: Role, class: &str, attributes: Attributes) {
        if first < self.draft.edges.len() {
            let edges = (first + 1, self.draft.edges.len() - first);
            self.draft.legend.push(Entry::Stretch(Stretch(edges, role, class.to_owned(), attributes)));
        }
    }

    /// Drops or links, from their first ends. Returns what each crosses, in order.
    fn add_straights(
        &mut self,
        ends: Vec<[usize; 2]>,
        straights: Vec<Option<Straight<'a>>>,
        role: Role,
        class: &str,
    ) -> Result<Vec<Option<&'a str>>, ImportError> {
        let allowed = ends.into_iter().zip(&straights).filter_map(|(ends, own)| Some((ends, own.as_ref()?)));
        let mut rated = Vec::from_iter(allowed.map(|(ends, own)| (own.rate, ends, own)));
        rated.sort_by_key(|&(rate, ends, _)| (rate.crosses, ends));
        for alike in rated.chunk_by(|one, other| one.0 == other.0) {
            let (first, Rate { crosses, price, .. }) = (self.draft.edges.len(), alike[0].0);
            alike.iter().try_for_each(|&(_, ends, own)| self.add_straight(ends, own))?;
            self.describe(
                first,
                role,
                class,
                Fields::default().with(CROSSES, crosses).with(RATE, crosses.map(|_| price)).into(),
            );
        }
        Ok(rated.into_iter().map(|(rate, ..)| rate.crosses).collect())
    }

    /// It is cut where it comes within reach of a site, as a road is. A drop that leads only to its own site is laid whole or
    /// not at all, so it gets a [tip](super::tips) instead. So does one that several parties share.
    fn add_straight(
        &mut self,
        mut ends: [usize; 2],
        &Straight { leg, rate, metres, has_door, ref passed }: &Straight,
    ) -> Result<(), ImportError> {
        let (mut passed, mut cuts, first) = (passed.clone(), Vec::new(), self.draft.edges.len());
        let own = self.parties(*self.passages.get(&ends[0]).unwrap_or(&ends[0]));
        passed.retain(|(site, _)| own.binary_search(site).is_err());
        if !self.draft.groups.contains(&ends[0]) {
            cuts.extend(
                passed.iter().flat_map(|&(site, span)| Plane::rim(span).map(move |share| (share, site))),
            );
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
        let (whole, mut last, mut paid) = (rate.price * metres, ends[0], 0);
        for (share, site) in cuts {
            let next = self.draft.add_vertex(Some(earth::to_centimetres(earth::between(leg, share))));
            let due = self.units(whole * share);
            self.draft.add_edge([last, next], due - paid);
            self.rims.push([site, next]);
            let [middle, end] = self.leg([own[0], next]);
            if self.passages.contains_key(&ends[0])
                && self.straights.reach.is_some_and(|reach| Plane::at(middle).metres(end) <= reach)
            {
                self.rims.extend(own.iter().map(|&party| [party, next]));
            }
            (last, paid) = (next, due);
        }
        self.draft.add_edge([last, ends[1]], self.units(whole) - paid);
        // A tip is at the door itself.
        if has_door && self.tips.last() != Some(&(ends[0] + 1)) {
            self.draft.legend.push(Entry::Bends(first + 1, vec![leg[0]]));
        }
        Ok(())
    }

    /// Returns how many edges each piece became.
    pub(super) fn add_streets(&mut self) -> Result<Vec<usize>, ImportError> {
        let (streets, mut counts) = (self.streets, Vec::new());
        let used: Vec<_> = (0..streets.pieces.len()).filter(|&piece| streets.pieces[piece].is_used).collect();
        for pieces in used.chunk_by(|&one, &other| streets.pieces[one].way == streets.pieces[other].way) {
            self.budget.go_on()?;
            let (way, first) = (&streets.ways[streets.pieces[pieces[0]].way], self.draft.edges.len());
            counts.extend(pieces.iter().map(|&piece| self.add_piece(piece, way.price)));
            self.describe(first, way.role, &way.class, way.attributes.clone());
        }
        let links = streets.links.iter().map(|link| link.map(|node| self.vertex(node))).collect();
        let (straights, leg) = (self.straights, |link: &[usize; 2]| link.map(|node| streets.nodes[node]));
        let all = self.budget.map_spending(&streets.links, |link, budget| straights.along(leg(link), budget));
        let all = all.collect::<Result<_, _>>()?;
        self.add_straights(links, all, Role::Link, LINK)?;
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
    pub(super) fn add_site(
        &mut self,
        [vertex, start]: [usize; 2],
        point: &Point,
        access: &Access,
        straights: Vec<Option<Straight<'a>>>,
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
        let crossed = self.add_straights(drops, straights, Role::Drop, DROP)?;
        Ok(crossed.last().copied().flatten().map(|what| {
            let share = if crossed[0].is_some() { "every one" } else { "one" };
            format!("{share} of its drops crosses a {what}")
        }))
    }
}
