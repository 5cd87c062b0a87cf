//! Routes that a plan must use, or must not.
//!
//! A banned edge is removed. A forced one is made free, and its ends terminals, so that some best tree has it. Its cost
//! moves to a *stub*: a new terminal with that one edge, which every tree pays for. The plan shows the two as one route.

use crate::draft::{Cost, Demand, Draft, Edge};
use crate::earth::{self, Plane, Position};
use crate::error::{ImportError, quote};
use crate::legend::{Entry, Role, Stretch};
use std::collections::{BTreeSet, HashMap};
use steiner::format::Amount;

const FARTHEST_METRES: f64 = 1000.0;
/// Lines that are this much nearer than one another lie on one another, as existing cable does on its road.
const SAME_METRES: f64 = 0.1;

/// What the legend says of each edge.
struct Routes<'a> {
    draft: &'a Draft,
    stretches: Vec<Option<&'a Stretch>>,
    bends: HashMap<usize, &'a [Position]>,
    is_of_roads: bool,
}

/// Edges between the same two places.
struct Route {
    edges: Vec<usize>,
    words: String,
    is_by_place: bool,
}

/// Returns what was done, in words.
pub fn force_and_ban(
    draft: &mut Draft,
    force: &[String],
    ban: &[String],
) -> Result<Vec<String>, ImportError> {
    let routes = Routes::new(draft);
    let (mut words, mut forced, mut banned) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for text in force {
        let route = routes.find(text)?;
        let cheapest = route.edges.iter().copied().min_by_key(|&edge| draft.amount(&draft.edges[edge].cost));
        let whole = |edge| {
            if route.is_by_place && routes.is_of_roads { routes.between_junctions(edge) } else { vec![edge] }
        };
        forced.extend(cheapest.into_iter().flat_map(whole));
        words.push(format!("force {}", route.words));
    }
    for text in ban {
        let route = routes.find(text)?;
        banned.extend(route.edges);
        words.push(format!("ban {}", route.words));
    }
    let marks: Vec<_> = banned.iter().map(|&edge| Entry::Banned(routes.polyline(edge))).collect();
    let held = draft
        .legend
        .iter()
        .filter_map(|entry| if let Entry::Forced(edge, stub) = entry { Some([*edge, *stub]) } else { None });
    let held: BTreeSet<_> = held.flatten().map(|number| number.wrapping_sub(1)).collect();
    for &edge in forced.difference(&held) {
        banned.extend(hold(draft, edge));
    }
    if let Some(&edge) = banned.iter().find(|edge| forced.contains(edge) || held.contains(edge)) {
        let [from, to] = draft.edges[edge].ends.map(|end| draft.name(end));
        return Err(ImportError(format!("the route from {from} to {to} is both forced and ruled out")));
    }
    draft.legend.extend(marks);
    draft.remove_edges(&banned);
    Ok(words)
}

/// Returns the edges that it rules out: a site has only one drop.
fn hold(draft: &mut Draft, edge: usize) -> Vec<usize> {
    let ends = draft.edges[edge].ends;
    if let Some(site) = ends.into_iter().find(|end| draft.groups.contains(end)) {
        require(draft, site);
        draft.legend.push(Entry::Forced(edge + 1, edge + 1));
        return (0..draft.edges.len())
            .filter(|&other| other != edge && draft.edges[other].ends.contains(&site))
            .collect();
    }
    let (stub, cost) =
        (draft.add_vertex(None), std::mem::replace(&mut draft.edges[edge].cost, Cost::Units(0)));
    [ends[0], ends[1], stub].into_iter().for_each(|vertex| require(draft, vertex));
    draft.edges.push(Edge { ends: [ends[0], stub], cost });
    draft.legend.push(Entry::Forced(edge + 1, draft.edges.len()));
    Vec::new()
}

fn require(draft: &mut Draft, vertex: usize) {
    let revenue = match draft.demands.get(&vertex) {
        Some(Demand::Required | Demand::Root) => return,
        Some(Demand::Prize(prize)) => prize.to_string().parse().ok(),
        None => None,
    };
    draft.demands.insert(vertex, Demand::Required);
    draft.legend.push(Entry::Held(vertex as u32 + 1, revenue));
}

