//! Chooses the bound again below the root: the others search a subtree that the leader has searched.
//!
//! No estimate comes into it. A bound's gap at the root says little, since a few branches may close most of it.
//! The trial proves nothing, so it needs no evidence.

use super::{DepthFirst, Engine, Searcher};
use crate::Technique;
use crate::aside::Aside;
use crate::evidence::Notes;
use crate::part::Part;
use crate::part::Size;
use crate::tuning::{SWITCH_MARGIN, UNPAID_RATIO};
use search::{Code, Context};
use std::sync::Arc;

pub(super) struct Trial {
    leader: Engine,
    /// The subtree, and the work in which a challenger must finish it.
    code: Code,
    allowance: u64,
    /// Those that have yet to try, last first.
    waiting: Vec<Engine>,
    attempt: Option<Attempt>,
    /// Those that were still warming up when they lost. They keep what they have done.
    warming: Vec<(Engine, Box<dyn Searcher>)>,
}

struct Attempt {
    engine: Engine,
    searcher: Box<dyn Searcher>,
    search: DepthFirst,
    /// The work at which it has lost. Its first node is a cold start, after which the count begins again.
    limit: u64,
}

impl Trial {
    pub fn new(leader: Engine) -> Self {
        Self {
            leader,
            code: Code::new(),
            allowance: 0,
            waiting: Vec::new(),
            attempt: None,
            warming: Vec::new(),
        }
    }

    pub fn leader(&self) -> Engine {
        self.leader
    }

    pub fn is_running(&self) -> bool {
        self.attempt.is_some() || !self.waiting.is_empty()
    }

    pub fn start(&mut self, part: &Part, allowance: u64, code: Code) {
        let size = Size::of(part.graph());
        // An unfinished root is kept, so it may take several rounds.
        let can_afford =
            |engine: &Engine| engine.guess(size) <= (UNPAID_RATIO / SWITCH_MARGIN * allowance) as f64;
        let challengers =
            Engine::ALL.into_iter().rev().filter(|&engine| engine != self.leader && engine.can_search(part));
        self.waiting =
            challengers.filter(|_| part.settings.uses(Technique::Challenger)).filter(can_afford).collect();
        (self.code, self.allowance) = (code, allowance);
    }

    /// Works for about `budget`. Returns the work, and the new leader if there is one.
    pub fn run(&mut self, part: &Arc<Part>, budget: u64, context: &mut dyn Context) -> (u64, Option<Engine>) {
        let allowance = self.allowance;
        let next = || {
            let engine = self.waiting.pop()?;
            let kept =
                self.warming.extract_if(.., |(kept, _)| *kept == engine).next().map(|(_, searcher)| searcher);
            let mut searcher = kept.unwrap_or_else(|| engine.searcher(part.clone(), Notes::default()));
            searcher.jump(&self.code);
            let limit = searcher.work() + allowance;
            Some(Attempt { engine, searcher, search: DepthFirst::default(), limit })
        };
        let Some(mut attempt) = self.attempt.take().or_else(next) else { return (0, None) };
        let (before, is_cold) = (attempt.searcher.work(), attempt.search.nodes == 0);
        let (notes, context) = (&Notes::default(), &mut Aside(context, drop));
        let until = attempt.limit.min(before.saturating_add(budget));
        let is_finished = if is_cold {
            let expansion = attempt.searcher.expand(context, until).filter(|_| !context.interrupted());
            attempt.limit = expansion.map_or(attempt.limit, |_| attempt.searcher.work() + allowance);
            expansion
                .is_some_and(|expansion| !attempt.search.advance(expansion, &mut *attempt.searcher, notes))
        } else {
            attempt.search.run(&mut *attempt.searcher, notes, context, until)
        };
        let work = attempt.searcher.work();
        let is_in_time = work < attempt.limit && !context.interrupted();
        if is_finished || !is_in_time {
            tracing::trace!(challenger = ?attempt.engine, is_finished, work, allowance, nodes = attempt.search.nodes);
        }
        if is_finished && is_in_time {
            self.leader = attempt.engine;
            self.waiting.clear();
            return (work - before, Some(attempt.engine));
        }
        if is_in_time {
            self.attempt = Some(attempt);
        } else if attempt.search.nodes == 0 {
            self.warming.push((attempt.engine, attempt.searcher));
        }
        (work - before, None)
    }
}
