//! Where a search is, and how much work it has spent below each node on the way there.

use search::{Code, Cost, Decision};

use crate::tuning::TRIAL_FEWEST_NODES;

/// A subtree, and work that the leader has spent in it under the present cutoff.
#[derive(Clone)]
pub(super) struct Sample {
    pub code: Code,
    pub work: u64,
}

#[derive(Clone, Copy, Default)]
struct Count {
    work: u64,
    nodes: u64,
}

#[derive(Default)]
pub(super) struct Position {
    code: Code,
    /// The count on entering each node of the path, from that of the last jump.
    entered: Vec<Count>,
    count: Count,
    cutoff: Cost,
    /// Of the finished subtrees, the one whose work is nearest to `wanted`.
    finished: Option<Sample>,
    wanted: u64,
}

impl Position {
    pub fn code(&self) -> &[Decision] {
        &self.code
    }

    /// The depth of the last jump.
    pub fn top(&self) -> usize {
        self.code.len() + 1 - self.entered.len()
    }

    pub fn work(&self) -> u64 {
        self.count.work
    }

    pub fn count_node(&mut self, work: u64) {
        self.count = Count { work: self.count.work + work, nodes: self.count.nodes + 1 };
    }

    /// Work under a higher cutoff says nothing of what a subtree takes now.
    pub fn notice_cutoff(&mut self, cutoff: Cost) {
        if std::mem::replace(&mut self.cutoff, cutoff) != cutoff {
            self.entered.fill(self.count);
            self.finished = None;
        }
    }

    pub fn jump(&mut self, code: &[Decision]) {
        (self.code, self.entered) = (code.to_vec(), vec![self.count]);
    }

    pub fn descend(&mut self, decision: Decision) {
        self.code.push(decision);
        self.entered.push(self.count);
    }

    pub fn ascend(&mut self) {
        let miss = |work: u64| (work as f64 / self.wanted as f64).ln().abs();
        if let Some(work) = self.entered.pop().and_then(|entered| self.work_since(entered))
            && work >= self.wanted / 4
            && self.finished.as_ref().is_none_or(|known| miss(work) < miss(known.work))
        {
            self.finished = Some(Sample { code: self.code.clone(), work });
        }
        self.code.pop();
    }

    /// The best finished sample since the last call. The next should have about `wanted` work.
    pub fn take_finished(&mut self, wanted: u64) -> Option<Sample> {
        self.wanted = wanted;
        self.finished.take()
    }

    /// The deepest node of the path that has had at least this much work.
    pub fn open(&self, least: u64) -> Option<Sample> {
        let mut works = self.entered.iter().map(|&entered| self.work_since(entered)).enumerate().rev();
        let (index, work) =
            works.find_map(|(index, work)| Some((index, work.filter(|&work| work >= least)?)))?;
        Some(Sample { code: self.code[..self.top() + index].to_vec(), work })
    }

    fn work_since(&self, entered: Count) -> Option<u64> {
        (self.count.nodes - entered.nodes >= TRIAL_FEWEST_NODES).then(|| self.count.work - entered.work)
    }
}
