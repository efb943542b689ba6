//! The cluster's version, the servers' programs, and what a raise waits for.

use forkwood_client::proto::{ClusterOverview, ServerRow};
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Serialize)]
pub struct Versions {
    /// The cluster's. It is 0 if no server answers.
    pub version: u32,
    /// The newest that any server supports.
    pub newest_version: u32,
    /// The servers that are silent, or that do not support that, if it is not the cluster's yet.
    pub raise_waits_for: Vec<u64>,
}

impl Versions {
    pub fn of(overview: &ClusterOverview) -> Self {
        let statuses = || overview.servers.iter().flat_map(|row| &row.status);
        let version = statuses().map(|it| it.cluster_version).max().unwrap_or(0);
        let newest_version = statuses().map(|it| it.newest_version).max().unwrap_or(0);
        let lags = |row: &&ServerRow| {
            row.status.as_ref().is_none_or(|it| it.newest_version < newest_version)
        };
        let waits_for = overview.servers.iter().filter(|_| newest_version > version).filter(lags);
        Self { version, newest_version, raise_waits_for: waits_for.map(|row| row.id).collect() }
    }
}

/// `None` if no server answers.
pub fn describe(overview: &ClusterOverview) -> Option<String> {
    let Versions { version, newest_version, raise_waits_for } = Versions::of(overview);
    let mut programs = BTreeMap::<_, Vec<_>>::new();
    for row in &overview.servers {
        row.status.iter().for_each(|it| programs.entry(&it.version).or_default().push(row.id));
    }
    let programs =
        Vec::from_iter(programs.iter().map(|(name, ids)| format!("{name} on {}", ranges(ids))));
    let raise = match &raise_waits_for[..] {
        _ if newest_version <= version => String::new(),
        [] => format!(" `forkwood admin finish-upgrade` makes it {newest_version}."),
        ids => format!(" Version {newest_version} waits for server(s) {}.", ranges(ids)),
    };
    (version > 0)
        .then(|| format!("Cluster version: {version}.{raise}\nPrograms: {}", programs.join("; ")))
}

/// Of ascending ids.
fn ranges(ids: &[u64]) -> String {
    let range = |run: &[u64]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    Vec::from_iter(ids.chunk_by(|a, b| a + 1 == *b).map(range)).join(", ")
}

#[test]
fn a_raise_waits_for_old_programs_and_for_silent_servers() {
    let of = |newest: &[u32]| {
        let row = |(id, &newest_version)| ServerRow {
            id,
            status: (newest_version > 0).then(|| forkwood_client::ServerStatus {
                version: format!("0.{newest_version}.0"),
                cluster_version: 6,
                newest_version,
                ..<_>::default()
            }),
            ..<_>::default()
        };
        describe(&ClusterOverview {
            servers: (1..).zip(newest).map(row).collect(),
            ..<_>::default()
        })
    };
    assert_eq!(of(&[6, 0, 6]).unwrap(), "Cluster version: 6.\nPrograms: 0.6.0 on 1, 3");
    assert_eq!(
        of(&[7, 7, 7, 0, 6, 7]).unwrap(),
        "Cluster version: 6. Version 7 waits for server(s) 4-5.\nPrograms: 0.6.0 on 5; 0.7.0 on 1-3, 6"
    );
    assert!(of(&[7, 7]).unwrap().contains("finish-upgrade` makes it 7"));
    assert_eq!(of(&[0]), None);
}
