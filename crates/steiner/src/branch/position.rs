//! Where a search is, and how much work it has spent below each node on the way there.

use search::{Code, Cost, Decision};

/// A subtree, and work that the leader has spent in it under the present cutoff.
#[derive(Clone)]
pub(super) struct Sample {
    pub code: Code,
    pub work: u64,
}

#[derive(Default)]
pub(super) struct Position {
    code: Code,
    /// The work so far on entering each node of the path, from that of the last jump.
    entered: Vec<u64>,
    work: u64,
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
        self.work
    }

    pub fn cutoff(&self) -> Cost {
        self.cutoff
    }

    pub fn count(&mut self, work: u64) {
        self.work += work;
    }

    /// Work under a higher cutoff says nothing of what a subtree takes now.
    pub fn notice_cutoff(&mut self, cutoff: Cost) {
        if std::mem::replace(&mut self.cutoff, cutoff) != cutoff {
            self.entered.fill(self.work);
            self.finished = None;
        }
    }

    pub fn jump(&mut self, code: &[Decision]) {
        (self.code, self.entered) = (code.to_vec(), vec![self.work]);
    }

    pub fn descend(&mut self, decision: Decision) {
        self.code.push(decision);
        self.entered.push(self.work);
    }

    pub fn ascend(&mut self) {
        let work = self.work - self.entered.pop().unwrap_or(self.work);
        let miss = |work: u64| (work as f64 / self.wanted as f64).ln().abs();
        if work >= self.wanted / 4 && self.finished.as_ref().is_none_or(|known| miss(work) < miss(known.work))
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

    /// The deepest node of the path that has had this much work, which is then all that is claimed for it.
    pub fn open(&self, work: u64) -> Option<Sample> {
        let index = self.entered.iter().rposition(|entered| self.work - entered >= work)?;
        Some(Sample { code: self.code[..self.top() + index].to_vec(), work })
    }
}
