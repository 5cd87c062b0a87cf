//! What clients are told of a job: its best whole solution, a lower bound, and how it ended. It only grows.

use super::ballot::{Ballot, Price};
use super::disk_format::since;
use crate::{Digest, PeerId};
use search::{Cost, Instance, Solution, Unrounded};
use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// Accepted, and not yet presolved.
    Queued,
    Running,
    Optimal,
    Infeasible,
    /// Stopped unproved, at the job's time limit or gap.
    TimeLimit,
    Cancelled,
    Failed,
    Forgotten,
}

/// An outcome whose solutions are valid.
pub struct Verified(pub(crate) Verdict);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Verdict {
    pub best: Option<Arc<Solution>>,
    /// Only where costs were rounded: the best in the user's own numbers, which is the one shown (rule 9).
    pub cheapest: Option<(Unrounded, Arc<Solution>)>,
    pub end: Option<End>,
    /// No solution costs less. If the job is verified, the checker has passed it (rule 13).
    #[serde(deserialize_with = "since::<10, _, _>")]
    pub bound: Option<Cost>,
    /// Names the tree that is shown. A new find has none, and so displaces only a dearer tree.
    #[serde(deserialize_with = "since::<13, _, _>")]
    pub ballot: Option<Ballot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct End {
    pub kind: EndKind,
    /// The most that any peer which ended it has said. It is checked only as far as the verdict's own bound goes.
    pub lower_bound: Cost,
    pub nodes: u64,
    pub elapsed: Duration,
    pub failure: Option<String>,
    /// The peer that ended it, so that an operator knows whose log to read.
    pub by: Option<PeerId>,
    /// The plan that it searched last, which is the one to collect a proof for.
    pub plan: Option<Digest>,
}

/// Later kinds beat earlier ones (rule 7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum EndKind {
    Stopped,
    Failed,
    Cancelled,
    Infeasible,
    Optimal,
    Forgotten,
}

impl EndKind {
    pub fn status(self) -> Status {
        match self {
            Self::Stopped => Status::TimeLimit,
            Self::Failed => Status::Failed,
            Self::Cancelled => Status::Cancelled,
            Self::Infeasible => Status::Infeasible,
            Self::Optimal => Status::Optimal,
            Self::Forgotten => Status::Forgotten,
        }
    }
}

/// A verdict's place in the order of verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    pub cost: Cost,
    pub unrounded: Option<Unrounded>,
    pub end: Option<EndKind>,
    /// Without one a mark says nothing of bounds: it is final, or leaves them out.
    pub bound: Option<Cost>,
    /// The end's bound where that is the greater, as only one that release 0.2 stored can be, and otherwise 0.
    /// Only a stopped job has one. It travels in the verdict alone, so that nobody takes it for checked (rule 13).
    pub unchecked: Option<Cost>,
    /// Without one, any tree of that price will do.
    #[serde(deserialize_with = "since::<13, _, _>")]
    pub ballot: Option<Ballot>,
}

impl Mark {
    /// Of a running job.
    pub fn of_cost(cost: Cost) -> Self {
        Self { cost, unrounded: None, end: None, bound: None, unchecked: None, ballot: None }
    }

    pub fn without_bound(self) -> Self {
        Self { bound: None, ..self }
    }

    pub fn without_ballot(self) -> Self {
        Self { ballot: None, ..self }
    }

    /// Without all that travels in marks alone, so it changes only when the verdict itself must be sent again.
    pub fn bare(self) -> Self {
        Self { ballot: self.ballot.map(|ballot| Ballot::first(ballot.tree)), ..self.without_bound() }
    }

    pub fn price(self) -> Price {
        self.unrounded.map_or(Price::Counted(self.cost), Price::Unrounded)
    }

    /// Whether no other tree of its price can be shown.
    pub fn is_chosen(self) -> bool {
        self.ballot.is_none_or(Ballot::is_chosen)
    }

    pub fn chosen(self) -> Self {
        Self { ballot: self.ballot.map(Ballot::chosen), ..self }
    }

    pub fn has_tree_of(self, other: Self) -> bool {
        self.ballot.map(|it| it.tree) == other.ballot.map(|it| it.tree)
    }

    /// Of the cheaper price.
    fn joined_ballot(self, other: Self) -> Option<Ballot> {
        let cheapest = [self, other].into_iter().filter(|it| it.price() <= self.price().min(other.price()));
        cheapest.filter_map(|it| it.ballot).reduce(Ballot::join)
    }

    /// With all that it can take of that ballot without another tree.
    pub fn with_ballot_of(self, other: Self) -> Self {
        let joined = Self { ballot: self.joined_ballot(other), ..self };
        if self.price() == other.price() && joined.has_tree_of(self) { joined } else { self }
    }

