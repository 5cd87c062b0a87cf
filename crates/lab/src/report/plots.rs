//! Busy workers, bounds, ledger size and link traffic over time, as SVG files.

use super::jobs::JobSummary;
use super::samples::{self, Samples};
use super::sites::SiteTraffic;
use crate::network::Measured;
use anyhow::Result;
use gauges::{Slot, Timeline};
use history::{Cost, Seconds};
use plot::{Chart, Line};
use std::path::Path;

pub struct Plots<'a> {
    pub dir: &'a Path,
    pub timeline: &'a Timeline,
    /// Each is marked on the time axis.
    pub faults: Vec<Seconds>,
}

impl Plots<'_> {
    pub fn work(&self) -> Result<()> {
        let timeline = self.timeline;
        let line = |label: &str, value: &dyn Fn(&Slot) -> f64| -> Line {
            let slots = timeline.slots.iter().enumerate();
            (label.into(), slots.map(|(index, slot)| (timeline.start_of(index), value(slot))).collect())
        };
        let (busy, live) =
            (|slot: &Slot| slot.busy / timeline.width(), |slot: &Slot| slot.live / timeline.width());
        self.draw("busy", "Workers", 0.0, &[line("live", &live), line("busy", &busy)])?;
        self.draw(
            "ledger",
            "Ledger, KiB",
            0.0,
            &[line("largest on any peer", &|slot| slot.ledger_bytes as f64 / 1024.0)],
        )
    }

    pub fn bound(&self, job: &JobSummary) -> Result<()> {
        let number = |cost: Option<Cost>| cost?.to_string().parse().ok().filter(|&cost: &f64| cost > 0.0);
        let best: Vec<_> = job.bounds.iter().filter_map(|&(at, cost, _)| Some((at, number(cost)?))).collect();
        let lower: Vec<_> =
            job.bounds.iter().filter_map(|&(at, _, bound)| Some((at, number(bound)?))).collect();
        let least = best.iter().chain(&lower).map(|&(_, cost)| cost).reduce(f64::min).unwrap_or(0.0);
        let lines = [("acknowledged cost".into(), best), ("lower bound".into(), lower)];
        self.draw("bound", &format!("Bounds of {}, as clients saw them", job.name), least, &lines)
    }

    pub fn links(&self, links: &[Measured], samples: &Samples) -> Result<()> {
        let line = |(index, link): (usize, &Measured)| -> Line {
            let rate = |pair: &[_]| samples::mbit(&pair[0], &pair[1]).nth(index);
            let points =
                samples.0.windows(2).filter_map(|pair| Some(((pair[0].at + pair[1].at) / 2.0, rate(pair)?)));
            (link.name(), points.collect())
        };
        self.draw(
            "links",
            "Link traffic, Mbit/s",
            0.0,
            &links.iter().enumerate().map(line).collect::<Vec<_>>(),
        )
    }

    pub fn sites(&self, traffic: &SiteTraffic) -> Result<()> {
        let times = || (0..).map(|second| self.timeline.span.start + f64::from(second));
        let line =
            |(site, mbit): (&&str, &Vec<f64>)| (format!("from {site}"), times().zip(mbit.clone()).collect());
        let lines: Vec<Line> = traffic.0.iter().map(line).collect();
        self.draw("sites", "Sent to other sites by the peers' count, Mbit/s", 0.0, &lines)
    }

    fn draw(&self, name: &str, title: &str, least: f64, lines: &[Line]) -> Result<()> {
        let span = &self.timeline.span;
        let since_start =
            |&(at, value): &(Seconds, f64)| (at.clamp(span.start, span.end) - span.start, value);
        let shifted = |(label, points): &Line| (label.clone(), points.iter().map(since_start).collect());
        let lines = &lines.iter().map(shifted).collect::<Vec<_>>();
        let x_label = "seconds since submission (triangles mark faults and repairs)";
        Chart { title, x_label, lines, least, marks: &self.faults }.save(self.dir, name)
    }
}
