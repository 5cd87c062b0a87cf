//! A tree to all sites that takes no search. The first prices are read off it, and it is the plan of last resort.

use super::{Curve, Price, Quick};
use crate::amounts::decimal;
use crate::plan::Passed;
use crate::{Budget, ImportError};
use api::Answer;
use std::sync::Arc;
use steiner::graph::EdgeId;
use steiner::{Assurance, Instance, Ruled, Settings};

fn answer(instance: &Instance, edges: &[EdgeId]) -> Answer {
    let edges = instance.stated_edges(edges);
    let cost = decimal(&instance.total(&edges));
    let listed = |(from, to, cost)| Some((from, to, decimal(&cost)?));
    Answer { cost, edges: edges.into_iter().map(listed).collect(), ..Answer::default() }
}

fn shortest_routes(instance: &Arc<Instance>) -> Option<Vec<EdgeId>> {
    let ruled = rules::Instance::new(instance.clone()).ok()?;
    ruled.edges_of(&ruled.simplest_solution()?.bytes)
}

impl Curve<'_> {
    pub(super) fn quick(&self, budget: &Budget) -> Result<&Quick, ImportError> {
        if let Some(quick) = self.quick.get() {
            return Ok(quick);
        }
        let file = self.priced(&Price::All, budget)?;
        let mut settings = Settings::default().with_assurance(Assurance::Plain);
        settings.rounding = Some(steiner::format::Rounding::Auto);
        let instance =
            Arc::new(Instance::parse(&file, settings).map_err(|error| ImportError(error.to_string()))?);
        let (atlas, _) = self.atlas_of(&file, instance.clone(), self.name)?;
        let first = instance.first_solution(&|| false).or_else(|| instance.simplest_solution());
        let first = first.and_then(|own| instance.edge_ids_of(&own.bytes)).map(|own| answer(&instance, &own));
        let guide = first.as_ref().and_then(|own| Some(atlas.guess(own.edges.as_ref()?))).unwrap_or_default();
        let pass = |answer| Passed::owning(&file, answer).ok();
        let passed = first.and_then(pass).or_else(|| pass(answer(&instance, &shortest_routes(&instance)?)));
        let passed = passed.unwrap_or_else(|| Passed::without_a_tree(Answer::default()));
        let trial = self.trial_of(&atlas, Price::All, passed);
        Ok(self.quick.get_or_init(|| Quick { guide, trial }))
    }
}
