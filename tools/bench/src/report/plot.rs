//! A line plot over the slots, as inline SVG.

const WIDTH: f64 = 540.0;
const HEIGHT: f64 = 220.0;
const LEFT: f64 = 52.0;
const RIGHT: f64 = WIDTH - 14.0;
const TOP: f64 = 10.0;
const BOTTOM: f64 = HEIGHT - 36.0;
/// Told apart also by people who are colour-blind.
const COLOURS: [&str; 4] = ["#0072b2", "#e69f00", "#009e73", "#cc79a7"];
/// With more slots than this, dots would hide the line.
const MOST_DOTS: usize = 120;

/// Each series has one value a slot. A zero was not measured, and is left out.
pub fn figure(title: &str, series: &[(&str, Vec<f64>)]) -> String {
    let series: Vec<_> = series.iter().filter(|(_, ys)| ys.iter().any(|y| *y > 0.0)).collect();
    let Some(slots) = series.iter().map(|(_, ys)| ys.len()).max() else { return String::new() };
    let highest = series.iter().flat_map(|(_, ys)| ys).fold(0.0, |most, y| y.max(most));
    let y_step = round_step(highest / 4.0);
    let x_step = round_step(slots as f64 / 8.0).max(1.0);
    let y_steps = (highest / y_step).ceil();
    let x_of = |slot: usize| LEFT + (RIGHT - LEFT) * (slot as f64 - 0.5) / slots as f64;
    let y_of = |value: f64| BOTTOM - (BOTTOM - TOP) * value / (y_steps * y_step);

    let mut svg = String::new();
    let decimals = (-y_step.log10()).ceil().max(0.0) as usize;
    for value in (0..=y_steps as u32).map(|n| f64::from(n) * y_step) {
        let (y, x) = (y_of(value), LEFT - 6.0);
        svg += &format!("<path class='grid' d='M{LEFT} {y:.1}H{RIGHT}'/>");
        svg +=
            &format!("<text x='{x}' y='{y:.1}' dy='4' text-anchor='end'>{value:.decimals$}</text>");
    }
    let below = |x: f64, drop: f64, label: &str| {
        format!("<text x='{x:.1}' y='{}' text-anchor='middle'>{label}</text>", BOTTOM + drop)
    };
    for slot in (x_step as usize..=slots).step_by(x_step as usize) {
        svg += &below(x_of(slot), 16.0, &slot.to_string());
    }
    svg += &below((LEFT + RIGHT) / 2.0, 32.0, "slot");

    let mut legend = String::new();
    for ((name, ys), colour) in series.iter().zip(COLOURS) {
        let measured = || ys.iter().zip(1..).filter(|(y, _)| **y > 0.0);
        let points = || measured().map(|(y, slot)| (slot, y, x_of(slot), y_of(*y)));
        let line: String = points().map(|(_, _, x, y)| format!("{x:.1},{y:.1} ")).collect();
        svg += &format!("<polyline points='{line}' stroke='{colour}'/>");
        for (slot, value, x, y) in points().filter(|_| slots <= MOST_DOTS) {
            svg += &format!("<circle cx='{x:.1}' cy='{y:.1}' r='2.5' fill='{colour}'>");
            svg += &format!("<title>{name}, slot {slot}: {value:.2}</title></circle>");
        }
        legend += &format!("<span><i style='background:{colour}'></i>{name}</span>");
    }
    format!(
        "<figure><figcaption><b>{title}</b>{legend}</figcaption>\
         <svg viewBox='0 0 {WIDTH} {HEIGHT}' role='img' aria-label='{title}'>{svg}</svg></figure>"
    )
}

/// The least of 1, 2 and 5 times a power of ten that is at least `least`.
fn round_step(least: f64) -> f64 {
    let power = 10f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0]
        .map(|n| n * power)
        .into_iter()
        .find(|step| *step >= least)
        .unwrap_or(10.0 * power)
}
