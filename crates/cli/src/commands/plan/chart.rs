//! Period against spare, as an SVG. Every marked point is a forecast of its own.

use std::time::Duration;

use anyhow::Result;
use plotters::prelude::*;
use reshuffle_forecast::{Job, MAX_SPARE_SEARCHED};
use reshuffle_monitor::palette;
use reshuffle_plan::SchemeKind;

use super::{
    limit_period_s,
    table::{describe, show_seconds},
};

const SIZE: (u32, u32) = (820, 520);
const FONT: &str = "sans-serif";

fn colour(scheme: SchemeKind) -> RGBColor {
    match scheme {
        SchemeKind::Uncoded => palette::PURPLE,
        SchemeKind::Structured => palette::ORANGE,
        SchemeKind::Lookahead => palette::GREEN,
        SchemeKind::Ring | SchemeKind::Grid => palette::BLUE,
    }
}

/// How many pieces a scheme's curve has. `structured` is by far the slowest to plan.
fn pieces(scheme: SchemeKind) -> u32 {
    match scheme {
        SchemeKind::Uncoded => 1,
        SchemeKind::Structured => 4,
        SchemeKind::Lookahead | SchemeKind::Ring | SchemeKind::Grid => 16,
    }
}

pub fn draw(job: &Job, target: Option<Duration>, period_s: impl Fn(&Job) -> Result<f64>) -> Result<String> {
    let most_spare = job.spec.spare.ceil().clamp(4.0, MAX_SPARE_SEARCHED);
    let curve = |scheme, pieces: u32, period_s: &dyn Fn(&Job) -> Result<f64>| {
        let spares = (0..=pieces).map(|piece| most_spare * f64::from(piece) / f64::from(pieces));
        let point = |spare| Ok((spare, period_s(&Job { disk: None, ..job.with(scheme, spare) })?));
        spares.map(point).collect::<Result<Vec<_>>>()
    };
    let limit = curve(SchemeKind::Ring, 80, &|job| Ok(limit_period_s(job)))?;
    let schemes = if job.spec.grid.is_some() { &SchemeKind::WITH_READERS[..] } else { &SchemeKind::ALL };
    let curves = schemes.iter().map(|&scheme| Ok((scheme, curve(scheme, pieces(scheme), &period_s)?)));
    let curves = curves.collect::<Result<Vec<_>>>()?;
    let periods = curves.iter().flat_map(|(_, points)| points).map(|point| point.1);
    let top = 1.06 * periods.chain(target.map(|target| target.as_secs_f64())).fold(1e-6, f64::max);

    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        area.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&area)
            .caption(describe(job), (FONT, 22))
            .margin(18)
            .x_label_area_size(48)
            .y_label_area_size(72)
            .build_cartesian_2d(0.0..most_spare, 0.0..top)?;
        chart
            .configure_mesh()
            .x_desc("spare disk on each worker, in slices")
            .y_desc("epoch period, in seconds")
            .y_label_formatter(&|seconds| format!("{}", *seconds as f32))
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.08))
            .label_style((FONT, 17))
            .draw()?;
        let swatch = |style: ShapeStyle| move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style);
        for (scheme, points) in curves {
            let style = colour(scheme).filled().stroke_width(2);
            chart
                .draw_series(LineSeries::new(points, style).point_size(3))?
                .label(scheme.name())
                .legend(swatch(style));
        }
        let style = BLACK.stroke_width(1);
        chart
            .draw_series(LineSeries::new(limit, style))?
            .label("limit for many workers")
            .legend(swatch(style));
        if let Some(seconds) = target.map(|target| target.as_secs_f64()) {
            let style = palette::RED.stroke_width(1);
            let line = DashedLineSeries::new([(0.0, seconds), (most_spare, seconds)], 6, 4, style);
            chart
                .draw_series(line)?
                .label(format!("target: {}", show_seconds(seconds)))
                .legend(swatch(style));
        }
        let corner = SeriesLabelPosition::Coordinate(SIZE.0 as i32 - 320, 40);
        chart
            .configure_series_labels()
            .position(corner)
            .background_style(WHITE)
            .label_font((FONT, 18))
            .draw()?;
        area.present()?;
    }
    Ok(svg)
}
