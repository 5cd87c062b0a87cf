//! The manifests of the last few large files on this disk. A variant, a successor or the same file again is made of their pieces.

use super::Job;
use crate::JobId;
use crate::base::manifest::Manifest;
use crate::base::tuning::MOST_MANIFESTS;
use std::collections::VecDeque;
use std::sync::Arc;

/// The latest is first.
#[derive(Default)]
pub(super) struct Manifests(VecDeque<(JobId, Arc<Manifest>)>);

impl Manifests {
    /// Before the job's turn.
    pub fn lend(&self, job: &mut Job) {
        if job.pieces.manifest.is_none() {
            job.pieces.manifest =
                self.0.iter().find(|(_, it)| it.file == job.spec.file).map(|it| it.1.clone());
        }
        if let Some(gathering) = &mut job.pieces.gathering {
            self.0.iter().for_each(|(lender, manifest)| gathering.borrow_from(*lender, manifest));
        }
    }

    /// After it.
    pub fn note(&mut self, job: &Job) {
        self.0.retain(|&(other, _)| other != job.id);
        if let Some(manifest) = job.pieces.manifest.as_ref().filter(|_| job.file.is_surely_on_disk()) {
            self.0.push_front((job.id, manifest.clone()));
            self.0.truncate(MOST_MANIFESTS);
        }
    }
}
