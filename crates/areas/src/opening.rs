//! From the bare map to a first plan and its areas.

use crate::chore::beside;
use crate::division::Division;
use crate::forest::Forest;
use crate::map::Map;
use crate::round::Round;
use crate::{clustering, crude, sketch};
use rayon::ThreadPool;
use search::{Context, Failure};
use steiner::Settings;

/// The best plan that is held, or else a heuristic's. `None` if the map has none.
pub fn first_plan(
    map: &Map,
    settings: Settings,
    context: &dyn Context,
    pool: &ThreadPool,
) -> Result<Option<Forest>, Failure> {
    let held = context.best().and_then(|best| beside(pool, context, || Forest::of_solution(map, &best))?);
    if held.is_some() {
        return Ok(held);
    }
    let Some(crude) = beside(pool, context, || crude::serving_all(map)).flatten() else { return Ok(None) };
    tracing::debug!(cost = crude.cost(), "crude");
    let parts = (!context.interrupted()).then(|| beside(pool, context, || sketch::parts(map, &crude)));
    let Some(parts) = parts.flatten() else { return Ok(Some(crude)) };
    let task = |members: Vec<_>| vec![sketch::task(map, &crude, &members, settings)];
    let mut round = Round::post("parts", (parts, task), context, pool);
    while !context.interrupted() {
        round.help(context)?;
        if let Some(outputs) = round.outputs(pool)? {
            return Ok(beside(pool, context, || sketch::first_plan(map, crude, outputs)));
        }
    }
    Ok(Some(crude))
}

/// Exchanges with a dense border share an area, of at most the sites that `limit` gives for all. It returns that too.
pub fn divide(map: Map, forest: Forest, limit: impl FnOnce(usize) -> usize) -> (Division, usize) {
    let apart = (0..map.exchanges().len() as u32).collect();
    let mut division = Division::new(map, forest, apart, Vec::new());
    let most_sites = limit(clustering::sites(&division.map, &division.watershed).iter().sum());
    division.merge(&clustering::dense_borders(&division.map, &division.watershed, most_sites));
    (division, most_sites)
}
