//! Draws the manual's plots: the time of each slot in some reports of `forkwood bench --json`.
//!
//! `cargo run -p forkwood-bench --example plot_slots -- PLOT.svg LABEL=REPORT.json...`

use anyhow::{Context, Result};
use plotters::prelude::*;
use serde::Deserialize;
use std::{env, fs};

const SLOT_PERIOD_S: f64 = 6.0;
/// Told apart also by people who are colour-blind.
const COLOURS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(0, 158, 115), RGBColor(204, 121, 167)];

#[derive(Deserialize)]
struct Report {
    per_slot: Vec<Slot>,
}

#[derive(Deserialize)]
struct Slot {
    slot_ms: f64,
}

struct Series {
    label: String,
    seconds: Vec<f64>,
}

fn read_series(argument: String) -> Result<Series> {
    let (label, path) = argument.rsplit_once('=').context("give each report as LABEL=FILE")?;
    let text = fs::read_to_string(path).with_context(|| path.to_owned())?;
    let report: Report = serde_json::from_str(&text).with_context(|| path.to_owned())?;
    let seconds = report.per_slot.iter().map(|slot| slot.slot_ms / 1000.0).collect();
    Ok(Series { label: label.to_owned(), seconds })
}

fn main() -> Result<()> {
    let mut arguments = env::args().skip(1);
    let plot = arguments.next().context("name the plot's file")?;
    let all: Vec<_> = arguments.map(read_series).collect::<Result<_>>()?;
    let slots = all.iter().map(|series| series.seconds.len()).max().context("name a report")?;
    let longest =
        all.iter().flat_map(|series| &series.seconds).fold(SLOT_PERIOD_S, |a, b| b.max(a));

    let area = SVGBackend::new(&plot, (760, 320)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .margin(12)
        .x_label_area_size(36)
        .y_label_area_size(44)
        .build_cartesian_2d(1..slots, 0.0..longest * 1.3)?;
    chart
        .configure_mesh()
        .light_line_style(TRANSPARENT)
        .x_desc("Slot")
        .y_desc("Slot time, s")
        .draw()?;
    chart.draw_series(LineSeries::new([(1, SLOT_PERIOD_S), (slots, SLOT_PERIOD_S)], BLACK))?;
    for (series, colour) in all.iter().zip(COLOURS.iter().cycle()) {
        let style = colour.stroke_width(2);
        chart
            .draw_series(LineSeries::new((1..).zip(series.seconds.iter().copied()), style))?
            .label(&series.label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperRight)
        .background_style(WHITE)
        .draw()?;
    Ok(area.present()?)
}