    /// Whether a peer at this mark needs more than `other` and the bound in it to come as far.
    pub fn needs_verdict_of(self, other: Self) -> bool {
        !self.with_ballot_of(other).covers(other.without_bound())
    }

    /// Whether it has a tree that a peer at `other` must take: a cheaper one, or the leader among equals.
    pub fn has_better_tree_than(self, other: Self) -> bool {
        self.is_cheaper_than(other) || self.wins_tie_with(other)
    }

    fn wins_tie_with(self, other: Self) -> bool {
        let ballots = self.ballot.zip(other.ballot).filter(|_| self.price() == other.price());
        ballots.is_some_and(|(mine, theirs)| mine.join(theirs).tree != theirs.tree)
    }

    pub fn is_cheaper_than(self, other: Self) -> bool {
        self.cost < other.cost || self.unrounded.is_some_and(|cost| other.is_dearer_than(cost))
    }

    fn is_dearer_than(self, cost: Unrounded) -> bool {
        self.unrounded.is_none_or(|own| cost < own)
    }

    /// For a job of which too many disks have lost their records. Anything may have been shown, so it is above every
    /// verdict but those that none could beat. No verdict has both a cost and this end.
    pub fn of_lost_job() -> Self {
        Self { end: Some(EndKind::Infeasible), ..Self::of_cost(0) }
    }

    pub fn of_forgotten_job() -> Self {
        Self { end: Some(EndKind::Forgotten), ..Self::of_cost(Cost::MAX) }
    }

    pub fn is_of_lost_job(self) -> bool {
        self.end == Some(EndKind::Infeasible) && self.cost < Cost::MAX
    }

    /// Whether this says at least as much as `other`.
    pub fn covers(self, other: Self) -> bool {
        match (self.is_of_lost_job(), other.is_of_lost_job()) {
            (true, false) => return !other.is_unbeatable(),
            (false, true) => return self.is_unbeatable(),
            _ => {}
        }
        let reaches =
            |mine: Option<Cost>, theirs| mine.zip(theirs).is_none_or(|(mine, theirs)| mine >= theirs);
        let has_bounds = reaches(self.bound, other.bound)
            && reaches(self.unchecked.map(|own| own.max(self.bound.unwrap_or(0))), other.unchecked);
        let has_trees = !other.is_cheaper_than(self) && self.joined_ballot(other) == self.ballot;
        self.is_forgotten() || (has_trees && self.end >= other.end && has_bounds)
    }

    /// The least mark that covers both.
    pub fn join(self, other: Self) -> Self {
        let end = self.end.max(other.end);
        if end == Some(EndKind::Forgotten) {
            return Self::of_forgotten_job();
        } else if self.is_of_lost_job() || other.is_of_lost_job() {
            return if self.covers(other) { self } else { other };
        }
        let unrounded = self.unrounded.into_iter().chain(other.unrounded).min();
        Self { unrounded, end, ballot: self.joined_ballot(other), ..Self::of_cost(self.cost.min(other.cost)) }
            .with_bounds(self.bound.max(other.bound), self.unchecked.max(other.unchecked))
    }

    fn with_bounds(self, bound: Option<Cost>, at_end: Option<Cost>) -> Self {
        let unchecked = at_end.map(|said| if Some(said) > bound { said } else { 0 });
        let [bound, unchecked] = [bound, unchecked].map(|bound| bound.filter(|_| !self.is_final()));
        Self { bound, unchecked, ..self }
    }

    /// Whether a record with this mark shows that its peer has had the job's file.
    pub fn needed_the_file(self) -> bool {
        self.cost < Cost::MAX || self.end.is_some()
    }

    pub fn is_proved(self) -> bool {
        matches!(self.end, Some(EndKind::Infeasible | EndKind::Optimal))
    }

    /// No search can change it.
    pub fn is_final(self) -> bool {
        self.end >= Some(EndKind::Infeasible)
    }

    /// No other copy can be cheaper. After rounding one always may, with a tree that the search passed over.
    pub fn is_unbeatable(self) -> bool {
        self.is_final() && self.unrounded.is_none()
    }

    pub fn is_forgotten(self) -> bool {
        self.end == Some(EndKind::Forgotten)
    }
}

/// The bytes of a solution that is only on the disk. Any bytes are some file's tree, so no user may know these. They never
/// leave the process.
static STUB: LazyLock<Vec<u8>> =
    LazyLock::new(|| [0, 1].map(|half| RandomState::new().hash_one(half).to_le_bytes()).concat());

pub fn abridge(solution: &mut Arc<Solution>) {
    *solution = Arc::new(Solution { cost: solution.cost, bytes: STUB.clone() });
}

/// Its solutions, for a peer that has no room for them. An abridged verdict is never shown, sent or stored.
impl Verdict {
    pub fn solutions(&self) -> impl Iterator<Item = &Arc<Solution>> {
        self.best.iter().chain(self.cheapest.iter().map(|(_, solution)| solution))
    }

