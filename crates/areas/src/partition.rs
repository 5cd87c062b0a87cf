//! Areas at one set of prices. Their bounds add up to one on the map, whatever has become of the plan since.

use crate::division::Division;
use crate::forest::{join, leader};
use crate::map::Vertex;
use crate::watershed::{Area, Borders};
use proof::AreaReceipt;
use proof::format::Subtour;
use rayon::prelude::*;
use search::Cost;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Serialize, Deserialize)]
pub struct Partition {
    /// Each area has the number of one of its exchanges. The subtours are in the order of their [`key`].
    pub division: proof::format::Division,
    /// By the number of an exchange. Those that are no area's have `None`.
    pub shown: Vec<Option<Shown>>,
}

/// Of one area.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shown {
    pub sites: usize,
    /// That have ended.
    pub attempts: u32,
    /// How long its solver has run, and how long that would have taken on one thread.
    pub age: Duration,
    pub work: Duration,
    pub bound: Cost,
    /// Of the best plan that an attempt has found.
    pub cost: Cost,
    pub receipt: Option<AreaReceipt>,
}

impl Shown {
    /// The most that further attempts could add to its bound. It is unknown before the first.
    pub fn gap(&self) -> Cost {
        self.cost.saturating_sub(self.bound)
    }

    pub fn is_open(&self) -> bool {
        self.attempts == 0 || self.gap() > 0
    }
}

impl Borders for Partition {
    fn area(&self, vertex: Vertex) -> Area {
        self.division.area_of[vertex as usize]
    }
}

fn key(subtour: &Subtour) -> (Vertex, &[Vertex]) {
    (subtour.sink, &subtour.inside)
}

fn granted(subtour: &Subtour) -> i128 {
    i128::from(subtour.price) * (subtour.inside.len() as i128 - 1)
}

impl Partition {
    /// The incumbent's own. Nothing is shown of it yet.
    pub fn of(division: &Division) -> Self {
        let area_of = division.map.vertices().into_par_iter().map(|it| division.watershed.area(it)).collect();
        let shown = vec![None; division.map.exchanges().len()];
        Self { division: proof::format::Division { area_of, subtours: division.pool.priced() }, shown }
    }

    /// The same, but each `pinned` area keeps its vertices and its prices. What is shown stays where it still holds.
    pub fn redrawn(&self, division: &Division, pinned: &[bool]) -> Self {
        let (exchanges, areas) = (division.map.exchanges(), division.watershed.areas_of_exchanges());
        let mut numbers = vec![None; exchanges.len()];
        for exchange in (0..exchanges.len()).filter(|&it| !pinned[self.area(exchanges[it]) as usize]) {
            numbers[areas[exchange] as usize].get_or_insert(exchange as Area);
        }
        // A vertex that has gone over to a pinned area stays with its old exchange.
        let area = |(vertex, &old): (usize, &Area)| {
            let new = numbers[division.watershed.area(vertex as Vertex) as usize];
            new.or(numbers[areas[old as usize] as usize]).filter(|_| !pinned[old as usize]).unwrap_or(old)
        };
        let area_of = self.division.area_of.par_iter().enumerate().map(area).collect();
        let is_pinned = |subtour: &Subtour| subtour.inside.iter().any(|&at| pinned[self.area(at) as usize]);
        let mut subtours = Vec::from_iter(self.division.subtours.iter().filter(|it| is_pinned(it)).cloned());
        subtours.extend(division.pool.priced().into_iter().filter(|it| !is_pinned(it)));
        subtours.sort_unstable_by(|a, b| key(a).cmp(&key(b)));
        let mut new =
            Self { division: proof::format::Division { area_of, subtours }, shown: self.shown.clone() };
        self.differences(&new).into_iter().flatten().for_each(|area| new.shown[area as usize] = None);
        new
    }

