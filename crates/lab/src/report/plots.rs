//! Busy workers, bounds, ledger size and link traffic over time, as SVG files.

use super::jobs::JobSummary;
use super::samples::{self, Samples};
use super::timeline::{Slot, Timeline};
use crate::network::Measured;
use anyhow::Result;
use history::{Cost, Seconds};
use plotters::prelude::*;
use std::path::Path;

const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];

/// A label and its points.
type Line = (String, Vec<(Seconds, f64)>);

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

    fn draw(&self, name: &str, title: &str, least: f64, lines: &[Line]) -> Result<()> {
        let Some(most) = super::largest(lines.iter().flat_map(|(_, points)| points).map(|&(_, value)| value))
        else {
            return Ok(());
        };
        let (span, room) = (&self.timeline.span, if most > least { (most - least) * 0.05 } else { 1.0 });
        let path = self.dir.join(name).with_extension("svg");
        let area = SVGBackend::new(&path, (900, 360)).into_drawing_area();
        area.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&area);
        chart.caption(title, ("sans-serif", 20)).margin(12).x_label_area_size(40).y_label_area_size(75);
        let mut chart =
            chart.build_cartesian_2d(0.0..(span.end - span.start).max(0.01), least..most + room)?;
        let axis = "seconds since submission (triangles mark faults and repairs)";
        chart.configure_mesh().max_light_lines(0).bold_line_style(BLACK.mix(0.1)).x_desc(axis).draw()?;
        chart
            .draw_series(self.faults.iter().map(|&at| TriangleMarker::new((at, least), 4, BLACK.filled())))?;
        for ((label, points), &colour) in lines.iter().zip(COLOURS.iter().cycle()) {
            let points =
                points.iter().map(|&(at, value)| (at.clamp(span.start, span.end) - span.start, value));
            let series = chart.draw_series(LineSeries::new(points, colour.stroke_width(2)))?;
            series
                .label(label)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], colour.stroke_width(2)));
        }
        chart.configure_series_labels().background_style(WHITE.mix(0.8)).draw()?;
        Ok(area.present()?)
    }
}
