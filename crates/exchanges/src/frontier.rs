//! The search as a part of presolve, for what the engine's cannot do: to begin with no plan, and to pause and save within a node.

use crate::known::{Known, Open};
use crate::map::Map;
use crate::node::Node;
use crate::rounds::Rounds;
use crate::tuning::MOMENT;
use search::{Context, Expansion, Failure};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Frontier {
    /// Side by side, as many as there are threads.
    nodes: Vec<Node>,
    /// Some of the other open nodes, the next one last.
    #[serde(skip)]
    waiting: Vec<Open>,
}

impl Frontier {
    pub fn rounds(&mut self) -> impl Iterator<Item = &mut Rounds> {
        self.nodes.iter_mut().map(|node| &mut node.rounds)
    }

    /// For a moment. Returns whether no node is under way, and none is left that it `may_begin`.
    pub fn advance(
        &mut self,
        (map, known): (&Map, &mut Known),
        (threads, may_begin): (usize, bool),
        context: &mut dyn Context,
    ) -> Result<bool, Failure> {
        let target = map.target(context)?;
        if self.waiting.is_empty() && self.nodes.len() < threads && may_begin {
            self.waiting = known.all_open(target);
            self.waiting.retain(|own| self.nodes.iter().all(|node| node.bound.node.code != own.code));
        }
        while self.nodes.len() < threads
            && let Some(Open { code, .. }) = self.waiting.pop_if(|_| may_begin)
        {
            let parent = code.split_last().and_then(|own| known.get(own.1)).unwrap_or(&known.root);
            self.nodes.push(Node::new(code, &parent.node));
        }
        let count = self.nodes.len().min(threads);
        self.rounds().skip(count).filter_map(Rounds::begun).for_each(|own| own.grant(0));
        for index in (0..count).rev() {
            let means = (threads / count, MOMENT / count as u32);
            if let Some(Expansion::Closed | Expansion::Split(_)) =
                self.nodes[index].advance(map, means, context)?
            {
                let bound = self.nodes.remove(index).bound;
                let top = Open { code: bound.node.code.clone(), bound: 0 };
                known.insert(bound);
                self.waiting.extend(known.open(top, map.target(context)?));
            }
        }
        Ok(count == 0)
    }
}
