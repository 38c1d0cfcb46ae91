//! Figures by epoch, as an SVG. The axis follows the order of release, since epochs may repeat or go back.

use anyhow::Result;
use plotters::prelude::*;

const SIZE: (u32, u32) = (560, 250);
/// Beyond this many epochs, dots would hide the line.
const MOST_DOTS: usize = 60;

pub struct Series {
    pub name: &'static str,
    pub colour: RGBColor,
    pub values: Vec<f64>,
}

pub enum Scale {
    /// Lines, and how to write a value.
    Amount(fn(f64) -> String),
    /// Stacked bars.
    Count,
}

pub struct Axis {
    pub labels: Vec<String>,
    /// Shaded in every plot, so that what a fault cost can be read off.
    pub has_fault: Vec<bool>,
}

pub fn draw(axis: &Axis, scale: &Scale, series: &[Series]) -> Result<String> {
    let count = axis.labels.len();
    let stacked =
        |place: usize, layers: &[Series]| layers.iter().map(|layer| layer.values[place]).sum::<f64>();
    let highest = match scale {
        Scale::Amount(_) => series.iter().flat_map(|series| series.values.clone()).fold(0.0, f64::max),
        Scale::Count => (0..count).map(|place| stacked(place, series)).fold(0.0, f64::max),
    };
    let top = if highest > 0.0 { highest * 1.08 } else { 1.0 };
    let whole = |value: f64| ((value - value.round()).abs() < 1e-6).then(|| value.round() as usize);
    let x_label = |&x: &f64| whole(x).and_then(|place| axis.labels.get(place).cloned()).unwrap_or_default();
    let y_label = |&y: &f64| match scale {
        _ if y > 0.0 && highest == 0.0 => String::new(),
        Scale::Amount(show) => show(y),
        Scale::Count => whole(y).map_or(String::new(), |count| count.to_string()),
    };
    let bar = |place: usize, width: f64, bottom, top, style| {
        // However many epochs there are, one epoch's bar stays wide enough to see.
        let (x, half) = (place as f64, (width / 2.0).max(count as f64 / 250.0));
        Rectangle::new([(x - half, bottom), (x + half, top)], style)
    };

    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .margin(8)
            .margin_right(20)
            .x_label_area_size(42)
            .y_label_area_size(68)
            .build_cartesian_2d(-0.5..count as f64 - 0.5, 0.0..top)?;
        chart
            .configure_mesh()
            .x_desc("epoch")
            .x_labels((count + 1).min(if count <= MOST_DOTS { 14 } else { 8 }))
            .x_label_formatter(&x_label)
            .y_labels(6)
            .y_label_formatter(&y_label)
            .disable_x_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.08))
            .label_style(("sans-serif", 15))
            .draw()?;
        let faulty = (0..count).filter(|&place| axis.has_fault[place]);
        chart.draw_series(faulty.map(|place| bar(place, 1.0, 0.0, top, RED.mix(0.1).filled())))?;
        for (layer, Series { colour, values, .. }) in series.iter().enumerate() {
            let points = values.iter().copied().enumerate();
            if let Scale::Count = scale {
                chart.draw_series(points.filter(|&(_, value)| value > 0.0).map(|(place, value)| {
                    let bottom = stacked(place, &series[..layer]);
                    bar(place, 0.6, bottom, bottom + value, colour.filled())
                }))?;
            } else {
                let (width, dot) = if count <= MOST_DOTS { (2, 3) } else { (1, 0) };
                let points = points.map(|(place, value)| (place as f64, value));
                chart.draw_series(
                    LineSeries::new(points, colour.filled().stroke_width(width)).point_size(dot),
                )?;
            }
        }
        area.present()?;
    }
    Ok(svg)
}
