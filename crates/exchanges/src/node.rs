//! Bounds one node, a moment at a time, and closes or splits it. Its code alone says what it holds (rule 4): the prices that
//! it starts from are only a hint.

use crate::forest::Forest;
use crate::heuristic::mended;
use crate::known::{Bound, Code};
use crate::map::{Kind, Map};
use crate::prices::Prices;
use crate::relaxation::Relaxed;
use crate::rounds::Rounds;
use crate::tuning::ROUNDS;
use proof::format::ExchangeNode;
use rules::Stop;
use search::{Context, Cost, Decision, Expansion, Failure};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use steiner::graph::Vertex;

#[derive(Serialize, Deserialize)]
pub struct Node {
    pub rounds: Rounds,
    pub bound: Bound,
    /// The last round's tree.
    #[serde(skip)]
    last: Option<Forest>,
}

impl Node {
    pub fn new(code: Code, hint: &ExchangeNode) -> Self {
        let node = ExchangeNode { code, ..hint.clone() };
        Self {
            rounds: Rounds::new(Prices::new(node.clone())),
            bound: Bound { node, ..Bound::default() },
            last: None,
        }
    }

    /// `None` while there is more to do.
    pub fn advance(
        &mut self,
        map: &Map,
        (threads, moment): (usize, Duration),
        context: &mut dyn Context,
    ) -> Result<Option<Expansion>, Failure> {
        let Self { rounds, bound, last } = self;
        let seed = bound.node.code.iter().fold(0, |seed, own| search::mix(seed ^ u64::from(own.0)));
        if last.is_none() && rounds.begun().is_none() {
            *last = context.best().and_then(|best| Forest::decode(map, &best.bytes));
        }
        let has_rounds = rounds.count < ROUNDS[1];
        let (relaxation, prices) =
            rounds.work(map, (last.as_ref(), map.target(context)?.cutoff), (threads, seed))?;
        let (has_ended, receipt) = (relaxation.wait(moment)?, relaxation.receipt()?);
        let closes = |context: &dyn Context| map.target(context).map(|own| receipt.claim() >= own.cutoff);
        if !has_ended && (map.is_certifying() || !closes(context)?) {
            return Ok(None);
        }
        let (relaxed, is_higher) = (relaxation.best(map), receipt.claim() >= bound.receipt().claim());
        if is_higher {
            (bound.node, bound.receipt) = (prices.node.clone(), receipt.to_parts());
        }
        if let Some(Relaxed { forest, .. }) = &relaxed
            && !closes(context)?
            && let Ok(plan) = mended(map, forest, seed, &Stop::default())
            && plan.cost(map) < context.cutoff()
        {
            context.offer(plan.solution(map));
        }
        if closes(context)? {
            (bound.record, bound.split) = (relaxation.record(&|| !context.interrupted())?, None);
            let is_proved = bound.record.is_some() || !map.is_certifying();
            return Ok(Some(if is_proved { Expansion::Closed } else { Expansion::Interrupted }));
        }
        let stuck = || Failure(format!("node {:?} has no choice left, and will not close", prices.node.code));
        let relaxed = relaxed.ok_or_else(stuck)?;
        let own = decision(map, prices, &relaxed)?;
        bound.split = if is_higher { own.or(bound.split) } else { bound.split.or(own) };
        let next = match (prices.next(map, &relaxed)?.filter(|_| has_rounds), bound.split) {
            (Some(next), _) => next,
            (None, Some(decision)) => return Ok(Some(Expansion::Split(decision))),
            // With no prices, a tree that breaks no term closes the node.
            (None, None) => prices.cleared().ok_or_else(stuck)?,
        };
        rounds.go_on(next);
        *last = Some(relaxed.forest);
        Ok(None)
    }
}

/// One that the tree's faults call for, if it has any.
pub fn decision(
    map: &Map,
    prices: &Prices,
    Relaxed { forest, shared, .. }: &Relaxed,
) -> Result<Option<Decision>, Failure> {
    let undecided =
        || map.candidates.iter().copied().enumerate().filter(|own| prices.choice(own.0).is_none());
    let overloaded = forest.overloads(map).max_by_key(|own| own.1).map(|own| own.0);
    let is_priced = prices.has_priced_cover();
    let is_in_doubt = |&(_, own): &(usize, usize)| {
        let is_surcharged =
            |edge: &([Vertex; 2], Cost)| edge.0.iter().any(|end| map.exchanges[own].grounds.contains(end));
        forest.is_open(own)
            && (is_priced || overloaded.is_some() || prices.node.surcharges.iter().any(is_surcharged))
    };
    let candidate =
        undecided().find(|own| forest.trespasses(map, own.1)).or_else(|| undecided().find(is_in_doubt));
    if let Some((number, own)) = candidate.or_else(|| undecided().find(|_| is_priced && overloaded.is_some()))
    {
        return Ok(Some(Decision::new(number as u32, forest.is_open(own))));
    }
    let variable = |root: Vertex, vertex: Vertex| {
        let place = map.limited.partition_point(|&own| map.exchanges[own].root < root);
        map.candidates.len() + place * map.points.len() + vertex as usize
    };
    let of_tree = |exchange: usize| {
        let root = map.exchanges[exchange].root;
        let is_open = |&&vertex: &&Vertex| {
            map.point(vertex).premises > 0
                && map.point(vertex).kind != Kind::Root
                && prices.node.code.iter().all(|own| own.0 as usize != variable(root, vertex))
        };
        // The farthest is the likeliest to go, and once it stays so does the way to it.
        let mut routes = vec![0; map.points.len()];
        for &vertex in &forest.trees[exchange][1..] {
            let before: Cost = routes[forest.parent(map, vertex) as usize];
            routes[vertex as usize] = before.saturating_add(map.cost(forest.entries[vertex as usize]));
        }
        forest.trees[exchange]
            .iter()
            .filter(is_open)
            .max_by_key(|&&own| routes[own as usize])
            .map(|&own| (own, root))
    };
    let Some((vertex, root)) = shared.or_else(|| of_tree(overloaded?)) else { return Ok(None) };
    let variable = u32::try_from(variable(root, vertex)).ok().filter(|&own| own <= Decision::MAX_VARIABLE);
    let variable =
        variable.ok_or_else(|| Failure("the map is too large to search for its capacities".into()))?;
    Ok(Some(Decision::new(variable, false)))
}