    pub fn is_priced_as_in(&self, instance: &dyn Instance) -> bool {
        self.solutions().all(|tree| instance.cost_of(&tree.bytes) == Some(tree.cost))
    }

    /// Of those that are here.
    pub fn bytes(&self) -> u64 {
        self.solutions().filter(|it| it.bytes != *STUB).map(|it| it.bytes.len() as u64).sum()
    }

    /// Leaves only their costs.
    pub fn abridge(&mut self) {
        self.best.iter_mut().chain(self.cheapest.iter_mut().map(|(_, solution)| solution)).for_each(abridge);
    }

    pub fn is_abridged(&self) -> bool {
        self.solutions().any(|solution| solution.bytes == *STUB)
    }

    /// Takes the solutions of a whole verdict in place of their stubs.
    pub fn fill_from(&mut self, whole: &Self) {
        let is_same = self.mark().has_tree_of(whole.mark());
        if let Some((stub, best)) = self.best.as_mut().zip(whole.best.as_ref())
            && (&stub.bytes[..], stub.cost) == (&STUB[..], best.cost)
            && (is_same || self.cheapest.is_some())
        {
            stub.clone_from(best);
        }
        if let Some(((cost, stub), (same, cheapest))) = self.cheapest.as_mut().zip(whole.cheapest.as_ref())
            && (&stub.bytes[..], &*cost) == (&STUB[..], same)
            && is_same
        {
            stub.clone_from(cheapest);
        }
    }
}

impl Verdict {
    pub fn of(best: Arc<Solution>) -> Self {
        Self { best: Some(best), ..Self::default() }
    }

    /// With its cost in the file's own numbers, if those were rounded.
    pub fn found(best: Arc<Solution>, unrounded: Option<Unrounded>) -> Self {
        Self { cheapest: unrounded.map(|cost| (cost, best.clone())), ..Self::of(best) }
    }

    pub fn mark(&self) -> Mark {
        let cost = self.best.as_ref().map_or(Cost::MAX, |best| best.cost);
        let unrounded = self.cheapest.as_ref().map(|&(cost, _)| cost);
        let end = self.end.as_ref().map(|end| end.kind);
        Mark { unrounded, end, ballot: self.ballot, ..Mark::of_cost(cost) }
            .with_bounds(Some(self.lower_bound()), self.end.as_ref().map(|end| end.lower_bound))
    }

    pub fn lower_bound(&self) -> Cost {
        self.bound.unwrap_or(0)
    }

    /// A bound needs no verifying here, so a mark is enough to pass one on.
    pub fn raise_bound(&mut self, bound: Option<Cost>) {
        self.bound = self.bound.max(bound.filter(|&bound| bound > 0));
    }

    /// Nor does a ballot, if the tree here leads it.
    pub fn take_ballot_of(&mut self, mark: Mark) {
        self.ballot = self.mark().with_ballot_of(mark).ballot;
    }

    pub fn shown(&self) -> Option<&Arc<Solution>> {
        self.cheapest.as_ref().map(|(_, solution)| solution).or(self.best.as_ref())
    }

    /// Takes what it can verify. Without the instance that is no solution, and so no proof of one (rule 2),
    /// no stop that rests on one, nor that there is none.
    pub fn merge(&mut self, other: &Self, instance: Option<&dyn Instance>) {
        let price = |best: &Solution| instance?.cost_of(&best.bytes);
        let is_valid = |best: &Solution| price(best) == Some(best.cost);
        let unrounded = |tree: &Solution| instance?.unrounded_cost_of(&tree.bytes);
        let has_none = || instance.is_some_and(|instance| !instance.has_solution());
        self.merge_if(other, unrounded, is_valid, has_none);
    }

    /// For a peer with no memory to read the file. The sender has verified the solution, and nothing here prunes with it.
    pub fn merge_unread(&mut self, other: &Self) {
        self.merge_if(other, |_| other.mark().unrounded, |best| best.bytes != *STUB, || true);
    }

    fn take_trees(
        &mut self,
        other: &Self,
        unrounded: impl Fn(&Solution) -> Option<Unrounded>,
        is_valid: impl Fn(&Solution) -> bool,
    ) {
        let (mine, theirs) = (self.mark(), other.mark());
        let (wins_tie, mut has_won) = (theirs.wins_tie_with(mine), false);
        let is_wanted = |cost| mine.is_dearer_than(cost) || (wins_tie && mine.unrounded == Some(cost));
        // A solution that has just been found is its own cheapest.
        if let Some(tree) = other.shown()
            && theirs.unrounded.is_none_or(is_wanted)
            && let Some(cost) = unrounded(tree).filter(|&cost| is_wanted(cost) && is_valid(tree))
        {
            (self.cheapest, has_won) = (Some((cost, tree.clone())), true);
        }
        if let Some(best) = &other.best
            && (best.cost < mine.cost || (wins_tie && mine.unrounded.is_none()))
            && is_valid(best)
        {
            (self.best, has_won) = (Some(best.clone()), has_won || self.cheapest.is_none());
        }
        if has_won {
            let joined = mine.joined_ballot(theirs).filter(|_| self.mark().price() == theirs.price());
            self.ballot = joined.or_else(|| self.shown().map(|tree| Ballot::of(tree)));
        }
        self.take_ballot_of(theirs);
    }

