//! Progress bars for long work. They draw on standard error, and only if it is a terminal.

use forkwood_trees::Genesis;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::time::Duration;

/// A bar that counts to `total` and clears itself when dropped.
pub fn bar(label: &str, total: u64) -> ProgressBar {
    styled(ProgressBar::new(total), label, "{msg} {wide_bar} {human_pos}/{human_len}, {eta} left")
}

/// A [`bar`] for work that says how much it has done, and how much there is.
pub fn of(label: &str) -> impl Fn(u64, u64) + Sync + use<> {
    let bar = bar(label, 0);
    move |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    }
}

pub fn bytes(label: &str, total: u64) -> ProgressBar {
    styled(ProgressBar::new(total), label, "{msg} {wide_bar} {bytes}/{total_bytes}, {eta} left")
}

pub fn seeding(genesis: &Genesis) -> ProgressBar {
    let prefilled: u64 = genesis.trees.iter().map(|tree| tree.prefill).sum();
    bar("Seeding leaves", prefilled + genesis.seed.map_or(0, |seed| seed.leaves))
}

/// For work of unknown length.
pub fn spinner(label: &str) -> ProgressBar {
    styled(ProgressBar::new_spinner(), label, "{spinner} {msg} ({elapsed})")
}

fn styled(bar: ProgressBar, label: &str, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are literals above");
    let bar = bar.with_style(style).with_message(label.to_owned());
    bar.enable_steady_tick(Duration::from_millis(200));
    bar.with_finish(ProgressFinish::AndClear)
}
