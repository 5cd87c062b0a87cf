//! The areas at one set of prices. Their bounds add up to one on the map, whatever becomes of the plan meanwhile.

use crate::codec::encode;
use crate::division::Division;
use crate::map::Vertex;
use crate::pace::{self, Knowledge, Pace, Shown};
use crate::round::Outputs;
use crate::task::{self, Order};
use crate::watershed::Area;
use crate::window::Window;
use proof::AreaReceipt;
use rayon::prelude::*;
use search::Cost;
use search::tasks::{Block, Name, Task};
use steiner::{Assurance, Settings};

/// A place among the open areas.
pub type Note = usize;

pub struct Bounding {
    /// As the checker wants it.
    pub division: proof::format::Division,
    names: Vec<Name>,
    open: Vec<Open>,
    /// The share of all sites that the largest area has.
    pub largest_share: f64,
}

/// An area in which the plan is not known to be optimal.
struct Open {
    area: Area,
    subproblem: Block,
    /// Its start is the area's best plan so far.
    window: Window,
    sites: usize,
}

impl Bounding {
    /// It forgets what was shown of any other areas.
    pub fn new(division: &Division, known: &mut Knowledge, settings: Settings) -> Self {
        let members = division.watershed.members();
        let needs_certificate = settings.assurance == Assurance::Certify;
        let cut_out = |members: &Vec<Vertex>| {
            let area = division.watershed.area(members[0]);
            let (own, window) = division.scene(Some(area)).whole(members);
            let (subproblem, sites) = (Block::new(encode(&own)), own.site_count());
            // A cheaper way from the root is a move that needs no solver to be seen.
            let is_closed = known.shown.get(&subproblem.name()).is_some_and(|shown| {
                window.changes(&window.start).is_empty()
                    && shown.bound >= own.cost(&window.start)
                    && !(needs_certificate && shown.certificate.is_empty())
            });
            (subproblem.name(), sites, (!is_closed).then_some(Open { area, subproblem, window, sites }))
        };
        let areas: Vec<_> = members.par_iter().with_max_len(1).map(cut_out).collect();
        let names = Vec::from_iter(areas.iter().map(|area| area.0));
        known.shown = names.iter().filter_map(|name| known.shown.remove_entry(name)).collect();
        let sites = || areas.iter().map(|area| area.1);
        let largest_share = sites().max().unwrap_or(0) as f64 / sites().sum::<usize>().max(1) as f64;

        let mut area_of = vec![0; division.map.vertices().len()];
        for (area, members) in (0..).zip(members) {
            members.into_iter().for_each(|vertex| area_of[vertex as usize] = area);
        }
        let division = proof::format::Division { area_of, subtours: division.pool.priced() };
        Self { division, names, open: areas.into_iter().filter_map(|area| area.2).collect(), largest_share }
    }

    /// One for each open area.
    pub fn tasks(&self, known: &Knowledge, pace: Pace, settings: Settings) -> Vec<(Task, Note)> {
        let sizes = self.open.iter().map(|open| (open.sites, known.gaps.get(&open.area).copied()));
        let task = |(place, (open, allowance)): (usize, (&Open, pace::Allowance))| {
            let order = Order {
                settings,
                start: open.window.start.clone(),
                time_limit: allowance.time,
                wanted_gap_ppm: Some(allowance.gap_ppm),
                // After the first round nearly all prices change, unless some area is still far from its optimum.
                may_go_on: pace.rounds > 0,
                checkpoint: known.shown.get(&open.subproblem.name()).and_then(|own| own.checkpoint.clone()),
            };
            let task = task::task(open.subproblem.clone(), &order);
            (task.wanting(allowance.threads).lasting(allowance.time * allowance.threads as u32), place)
        };
        self.open.par_iter().zip(pace.share(&Vec::from_iter(sizes))).enumerate().map(task).collect()
    }

    /// Keeps the bounds, and gives the parent that each area wishes for each of its vertices. `None` if one was refused.
    pub fn learn(
        &mut self,
        known: &mut Knowledge,
        mut outputs: Outputs<Note>,
    ) -> Option<Vec<Vec<[Vertex; 2]>>> {
        outputs.sort_by_key(|&(place, _)| place);
        for (open, (_, solved)) in self.open.iter_mut().zip(outputs) {
            let (solved, own) = (solved?, known.shown.entry(open.subproblem.name()).or_default());
            open.window.start = solved.parents(&open.window.start);
            (own.cost, own.checkpoint) = (solved.cost, solved.checkpoint);
            if solved.bound >= own.bound {
                (own.bound, own.receipt, own.certificate) =
                    (solved.bound, solved.receipt, solved.certificate);
            }
            match own.cost.saturating_sub(own.bound) {
                0 => known.gaps.remove(&open.area),
                gap => known.gaps.insert(open.area, (gap as f64 / own.cost as f64 * 1e6).ceil() as u32),
            };
        }
        let wishes =
            self.open.par_iter().map(|open| open.window.wishes(&open.window.start).collect()).collect();
        self.open.retain(|open| known.gaps.contains_key(&open.area));
        Some(wishes)
    }

    fn each<'a>(&'a self, known: &'a Knowledge) -> impl Iterator<Item = &'a Shown> {
        self.names.iter().filter_map(|name| known.shown.get(name))
    }

    pub fn receipts(&self, known: &Knowledge) -> Vec<AreaReceipt> {
        self.each(known).filter_map(|own| own.receipt.clone()).collect()
    }

    pub fn certificates(&self, known: &Knowledge) -> Vec<Vec<u8>> {
        self.each(known).map(|own| own.certificate.clone()).collect()
    }

    /// On the map's plans, by the solver's word.
    pub fn bound(&self, known: &Knowledge) -> Cost {
        let granted = self.division.subtours.iter().map(|it| it.price * (it.inside.len() as Cost - 1));
        self.each(known).map(|own| own.bound).sum::<Cost>().saturating_sub(granted.sum())
    }

    /// The most that further tries at these prices could add to it.
    pub fn own_gaps(&self, known: &Knowledge) -> Cost {
        let shown = self.open.iter().filter_map(|open| known.shown.get(&open.subproblem.name()));
        shown.map(|own| own.cost.saturating_sub(own.bound)).fold(0, Cost::saturating_add)
    }
}
