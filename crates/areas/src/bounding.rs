//! A round of whole areas, at one set of prices. Their bounds add up to one on the map.

use crate::codec::encode;
use crate::division::Division;
use crate::forest::Change;
use crate::moves;
use crate::round::Outputs;
use crate::subproblem::Subproblem;
use crate::task::{self, Order};
use crate::tuning::{AREA_TIME, MOST_DOUBLINGS, MOST_THREADS, THREADS_PER_DUE};
use crate::window::Window;
use proof::AreaReceipt;
use rayon::prelude::*;
use search::Cost;
use search::tasks::{Block, Name, Task};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use steiner::{Assurance, Settings};

/// What has been shown of one area at its prices.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Known {
    bound: Cost,
    receipt: Option<AreaReceipt>,
    /// How often it has run out of time.
    timeouts: u32,
    #[serde(skip)]
    certificate: Vec<u8>,
    #[serde(skip)]
    checkpoint: Option<local::Checkpoint>,
}

impl Known {
    pub fn without_work(&self) -> Self {
        Self { bound: self.bound, receipt: self.receipt.clone(), timeouts: self.timeouts, ..Self::default() }
    }
}

/// By the name of the area's subproblem, so an area that has not changed is not solved again.
pub type Knowledge = BTreeMap<Name, Known>;

pub struct Note {
    name: Name,
    window: Window,
}

/// The areas and prices of one round, as the checker wants them.
pub struct Bounding {
    pub division: proof::format::Division,
    names: Vec<Name>,
    /// The share of all sites that the largest area has.
    pub largest_share: f64,
}

#[derive(Clone, Copy)]
pub struct Means {
    pub settings: Settings,
    /// Those that a few large areas may divide among them.
    pub threads: usize,
}

impl Bounding {
    /// With a task for each area in which the incumbent is not known to be optimal.
    pub fn new(division: &Division, known: &mut Knowledge, means: Means) -> (Self, Vec<(Task, Note)>) {
        let members = division.watershed.members();
        let cut_out = |members: &Vec<_>| {
            let (subproblem, window): (Subproblem, _) =
                division.scene(Some(division.watershed.area(members[0]))).whole(members);
            // A cheaper way from the root is a move that needs no solver to be seen.
            let is_fed_as_laid = window.changes(&window.start).is_empty();
            let cost = if is_fed_as_laid { subproblem.cost(&window.start) } else { Cost::MAX };
            (Block::new(encode(&subproblem)), window, subproblem.site_count(), cost)
        };
        let mut areas: Vec<_> = members.par_iter().map(cut_out).collect();
        let names = Vec::from_iter(areas.iter().map(|area| area.0.name()));
        *known = names.iter().filter_map(|name| known.remove_entry(name)).collect();
        let sites = || areas.iter().map(|area| area.2);
        let largest_share = sites().max().unwrap_or(0) as f64 / sites().sum::<usize>().max(1) as f64;

        let needs_certificate = means.settings.assurance == Assurance::Certify;
        let is_closed =
            |own: &Known, cost| own.bound >= cost && !(needs_certificate && own.certificate.is_empty());
        areas.retain(|(block, .., cost)| !known.get(&block.name()).is_some_and(|own| is_closed(own, *cost)));
        let squares: usize = areas.iter().map(|area| area.2.pow(2)).sum();
        let task = |(block, window, sites, _): (Block, Window, usize, Cost)| {
            let (name, own) = (block.name(), known.get(&block.name()));
            let order = Order {
                settings: means.settings,
                start: window.start.clone(),
                time_limit: AREA_TIME.for_sites(sites)
                    * (1 << own.map_or(0, |own| own.timeouts.min(MOST_DOUBLINGS))),
                threads: (THREADS_PER_DUE * means.threads * sites.pow(2) / squares.max(1))
                    .clamp(1, means.threads.min(MOST_THREADS)),
                needs_bound: true,
                gap_ppm: None,
                checkpoint: own.and_then(|own| own.checkpoint.clone()),
            };
            (task::task(block, &order), Note { name, window })
        };
        let tasks = areas.into_par_iter().map(task).collect();

        let mut area_of = vec![0; division.map.vertices().len()];
        for (area, members) in (0..).zip(members) {
            members.into_iter().for_each(|vertex| area_of[vertex as usize] = area);
        }
        let division = proof::format::Division { area_of, subtours: division.pool.priced() };
        (Self { division, names, largest_share }, tasks)
    }

    /// Keeps the bounds, and gives the division what each area would change. False if one was refused.
    pub fn learn(division: &mut Division, known: &mut Knowledge, outputs: Outputs<Note>) -> bool {
        let members = division.watershed.members();
        let of_area = BTreeMap::from_iter(members.iter().map(|own| (division.watershed.area(own[0]), own)));
        let mut wishes = Vec::new();
        for (Note { name, window }, solved) in outputs {
            let (Some(solved), own) = (solved, known.entry(name).or_default()) else { return false };
            let changes = window.changes(&solved.parents(&window.start));
            own.timeouts += u32::from(!solved.is_optimal);
            own.checkpoint = solved.checkpoint;
            if solved.bound >= own.bound {
                (own.bound, own.receipt, own.certificate) =
                    (solved.bound, solved.receipt, solved.certificate);
            }
            let Some(first) = changes.first() else { continue };
            if window.is_still(of_area[&division.watershed.area(first.head)], &division.forest) {
                wishes.push((changes, true));
            } else {
                // Rehearsals have changed the area meanwhile. A move that needs a price must be found again.
                division.stirred.extend(changes.iter().map(|change| change.head));
                let applies = |change: &Change| division.forest.parent(change.head) == change.old;
                wishes.push((changes.into_iter().filter(applies).collect(), false));
            }
        }
        let split = |(changes, is_relaxed): &(Vec<Change>, bool)| {
            Vec::from_iter(moves::split(&division.forest, changes).into_iter().map(|it| (it, *is_relaxed)))
        };
        let moves = wishes.par_iter().flat_map_iter(split).collect();
        division.learn(moves);
        true
    }

    fn each<'a>(&'a self, known: &'a Knowledge) -> impl Iterator<Item = &'a Known> {
        self.names.iter().filter_map(|name| known.get(name))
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
}
