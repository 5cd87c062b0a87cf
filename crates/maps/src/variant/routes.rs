//! The route that a change names, by its ends, by a place or by its course.

use super::ground::{Route, Routes};
use crate::ImportError;
use crate::earth::Position;
use crate::error::quote;
use crate::model::draft::{Cost, Draft};
use crate::model::legend::Entry;
use crate::price::role::Role;
use steiner::format::Amount;

/// `A:B=COST`, where there are no tariffs.
pub fn reprice(draft: &mut Draft, text: &str) -> Result<String, ImportError> {
    let parts = text.rsplit_once('=');
    let fault =
        || ImportError(format!("{}: routes have costs here and no tariffs, so write A:B=COST", quote(text)));
    let (route, cost) = parts.filter(|(route, _)| route.contains([':', ','])).ok_or_else(fault)?;
    let cost = Amount::parse(cost.trim()).ok_or_else(|| {
        ImportError(format!(
            "{} is not a cost. Write a number with no separators, such as 9000 or 9.5",
            quote(cost.trim())
        ))
    })?;
    let routes = Routes::new(draft, &[]);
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

impl Routes<'_> {
    pub fn find(&self, text: &str) -> Result<Route, ImportError> {
        let both = text.rsplit_once('@').and_then(|(whose, places)| Some((whose, self.places(places)?)));
        let at = |among: Vec<usize>, places: Vec<Position>| match places[..] {
            [at] => self.nearest(among.into_iter(), at),
            _ => self.along(among.into_iter(), &places),
        };
        let found = match (self.places(text), both) {
            (Some(places), _) => at(self.all().collect(), places),
            (_, Some((whose, places))) => self.edges_of(whose).and_then(|among| {
                at(among, places.clone()).or_else(|fault| at(self.through_drops(), places).or(Err(fault)))
            }),
            _ => self.by_ends(text),
        };
        found.map_err(|fault| ImportError(format!("{}: {fault}", quote(text))))
    }

    /// `LAT,LON`, or along roads `LAT,LON;LAT,LON;...`.
    fn places(&self, text: &str) -> Option<Vec<Position>> {
        let places: Vec<_> = text.split(';').map(place).collect::<Option<_>>()?;
        let is_geographic = self.draft.legend.iter().any(|entry| matches!(entry, Entry::Geographic));
        (is_geographic && (self.is_of_roads || places.len() == 1)).then_some(places)
    }

    /// The new drops of a site, or the routes `A:B`.
    fn edges_of(&self, text: &str) -> Result<Vec<usize>, String> {
        let Some(site) = vertex(self.draft, text).filter(|_| self.is_of_roads) else {
            return self.by_ends(text).map(|route| route.edges);
        };
        let places = &self.draft.positions;
        let is_own = |[first, _]: [usize; 2]| places[self.ends(first)[0]] == places[site];
        Ok(self.all().filter(|&edge| self.drop_of(edge).is_some_and(is_own)).collect())
    }

    /// Those of an exchange, or of a site that lets cable through. A plan may lay a part of one for another site's sake, and
    /// then calls it that site's.
    fn through_drops(&self) -> Vec<usize> {
        let lets_through = |[first, _]: [usize; 2]| !self.draft.groups.contains(&self.ends(first)[0]);
        self.all().filter(|&edge| self.drop_of(edge).is_some_and(lets_through)).collect()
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
            let [a, b] = [from, to].map(|end| self.draft.positions[end].as_ref());
            let is_it = |line: &Vec<Position>| {
                line.len() > 1 && [[a, b], [b, a]].contains(&[line.first(), line.last()])
            };
            return Err(match self.banned().any(is_it) {
                true => format!("the route from {words} is banned"),
                false => format!("no route leads straight from {words}"),
            });
        }
        let cheapest = edges.iter().copied().min_by_key(|&edge| self.expense(edge));
        Ok(Route { edges, cable: Vec::from_iter(cheapest), has_rivals: false, words })
    }
}
