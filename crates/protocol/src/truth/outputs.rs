//! The outputs of a job's tasks since its last draft, for a planner that begins again from that draft.
//!
//! It asks for them in the order in which they were first needed, so the oldest are kept. Losing one costs its task's time.
//! Those for which there is no room here go to the [store](super::output_store).

use crate::base::snapshot::{NamedOutput, weight};
use crate::base::tuning::MOST_KEPT_OUTPUTS;
use search::tasks::{Name, Output};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Outputs {
    /// In the order in which they came, each with the boot of a planner that has it.
    held: Vec<(Name, Output, Option<u32>)>,
    places: BTreeMap<Name, usize>,
    bytes: usize,
    /// How many of them each receiver has been sent, by its boot.
    sent: BTreeMap<u32, usize>,
}

impl Outputs {
    /// Returns whether a checkpoint would change.
    pub(super) fn add(&mut self, task: Name, output: Output, planner: Option<u32>) -> bool {
        let is_kept = !self.places.contains_key(&task) && self.has_room_for(&output);
        if is_kept {
            self.bytes += weight(&output);
            self.places.insert(task, self.held.len());
            self.held.push((task, output, planner));
        }
        is_kept
    }

    pub fn has_room_for(&self, output: &Output) -> bool {
        self.bytes + weight(output) <= MOST_KEPT_OUTPUTS
    }

    pub fn get(&self, task: Name) -> Option<&Output> {
        Some(&self.held[*self.places.get(&task)?].1)
    }

    pub fn tasks(&self) -> impl Iterator<Item = Name> {
        self.places.keys().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn has_news_for(&self, boot: u32) -> bool {
        self.sent.get(&boot).map_or(0, |&sent| sent) < self.held.len()
    }

    /// Each is given once for each boot.
    pub fn take_news_for(&mut self, boot: u32) -> impl Iterator<Item = NamedOutput> {
        let sent = self.sent.insert(boot, self.held.len()).unwrap_or(0);
        self.held[sent..].iter().filter(move |(.., planner)| *planner != Some(boot)).map(named)
    }

    pub(super) fn to_save(&self) -> Vec<NamedOutput> {
        self.held.iter().map(named).collect()
    }
}

fn named((task, output, _): &(Name, Output, Option<u32>)) -> NamedOutput {
    (*task, output.to_vec().into())
}

#[test]
fn a_checkpoint_holds_all_the_outputs_that_are_kept_and_fits_a_message() {
    let mut outputs = Outputs::default();
    for kind in 0..40 {
        let task = search::tasks::Task::new(&kind.to_string(), Vec::new()).name();
        let is_news = outputs.add(task, vec![0; 1 << 20].into(), None);
        assert_eq!((is_news, outputs.get(task).is_some()), (kind < 30, kind < 30));
    }
    assert_eq!(outputs.to_save().len(), 30);
    assert!(postcard::to_stdvec(&outputs.to_save()).unwrap().len() < crate::base::tuning::MAX_MESSAGE_BYTES);
}

#[test]
fn so_does_a_draft_that_is_full_of_outputs_of_any_size() {
    use crate::base::message::Body;
    use crate::base::snapshot::PlanOffer;
    for bytes in [0, 128, 16 << 10, MOST_KEPT_OUTPUTS - weight(&Output::default())] {
        let mut draft = super::Search::of_draft(PlanOffer::draft(crate::BlobId::of(&[]), None), [].into());
        for kind in 0..=MOST_KEPT_OUTPUTS / weight(&vec![0; bytes]) {
            let task = search::tasks::Task::new(&kind.to_string(), Vec::new()).name();
            draft.add_output(task, vec![0; bytes].into(), None);
        }
        let body = Body::Kept(crate::Digest([0; 16]), draft.snapshot());
        let length = crate::base::outbox::Outbox::for_test(0, 0).encode(&body).len();
        assert!((1 << 20..MOST_KEPT_OUTPUTS + 1024).contains(&length), "{length} with outputs of {bytes}");
    }
}

#[test]
fn a_stopped_job_takes_along_all_outputs_since_a_draft() {
    let mut outputs = Outputs::default();
    for kind in ["a", "b", "c"] {
        outputs.add(search::tasks::Task::new(kind, Vec::new()).name(), vec![0; 11 << 20].into(), None);
    }
    known::fails("one-long-step-begins-again", "unsaved", || {
        assert_eq!(outputs.to_save().len(), 3, "unsaved")
    });
}