/// `A:B=COST`, where there are no tariffs.
pub fn reprice(draft: &mut Draft, text: &str) -> Result<String, ImportError> {
    let parts = text.rsplit_once('=').and_then(|(route, cost)| Some((route, Amount::parse(cost.trim())?)));
    let fault =
        || ImportError(format!("{}: routes have costs here and no tariffs, so write A:B=COST", quote(text)));
    let (route, cost) = parts.filter(|(route, _)| route.contains([':', ','])).ok_or_else(fault)?;
    let Route { edges, words, .. } = Routes::new(draft).find(route)?;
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

/// By its id, or else by its number. A plan writes that after a `#`.
pub fn vertex(draft: &Draft, text: &str) -> Option<usize> {
    let named = draft.legend.iter().filter_map(Entry::named_vertex).find(|&(_, id, _)| id == text);
    let number = named.map(|named| named.0 as usize).or_else(|| text.trim_start_matches('#').parse().ok());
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
    fn new(draft: &'a Draft) -> Self {
        let mut routes = Self {
            draft,
            stretches: vec![None; draft.edges.len()],
            bends: HashMap::new(),
            is_of_roads: false,
        };
        for entry in &draft.legend {
            match entry {
                Entry::Stretch(stretch @ Stretch((first, count), ..)) => {
                    let own = routes.stretches.iter_mut().skip(first.saturating_sub(1)).take(*count);
                    own.for_each(|own| *own = Some(stretch));
                }
                Entry::Bends(edge, bends) => _ = routes.bends.insert(edge.wrapping_sub(1), bends),
                Entry::Site(_) => routes.is_of_roads = true,
                _ => {}
            }
        }
        routes
    }

    /// Along roads, an edge that says that a site is within reach is no route.
    fn all(&self) -> impl Iterator<Item = usize> {
        (0..self.draft.edges.len()).filter(|&edge| !self.is_of_roads || self.stretches[edge].is_some())
    }

    fn is_drop(&self, edge: usize) -> bool {
        self.stretches[edge].is_some_and(|stretch| stretch.1 == Role::Drop)
    }

    fn polyline(&self, edge: usize) -> Vec<Position> {
        let [from, to] = self.draft.edges[edge].ends.map(|end| self.draft.positions[end]);
        from.into_iter()
            .chain(self.bends.get(&edge).copied().unwrap_or_default().iter().copied())
            .chain(to)
            .collect()
    }

    fn find(&self, text: &str) -> Result<Route, ImportError> {
        let fault = |fault: &str| ImportError(format!("{}: {fault}", quote(text)));
        if let Some(at) =
            place(text).filter(|_| self.draft.legend.iter().any(|entry| matches!(entry, Entry::Geographic)))
        {
            return self.nearest(at).ok_or_else(|| fault("no route is near; the latitude comes first"));
        }
        // An id may have a colon of its own.
        let halves = Vec::from_iter(text.match_indices(':').map(|(at, _)| [&text[..at], &text[at + 1..]]));
        let found =
            halves.iter().find_map(|[from, to]| Some([vertex(self.draft, from)?, vertex(self.draft, to)?]));
        let [from, to] = found.ok_or_else(|| {
            match halves.iter().flatten().find(|half| vertex(self.draft, half).is_none()) {
                Some(unknown) => fault(&format!("nothing has the id or the number {}", quote(unknown))),
                None => fault("expected A:B, or LAT,LON"),
            }
        })?;
        let joins =
            |&edge: &usize| from != to && [[from, to], [to, from]].contains(&self.draft.edges[edge].ends);
        let (edges, words) = (Vec::from_iter(self.all().filter(joins)), self.between([from, to]));
        if edges.is_empty() {
            return Err(fault(&format!("no route leads straight from {words}")));
        }
        Ok(Route { edges, words, is_by_place: false })
    }

    fn between(&self, ends: [usize; 2]) -> String {
        ends.map(|end| self.draft.name(end).replace('`', "")).join(" to ")
    }

    /// Most drops are never laid, so one is taken only if the place is on it.
    fn nearest(&self, at: Position) -> Option<Route> {
        let plane = Plane::at(at);
        let metres = |edge| {
            self.polyline(edge).windows(2).map(|leg| plane.foot([leg[0], leg[1]]).1).fold(f64::MAX, f64::min)
        };
        let mut near: Vec<_> = self.all().map(|edge| (metres(edge), edge)).collect();
        near.retain(|&(metres, edge)| {
            metres <= if self.is_drop(edge) { SAME_METRES } else { FARTHEST_METRES }
        });
        let &(least, first) = near.iter().min_by(|one, other| one.0.total_cmp(&other.0))?;
        near.retain(|&(metres, edge)| {
            metres <= least + SAME_METRES && self.is_drop(edge) == self.is_drop(first)
        });
        let [longitude, latitude] = earth::to_centimetres(at);
        let words = match self.stretches[first].filter(|_| self.is_of_roads) {
            Some(Stretch(_, _, class, attributes)) => {
                format!(
                    "{} at {latitude:.5},{longitude:.5}",
                    attributes.fields().text(&["name"]).as_ref().unwrap_or(class)
                )
            }
            None => self.between(self.draft.edges[first].ends),
        };
        Some(Route { edges: near.into_iter().map(|(_, edge)| edge).collect(), words, is_by_place: true })
    }

    /// A road is cut wherever a site can tap it, and to force one such part would only lay a stub up to it.
    fn between_junctions(&self, first: usize) -> Vec<usize> {
        let mut at = vec![Vec::new(); self.draft.positions.len()];
        for edge in self.all().filter(|&edge| !self.is_drop(edge) && !self.is_drop(first)) {
            self.draft.edges[edge].ends.iter().for_each(|&end| at[end].push(edge));
        }
        let (mut edges, mut ends) = (BTreeSet::from([first]), self.draft.edges[first].ends.to_vec());
        while let Some(end) = ends.pop() {
            let onward = at[end].iter().filter(|&&edge| at[end].len() == 2 && edges.insert(edge));
            ends.extend(onward.flat_map(|&edge| self.draft.edges[edge].ends));
        }
        edges.into_iter().collect()
    }
}
