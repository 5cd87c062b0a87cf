//! Line charts as SVG files.

use anyhow::Result;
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
pub type Line = (String, Vec<(f64, f64)>);

#[derive(Default)]
pub struct Chart<'a> {
    pub title: &'a str,
    pub x_label: &'a str,
    pub lines: &'a [Line],
    /// Where the y axis starts.
    pub least: f64,
    /// Places on the x axis to mark with a triangle.
    pub marks: &'a [f64],
}

impl Chart<'_> {
    /// Writes `NAME.svg` into the folder, unless there is no point to draw.
    pub fn save(&self, dir: &Path, name: &str) -> Result<()> {
        let points = || self.lines.iter().flat_map(|(_, points)| points);
        let Some(most) = points().map(|&(_, y)| y).reduce(f64::max) else { return Ok(()) };
        let left = points().map(|&(x, _)| x).fold(f64::INFINITY, f64::min);
        let right = points().map(|&(x, _)| x).fold(left + 0.01, f64::max);
        let room = if most > self.least { (most - self.least) * 0.05 } else { 1.0 };

        let path = dir.join(name).with_extension("svg");
        let area = SVGBackend::new(&path, (900, 360)).into_drawing_area();
        area.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&area);
        chart.caption(self.title, ("sans-serif", 20)).margin(12).x_label_area_size(40).y_label_area_size(75);
        let mut chart = chart.build_cartesian_2d(left..right, self.least..most + room)?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.1))
            .x_desc(self.x_label)
            .draw()?;
        let marks = self.marks.iter().filter(|x| (left..=right).contains(x));
        chart.draw_series(marks.map(|&x| TriangleMarker::new((x, self.least), 4, BLACK.filled())))?;
        for ((label, points), &colour) in self.lines.iter().zip(COLOURS.iter().cycle()) {
            let series =
                chart.draw_series(LineSeries::new(points.iter().copied(), colour.stroke_width(2)))?;
            series
                .label(label)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], colour.stroke_width(2)));
        }
        chart.configure_series_labels().background_style(WHITE.mix(0.8)).draw()?;
        Ok(area.present()?)
    }
}
