//! Finds the job that an earlier release made of a submission that is now retried.
//!
//! A job's id covers what its peer made of the file and the parameters, and releases differ in that.

use super::ticket::Dated;
use super::{Outcome, State};
use crate::loader::{JobSettings, Loaded};
use protocol::{BlobId, Bytes, JobId, JobOptions, Request, Spec};
use std::sync::Arc;

/// All that the client has chosen.
pub struct Attempt {
    pub ticket: Dated,
    pub options: JobOptions,
    pub settings: JobSettings,
    pub gap: Option<f64>,
    pub file: Bytes,
}

impl Attempt {
    /// The job with this ticket, these parameters and this file, as it was submitted, if this peer has it.
    pub async fn earlier(self, state: &Arc<State>) -> Outcome<Option<Spec>> {
        let (jobs, _turn) = state.jobs_in_turn(Request::OwnList).await?;
        let library = state.library.clone();
        let find = move || {
            let file = BlobId::of(&self.file);
            for (spec, settings) in jobs.into_iter().filter_map(|job| self.but_for_the_name(job, file)) {
                let name = match self.options.name.as_str() {
                    "" => default_name(&library.open(&self.file, &settings)?),
                    name => name.into(),
                };
                if name == spec.options.name {
                    return Ok(Some(spec));
                }
            }
            Ok(None)
        };
        state.offload(find).await
    }

    fn but_for_the_name(
        &self,
        (job, held): (JobId, JobOptions),
        file: BlobId,
    ) -> Option<(Spec, JobSettings)> {
        // Earlier releases took the nearest millionth.
        let nearest = self.gap.map(|gap| (gap * 1e6).round() as u32).filter(|&ppm| ppm > 0);
        let has_gap = [self.options.gap_ppm, nearest].contains(&held.gap_ppm);
        let JobOptions { priority, time_limit, .. } = self.options;
        let options = JobOptions { priority, time_limit, lineage: None, ..held };
        let spec = Spec { ticket: self.ticket.ticket.clone(), options, file };
        let settings =
            (has_gap && spec.id() == job).then(|| JobSettings::decode(&spec.options.settings).ok())??;
        let chosen = |it: &JobSettings| {
            (it.without.clone(), it.assurance, it.round.clone(), it.owner.clone(), it.origin.is_some())
        };
        (chosen(&settings) == chosen(&self.settings)).then_some((spec, settings))
    }
}

pub fn default_name(loaded: &Loaded) -> String {
    api::job_name(loaded.name().unwrap_or("unnamed"))
}
