//! What the trees of large, rounded jobs cost in their files' own numbers. Finding that out takes a parse, so it is done
//! once for each tree, and not for each read.

use crate::lock;
use api::{Answer, Decimal};
use protocol::{Digest, JobId, JobView, Status};
use search::Cost;
use std::collections::VecDeque;
use std::sync::Mutex;
use steiner::format::Amount;

const MOST_KEPT: usize = 32;

/// Newest first, and without edges.
#[derive(Default)]
pub struct Priced(Mutex<VecDeque<(Key, Answer)>>);

type Key = (JobId, Option<Digest>, Option<Cost>, Status);

fn key(view: &JobView) -> Key {
    (view.job, view.tree, view.best.as_ref().map(|best| best.cost), view.status)
}

impl Priced {
    pub fn keep(&self, view: &JobView, answer: &Answer) {
        let mut all = lock(&self.0);
        all.retain(|((job, ..), _)| *job != view.job);
        all.push_front((key(view), answer.clone()));
        all.truncate(MOST_KEPT);
    }

    /// The outline, with all that the file would add to it.
    pub fn complete(&self, view: &JobView, outline: &Answer) -> Option<Answer> {
        let known = lock(&self.0).iter().find(|(other, _)| *other == key(view))?.1.clone();
        let Answer { status, cost, rounded, notes, instance, .. } = known;
        let amount = |number: &Option<Decimal>| Amount::parse(number.as_ref()?.as_str());
        let gap =
            amount(&cost).zip(amount(&outline.lower_bound)).map(|(cost, bound)| cost.share_above(&bound));
        Some(Answer { status, cost, rounded, notes, instance, gap, ..outline.clone() })
    }
}

#[test]
fn a_tree_is_priced_once_whatever_becomes_of_the_bound() {
    let view = |name| JobView { tree: Some(Digest([name; 16])), ..super::watched::running_job() };
    let number = |text: &str| serde_json::from_str::<Option<Decimal>>(text).unwrap();
    let outline =
        Answer { lower_bound: number("5"), ..crate::answer::outline(&view(1), &Default::default()) };
    let priced = Priced::default();
    priced.keep(&view(1), &Answer { cost: number("10"), lower_bound: number("0"), ..outline.clone() });
    let answer = priced.complete(&view(1), &outline).unwrap();
    assert_eq!((answer.cost.unwrap().as_str(), answer.gap), ("10", Some(0.5)));
    assert!(priced.complete(&view(2), &outline).is_none());
}
