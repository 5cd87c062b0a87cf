//! Runs the plain solver, which knows no rule. Its bounds hold as they are, and its trees are mended on the side.

use crate::crew::{Crew, Stop};
use crate::forest::Forest;
use crate::heuristic::{guide_of_edges, improved, repaired};
use crate::model::Model;
use crate::tuning::QUICK_MOVES;
use search::tasks::Board;
use search::{Context, Cost, Failure, Presolver, Slice, Solution};
use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

pub struct Relaxation {
    pub presolver: Box<dyn Presolver>,
    /// The plain solver's best tree.
    pub tree: Option<Arc<Solution>>,
}

impl Relaxation {
    pub fn run(&mut self, model: &Model, threads: usize, outer: &mut dyn Context) -> Result<Slice, Failure> {
        let ((trees, to_mend), (done, mended), stop) = (channel(), channel(), Stop::default());
        Crew::new(threads.div_ceil(4))?.beside(
            || mend(model, to_mend, done, &stop),
            || {
                let mut context = Relaxed { model, outer: outer.into(), tree: &mut self.tree, trees, mended };
                let _stopping = stop.set_on_drop();
                self.presolver.run(threads, &mut context)
            },
        )
    }
}

/// Only ever the latest tree.
fn mend(model: &Model, trees: Receiver<Vec<u32>>, done: Sender<Solution>, stop: &Stop) {
    let network = &model.network;
    while let Ok(edges) = trees.recv() {
        if stop.is_set() {
            break;
        }
        let guide = guide_of_edges(network, &trees.try_iter().last().unwrap_or(edges));
        let forest = repaired(network, &guide, stop);
        _ = done.send(forest.solution(network));
        let (forest, _) = improved(network, (forest.clone(), &[forest]), &guide, QUICK_MOVES, 0, stop);
        _ = done.send(forest.solution(network));
    }
}

/// The plain solver's window on the engine.
struct Relaxed<'a, 'b> {
    model: &'a Model,
    outer: RefCell<&'b mut dyn Context>,
    tree: &'a mut Option<Arc<Solution>>,
    trees: Sender<Vec<u32>>,
    mended: Receiver<Solution>,
}

impl Context for Relaxed<'_, '_> {
    fn cutoff(&self) -> Cost {
        self.tree.as_ref().map_or(Cost::MAX, |tree| tree.cost)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.tree.clone()
    }

    fn offer(&mut self, tree: Solution) {
        let is_news = tree.cost < self.cutoff();
        let Some(edges) = is_news.then(|| self.model.file.edge_ids_of(&tree.bytes)).flatten() else { return };
        *self.tree = Some(Arc::new(tree));
        match Forest::of_edges(&self.model.network, &edges) {
            Some(forest) => self.outer.get_mut().offer(forest.solution(&self.model.network)),
            None => _ = self.trees.send(edges),
        }
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.outer.get_mut().raise_bound(self.model.net(bound));
    }

    fn interrupted(&self) -> bool {
        self.mended.try_iter().for_each(|solution| self.outer.borrow_mut().offer(solution));
        self.outer.borrow().interrupted()
    }

    fn wants_pause(&self) -> bool {
        self.outer.borrow().wants_pause()
    }

    fn threads(&self) -> RangeInclusive<usize> {
        self.outer.borrow().threads()
    }

    fn helpers(&self) -> usize {
        self.outer.borrow().helpers()
    }

    fn board(&self) -> Arc<Board> {
        self.outer.borrow().board()
    }
}
