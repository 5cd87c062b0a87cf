//! What the bound loses at the borders, place by place, and which areas are worth cutting out again for it.

use crate::division::Division;
use crate::forest::{self, Change};
use crate::map::Vertex;
use crate::moves;
use crate::partition::{Partition, Shown};
use crate::subtours::{self, Move, Pool, distinct};
use crate::tuning::{COST_PER_STAKE, LOSS_PER_FELLOW, WORK_PER_FELLOW};
use crate::watershed::{Area, Borders};
use rayon::prelude::*;
use search::Cost;

/// A move that pays at the partition's prices, or a priced subtour that the incumbent no longer meets exactly.
pub struct Regret {
    pub changes: Vec<Change>,
    pub loss: Cost,
    /// The loss goes only if all of these are cut out again.
    areas: Vec<Area>,
}

/// `wishes` has each vertex's parent in the best plan of its area.
pub fn all(division: &Division, partition: &Partition, wishes: &[Vertex]) -> Vec<Regret> {
    let Division { map, forest, watershed, pool, shelved, .. } = division;
    let prices = Pool::of(partition.division.subtours.iter().cloned());
    let areas = |vertices: &mut dyn Iterator<Item = Vertex>| distinct(vertices.map(|at| partition.area(at)));
    let of_move = |changes: Vec<Change>| {
        let own = Move { cost: forest::cost_of(map, &changes), changes, entries: Vec::new() };
        let heads = || own.changes.iter().map(|change| change.head);
        let charged = prices.subtours_at(heads()).into_iter().map(|id| prices.subtour(id));
        let slack =
            charged.clone().map(|it| own.term(it) * it.price as i64).fold(own.cost, i64::saturating_add);
        if slack >= 0 || heads().any(|head| shelved.contains(&head)) {
            return None;
        }
        let newer =
            pool.subtours_at(heads()).into_iter().map(|id| pool.subtour(id)).filter(|it| it.price > 0);
        let priced = charged.chain(newer).filter(|it| own.term(it) != 0).flat_map(|it| &it.inside).copied();
        let orphans = heads().flat_map(|head| forest.children(map, head));
        let vertices = Vec::from_iter(own.vertices().chain(orphans).chain(priced));
        // A vertex cannot go over to an area that is pinned.
        let homes = vertices.iter().map(|&at| map.exchanges()[watershed.home(at) as usize]);
        let areas = areas(&mut vertices.iter().copied().chain(homes));
        Some(Regret { changes: own.changes, loss: slack.unsigned_abs(), areas })
    };
    let mut unmet = vec![Vec::new(); partition.shown.len()];
    let is_unmet = |&at: &Vertex| wishes[at as usize] != forest.parent(at);
    for vertex in map.vertices().into_par_iter().filter(is_unmet).collect::<Vec<_>>() {
        unmet[partition.area(vertex) as usize].push([vertex, wishes[vertex as usize]]);
    }
    let answered = unmet.into_par_iter().zip(&partition.shown);
    let answered = answered.filter(|(_, shown)| shown.as_ref().is_some_and(|it| it.attempts > 0));
    let moves = answered.flat_map_iter(|(own, _)| moves::towards(forest, own.into_iter()));
    let mut regrets: Vec<_> = moves.filter_map(of_move).collect();
    for subtour in &partition.division.subtours {
        let loss = subtour.price.saturating_mul(subtours::slack(subtour, forest) as Cost);
        if loss > 0 {
            let areas = areas(&mut subtour.inside.iter().copied());
            regrets.push(Regret { changes: Vec::new(), loss, areas });
        }
    }
    regrets
}

/// The least loss that is worth a new start, beside such a gap of its own. A large one is best mended early.
fn stake(gap: Cost, cost: Cost) -> Cost {
    gap.min(cost / COST_PER_STAKE)
}

/// Whether each area should stay as it is, and the loss that goes if the others are cut out again.
pub fn pins(partition: &Partition, regrets: &[Regret], is_near: bool) -> (Vec<bool>, Cost) {
    let open = partition.areas().filter(|(_, own)| own.gap() > 0);
    let work: f64 = open.map(|(_, own)| own.work.as_secs_f64()).sum();
    // The time that an area would take again could narrow the others' gaps by about so much a second.
    let rate = partition.own_gaps() as f64 / work.max(f64::MIN_POSITIVE);
    let stake = |own: &Option<Shown>| match own {
        // A proof has to pay for that start anyway, and all work until then is lost.
        Some(_) if is_near => 1,
        Some(own) if own.attempts == 0 => Cost::MAX,
        Some(own) => stake(own.gap().max((rate * own.work.as_secs_f64()) as Cost), own.cost),
        None => 0,
    };
    let stakes = Vec::from_iter(partition.shown.iter().map(stake));
    let mut pinned = vec![false; stakes.len()];
    let loss = loop {
        let (mut losses, mut all) = (vec![0; stakes.len()], 0);
        for regret in regrets.iter().filter(|it| it.areas.iter().all(|&area| !pinned[area as usize])) {
            let add = |sum: &mut Cost| *sum = sum.saturating_add(regret.loss);
            regret.areas.iter().for_each(|&area| add(&mut losses[area as usize]));
            add(&mut all);
        }
        let before = pinned.clone();
        (0..stakes.len()).for_each(|area| pinned[area] |= losses[area] < stakes[area]);
        if pinned == before {
            break all;
        }
    };
    // New prices seldom stop at one border, so the cheapest of the others go along.
    if is_near {
        let longest = partition
            .areas()
            .filter(|it| !pinned[it.0 as usize])
            .map(|it| it.1.work)
            .max()
            .unwrap_or_default();
        let quick =
            partition.areas().filter(|(_, own)| !own.is_open() && own.work * WORK_PER_FELLOW <= longest);
        quick.for_each(|(area, _)| pinned[area as usize] = false);
        return (pinned, loss);
    }
    let mut others = Vec::from_iter((0..stakes.len()).filter(|&area| pinned[area]));
    others.sort_by_key(|&area| stakes[area]);
    let mut spare = loss / LOSS_PER_FELLOW;
    for area in others {
        let Some(rest) = spare.checked_sub(stakes[area]) else { break };
        (pinned[area], spare) = (false, rest);
    }
    (pinned, loss)
}

#[test]
fn near_a_proof_a_cent_begins_a_city_again_but_no_other_city_goes_along() {
    let area = |seconds, gap: Cost| {
        let (work, cost) = (std::time::Duration::from_secs(seconds), 1 << 32);
        Some(Shown { attempts: 3, work, cost, bound: cost - gap, ..Shown::default() })
    };
    // Two cities, a town that is closed, and two villages.
    let shown = vec![area(80, 500_000), area(80, 0), area(20, 0), area(1, 0), area(1, 0)];
    let division = proof::format::Division { area_of: Vec::new(), subtours: Vec::new() };
    let partition = Partition { division, shown };
    for loss in [1, 100_000] {
        let regrets = [Regret { changes: Vec::new(), loss, areas: vec![0, 3] }];
        assert_eq!(pins(&partition, &regrets, false), (vec![true; 5], 0));
        assert_eq!(pins(&partition, &regrets, true), (vec![false, true, true, false, false], loss));
    }
}
