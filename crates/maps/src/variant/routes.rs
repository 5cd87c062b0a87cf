//! The route that a change names, by its ends, by a place or by its course.

use super::along::{self, Course, SAME_METRES};
use crate::ImportError;
use crate::earth::{self, Plane, Position};
use crate::error::quote;
use crate::model::buildings::Buildings;
use crate::model::draft::{Cost, Draft, Edge};
use crate::model::legend::{Entry, Stretch};
use crate::model::tips;
use crate::price::role::Role;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use steiner::format::Amount;

const FARTHEST_METRES: f64 = 1000.0;

/// What the legend says of each edge.
pub struct Routes<'a> {
    draft: &'a Draft,
    stretches: Vec<Option<&'a Stretch>>,
    bends: HashMap<usize, &'a [Position]>,
    buildings: Buildings,
    is_of_roads: bool,
    tips: BTreeMap<usize, Vec<usize>>,
}

/// Edges between the same two places.
pub struct Route {
    pub edges: Vec<usize>,
    pub words: String,
    /// If it was named by a place.
    at: Option<Position>,
}

/// `A:B=COST`, where there are no tariffs.
pub fn reprice(draft: &mut Draft, text: &str) -> Result<String, ImportError> {
    let parts = text.rsplit_once('=').and_then(|(route, cost)| Some((route, Amount::parse(cost.trim())?)));
    let fault =
        || ImportError(format!("{}: routes have costs here and no tariffs, so write A:B=COST", quote(text)));
    let (route, cost) = parts.filter(|(route, _)| route.contains([':', ','])).ok_or_else(fault)?;
    let routes = Routes::new(draft);
    let Route { mut edges, words, .. } = routes.find(route)?;
    edges.retain(|&edge| routes.stretches[edge].is_none_or(|stretch| stretch.1 != Role::Existing));
    if edges.is_empty() {
        return Err(ImportError(format!(
            "{}: the cable from {words} is already built, and has no price",
            quote(text)
        )));
    }
    for edge in edges {
        let stub = |entry: &Entry| {
            if let Entry::Forced(own, stub) = entry {
                (*own == edge + 1).then(|| stub.wrapping_sub(1))
            } else {
                None
            }
        };
        let paid =
            draft.legend.iter().find_map(stub).filter(|&stub| stub < draft.edges.len()).unwrap_or(edge);
        draft.edges[paid].cost = Cost::Exact(cost.clone().into());
    }
    Ok(format!("{words} at {cost}"))
}

/// By its id, or else by its number. A plan writes that after a `#`, which is needed wherever an id is a number too.
pub fn vertex(draft: &Draft, text: &str) -> Option<usize> {
    let named = || draft.legend.iter().filter_map(Entry::named_vertex);
    let is_clear = text.starts_with('#') || named().all(|(_, id, _)| id.parse::<u64>().is_err());
    let by_number = || text.trim_start_matches('#').parse().ok().filter(|_| is_clear);
    let number = named().find(|&(_, id, _)| id == text).map(|named| named.0 as usize).or_else(by_number);
    number?.checked_sub(1).filter(|&vertex| vertex < draft.positions.len())
}

/// `LAT,LON`
pub fn place(text: &str) -> Option<Position> {
    let (latitude, longitude) = text.split_once(',')?;
    let [longitude, latitude] = [longitude, latitude].map(|degrees| degrees.trim().parse::<f64>().ok());
    Some([
        longitude.filter(|degrees| degrees.abs() <= 180.0)?,
        latitude.filter(|degrees| degrees.abs() <= 90.0)?,
    ])
}

impl<'a> Routes<'a> {
    pub fn new(draft: &'a Draft) -> Self {
        let mut routes = Self {
            draft,
            stretches: vec![None; draft.edges.len()],
            bends: HashMap::new(),
            buildings: Buildings::default(),
            is_of_roads: false,
            tips: tips::all(draft),
        };
        for entry in &draft.legend {
            match entry {
                Entry::Stretch(stretch @ Stretch((first, count), ..)) => {
                    let own = routes.stretches.iter_mut().skip(first.saturating_sub(1)).take(*count);
                    own.for_each(|own| *own = Some(stretch));
                }
                Entry::Bends(edge, bends) => _ = routes.bends.insert(edge.wrapping_sub(1), bends),
                Entry::Site(site) => {
                    routes.is_of_roads = true;
                    routes.buildings.add(site);
                }
                _ => {}
            }
        }
        routes
    }

    /// Along roads, an edge that says that a site is within reach is none.
    pub fn is_route(&self, edge: usize) -> bool {
        !self.is_of_roads || self.stretches[edge].is_some()
    }

    fn all(&self) -> impl Iterator<Item = usize> {
        (0..self.draft.edges.len()).filter(|&edge| self.is_route(edge))
    }

    pub fn is_tip(&self, vertex: usize) -> bool {
        self.tips.contains_key(&vertex)
    }

