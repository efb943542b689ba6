//! The Prometheus metrics. All but the histograms are worked out when they are asked for.

use super::{Monitor, listener::Page};
use crate::ServerConfig;
use crate::admission::Level;
use crate::gauges::stats::histogram::{Counts, Histogram};
use crate::gauges::stats::time_split::PARTS;
use forkwood_control::{Health, Map, ZoneHealth};
use forkwood_proto::{TlsFiles, end_of, proto::ServerStatus};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text::encode},
    metrics::MetricType::{self, Counter, Gauge},
    registry::Registry,
};
use std::{
    fmt,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::UNIX_EPOCH,
};

/// The status's counters that are exported: their key there, their name here, and their meaning.
#[rustfmt::skip]
const COUNTED: &[(&str, MetricType, &str, &str)] = &[
    ("reads", Counter, "reads", "Reads, on forks and at blocks"),
    ("writes", Counter, "writes", "Operations that change a fork"),
    ("digests_missed", Counter, "digests_missed", "Matches and named writes that were unknown"),
    ("forks_opened", Counter, "forks_opened", "Forks that were opened"),
    ("requests_stopped", Counter, "requests_stopped", "Requests whose client left half way"),
    ("witnesses_made", Counter, "witnesses_made", "Witnesses that were made"),
    ("witnesses_sent", Counter, "witnesses_sent", "Witnesses that were sent"),
    ("forks_resumed", Counter, "forks_resumed", "Forks that were taken up on a new stream"),
    ("forks_lost", Counter, "forks_lost", "Forks ended by a lease, a budget or a fault"),
    ("calls_sent_on", Counter, "calls_sent_on", "Calls refused because this server was behind"),
    ("regulars", Gauge, "regulars", "Clients that bring their forks here whatever the load"),
    ("blocks_adopted", Counter, "blocks_adopted", "Blocks whose hashes came from a fork here"),
    ("blocks_pulled", Counter, "blocks_pulled", "Blocks whose hashes came from a peer"),
    ("blocks_rehashed", Counter, "blocks_rehashed", "Blocks that had to be hashed again"),
    ("previews", Counter, "previews", "Blocks published on other servers that were proved and run here"),
    ("publications_refused", Counter, "publications_refused", "Published blocks that there was no memory for"),
    ("proofs_failed", Counter, "proofs_failed", "Times that records here missed their root"),
    ("folded_bytes", Counter, "folded_bytes", "Bytes written to the base"),
    ("scrubs", Counter, "scrubs", "Finished passes of the scrub over the disk"),
    ("audits", Counter, "audits", "Finished passes of hashing the base against the roots"),
    ("held_extents", Gauge, "held_extents", "Extents that it serves"),
    ("slice_bytes", Counter, "slice_bytes", "Bytes received as its slices of blocks"),
    ("slices_refused", Counter, "slices_refused", "Slices that did not hash to their block's root"),
    ("fetched_extent_bytes", Counter, "fetched_extent_bytes", "Bytes received for extents that it takes"),
    ("repairs", Counter, "repairs", "Damaged records, layers and indexes that were replaced"),
    ("peer_bytes_sent", Counter, "peer_sent_bytes", "Payload sent to other servers"),
    ("copied_bytes", Counter, "copied_bytes", "Payload received for copies of the state, but not for one that a mirror proves"),
    ("pruned_pins", Gauge, "pruned_pins", "Pruned blocks that forks still keep"),
    ("proposals", Gauge, "proposals", "Proposals that it holds and that are not committed"),
    ("layers", Gauge, "layers", "Blocks that are not folded into the base"),
    ("layer_bytes", Gauge, "layer_bytes", "The disk that those blocks take"),
    ("finality_lag_blocks", Gauge, "finality_lag_blocks", "How far behind the tip the last `finalize` is"),
    ("window_keys", Gauge, "window_keys", "Keys of those blocks, which are indexed in memory"),
    ("blocks_left_for_keys", Gauge, "blocks_left_for_keys", "Blocks like the newest until the window's keys fill their budget, if they will"),
    ("blocks_left_for_disk", Gauge, "blocks_left_for_disk", "Blocks like the newest until the window fills the disk, if it will"),
    ("hash_cache_bytes", Gauge, "hash_cache_bytes", "How much of the hash cache is filled"),
    ("archive_bytes", Gauge, "archive_bytes", "An archive's history on disk"),
    ("archive_gaps", Gauge, "archive_gaps", "Stretches of blocks that an archive has missed"),
    ("archive_faults", Gauge, "archive_faults", "1 if an archive is damaged, or cannot take blocks"),
    ("log_bytes", Gauge, "log_bytes", "The replicated log on disk"),
    ("purged_entries", Gauge, "purged_entries", "Entries that a voter's log no longer has"),
];

