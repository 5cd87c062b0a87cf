//! Finds the job that an earlier release made of a submission that is now retried.
//!
//! A job's id covers what its peer made of the file and the parameters, and releases differ in that. Those
//! before 0.4 stored the file under zstd.

use super::dated::Dated;
use super::refusal::Outcome;
use super::state::State;
use crate::library::Library;
use crate::loader::{JobSettings, Loaded};
use api::{ErrorKind, Upload};
use protocol::{BlobId, Bytes, JobId, JobOptions, Reply, Request, Spec};
use std::sync::Arc;
use steiner::Thrift;

/// All that the client has chosen.
pub struct Attempt {
    pub ticket: Dated,
    pub options: JobOptions,
    pub settings: JobSettings,
    pub gap: Option<f64>,
    pub file: Bytes,
}

impl Attempt {
    /// The job with this ticket, these parameters and this file, as it was submitted and stored, if this peer has it.
    pub async fn earlier(self, state: &Arc<State>) -> Outcome<Option<(Spec, Bytes)>> {
        let jobs = state.jobs(Request::SubmittedWith(self.ticket.ticket.clone())).await?;
        let library = state.library.clone();
        let find = move || {
            let mut files = vec![self.file.clone()];
            if !jobs.is_empty() && !Upload::is_zstd(&self.file) {
                files.push(library.zstd(&self.file)?.into());
            }
            let this = &self;
            let alike = files.iter().flat_map(|file| {
                let blob = BlobId::of(file);
                jobs.iter().filter_map(move |job| {
                    Some((this.but_for_what_the_file_decides(job.clone(), blob)?, file))
                })
            });
            for ((spec, settings), file) in alike {
                // The file has a say in these three, and is read only if that matters.
                if settings.round != self.settings.round && !self.would_round_as(&settings, &library)? {
                    continue;
                }
                let (mut name, mut assurance) = (self.options.name.clone(), self.settings.assurance);
                if name.is_empty() || assurance != settings.assurance {
                    let loaded = library.open(&self.file, &settings)?;
                    assurance = loaded.assurance(assurance);
                    if name.is_empty() {
                        name = default_name(&loaded);
                    }
                }
                if (name, assurance) == (spec.options.name.clone(), settings.assurance) {
                    return Ok(Some((spec, file.clone())));
                }
            }
            Ok(None)
        };
        state.offload(find).await
    }

    /// In any release. Each gave the prizes as many decimals as its own tolls left room for.
    fn would_round_as(&self, held: &JobSettings, library: &Library) -> Result<bool, api::Error> {
        for tolls in [Thrift::WithoutPenalties, Thrift::Lean, Thrift::Ample] {
            let mut own = JobSettings { round: self.settings.round.clone(), ..held.clone() };
            let loaded = library.open(&self.file, &own)?;
            let fits = |loaded: &Loaded| loaded.file().is_some_and(|file| file.fits_with(tolls));
            own.keep_prizes(loaded, |finer| {
                read_if_it_fits(&self.file, finer, library).map(|read| read.filter(fits))
            })?;
            if own.round == held.round {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn but_for_what_the_file_decides(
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
            (it.without.clone(), it.round.is_some(), it.owner.clone(), it.origin.is_some())
        };
        (chosen(&settings) == chosen(&self.settings)).then_some((spec, settings))
    }
}

/// Once this has passed, a peer that finds no earlier job can be sure that none was acknowledged.
pub async fn hear_of_earlier(state: &State, ticket: Option<&Dated>) -> Outcome<()> {
    let Some(Dated { ticket, .. }) = ticket else { return Ok(()) };
    match state.ask(Request::HearOf(ticket.clone())).await? {
        Reply::Quorum => Ok(()),
        other => Err(other.into()),
    }
}

pub fn default_name(loaded: &Loaded) -> String {
    api::job_name(loaded.name().unwrap_or("unnamed"))
}

fn read_if_it_fits(
    file: &Bytes,
    settings: &JobSettings,
    library: &Library,
) -> Result<Option<Loaded>, api::Error> {
    match library.open(file, settings) {
        Err(error) if error.kind == ErrorKind::BadInput => Ok(None),
        read => read.map(Some),
    }
}

/// See [`JobSettings::keep_prizes`].
pub fn keep_prizes(
    settings: &mut JobSettings,
    loaded: Loaded,
    file: &Bytes,
    library: &Library,
) -> Result<Loaded, api::Error> {
    let asked = settings.round.clone();
    let loaded = settings.keep_prizes(loaded, |finer| read_if_it_fits(file, finer, library))?;
    settings.asked_round = asked.filter(|asked| Some(asked) != settings.round.as_ref());
    Ok(loaded)
}
