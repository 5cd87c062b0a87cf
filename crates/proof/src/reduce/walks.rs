//! What a walk can cost a broken tree, which needs just one stretch of it: a part that has no terminal inside.

use super::piece::{Piece, Stretch};
use super::profits::Profits;
use crate::format::{Ends, Ground, Walk};
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, Vertex};

/// A longer stretch earns nothing, since it would take long to see that it is a path.
const MOST_EARNING_VERTICES: usize = 128;

impl Piece {
    pub(super) fn add_profits(&mut self, shortcuts: Vec<Vec<Vertex>>) -> Checked {
        let survey = self.survey.as_mut().ok_or_else(|| rejection!("there is no survey"))?;
        survey.profits = Some(Profits::new(&survey.graph));
        let mut stretches = survey.spanning.clone();
        for vertices in shortcuts {
            let [first, .., last] = vertices[..] else { return Err(rejection!("a walk is too short")) };
            ensure!(
                self.graph.is_terminal(first) && self.graph.is_terminal(last),
                "a walk ends at no terminal"
            );
            stretches.push((
                self.longest_stretch(&Walk { ground: Ground::Profitable, vertices }, None)?.cost,
                first,
                last,
            ));
        }
        stretches.sort_by_key(|&(length, ..)| length);
        if let Some(profits) = self.survey.as_mut().and_then(|survey| survey.profits.as_mut()) {
            stretches.into_iter().for_each(|(length, from, to)| _ = profits.joins.join(from, to, length));
        }
        Ok(())
    }

    /// `doomed` is the edge that is about to be deleted.
    pub(super) fn longest_stretch(&self, walk: &Walk, doomed: Option<Ends>) -> Checked<Stretch> {
        let vertices = &walk.vertices[..];
        let (mut longest, mut start) = (Stretch::default(), 0);
        for end in (1..vertices.len())
            .filter(|&end| end + 1 == vertices.len() || self.graph.is_terminal(vertices[end]))
        {
            let stretch = &vertices[start..=end];
            let hop = stretch.try_into().ok().and_then(|ends| self.hop(ends, walk.ground, doomed));
            let price = self.along_edges(stretch, walk.ground, doomed).into_iter().chain(hop).min();
            longest = longest.max(price.ok_or_else(|| rejection!("a walk cannot go along {stretch:?}"))?);
            start = end;
        }
        Ok(longest)
    }

    /// With profits, it is the most that any part of the stretch costs, less what that earns.
    fn along_edges(&self, stretch: &[Vertex], ground: Ground, doomed: Option<Ends>) -> Option<Stretch> {
        let graph = if ground == Ground::Present { &self.graph } else { &self.survey.as_ref()?.graph };
        let profits = match ground {
            Ground::Profitable => Some(self.survey.as_ref()?.profits.as_ref()?),
            _ => None,
        };
        let mut dearest = Stretch { cost: 0, is_doubtful: ground != Ground::Present };
        let mut run: Cost = 0;
        for (index, pair) in stretch.windows(2).enumerate() {
            let cost = graph.cost([pair[0], pair[1]])?;
            if let Some(profits) = profits.filter(|_| index > 0 && stretch.len() <= MOST_EARNING_VERTICES)
                && let profit @ 1.. = profits.passing(graph, pair[0], [stretch[index - 1], pair[1]])
                && stretch.iter().filter(|&&vertex| vertex == pair[0]).count() == 1
            {
                run = run.saturating_sub(profit);
            }
            run = run.checked_add(cost)?;
            dearest.cost = dearest.cost.max(run);
            dearest.is_doubtful |= doomed.is_some_and(|edge| same(edge, [pair[0], pair[1]]));
        }
        Some(dearest)
    }

    /// A step from one terminal to another that is priced by the survey.
    fn hop(&self, ends: Ends, ground: Ground, doomed: Option<Ends>) -> Option<Stretch> {
        let joins_terminals = |edge: Ends| edge.iter().all(|&end| self.graph.is_terminal(end));
        let survey = self.survey.as_ref().filter(|_| joins_terminals(ends))?;
        if ground == Ground::Profitable {
            let cost = survey.profits.as_ref()?.joins.meeting_level(ends[0], ends[1])?;
            return Some(Stretch { cost, is_doubtful: true });
        }
        let cost = survey.joins.meeting_level(ends[0], ends[1])?;
        // Costs are positive, so a stretch has the edge only if it is longer, or is just that edge.
        let may_use =
            |edge| self.graph.cost(edge).is_none_or(|own| cost > own || cost == own && joins_terminals(edge));
        Some(Stretch { cost, is_doubtful: !survey.is_current || doomed.is_some_and(may_use) })
    }
}

pub(super) fn same([a, b]: Ends, other: Ends) -> bool {
    other == [a, b] || other == [b, a]
}