type Family = (MetricType, &'static str, &'static str, &'static str, Vec<(String, f64)>);

/// The values at one moment.
#[derive(Debug, Default)]
pub(super) struct Scrape {
    labels: Vec<(&'static str, String)>,
    values: Vec<(MetricType, &'static str, &'static str, f64)>,
    /// Metrics with one label: their type, name, help and label, and the value for each label.
    families: Vec<Family>,
    histograms: Vec<(&'static str, &'static str, f64, Counts)>,
}

impl Monitor {
    pub(super) async fn metrics(&self) -> Page {
        let status = self.node.status();
        let mut scrape = Scrape::of_any_server(&status, &self.node.config);
        scrape.add_fork_server(&status);
        let (replica, map) = (&self.node.replica, self.node.replica.map());
        if status.leader == Some(status.id)
            && map.is_in_use()
            && let Ok(health) = replica.holders_health().await
        {
            scrape.add_spread(&map, &health);
        }
        let lags = replica.backup_lags().into_iter();
        let lags = lags.map(|(name, lag)| (escaped(&name), lag.as_secs_f64())).collect();
        let help = "How long ago a backup that follows the log last had every block";
        scrape.families.push((Gauge, "backup_lag_seconds", help, "backup", lags));
        self.add_limits(&mut scrape);
        self.add_requests(&mut scrape);
        let timings = &self.node.timings;
        scrape.time("read_seconds", "Requests that hold a read", &timings.read);
        scrape.time("write_seconds", "Requests that hold a write", &timings.write);
        scrape.time("roots_seconds", "Requests that ask a fork for its roots", &timings.roots);
        scrape.time("open_seconds", "Opening a fork", &timings.open);
        scrape.time("commit_seconds", "Commits, whatever their verdict", &timings.commit);
        scrape.time("slot_seconds", "From the first write on a tip until its child", &timings.slot);
        scrape.page()
    }

    fn add_requests(&self, scrape: &mut Scrape) {
        let split = &self.node.timings.split;
        let parts = PARTS.into_iter().map(String::from).zip(split.parts_s()).collect();
        scrape.families.push((
            Counter,
            "request_seconds",
            "Where forks' requests spent time",
            "part",
            parts,
        ));
        let refusals = self.node.counters.refusals.by_code().into_iter();
        let refusals = refusals.map(|(code, count)| (code.to_string(), count as f64)).collect();
        scrape.families.push((
            Counter,
            "refusals",
            "Refused ops, commits and calls",
            "code",
            refusals,
        ));
        let count = |counter: &AtomicU64| counter.load(Relaxed) as f64;
        let [probe_s, slow_by_s] = [&self.node.probe_us, &self.node.slow_by_us]
            .map(|us| f64::from(us.load(Relaxed)) / 1e6);
        scrape.values.extend([
            (Gauge, "probe_seconds", "What a request would cost here with no other load", probe_s),
            (Gauge, "slow_by_seconds", "The probe's excess while the server is slow", slow_by_s),
            (Counter, "requests", "Forks' requests with ops", count(&split.requests)),
            (Counter, "request_rounds", "Their rounds to holders", count(&split.holder_rounds)),
        ]);
    }

    fn add_limits(&self, scrape: &mut Scrape) {
        let node = &self.node;
        scrape.gauge("memory_limit_bytes", "Memory that it may use", node.memory.total_bytes);
        let (held, limit_bytes) = node.admission.usage(Level::Everyone);
        let (readers, readers_limit_bytes) = node.admission.usage(Level::Readers);
        let fork_limit_bytes = node.limiter.budgets().forks_budget_bytes;
        let waiters = node.admission.waiters() as u64;
        let account = [
            ("fork_limit_bytes", "The most for all forks", fork_limit_bytes.min(limit_bytes)),
            ("clients_bytes", "Memory that all clients hold", held.total_bytes()),
            ("readers_bytes", "Memory that readers hold", readers.total_bytes()),
            ("readers_limit_bytes", "The most for readers' forks", readers_limit_bytes),
            ("memory_waiters", "Requests that wait for memory", waiters),
        ];
        for (name, help, value) in account {
            scrape.gauge(name, help, value);
        }
    }
}

impl Scrape {
    pub fn of_any_server(s: &ServerStatus, config: &ServerConfig) -> Self {
        let labels = vec![
            ("server", s.id.to_string()),
            ("role", s.role.clone()),
            ("version", s.version.clone()),
        ];
        let mut scrape = Self { labels, ..Self::default() };
        scrape.gauge("ready", "1 if it is in service", s.ready.into());
        scrape.gauge("memory_bytes", "Memory in use, without mapped files", s.memory_bytes);
        scrape.gauge("disk_bytes", "The base, extents and layers on disk", s.disk_bytes);
        scrape.gauge("base_bytes", "The base and the extents on disk", s.base_bytes);
        let misfits = s.limits.as_ref().is_some_and(|it| !it.misfit.is_empty());
        scrape.gauge("limits_misfit", "1 if the cluster's sizes do not fit it", misfits.into());
        scrape.gauge("cores", "Cores that it may use", s.cores.into());
        scrape.values.extend([
            (Gauge, "uptime_seconds", "Time since it started", s.uptime_s),
            (Counter, "cpu_seconds", "CPU time", s.cpu_s),
            (
                Counter,
                "sent_bytes",
                "Bytes sent; on a fork server, by its port",
                s.bytes_sent as f64,
            ),
            (Counter, "received_bytes", "Bytes received likewise", s.bytes_received as f64),
        ]);
        for (key, kind, name, help) in COUNTED {
            scrape
                .values
                .extend(s.counters.get(*key).map(|&count| (*kind, *name, *help, count as f64)));
        }
        if let Ok(disk) = rustix::fs::statvfs(&config.data_dir) {
            let free_bytes = disk.f_bavail * disk.f_frsize;
            scrape.gauge("disk_free_bytes", "Free space beside its data", free_bytes);
        }
        if let Some(unix_s) = config.tls.as_ref().and_then(expiry_unix_s) {
            let help = "When the first of its own and its authorities' certificates expires";
            scrape.gauge("certificate_expiry_timestamp_seconds", help, unix_s);
        }
        scrape
    }

    pub fn page(self) -> Page {
        let mut registry = Registry::with_prefix("forkwood");
        registry.register_collector(Box::new(self));
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        ("application/openmetrics-text; version=1.0.0; charset=utf-8", text.into())
    }

    fn add_fork_server(&mut self, s: &ServerStatus) {
        self.gauge("is_leader", "1 on the leader", (s.leader == Some(s.id)).into());
        self.gauge("term", "Grows with each election", s.term);
        self.gauge("applied_entries", "Its position in the log", s.applied_entries);
        self.gauge("tip_block", "The number of its tip", s.tip);
        self.gauge("tip_height", "The height of its tip", s.tip_height);
        self.gauge("finalized_block", "The number of the last final block", s.finalized);
        self.gauge("history_blocks", "How many blocks stay readable", s.history_blocks);
        self.gauge("forks", "Live forks", s.forks);
        self.gauge("pins", "Distinct blocks that its forks and proposals hold", s.pins);
        self.gauge("fork_bytes", "Memory for forks' changes", s.fork_bytes);
    }

    fn add_spread(&mut self, map: &Map, health: &Health) {
        let counts = [
            ("extents", "Extents that have leaves at the floor", health.extents.total),
            ("extents_short", "Those of which too few copies answer", health.extents.short),
            ("extents_unreadable", "Those of which no copy answers", health.extents.unreadable),
            ("extents_moving", "Those that a holder is to fetch or release", health.extents.moving),
            ("width", "The most holders that share one copy", health.width),
        ];
        for (name, help, count) in counts {
            self.gauge(name, help, count as u64);
        }
        self.gauge(
            "copies",
            "How many holders should keep each extent",
            map.settings.copies.into(),
        );
        self.gauge("fold_to_block", "How far the holders may fold", map.floor.fold_to.0);
        self.gauge("drop_to_block", "How far layers may be deleted", map.floor.drop_to.0);
        let help = "The room that the holders lack for a state that is a tenth larger";
        self.gauge("holders_lacking_bytes", help, health.lacking_bytes());
        let help = "How long the holders' room lasts at the last hour's growth, if there was any";
        self.values.extend(health.days_of_room().map(|it| (Gauge, "holders_room_days", help, it)));
        let mut by_zone = |name, help, of: fn(&ZoneHealth) -> f64| {
            let values = health.zones.iter().map(|(zone, it)| (escaped(zone), of(it)));
            self.families.push((Gauge, name, help, "zone", values.collect()));
        };
        by_zone("holders", "All holders", |it| it.holders as f64);
        by_zone("holders_down", "Those that are silent, or get nothing done", |it| it.down as f64);
        by_zone("holders_spare", "Those that have no extent", |it| it.spares as f64);
        by_zone("holders_used_bytes", "What their extents take when full", |it| {
            it.used_bytes as f64
        });
        by_zone("holders_room_bytes", "What more they can be given", |it| it.room_bytes as f64);
    }

    fn gauge(&mut self, name: &'static str, help: &'static str, value: u64) {
        self.values.push((Gauge, name, help, value as f64));
    }

    fn time(&mut self, name: &'static str, help: &'static str, histogram: &Histogram) {
        self.histograms.push((name, help, histogram.sum_s(), histogram.counts()));
    }
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut info = encoder.encode_descriptor("server", "Who it is", None, MetricType::Info)?;
        info.encode_info(&self.labels)?;
        for (kind, name, help, value) in &self.values {
            encode_value(encoder.encode_descriptor(name, help, None, *kind)?, *kind, value)?;
        }
        for (kind, name, help, label, values) in &self.families {
            let mut family = encoder.encode_descriptor(name, help, None, *kind)?;
            for (key, value) in values {
                let labels = [(*label, key.as_str())];
                encode_value(family.encode_family(&labels)?, *kind, value)?;
            }
        }
        for (name, help, sum_s, counts) in &self.histograms {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
            metric.encode_histogram::<NoLabelSet>(
                *sum_s,
                counts.total(),
                &counts.buckets(),
                None,
            )?;
        }
        Ok(())
    }
}

fn encode_value(mut metric: MetricEncoder, kind: MetricType, value: &f64) -> fmt::Result {
    match kind {
        Counter => metric.encode_counter::<NoLabelSet, _, f64>(value, None),
        _ => metric.encode_gauge(value),
    }
}

/// The encoder writes a label's value as it is.
fn escaped(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

/// When the first certificate expires, of the server's own chain and of the authorities that it trusts.
fn expiry_unix_s(files: &TlsFiles) -> Option<u64> {
    let (chain, authorities) = (files.chain().ok()?, files.authorities().ok()?);
    let first = chain.iter().filter_map(end_of).chain(authorities.ends().iter().copied()).min()?;
    Some(first.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs())
}