    /// The pairs of areas, of either, that have traded a vertex or that a subtour of only one joins.
    fn differences(&self, other: &Self) -> Vec<[Area; 2]> {
        let areas = self.division.area_of.par_iter().zip(&other.division.area_of);
        let mut pairs: Vec<_> = areas.filter(|(a, b)| a != b).map(|(&a, &b)| [a, b]).collect();
        for (one, other) in [(self, other), (other, self)] {
            let others = &other.division.subtours;
            for subtour in &one.division.subtours {
                let twin = others.binary_search_by_key(&key(subtour), key).ok();
                if twin.is_none_or(|twin| others[twin].price != subtour.price) {
                    pairs.extend(subtour.inside.iter().map(|&at| [one.area(subtour.sink), one.area(at)]));
                }
            }
        }
        pairs.dedup();
        pairs
    }

    /// Takes over the other's areas wherever they show more. Each connected difference is taken or left as a whole.
    pub fn take_better(&mut self, other: &Self) {
        let mut regions = Vec::from_iter(0..self.shown.len() as Area);
        self.differences(other).into_iter().for_each(|pair| _ = join(&mut regions, pair));
        let regions =
            Vec::from_iter((0..regions.len() as Area).map(|area| leader(&mut regions, area) as usize));
        let mut gains = vec![0; regions.len()];
        for (one, sign) in [(&*self, -1), (other, 1)] {
            one.areas().for_each(|(area, own)| gains[regions[area as usize]] += sign * i128::from(own.bound));
            for subtour in &one.division.subtours {
                gains[regions[one.area(subtour.sink) as usize]] -= sign * granted(subtour);
            }
        }
        let is_taken = |area: Area| gains[regions[area as usize]] >= 0;
        let (own, others) = (&mut self.division, &other.division);
        own.subtours.retain(|subtour| !is_taken(other.area(subtour.sink)));
        own.subtours.extend(others.subtours.iter().filter(|it| is_taken(other.area(it.sink))).cloned());
        own.subtours.sort_unstable_by(|a, b| key(a).cmp(&key(b)));
        let areas = own.area_of.par_iter_mut().zip(&others.area_of);
        areas.filter(|(_, new)| is_taken(**new)).for_each(|(old, &new)| *old = new);
        for area in (0..regions.len()).filter(|&area| is_taken(area as Area)) {
            self.shown[area].clone_from(&other.shown[area]);
        }
    }

    pub fn areas(&self) -> impl Iterator<Item = (Area, &Shown)> + Clone {
        (0..).zip(&self.shown).filter_map(|(area, own)| Some((area, own.as_ref()?)))
    }

    /// The vertices of the areas that are wanted, in order.
    pub fn members(&self, is_wanted: impl Fn(Area) -> bool) -> BTreeMap<Area, Vec<Vertex>> {
        let mut members =
            Vec::from_iter((0..self.shown.len() as Area).map(|it| is_wanted(it).then(Vec::new)));
        for (vertex, &area) in (0..).zip(&self.division.area_of) {
            members[area as usize].iter_mut().for_each(|own| own.push(vertex));
        }
        (0..).zip(members).filter_map(|(area, own)| Some((area, own.filter(|it| !it.is_empty())?))).collect()
    }

    pub fn receipts(&self) -> Vec<AreaReceipt> {
        self.areas().filter_map(|(_, own)| own.receipt.clone()).collect()
    }

    /// On the map's plans, by the solver's word.
    pub fn bound(&self) -> Cost {
        let sum: i128 = self.areas().map(|(_, own)| i128::from(own.bound)).sum();
        (sum - self.division.subtours.iter().map(granted).sum::<i128>()).max(0) as Cost
    }

    pub fn own_gaps(&self) -> Cost {
        self.areas().map(|(_, own)| own.gap()).fold(0, Cost::saturating_add)
    }

    /// The share of all sites that the largest area has.
    pub fn largest_share(&self) -> f64 {
        let sites = self.areas().map(|(_, own)| own.sites);
        sites.clone().max().unwrap_or(0) as f64 / sites.sum::<usize>().max(1) as f64
    }

    /// With its areas numbered from 0, as a certificate has them.
    pub fn renumbered(&self) -> proof::format::Division {
        let mut numbers = vec![0; self.shown.len()];
        self.areas().zip(0..).for_each(|((area, _), number)| numbers[area as usize] = number);
        let area_of = self.division.area_of.iter().map(|&area| numbers[area as usize]).collect();
        proof::format::Division { area_of, subtours: self.division.subtours.clone() }
    }
}
