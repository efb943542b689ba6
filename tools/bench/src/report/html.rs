//! The report as one HTML page that needs no script and no other file.

use super::{Report, SlotRow, plot::figure, text::Table};
use crate::latencies::Percentiles;
use crate::split::{Chains, Split};

impl Table {
    fn to_html(&self) -> String {
        let row = |(name, figures): &(String, Vec<f64>)| {
            let cells: String = figures.iter().map(|figure| format!("<td>{figure:.1}")).collect();
            format!("<tr><th>{}{cells}", escaped(name))
        };
        let rows: String = self.rows.iter().map(row).collect();
        format!("<table class='numbers'><tr><th>{}{rows}</table>", self.columns.join("<th>"))
    }
}

impl Report {
    pub fn to_html(&self) -> String {
        let timing = |(name, Percentiles { p50, p99, max, lower_bound })| {
            let mark = if lower_bound { "≥ " } else { "" };
            format!("<tr><th>{name}<td>{mark}{p50:.2}<td>{mark}{p99:.2}<td>{mark}{max:.2}")
        };
        let timings: String = self.timings().into_iter().map(timing).collect();
        let splits: String = self.splits().iter().map(Table::to_html).collect();
        let fact = |(name, fact): (_, String)| format!("<tr><th>{name}<td>{}", escaped(&fact));
        let facts: String = self.facts().into_iter().map(fact).collect();
        format!(
            "<!doctype html><html lang='en'><meta charset='utf-8'>\
             <meta name='viewport' content='width=device-width, initial-scale=1'>\
             <title>Forkwood benchmark</title><style>{}</style><h1>Forkwood benchmark</h1>\
             <div class='tiles'>{}</div><div class='plots'>{}</div>\
             <h2>Times</h2><table class='numbers'><tr><th>ms<th>p50<th>p99<th>max{timings}</table>\
             <h2>Where the time goes</h2>{splits}\
             <h2>Run</h2><table>{facts}</table><h2>Workload</h2><pre>{}</pre></html>\n",
            include_str!("page.css"),
            self.tiles(),
            self.plots(),
            escaped(&self.workload.to_toml()),
        )
    }

    fn tiles(&self) -> String {
        let late = self.slot_ms.p99 > self.workload.slot_period_ms as f64;
        let mark = if self.slot_ms.lower_bound { "≥ " } else { "" };
        let tiles = [
            (format!("{mark}{:.0} ms", self.slot_ms.p99), "slot time, p99", late),
            (format!("{:.1} s", self.server_cpu_s_per_slot), "server CPU a slot", false),
            (
                format!("{} of {}", self.missed_slots, self.slots),
                "slots missed",
                self.missed_slots > 0,
            ),
            (self.late_validators.to_string(), "validator runs late", self.late_validators > 0),
            (self.wrong.to_string(), "wrong answers", self.wrong > 0),
        ];
        let tile = |(value, name, bad)| {
            format!("<div class='{}'><b>{value}</b>{name}</div>", if bad { "bad" } else { "" })
        };
        tiles.map(tile).concat()
    }

    fn plots(&self) -> String {
        type Series = (&'static str, fn(&SlotRow) -> f64);
        let plot = |title, series: &[Series]| {
            let values = |(name, of): &Series| (*name, self.per_slot.iter().map(of).collect());
            figure(title, &series.iter().map(values).collect::<Vec<_>>())
        };
        let chain = |title, of: fn(&Chains) -> Split| {
            let part = |name, part: fn(Split) -> f64| {
                let of_row = |row: &SlotRow| row.chains.as_ref().map(of).map_or(0.0, part);
                (name, self.per_slot.iter().map(of_row).collect())
            };
            let parts = [
                part("client and network", |its| its.open_ms + its.client_ms + its.network_ms),
                part("server waiting", |its| its.core_wait_ms + its.memory_wait_ms + its.disk_ms),
                part("working", |its| its.decoding_ms + its.lookups_ms + its.hashing_ms),
                part("holders", |its| its.to_leave_ms + its.in_flight_ms + its.at_holder_ms),
            ];
            figure(title, &parts)
        };
        [
            plot(
                "Slot time, ms",
                &[
                    ("slot", |row| row.slot_ms),
                    ("build", |row| row.build_ms),
                    ("validate", |row| row.validate_ms),
                    ("commit", |row| row.commit_ms.unwrap_or(0.0)),
                ],
            ),
            plot(
                "Read latency, ms",
                &[
                    ("validators p99", |row| row.read_ms.p99),
                    ("p50", |row| row.read_ms.p50),
                    ("history p99", |row| row.history_read_ms.p99),
                    ("p50", |row| row.history_read_ms.p50),
                ],
            ),
            chain("The proposer's chain, ms", |chains| chains.proposer),
            chain("The slowest validators' chains, ms", |chains| chains.slowest_validators),
            plot(
                "CPU, s",
                &[
                    ("all servers", |row| row.server_cpu_s),
                    ("generator", |row| row.generator_cpu_s),
                ],
            ),
            plot("Live forks", &[("peak", |row| row.peak_live_forks as f64)]),
            plot("Memory, MB", &[("all servers", |row| row.server_memory_bytes as f64 / 1e6)]),
            plot("Disk, MB", &[("all servers", |row| row.server_disk_bytes as f64 / 1e6)]),
        ]
        .concat()
    }
}

fn escaped(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
