//! The shared search. Nothing is deduced at a node but its bound, so a code alone says what it holds (rule 4).

use crate::findings::Shared;
use crate::layout::Layout;
use crate::lp::{Lp, Program, Row, Saved, literals};
use crate::node::{Bounder, Judge, Verdict};
use crate::tuning::{SAVED_COLUMNS, SEARCH_TRIALS, WINDOW_SHARE, WINDOW_SIZES};
use linear::Pseudocosts;
use proof::format::{Record, RingRecord};
use search::{
    Code, Context, Cost, Decision, Expansion, Failure, Fragment, Place, Problem, Receipt, Solution, Trie,
};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

pub struct Tree {
    pub program: Arc<Program>,
    /// A hint, which every jump starts from.
    pub root: Saved,
    pub first: Layout,
    pub bound: Cost,
    pub windows: Shared,
    /// Of all this machine's cursors.
    pub pseudocosts: Arc<Mutex<Pseudocosts>>,
    pub is_certifying: bool,
}

impl Problem for Tree {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Layout::decode(&self.program.whole, solution).map(|layout| layout.cost)
    }

    fn first_solution(&self) -> Solution {
        self.program.expanded(&self.first).solution()
    }

    fn first_bound(&self) -> Cost {
        self.bound
    }

    fn root(&self) -> Option<Place> {
        Some(self.program.model.place())
    }

    fn cursor(self: Arc<Self>) -> Box<dyn search::Cursor> {
        let (code, above, receipt, proof, last_work, owed) = Default::default();
        let mut bounder = Bounder::new(&self.program, &self.root, self.program.has_trees(), SEARCH_TRIALS);
        bounder.pseudocosts = self.pseudocosts.clone();
        Box::new(Cursor { bounder, tree: self, code, above, receipt, proof, last_work, owed })
    }
}

struct Cursor {
    tree: Arc<Tree>,
    code: Code,
    bounder: Bounder,
    /// The LPs of the nearest ancestors, with their depths.
    above: VecDeque<(usize, Saved)>,
    receipt: Receipt,
    /// Of the nodes that were closed since it was last taken.
    proof: Option<Fragment>,
    last_work: u64,
    /// Work that windows are due.
    owed: f64,
}

/// The engine, as a node sees it.
struct Checker<'a, 'b> {
    program: &'a Program,
    code: &'a [Decision],
    context: &'a RefCell<&'b mut dyn Context>,
    receipt: Receipt,
}

impl Judge for Checker<'_, '_> {
    fn cutoff(&self) -> Cost {
        self.context.borrow().cutoff()
    }

    fn offer(&mut self, layout: Layout) {
        if self.context.borrow().best().is_none_or(|best| layout.cost < best.cost) {
            self.context.borrow_mut().offer(self.program.expanded(&layout).solution());
        }
    }

    fn closes(&mut self, lp: &Lp) -> bool {
        let (shift, prices) = lp.prices();
        let receipt = proof::rings::receipt(&self.program.model, &literals(self.code), shift, &prices)
            .unwrap_or_default();
        self.receipt = self.receipt.or_higher(receipt);
        receipt.claim() >= self.cutoff()
    }
}

impl Cursor {
    fn record(&mut self) -> Result<(), Failure> {
        let (shift, prices) = self.bounder.exact.lp.priced(Row::stated);
        let record = Record::Rings(RingRecord::Node { code: literals(&self.code), shift, prices });
        let bytes = proof::frame::encode(&record).map_err(|error| Failure(error.to_string()))?;
        let proof =
            self.proof.get_or_insert_with(|| Fragment { finished: Trie::default(), bytes: Vec::new() });
        proof.finished.merge(&Trie::at(&self.code, Trie::finished(1).with_receipt(self.receipt)));
        proof.bytes.extend(bytes);
        Ok(())
    }

    fn improve(&mut self, context: &mut dyn Context) {
        let Tree { program, windows, .. } = &*self.tree;
        let held = context.best().filter(|held| held.cost < windows.lock().best.cost);
        held.and_then(|held| program.decode(&held.bytes)).into_iter().for_each(|own| windows.offer(own));
        windows.follow(self.bounder.exact.lp.guide(program));
        self.owed -= windows.improve(program, &|| context.interrupted()).unwrap_or(0) as f64;
        let best = windows.lock().best.clone();
        if context.best().is_none_or(|held| best.cost < held.cost) {
            context.offer(program.expanded(&best).solution());
        }
    }
}

impl search::Cursor for Cursor {
    fn jump(&mut self, code: &[Decision]) {
        self.above.clear();
        self.bounder.restore(&self.tree.root);
        (self.code, self.receipt, self.proof) = (code.to_vec(), Receipt::BLANK, None);
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        let program = &*self.tree.program.clone();
        if self.owed > 0.0 && program.map().points().len() > WINDOW_SIZES[1] as usize {
            self.improve(context);
        }
        let context = RefCell::new(context);
        let mut checker = Checker { program, code: &self.code, context: &context, receipt: Receipt::BLANK };
        let stop = || context.borrow().interrupted();
        let verdict = self.bounder.bound(program, &self.code, &mut checker, &stop);
        let lp = &mut self.bounder.exact.lp;
        let is_closed = matches!(verdict, Verdict::Closed) || checker.closes(lp);
        (self.receipt, self.last_work) = (checker.receipt, std::mem::take(&mut lp.work).max(1));
        self.owed += WINDOW_SHARE * self.last_work as f64;
        context.borrow_mut().raise_bound(self.receipt.claim());
        match verdict {
            _ if is_closed && self.tree.is_certifying => self.record().map(|()| Expansion::Closed),
            _ if is_closed => Ok(Expansion::Closed),
            Verdict::Split(decision) => Ok(Expansion::Split(decision)),
            _ if stop() => Ok(Expansion::Interrupted),
            _ => Err(Failure(format!("node {:?} has no choice left, and will not close", self.code))),
        }
    }

    fn last_work(&self) -> u64 {
        self.last_work
    }

    fn descend(&mut self, decision: Decision) {
        match self.above.back().filter(|(depth, _)| *depth == self.code.len()) {
            Some((_, saved)) => self.bounder.restore(saved),
            None => self.above.push_back((self.code.len(), self.bounder.save())),
        }
        if self.above.len() > (SAVED_COLUMNS / self.tree.program.column_count()).max(1) {
            self.above.pop_front();
        }
        self.code.push(decision);
        self.receipt = Receipt::BLANK;
    }

    fn ascend(&mut self) {
        self.code.pop();
        self.receipt = Receipt::BLANK;
        self.above.pop_back_if(|(depth, _)| *depth > self.code.len());
    }

    fn receipt(&self) -> Option<(Place, Receipt)> {
        Some((self.tree.program.model.place(), self.receipt))
    }

    fn take_fragment(&mut self, _however_small: bool) -> Option<Fragment> {
        self.proof.take()
    }
}