    fn merge_if(
        &mut self,
        other: &Self,
        unrounded: impl Fn(&Solution) -> Option<Unrounded>,
        is_valid: impl Fn(&Solution) -> bool,
        has_none: impl Fn() -> bool,
    ) {
        self.take_trees(other, unrounded, is_valid);
        let (mine, theirs) = (self.mark(), other.mark());
        self.raise_bound(mine.bound.max(theirs.bound));
        let supported = match theirs.end {
            Some(EndKind::Optimal) => self.best.is_some() && mine.cost == theirs.cost,
            Some(EndKind::Infeasible) => self.best.is_none() && theirs.end > mine.end && has_none(),
            // It may have stopped because its tree was within the gap.
            Some(EndKind::Stopped) => mine.cost <= theirs.cost,
            _ => true,
        };
        if theirs.end > mine.end && supported {
            self.end.clone_from(&other.end);
        }
        if let Some(end) = self.end.as_mut().filter(|end| end.kind < EndKind::Infeasible) {
            end.lower_bound = end.lower_bound.max(mine.unchecked.max(theirs.unchecked).unwrap_or(0));
        }
        if self.mark().is_forgotten() {
            (self.best, self.cheapest, self.ballot) = (None, None, None);
        }
    }
}

#[test]
fn only_a_verdict_that_none_could_beat_makes_up_for_a_lost_job() {
    let (lost, ended) = (Mark::of_lost_job(), |end, cost| Mark { end: Some(end), ..Mark::of_cost(cost) });
    let optimal = ended(EndKind::Optimal, 7);
    let rounded = Mark { unrounded: Some(Unrounded([1; 4])), ..optimal };
    let above = [optimal, ended(EndKind::Infeasible, Cost::MAX), ended(EndKind::Forgotten, Cost::MAX)];
    let below = [rounded, ended(EndKind::Cancelled, 7), Mark::of_cost(0)];
    for (high, low) in above.map(|it| (it, lost)).into_iter().chain(below.map(|it| (lost, it))) {
        assert!(high.covers(low) && !low.covers(high));
        assert_eq!([high.join(low), low.join(high)], [high; 2]);
    }
}

#[test]
fn rival_ends_come_to_show_the_greater_bound_and_not_as_checked() {
    let ended = |kind, lower_bound| {
        let elapsed = Duration::ZERO;
        let end = End { kind, lower_bound, nodes: 0, elapsed, failure: None, by: None, plan: None };
        Verdict { end: Some(end), ..Verdict::default() }
    };
    for kind in [EndKind::Stopped, EndKind::Cancelled] {
        let (low, high) = (ended(kind, 0), ended(EndKind::Stopped, 9));
        assert!(!low.mark().covers(high.mark()) && !low.mark().without_bound().covers(high.mark()));
        for (mut merged, other) in [(low.clone(), &high), (high.clone(), &low)] {
            merged.merge(other, None);
            assert_eq!(merged, ended(kind, 9));
            assert_eq!(merged.mark(), low.mark().join(high.mark()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use search::Problem;
    use search::synthetic::Synthetic;

    #[test]
    fn a_stop_at_a_limit_is_taken_only_with_its_tree_and_a_cancellation_at_once() {
        let tree = Synthetic::new(3, 0);
        for (kind, is_taken_alone) in [(EndKind::Stopped, false), (EndKind::Cancelled, true)] {
            let (failure, by, plan, elapsed) = Default::default();
            let end = Some(End { kind, lower_bound: 0, nodes: 0, elapsed, failure, by, plan });
            let theirs = Verdict { end, ..Verdict::of(Arc::new(tree.first_solution())) };
            let mut mine = Verdict::default();
            mine.merge(&theirs, None);
            assert_eq!(mine.end.is_some(), is_taken_alone);
            mine.merge(&theirs, Some(&tree));
            assert_eq!(mine.mark().without_ballot(), theirs.mark());
        }
    }
}

#[test]
fn no_known_bytes_pass_for_a_stub() {
    let bytes = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff stub".to_vec();
    let mut verdict = Verdict::of(Arc::new(Solution { cost: 1, bytes }));
    assert!(!verdict.is_abridged());
    verdict.abridge();
    assert!(verdict.is_abridged());
}
