//! Line charts and scatter plots, as SVG.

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

pub struct Dot {
    /// A few letters that stand beside it, and what the key says that they mean. Dots with none are joined by a line.
    pub mark: String,
    pub name: String,
    pub at: (f64, f64),
    pub is_solid: bool,
}

/// For whole numbers along x, and amounts along y.
pub fn scatter(dots: &[Dot], x_label: &str, y_label: &str) -> Result<String> {
    const PLOT_HEIGHT: u32 = 400;
    const KEY_LINE: i32 = 18;
    let range = |axis: fn(&Dot) -> f64| {
        let [least, most] =
            [f64::min, f64::max].map(|pick| dots.iter().map(axis).reduce(pick).unwrap_or(0.0));
        let room = if most - least > most * 1e-9 { (most - least) * 0.12 } else { most.abs() * 0.05 + 1.0 };
        (least - room).max(0.0)..most + room
    };
    let (across, font) = (range(|dot| dot.at.0), ("sans-serif", 16));
    let (mut svg, keyed) = (String::new(), dots.iter().filter(|dot| !dot.mark.is_empty()).count());
    let area = SVGBackend::with_string(&mut svg, (720, PLOT_HEIGHT + (KEY_LINE as u32) * (keyed as u32 + 1)));
    let area = area.into_drawing_area();
    area.fill(&WHITE)?;
    let (top, key) = area.split_vertically(PLOT_HEIGHT);
    let mut chart = ChartBuilder::on(&top);
    chart.margin(12).margin_right(30).x_label_area_size(45).y_label_area_size(95);
    let mut chart = chart.build_cartesian_2d(across, range(|dot| dot.at.1))?;
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).bold_line_style(BLACK.mix(0.1)).label_style(font).x_labels(7).y_labels(7);
    let whole = |count: &f64| {
        if (count - count.round()).abs() < 1e-6 { format!("{count:.0}") } else { String::new() }
    };
    mesh.x_label_formatter(&whole)
        .y_label_formatter(&|amount| ((amount * 1e6).round() / 1e6).to_string())
        .x_desc(x_label)
        .y_desc(y_label)
        .draw()?;
    let mut taken = Vec::<(i32, i32)>::new();
    let style = |dot: &Dot| ShapeStyle { color: COLOURS[0].into(), filled: dot.is_solid, stroke_width: 2 };
    let (curve, marked): (Vec<_>, Vec<_>) = dots.iter().partition(|dot| dot.mark.is_empty());
    chart.draw_series(LineSeries::new(curve.iter().map(|dot| dot.at), COLOURS[0].mix(0.5)))?;
    chart.draw_series(curve.iter().map(|dot| Circle::new(dot.at, 3, style(dot))))?;
    for (dot, line) in marked.into_iter().zip(0..) {
        let at = dot.at;
        // Marks of dots that fall together stand in a row.
        let (x, y) = chart.backend_coord(&at);
        let is_free = |shift: &i32| {
            taken.iter().all(|other| (other.0 - x - shift).abs() >= 18 || (other.1 - y).abs() >= 14)
        };
        let shift = (8..).step_by(6).find(is_free).unwrap_or(0);
        taken.push((x + shift, y));
        let mark = Text::new(dot.mark.clone(), (shift, if curve.is_empty() { -14 } else { 4 }), font);
        chart.draw_series([EmptyElement::at(at) + Circle::new((0, 0), 5, style(dot)) + mark])?;
        // XML has no way to write these.
        let name =
            dot.name.replace(|own: char| own.is_control() || matches!(own, '\u{fffe}' | '\u{ffff}'), " ");
        key.draw(&Text::new(format!("{}: {name}", dot.mark), (107, KEY_LINE * line), font))?;
    }
    area.present()?;
    drop((chart, top, key, area));
    Ok(svg)
}