    /// A drop's tip stands for its site.
    fn ends(&self, edge: usize) -> [usize; 2] {
        self.draft.edges[edge]
            .ends
            .map(|end| *self.tips.get(&end).and_then(|sites| sites.first()).unwrap_or(&end))
    }

    /// The one at a site's point that their tips stand for.
    fn first_party(&self, site: usize) -> usize {
        let firsts = self.tips.values().filter(|sites| sites.contains(&site)).map(|sites| sites[0]);
        firsts
            .filter(|&first| self.draft.positions[first] == self.draft.positions[site])
            .min()
            .unwrap_or(site)
    }

    fn is_drop(&self, edge: usize) -> bool {
        self.stretches[edge].is_some_and(|stretch| stretch.1 == Role::Drop)
    }

    pub fn polyline(&self, edge: usize) -> Vec<Position> {
        let ends = self.draft.edges[edge].ends;
        let [from, to] = ends.map(|end| self.draft.positions[end]);
        let from = from.map(|from| self.buildings.start(ends[0] as u32 + 1, [from, to.unwrap_or(from)]));
        from.into_iter()
            .chain(self.bends.get(&edge).copied().unwrap_or_default().iter().copied())
            .chain(to)
            .collect()
    }

    /// The edges to hold, and the route in words. Of parallel edges it is the cheapest.
    pub fn to_force(&self, text: &str) -> Result<(Vec<usize>, String), ImportError> {
        let cost = |&edge: &usize| self.draft.amount(&self.draft.edges[edge].cost);
        if let Some(line) = self.line(text) {
            let rank = |edge: usize| match self.stretches[edge].map(|stretch| stretch.1) {
                Some(Role::Existing) => 0,
                Some(Role::ExistingDrop) => 2,
                Some(Role::Drop) => 3,
                _ => 1,
            };
            let (courses, words) = self.along(text, &line)?;
            let mut edges = along::single_file(&line, courses, rank).map_err(ImportError)?;
            let mut joined = BTreeSet::new();
            edges.sort_by_key(cost);
            let place = |end: usize| self.draft.positions[end].map(|at| at.map(f64::to_bits));
            edges.retain(|&edge| joined.insert(BTreeSet::from(self.draft.edges[edge].ends.map(place))));
            return Ok((edges, words));
        }
        let Route { edges, words, at } = self.find(text)?;
        let cheapest = edges.into_iter().min_by_key(cost);
        Ok(match cheapest.zip(at).filter(|_| self.is_of_roads) {
            Some((edge, at)) => (self.between_junctions(edge), self.words(edge, at)),
            None => (Vec::from_iter(cheapest), words),
        })
    }

    /// `LAT,LON;LAT,LON;...`, along roads.
    fn line(&self, text: &str) -> Option<Vec<Position>> {
        let line: Vec<_> = text.split(';').map(place).collect::<Option<_>>()?;
        (self.is_of_roads && line.len() > 1).then_some(line)
    }

    /// With the route in words.
    fn along(&self, text: &str, line: &[Position]) -> Result<(Vec<Course>, String), ImportError> {
        let found = along::on_line(line, self.all().map(|edge| (edge, self.polyline(edge))));
        let courses = found.map_err(|fault| ImportError(format!("{}: {fault}", quote(text))))?;
        let road = self.words(courses[0].0, earth::between([line[0], line[1]], 0.5));
        Ok((courses, format!("{:.0} m of {road}", earth::length(line))))
    }

    pub fn find(&self, text: &str) -> Result<Route, ImportError> {
        if let Some(line) = self.line(text) {
            let (courses, words) = self.along(text, &line)?;
            return Ok(Route { edges: courses.into_iter().map(|(edge, _)| edge).collect(), words, at: None });
        }
        let is_geographic = self.draft.legend.iter().any(|entry| matches!(entry, Entry::Geographic));
        let place = |text| place(text).filter(|_| is_geographic);
        let both = text.rsplit_once('@').and_then(|(ends, at)| Some((ends, place(at)?)));
        let found = match (place(text), both) {
            (Some(at), _) => self.nearest(self.all(), at),
            (_, Some((ends, at))) => {
                self.by_ends(ends).and_then(|all| self.nearest(all.edges.into_iter(), at))
            }
            _ => self.by_ends(text),
        };
        found.map_err(|fault| ImportError(format!("{}: {fault}", quote(text))))
    }

