//! `gridwise lab report`: judges and measures a run from what it left in its folder.

mod aftermath;
mod blind_spots;
mod figures;
mod jobs;
mod plots;
mod samples;
mod sites;
#[cfg(test)]
mod tests;
mod text;

use crate::evidence::{Evidence, Manifest};
use anyhow::Result;
use figures::Figures;
use jobs::JobSummary;
use plots::Plots;
use samples::Samples;
use sites::SiteTraffic;
use std::path::PathBuf;

/// Check the promises and measure a run, from its history, traces and fault log
#[derive(clap::Args)]
pub struct Report {
    /// Written by `lab run` or `lab record`. The report and the plots are added to it
    pub(crate) dir: PathBuf,
    /// Print the report as one line of JSON
    #[arg(long)]
    pub(crate) json: bool,
}

impl Report {
    /// Returns whether the scenario was played in full and every promise held.
    pub fn run(self) -> Result<bool> {
        let evidence = Evidence::read(&self.dir)?;
        let (mut figures, timeline) = Figures::new(&evidence);
        figures.targets_missed = missed_targets(&serde_json::to_value(&figures)?, &evidence.manifest);
        std::fs::write(self.dir.join("report.json"), serde_json::to_string_pretty(&figures)?)?;
        let faults = figures.faults.iter().map(|fault| fault.at).collect();
        let plots = Plots { dir: &self.dir, timeline: &timeline, faults };
        if !evidence.boots.is_empty() {
            plots.work()?;
            plots.sites(&SiteTraffic::new(&evidence.boots, &timeline.span))?;
        }
        plots.links(&figures.links, &Samples::covering(&evidence.manifest.samples, &timeline.span))?;
        let improvements = |job: &&JobSummary| job.bounds.chunk_by(|one, other| one.1 == other.1).count();
        figures.jobs.iter().max_by_key(improvements).map_or(Ok(()), |job| plots.bound(job))?;
        crate::print(if self.json {
            serde_json::to_string(&figures)?
        } else {
            text::render(&figures, &self.dir)?
        })?;
        Ok(figures.promises_broken.is_empty() && figures.failures.is_empty())
    }
}

fn missed_targets(figures: &serde_json::Value, manifest: &Manifest) -> Vec<String> {
    let ceilings = manifest.at_most.iter().map(|(key, &most)| (key, "most", most, f64::NEG_INFINITY..=most));
    let floors = manifest.at_least.iter().map(|(key, &least)| (key, "least", least, least..=f64::INFINITY));
    let missed = ceilings.chain(floors).filter_map(|(key, side, target, allowed)| {
        // `easy.seconds` is the `seconds` of the job named `easy`.
        let job = |(name, key): (&str, &str)| {
            let name = format!("{name}{}", manifest.suffix);
            Some(&figures["jobs"].as_array()?.iter().find(|job| job["name"] == name)?[key])
        };
        let figure = key.rsplit_once('.').and_then(job).unwrap_or(&figures[key]);
        let met = figure.as_f64().is_some_and(|figure| allowed.contains(&figure));
        (!met).then(|| format!("{key} is {}, and should be at {side} {target}", text::value(figure)))
    });
    missed.collect()
}