    fn by_ends(&self, text: &str) -> Result<Route, String> {
        // An id may have a colon of its own.
        let halves = Vec::from_iter(text.match_indices(':').map(|(at, _)| [&text[..at], &text[at + 1..]]));
        let mut readings =
            halves.iter().filter_map(|[from, to]| Some([vertex(self.draft, from)?, vertex(self.draft, to)?]));
        let [from, to] = readings.next().ok_or_else(|| {
            match halves.iter().flatten().find(|half| vertex(self.draft, half).is_none()) {
                Some(unknown) => format!("nothing has the id or the number {}", quote(unknown)),
                None => "expected A:B, or LAT,LON".into(),
            }
        })?;
        if readings.next().is_some() {
            return Err(format!(
                "it can be read in two ways; give the vertices' numbers, as #{}:#{}",
                from + 1,
                to + 1
            ));
        }
        let firsts = [from, to].map(|site| self.first_party(site));
        let joins = |&edge: &usize| {
            let is_it = |[from, to]: [usize; 2], ends| [[from, to], [to, from]].contains(&ends);
            from != to && (is_it([from, to], self.draft.edges[edge].ends) || is_it(firsts, self.ends(edge)))
        };
        let (edges, words) = (Vec::from_iter(self.all().filter(joins)), self.between([from, to]));
        if edges.is_empty() {
            return Err(format!("no route leads straight from {words}"));
        }
        Ok(Route { edges, words, at: None })
    }

    fn between(&self, ends: [usize; 2]) -> String {
        ends.map(|end| self.draft.name(end).replace('`', "")).join(" to ")
    }

    /// Most drops are never laid, so one is taken only if the place is on it.
    fn nearest(&self, among: impl Iterator<Item = usize>, at: Position) -> Result<Route, String> {
        let plane = Plane::at(at);
        let metres = |edge| {
            self.polyline(edge).windows(2).map(|leg| plane.foot([leg[0], leg[1]]).1).fold(f64::MAX, f64::min)
        };
        let mut near: Vec<_> = among.map(|edge| (metres(edge), edge)).collect();
        near.retain(|&(metres, edge)| {
            metres <= if self.is_drop(edge) { SAME_METRES } else { FARTHEST_METRES }
        });
        let nearest = near.iter().min_by(|one, other| one.0.total_cmp(&other.0));
        let &(least, first) = nearest.ok_or("no route is near; the latitude comes first")?;
        near.retain(|&(metres, edge)| {
            metres <= least + SAME_METRES && self.is_drop(edge) == self.is_drop(first)
        });
        let edges = Vec::from_iter(near.into_iter().map(|(_, edge)| edge));
        let ends = |edge: usize| BTreeSet::from(self.draft.edges[edge].ends);
        if let Some(&other) = edges.iter().find(|&&edge| !self.is_of_roads && ends(edge) != ends(first)) {
            let [one, other] = [first, other].map(|edge| self.words(edge, at));
            return Err(format!("the routes from {one} and from {other} both pass there; name one as A:B"));
        }
        Ok(Route { edges, words: self.words(first, at), at: Some(at) })
    }

    fn words(&self, edge: usize, at: Position) -> String {
        let Some(Stretch(_, _, class, attributes)) = self.stretches[edge].filter(|_| self.is_of_roads) else {
            return self.between(self.draft.edges[edge].ends);
        };
        let [longitude, latitude] = earth::to_centimetres(at);
        format!(
            "{} at {latitude:.5},{longitude:.5}",
            attributes.fields().text(&["name"]).as_ref().unwrap_or(class)
        )
    }

    /// A road is cut wherever a site can tap it, and to force one such part would only lay a stub up to it. No plan needs all of
    /// a ring, so there it is only the one road, or as much of that as lies between two taps.
    fn between_junctions(&self, first: usize) -> Vec<usize> {
        let (edges, mut at) = (&self.draft.edges, vec![Vec::new(); self.draft.positions.len()]);
        let mut taps = BTreeSet::new();
        for (edge, Edge { ends, .. }) in edges.iter().enumerate() {
            if self.is_route(edge) && !self.is_drop(edge) && !self.is_drop(first) {
                ends.iter().for_each(|&end| at[end].push(edge));
            } else if self.draft.positions[ends[0]].is_some() {
                taps.insert(ends[1]);
            }
        }
        let open_run = |leads_on: &dyn Fn(usize, usize) -> bool| {
            let (mut run, mut ends) = (BTreeSet::from([first]), edges[first].ends.to_vec());
            while let Some(end) = ends.pop() {
                let onward = at[end]
                    .iter()
                    .filter(|&&edge| at[end].len() == 2 && leads_on(end, edge) && run.insert(edge));
                ends.extend(onward.flat_map(|&edge| edges[edge].ends));
            }
            let vertices = BTreeSet::from_iter(run.iter().flat_map(|&edge| edges[edge].ends));
            (vertices.len() > run.len()).then(|| Vec::from_iter(run))
        };
        let road = |edge: usize| self.stretches[edge].map(|stretch| stretch.0);
        open_run(&|_, _| true)
            .or_else(|| open_run(&|_, edge| road(edge) == road(first)))
            .or_else(|| open_run(&|end, _| !taps.contains(&end)))
            .unwrap_or(vec![first])
    }
}
